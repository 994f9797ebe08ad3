# A leader that could not write `cluster.toml` blocked its shards' moves

**Found by** an independent test of the operator's tools (a model).

**Symptom.** With a full file system under the bundle, and the data on another, `drain` and `remove-node` waited until their timeout.

**Cause.** Only a leader starts a move, and a node adopted a revision only after storing it. Its data disk was healthy, so it kept leading.

**Fix.** A matching node adopts the revision in memory, as [a gateway does](../storage/gateway-with-a-full-disk.md). After a restart it is a node with an outdated
`cluster.toml`, which is tolerated. It does not adopt a replacement in that way, because a restart would readmit the old process.

**Rejected.** Handing over leadership would not help where several nodes share the full file system.

**Test.** `UnwritableTopologyTest.shouldRemoveALeaderThatCannotWriteTheRevision`.

**Cost.** None.
