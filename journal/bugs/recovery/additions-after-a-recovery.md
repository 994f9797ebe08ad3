# A recovered shard silently lacked added firms and instruments

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** `recover` lost a `firm add` and an `instrument add` on one shard, while another kept them. `controls`, `status`,
`audit` and `reopen` showed nothing, and `instrument list` said `trading`. That shard answered `unknown_firm`.

**Cause.** Each shard logs an addition itself, and only another addition made the shards agree again.

**Fix.** `reopen` opens on every shard whatever any shard lists. It does so without `--confirm` too, because a lost halt or
band can be repeated only for an open instrument. An addition that no shard has kept must still be repeated, and the checklist says so.

**Test.** `ReopenListingTest`.

**Cost.** `reopen` without `--confirm` prints its list and then fails if a shard has no leader. It also completes an
addition that was interrupted before the recovery.
