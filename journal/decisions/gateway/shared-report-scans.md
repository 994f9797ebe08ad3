# Catching up after sessions move

## Problem

Runs of 90 s at 8M and 10M/s over 40 gateways ended with answers outstanding, and so unverified. In both that
I could read again, one gateway's and one load host's machine lost a third to a half of its time to steal, and
their sessions timed out. I suspected a lost report. The samples of threads and interfaces showed three ways to
be slow, and no sign of a loss.

| Evidence | Cause |
|---|---|
| Background workers took 2.2 to 2.9 cores of many 6-core matching nodes, until after the burst | Scans of history for 40 gateway loops, which did not end |
| The matching nodes were idle, but the starved gateway still sent 3 to 4 MB/s, 20 s after the last order | Its feed of nets was far behind |
| At 3M/s, one load thread saw a lag of 32 epochs and `status` 2. Its host received a flat 26 MB/s. | Reports filled the busiest firm's session, and its nets waited behind them |

These causes are inferred from the samples and the code; no profile of those runs exists.

## Scans that did not end

A gateway's 1,000 sessions move to 39 others, and each of those needs the same seconds of every shard's
history for 25 firms. Each range should be finite, because a gateway keeps the feed since a subscription fell
behind. But it kept whole frames, and 2 MiB of those last 3 s at this rate. After that the subscription had
to reach the moving head, with a fortieth of one worker. The scans also took the loops' CPU time, so more
sessions timed out.

| Option | Outcome |
|---|---|
| Keep only the reports that a lagging subscription missed | **Chosen.** With 25 of 1,025 sessions lagging, the same 2 MiB last two minutes. |
| One scan for all waiting requests of a shard | **Chosen.** |
| A cache of decoded reports on the leader | Not built: 42 MB for each second of a node's history, and a single reader would pay twice |
| A summary of the firms in each block | Not built: 25 of 40,000 firms still hit half of the blocks |

Requests are synchronous, so readers at different positions would advance equally and never meet. A scan
therefore starts at the lowest cursor near the oldest request, and the leader pauses between shared scans so that
the answered gateways can ask again. No request is passed over more than eight times while it is the oldest. My
first version found each report's pages with `ReportRouter`, whose table would have been rebuilt for every scan.

## Nets

A gateway follows the ledger one page in each round trip. A page held 64 KiB of rows and scanned 4 MiB, which is
about one epoch at 10M/s. So a gateway needed 17 round trips a second merely to keep up. Pages at the head now
hold 1 MiB and scan 32 MiB. Nets may also fill a session's output to 6 MiB, while reports stop at 4.

## Result

The changes were measured only together, and with those of [the ledger](../settlement/ledger-scaling.md).

| 10M/s for 90 s | Unknown attempts | Background workers of the busiest matching node | Verified |
|---|---|---|---|
| Before, two runs | Yes | 1.2 and 2.4 cores late in the burst | no |
| After, no fault | 0 | 0.5 cores | yes |
| After, no fault | 65,301 | 0.6 | yes |
| After, one gateway paused for 8 s | 1,535,909 | 0.9 in the ten seconds after the pause; 0.5 over the burst | yes |

## Still open: one very busy session

In two runs of `open` at 3M/s, the busiest firm's connection fell behind, once while its host lost up to 0.8 cores
to steal. Its nets now stayed current in most seconds. But it received 9 to 21 MB/s of the 26 that it needed, and
finished 20 to 25 s after the burst. The last shard came at 9 MB/s, which is one page of 64 KiB in 7 ms, and its
gateway also fetched pages that the full session could not take. Its acknowledgements suffered too, with a p99 of up to
15 s for the run. Earlier code had held 4M/s on other machines, so a regression is not excluded. Pages that grow
while they are delivered whole are the next thing to try.

## A third of 40,000 sessions

When [a zone lost power](../../runs/separate-machines.md#a-zone-loses-power) at 3M/s, 13,000 sessions moved to 32 gateway loops, and later returned. Each matching node then spent two cores or more on
scans. On two nodes they were still running when the load gave up, and 3.5% of the fills had not arrived.

A quiet session's cursor is up to 2 s old, and the last sessions moved 8 s after the loss. The busiest shard makes about a million sequences a second, while a page covered one scan of 262,144 and then
needed a round trip. Cursors that were further apart advanced in turn, and never met. Once the backlog of 2 MiB had overflowed, each had to reach the moving head by itself. This is inferred from the code and the
threads' CPU time.

| Option | Outcome |
|---|---|
| A gateway postpones a turn while other cursors trail it | **A wrong guess**, in `321fca76`. The scans of two shards did not end. Each loop still needed a round trip for each scan, and I think that their pages drifted apart on the leader. |
| A page stays on the leader for up to 32 scans, and a gateway shares it among cursors within 8M sequences | **Chosen.** Both runs were verified, and in the first the scans ended about 16 s after the loss. |
| The leader pauses only at the head, for seven times the pass and at most 500 ms | **Chosen**, in place of three times the last scan and at most 100 ms. Its gain alone was not measured. |
| A planned move gets a fresh cursor first | Not built. It would shorten the range of a return from about 1.2 s to 0.2 s. |
| Followers, or several workers, scan for one shard | Not built |

Each option ran once, on other machines and with other changes, so these are no controlled comparisons.

In the second run with the chosen options, one shard's scans went on for 37 s after the schedule. Its one worker was saturated and sent 26 MB/s, about a million reports a second.
That is little more than the shard makes at 3M/s. [Passes that never move back](report-passes.md) ended that.
