# `replace` started a remote successor on the operator's machine

**Found by.** Reading, in an independent test of the operator's tools (a model).

**Symptom.** With a remote `--address` and a `--listen-address` on loopback, as behind a proxy, `replace` deleted the node's
`incarnation` file and started the node where the command ran. On the old machine, that process would have had the old
disk and the identity of the real successor.

**Cause.** A node counted as local if either address was, and every machine has loopback.

**Fix.** `replace` and `add-node` start the node only if `--address` belongs to this machine.

**A later find.** Another independent test (a model) showed the same cause in `restore`: every machine restored such a node, and the cluster could not
start. An operator's directory also never fetched its replacement. A loopback listen address now makes a node local only if the command names it
(`ReplacementTest.shouldSelectARemoteNodeThatListensOnLoopbackOnlyByName`).

**Test.** `ReplacementTest.shouldNotStartASuccessorHereBecauseItListensOnLoopback`.

**Cost.** Behind address translation, the operator starts the node even if the command runs on its machine.
