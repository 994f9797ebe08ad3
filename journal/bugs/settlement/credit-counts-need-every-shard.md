# One shard's outage stopped the credit of all

**Found by** a review of release 0.4.0 (a model).

**Symptom.** While any shard had no leader, a firm that had used its cap was `busy` on the healthy shards too.

**Cause.** The next count started only once every shard had answered.

**Fix.** The counts go on without an overdue shard. It may still be trading, so the ledger holds back all that it can use: its last report, the grants of that report and of its open count,
and the highest cap that the firm has had since. Every cut repeats that shard's open count. Once it answers, the next count publishes the caps that it has missed.

| Question | Option | Verdict |
|---|---|---|
| How the shard returns | A new counter with full reports | Needs every shard, so one return would stall the counts during another outage |
| | **It answers its open count** | A cut carries several counts, up to 2 MiB |
| When a shard is overdue | After two cuts | One slow shard would never be in a count, and no order could be rejected |
| | **After two cuts plus twice its previous delay** | |
| Two ledger leaders | **The first two counts need every shard** | Keeps the argument that only one of them gives out credit |
| A changed limit | **So do its first two** | A skipped shard could otherwise keep a cap from before the command's success |

**Tests.** `CreditBoundTest.shouldRenewTheCapsOfHealthyShardsWhileAnotherShardIsDown` was an expected failure. `CreditPropertiesTest` skips shards that keep trading, and `CreditScenarioTest` ends a shard's majority.
`credit.pml` has the cases `SKIPPED`, in which the limit is passed without any one of the three new guards, and `RAISED_CAP`.

**Cost.** A few bytes for each shard in a cut. No order is rejected by totals while a shard is skipped, as before.

## Without the ledger

No fix exists for the rest. A shard that hears nothing cannot tell whether the others have used their parts of the limit, so it must stop at its own. A new leader of the ledger likewise cannot tell what a silent shard holds.
Logging each count in the ledger would tell it, but would put a commit and up to 2 MiB into every count. That was not built.
