# Commands met a change, a halt or an auction that was still waiting

An independent test of phases (a model) found these regressions of the [table of phases](steps-against-phases.md) and of the [wait for the reopening](effects-before-the-reopening.md), before their release.

| Trigger and result | Cause | Fix |
|---|---|---|
| After a restore, the operator repeated a 2:1 split and then set a reference price of 50. The opening auction traded at 25. | The split waited for the reopening, the later command did not, and the split scaled every price. | `PriceOverrides` keeps each price that is set while a change is due, and sets it again when that change completes. |
| `auction start --type opening` lifted a halt that had lasted across `open`. The auction uncrossed 5 s later. | Any start of the running type counted as a repeat. | A start that lifts the halt of an auction removes its end. |
| `day close` expired a volatility auction that ran at `close`. | The command had its own rule for a session's last auction. | The shard reports its rule for each auction. |
| `status` called the day close late during that auction, or an extension. | The ledger expected only the step's random delay. | The shard reports whether such an auction has no end or has passed it, and only that time counts. |
| After an upgrade, `open` applied again if a day had been closed in mid-session. It opened closed instruments and ended an auction. | The ledger renumbers the step for the new day. A shard recognizes it by its session's date, which cluster version 5 did not log. | A shard without that date compares the action. |

A flag that exempts a price from scaling would have been smaller, but the price is rounded to the old tick when it is set, which is wrong before a tick change. Refusing prices until the
reopening would have admitted clients before their bands. The overrides also cover a price that is set during the short `adjusting` state of any split, which release 0.4.0 scaled too.

**Test.** `VenueClosureTest` runs 200 seeded sequences of changes, prices and day closes, and requires the same prices whether each change completes at once or all of them wait.
It also has the upgrade. `PhaseTableTest` has the halt and the last auction, and `TradingScheduleTest` the extension.

**Cost.** One byte in each shard status and each auction's status, and the snapshot section `price-overrides`.
