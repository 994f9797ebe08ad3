# After a restore or recovery, the schedule closed the wrong day, or none

An independent test of the operator's tools (a model) found three cases on release 0.4.0, each in 2 of 2 runs:

| Trigger | Result |
|---|---|
| The ledger's survivors had missed a day close and the next open | `reopen` closed day 2 in the middle of its session, and applied a delisting for day 3 |
| They had missed the open, and the venue reopened after `close` | Instruments traded on, the day stayed open, and `schedule set` reported `closed` |
| A restore after `close`, then `day close 1` | `reopen` closed the empty day 2 as well |

**Cause.** The ledger's progress was the only record of the session, and could be older than the calendar and the shards. Shards knew only a step's number, and any
higher number counted as "applied". The close step took the day that was open when it was planned, not the day in which its session had run.

**Fix.** A cut carries the whole progress, with the session's date and day (`VenueState`). Each shard logs it and reports it back. While the venue is closed, a ledger
that finds a later step on any shard adopts it under the same number, so no step is applied twice and an operator's phase survives. A session ends in the day in which it
last ran. If the operator closes a day during the session, the ledger logs the same step again with the next day; shards recognize it by date and action, and only store it.

| Option | Verdict |
|---|---|
| Let `recover` repeat the missed steps, as it repeats day closes | Misses the restore, whose groups are copied at different moments |
| Compare the time of the last day close with the session's `close` | That time is the operator's clock, and a rebuilt day has none |
| **The shards keep the progress, and the ledger adopts it** | Chosen. One rule for every way in which the ledger can fall behind. |

The first design still let gateways open before the due step had reached the shards, so a venue that was restored at night would have traded for some tenths of a second.
`reopen --confirm` now has two stages: shards enter the phase for now, and only then are clients admitted.

**Test.** `ScheduleRecoveryTest` runs two sessions with a random restore or recovery. Without these fixes, 33 of 45 runs fail: 9 by a wrong day close, 14 by fills before a delayed open, and 8 by closing orders that expire. `ScheduleStateTest` has the day rules. The simulation's first version failed
6 of 120 runs through a fault of its own: its clients required nets that they had received after the backup.

**Cost.** A cut and each shard's status grow by about 12 bytes. `reopen --confirm` takes a few more epochs, and with a schedule it needs clocks that agree.
