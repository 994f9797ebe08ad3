# `up NODE` on another machine started a second process and reported success

**Found by** an independent test of the operator's tools (a model), as a lead.

**Symptom.** A node that listens on loopback behind a proxy could start on any machine. There `up matching-2` printed `Listening` and
exited with 0, and the new process competed with the running node.

**Cause.** Only a [successor](successor-confirmed-by-peers.md) asked its peers which process they reach. `up` accepted the status of any process
at the advertised address.

**Fix.** Every node whose advertised machine or port is not the one that it binds asks its peers, and exits if one reaches another process.
`up NODE`, `replace` and `add-node` wait for the status of the process in their own directory.

**Test.** `OtherDirectoryTest.shouldRefuseToStartANodeThatRunsOnAnotherMachine`.

**Cost.** Such a node starts up to 4 s later while a peer is silent.

**Limit.** If the real node is down, nothing contradicts the new process. `up` then fails at its timeout, because the address does not answer.
