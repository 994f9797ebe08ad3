# A shard that missed the open stayed closed during the closing auction

`check_days.py` found 22 orders that were rejected as `market_closed` during a scheduled closing auction, on three of four shards. All nodes had been killed
while the schedule was set. After their restart the ledger logged the open and, 70 ms later, the closing auction. A cut carries only the latest step, so those
shards never applied the open. The closing auction's step skipped closed instruments, so that it would not undo an operator's `instrument close`.

| Option | Verdict |
|---|---|
| Let cuts carry every missed step | A new format. It would not help a schedule that is set during its closing auction. |
| Store whether the operator or the schedule closed an instrument | More state, for an exception that the manual does not make: an operator's phase holds until the next step. |
| **Every step applies to every instrument** | Chosen. The phase after a step no longer depends on the steps before it. A halt still outlasts it. |

The simulator's random runs set no schedule, and `TradingScheduleTest` did not show it. `AuctionPhasesTest` now tries all 16 pairs of steps.
