# A local file decided which process was a node's successor

**Found by.** Reading, in an independent test of the operator's tools (a model).

**Symptom.** A replaced machine whose `cluster.toml` had the new incarnation started as its own successor if it had no
`incarnation` file, as after an earlier release, or if it resolved the successor's host name to itself. `replace NODE` deleted
that file there. Two processes under one name can [lose an accepted order](replaced-machine-as-its-successor.md).

**Cause.** Only the machine itself judged whether it had the successor's address.

**Fix.** Before its first start under an incarnation, a process asks every other node to dial the advertised address and
report the random token of the process that answers. It exits if any reports another token, and opens no replica until a
node on another machine reports its own. Only then is the `incarnation` file written, and `replace` no longer deletes it.
A process that binds the advertised IP address and port needs no confirmation, nor does a node that `restore` has written.

**Test.** `SuccessorTest`.

**Cost.** A new service on the node port. A successor with a host name or a translated address waits at its first start
until one other node runs. So does such a successor of an earlier release, once, after the upgrade.

**Limits.** An old machine is confirmed if every peer that reaches a process still resolves the host name to it.
[Retired boots](../consensus/two-processes-of-one-node.md) make that safe, and a copy of the successor's `nodes/NAME` too.
