# Cursors with history ID 0 were accepted by other clusters

**Found.** By an independent test of identities (a model); this is what the [first fix](foreign-cursors.md) left open. Reports were skipped
without an error.

**Cause.** Every cluster created before 0.3.0 has history ID 0, and a new cluster took ID 0 for its own.

**Fix.** A new cluster refuses a position under ID 0, unless the client has schema version 0 or can have read the position on that
connection. An older cluster sends a cluster ID to clients that ask for it. The Java client stores it in its cursors, and compares it.

**Tests.** `ChangedHistoryTest` and `ClusterIdentityTest`.

**Cost.** `Logon` has an optional byte, and there is a new message. On an older cluster, cursors have format 3, which the jar of 0.2.0
cannot parse. A binary client that never named its history ID must do so on a new cluster. The Java client logs on a second time to resume a cursor.

**Still open.** A cursor that release 0.2.0 wrote holds nothing that names its cluster, so another cluster of that age cannot refuse it. The cursors
of order lists keep format 2, so that old jars can parse those of the HTTP API.

**Rejected.** A new history ID at the upgrade, which would have invalidated every stored cursor.
