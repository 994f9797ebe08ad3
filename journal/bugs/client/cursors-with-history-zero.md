# Cursors with history ID 0 were accepted by other clusters

**Found.** By an independent test of identities (a model); this is what the [first fix](foreign-cursors.md) left open. Reports were skipped
without an error.

**Cause.** Every cluster created before 0.3.0 has history ID 0, and a new cluster took ID 0 for its own.

**Fix.** A new cluster refuses a position under ID 0, unless the client has schema version 0 or can have read the position on that
connection. An older cluster sends a cluster ID to clients that ask for it. The Java client stores it in its cursors, and compares it.

**Tests.** `ChangedHistoryTest` and `ClusterIdentityTest`.

**Cost.** `Logon` has an optional byte, and there is a new message. On an older cluster, cursors have format 3, which the jar of 0.2.0
cannot parse. A binary client that never named its history ID must do so on a new cluster. The Java client logs on a second time to resume a cursor.

**No fix is possible for a cursor that release 0.2.0 wrote.** It holds only positions and history ID 0. Two clusters of that age that have both
passed those positions can have issued the same text, and each must accept its own. Refusing all such cursors would end every stored
subscription at the upgrade. The cursors that the client delivers after it has resumed do name the cluster.

**Order lists.** Their cursors first kept format 2, so that old jars could parse those of the HTTP API. An independent test of the clients (a model) then
skipped 5 fills with the cursor of another cluster's list. They now name the cluster too, so on an older cluster the jar of 0.2.0 cannot parse them.
`ClusterIdentityTest.shouldRefuseTheCursorOfAnotherClustersOrderList` failed without that.

**Rejected.** A new history ID at the upgrade, which would have invalidated every stored cursor.
