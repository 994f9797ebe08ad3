# Passes that never move back

Continues [shared-report-scans.md](shared-report-scans.md#a-third-of-40000-sessions). After a zone's loss at 3M/s, the moved clients got their fills and nets up to 64 s late. The limit is 10 s.

## The benchmark

`ResumeBenchmark` runs one real shard with `open` at 360,000 requests/s, its history and scanner, and 32 real gateway loops in simulated time. A third of the firms resume, the busiest among them, and each
must get exactly its fills. A scan takes its measured CPU time times a factor. At factor 1 that was 60 to 80 ns for a sequence on a busy machine. A profile of a cluster had about 130, which is factor 2.
A fill's *delay* counts from its subscription or, if later, from its creation. The gateways' CPU time and the nets are not modelled.

```sh
"${java[@]}" com.rivanne.benchmarks.ResumeBenchmark loss 360000 2 20 own 2    # the class path of docs/performance.md
```

The least delay is one pass over the 10 s of history that the last arrival needs: 1.5 s at factor 2.

| Scenario, factor, round trip, credentials | Median and longest delay before, s | Scans, s | After | Scans, s | Longest over the least |
|---|---|---|---|---|---|
| `mixed`, 1, 20 ms, shared | 4.6, 6.6 | 6.9 | 1.5, 2.8 | 3.0 | |
| `mixed`, 2, 20 ms, shared | 7.7, 9.7 | 12.8 | 2.1, 3.4 | 5.4 | |
| `loss`, 1, 20 ms, shared | 7.2, 9.9 | 11.3 | 1.4, 2.4 | 4.9 | 3.2 |
| `loss`, 2, 20 ms, shared | 9.4, 12.1 | 14.9 | 2.3, 3.7 | 7.6 | 2.5 |
| `loss`, 2, 20 ms, own | 38, **83** | 90 | 2.3, 3.6 | 7.2 | 2.4 |
| `slow_loss`, 2, 20 ms, shared | 9.1, 11.6 | 15.1 | 2.5, 4.8 | 8.0 | 3.2 |
| `return`, 2, 20 ms, shared | 2.6, 3.8 | 11.8 | 1.5, 2.5 | 6.3 | |
| `return`, 2, 20 ms, own | 9.8, **65** | 67 | 1.7, 3.5 | 7.2 | |
| `loss`, 4, 100 ms, own | Not done after 5 minutes | | 4.9, **10.5** | 15.4 | 3.5 |

Each cell is one run with equal seeds, at a load average of 30 to 75. The builds were not alternated. The last row had 9.8 s in another run. The column "After" precedes the separation of passes by lag, below.

## Why the last were last

The one worker was busy, but mostly with work that served nobody. This follows from the code, and the rows above show its size.

- **Each arrival moved the start back**, in the gateway and on the leader. The cursors ahead stood still until no more sessions arrived.
- **A page had one start for all its firms**, so it repeated the reports of every member that was ahead.
- **With a credential for each firm**, as in a real venue, a page started at its owner's cursor and omitted all behind it, and newcomers always had the next turn. The load generator has one credential, so no cluster run had shown this worst case.
- Past nets had the first cause too, with pages of about five epochs.

## Options

| Option | Outcome |
|---|---|
| A page names each firm's own cursor, stays in one pass until the head, and comes in frames. A pass never moves back. A page serves all nearby cursors, and only a cursor that it did not reach gets a page of its own. | **Chosen**, and measured only together: 12.1 to 4.6 s, and 83 to 4.4 s |
| Pages of at most 8 MiB | That is 3 s of the busiest firm, which fell behind where a pass took longer. In the last row, run side by side: 11.2 s and 23.6 s of scans, and once 18.2 s. |
| Pages that double up to 32 MiB, and end when their link has 2 MiB queued | **Chosen:** 9.8 s and 14.4 s of scans |
| Skip the blocks without a selected firm, and reuse a decoder's arrays | **Chosen.** `quiet`, side by side: 4.6 to 1.9 s of scans. `loss` did not change. |
| The members of a page of past nets keep their turn for up to 32 pages | **Chosen.** A test shows it; it was not timed. |
| Cursors share a pass only within a factor of eight of each other's lag. Other passes take turns, and a much nearer cursor ends a gateway's page. | **Chosen.** On a cluster with one scan thread for each node and the earlier pages, returning sessions had got their fills 38 s late beside a reader that was 33 s behind. Tests show the effect; that run was not repeated here. It causes more passes: the longest delays became 4.7 s for `loss` and 2.3 s for `return` with own credentials, and 3.5 s for `mixed`, with 10.8, 7.2 and 6.5 s of scans. |
| A returning session waits for its next progress messages | **Chosen.** Its cursor is then as old as the reconnect, instead of up to 2 s more. `return` still uses the old ages, so this is not measured. |
| Several workers, or followers, for one shard | Not built. They would take more CPU time from the event loops just after a third of it was lost. |
| Recent reports in memory | Not built: 300 MB for 10 s of the busiest shard |
| Each firm's latest sequence, so that quiet firms need no scan | Not built: on that shard, even the quietest firm has 1.5 fills a second |
| Subscribe on the next gateway before leaving the current one | Not built. It would leave no gap at all, but the client would have to merge two streams. |

**Wrong guess: that one worker was too few.** It needs 1.5 s for the whole range. **A wrong first result:** the benchmark showed 30 s for both builds, because it compared the clocks of two simulated hosts.

## What stands in the way

A session that arrives just after a pass has started waits for that pass, a pause of up to 0.5 s, and its own pass. So the delay is two to three passes, and a pass is the decoding of every event:
its profile is flat, with no method above 8%. A leader whose scans take over 250 ns for a sequence, or whose node runs the scans of many shards on one thread, can exceed 10 s.
