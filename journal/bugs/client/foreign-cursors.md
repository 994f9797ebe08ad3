# A cursor of another cluster skipped reports or hung the client

**Found.** By independent tests of identities and of the Java client (models). A cursor behind the cluster was
accepted, and one with a fill epoch ahead of it made the client reconnect forever.

**Cause.** Every cluster began with history ID 0, and an unknown fill epoch always got a retryable error.

**Fix.** A new cluster's ledger logs a history ID derived from the cluster ID before its first credentials. A
gateway refuses a fill epoch for good if it is over 200 epochs ahead while epochs advance at their normal rate.

**Tests.** `ForeignCursorTest` and `CausalEpochTest`.

**Cost.** None in formats. Existing clusters keep ID 0 so that stored cursors stay valid. [A later fix](cursors-with-history-zero.md) tells those clusters apart.

**Rejected.** A cluster ID in the cursor: the client of release 0.2.0 could not parse the cursors of the HTTP
API.
