# A shard that lacked the closing step traded past the close

The author of the table of phases (a model) found this by reading, and then in the simulator: while the ledger was down across the end of continuous trading, shards traded on until
their windows were full. The first suspicion was a shard that returns after the close and gets orders before its first cut. That did not show in the simulator, and the same rule covers it.

**Cause.** A shard knew only its latest step, and not when that step's phase ends.

**Fix.** Each cut names the end of continuous trading, and shards log it. An entry whose time is over 1 s past that end refuses orders as `settlement_lag`, and ends no auction.
Cancels pass. The rule reads the entry's own time, so a shard whose time was once far ahead trades again as soon as its clock is right.

| Option | Verdict |
|---|---|
| A new leader admits no request until it has a cut | Stops trading without a ledger, and a restarted ledger's first cuts have the old step too |
| The shard takes the next step by its own clock | The schedule may have changed, and a step cannot be undone |
| **Refuse, and leave the phase** | Chosen. A refusal is not final, so a wrong clock costs only time. |

**Test.** `TradingScheduleTest#shouldNotTradeContinuouslyAfterAnOutageAcrossTheEndOfTrading`, and `VenueClosureTest`.

**Cost.** If the ledger has no leader at that moment, orders are refused from 1 s after it, and no longer only after 10 s. Trading can still run up to 1 s over.
