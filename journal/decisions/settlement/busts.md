# Trade busts

## Problem

An erroneous trade could not be reversed. A settled epoch is final, released clients treat every report of the fills
topic as a new fill, and no index finds a fill by instrument and sequence. Nothing may be added to the cost of a fill.

## Decisions

| Question | Option | Verdict |
|---|---|---|
| How the reversal settles | An adjustment in the ledger | A second path through `audit`, `recover`, backups and the hash chain. Not built. |
| | **A fill with opposite sides in the shard's open epoch** | The ledger is unchanged. A bust takes a number among the shard's fills, so the existing range checks cover it. |
| Where it is stored | Only in the snapshot | No position among the reports, and nothing in an archive |
| | **An event, and a table in the snapshot** | Cursors and archives need no new mechanism. The table finds a repeat and lists busts without a scan. |
| Its block format | A new category of head | All eight codes are taken, and a ninth costs every head a bit |
| | **A padding head with the expiry flag, and a trailer** | A block without busts keeps its bytes |
| Who finds the fill | Every replica, while it applies the entry | A file read would suspend the shard |
| | **The leader, before it proposes** | The entry has the terms. Applying it repeats the checks of the day, the epoch, the window and the table, which decides every race. |
| Released clients | A fill with the opposite side | They would book a trade that never happened |
| | **A kind of its own, which schema versions 0 and 1 do not get** | They see only the nets. Code 7 shares its low bits with a fill's, so the gateway's forwarding loop has no further branch. |
| Java | A new `ReportKind` | The released example takes every report of the topic for a fill, and an exhaustive switch would stop compiling |
| | **`onBust`** | |
| `statement --fills` | A new column, or no row | The one moves `time`, and the other breaks the sum |
| | **A negative quantity** | |
| The last unbusted trade | Search at the close | Reads files in the apply path |
| | **Each bust stores the price of the fill before it** | The close follows a run of busts in the table. No order of concurrent busts changes the result. |

A FIX report must state the order's totals, and passive fills are not indexed. So the event also records each order's open quantity. That scans the shard's resting orders,
because they have no index by order ID. The scan yields the loop after each 65,536. A lookup by client order ID would miss an order that was replaced since.

## Finding the fill

`scripts/measure-busts --rate 600000 --duration 50` on 16 vCPUs, with about 29,700,000 fills on a single shard. The times are those of the whole command, of
which 0.6 to 0.75 s start the JVM and connect. Each search had one run, with three busts for each case.

| Search | Instrument of the workload | Instrument that has not traded since the day's start |
|---|---|---|
| Probes over the whole day | 1.01 to 1.06 s | 8.4 to 8.8 s |
| **Probes between two samples of the fill counts** | 0.84 to 0.92 s | 0.90 to 0.95 s |

**Wrong guess: "a search that reads each block at most once is enough."** A block takes about 0.1 ms, so a full day of a busy shard would have exceeded the command's
timeout, and illiquid instruments are where erroneous trades occur. `FillLocator` now samples each book's fill count at a seal, once in 512 blocks, and thins the samples to at most 512.

## Cost on the order path

`BuildComparison` with `OPEN`, of the first commit against its parent, gave ratios of 0.98, 1.00, 1.01 and 1.01 with the nodes' JVM options, and 1.01, 1.02 and 1.04 without them. Two copies
of one build differed by up to 1.4%.

## Checking

The simulation busts about 16 fills for each seed, with 27 repeats and 12 commands for closed days. It catches three planted bugs: a reversal that keeps its sides, a second reversal by a racing
command, and a snapshot without the table. `record` busts too, and `check` applies the same `BustRules`.

Adding the operator shifted what each seed draws, and the 40 seeds of `SimulationTest` then lacked a refusal for settlement lag. The test now continues with further seeds until every expected event has occurred.
