# An instrument file that contradicts the cluster

**Found by** the journal's own list of limits, and independent tests of the back office and of recovery (models).

**How it showed.** Through a gateway whose instrument file was sorted, a buy of AAPL settled as MSFT, and `audit` passed.
A row appended by hand in one directory renamed an instrument that another directory had added, in statements and in the
archive. After `recover` had lost an addition, a running gateway kept it, and sent ACME's orders to BOLT's book.

**Cause.** Requests carry only a row's index. Each process trusted its own file, and used the shards' listing only to
append to it.

**Fix.** A leader sends its `ShardListing` before its leadership notice and in every control answer. `ListingReconciler`,
which gateways and operator commands share, takes additions and tick sizes from it, drops rows that no shard has, and
throws if an initial instrument differs. That ends a gateway before it can send the shard a request.

Rejected: correcting a sorted file while running. Clients hold instrument IDs in requests that they retry, and a shard
knows only its own initial instruments, so a new gateway would need all shards before its first logon. My first idea,
to end the gateway on any difference, would have let one `instrument add` stop every gateway that has an appended row.

**Tests.** `ListingTest` failed at 0979fb3c with `halted: AAPL` and with PLANNED in the statement.
`ListingReconcilerTest` covers the single rules.

**Cost.** `fills`, `nets` and `statement` make one control read of each shard, wait up to 2 s for shards that are down,
and fail if none answers. A row is checked only once its shard has answered.
