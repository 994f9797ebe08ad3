# Preparing a hot leader's entries on other loops

## Problem

After [sockets and report packing had left it](hot-shard.md), a hot leader's loop served about 1.3M requests/s of `news` on an idle machine, and
about 0.9M/s on a full one. The step to the burst made a backlog that never drained. Admission took 38% of the loop in `news`, and 48% with racing cancels.
The profile was flat: no method had 3%, so no local change could give the missing third.

## Options

| Option | Verdict |
|---|---|
| Cheaper admission on the same loop | Not built. About ten changes of 3 to 5% each, by their shares. |
| All of admission on another thread, with a lock on the ID tables | Not built. It reads the book, the loop's retry cache and the open block, and would fill a second loop that no node can spare. |
| Applying on another thread | Not built. Queries, snapshots, seals and market data would all have to wait for it. |
| Raw records in the log while a shard is hot | Not built. They take 40 B against 11, and the hot loop writes Raft's sockets. |
| **Drafts: other loops do what needs only the leader's own tables** | Chosen. |
| JVM options: no unrolling, `InlineSmallCode=1000`, default trap limits, no safepoints in counted loops | 1,024, 985, 969 and 993 ns against 966. |
| No preloading of the book; windows of 32 requests | Within the noise of 5%. |

A *draft* is up to ten entries. Another loop decodes its batches, packs the rows, and maintains the keys in flight. It has its own bound of each firm's IDs, so a rising ID
is new without a lookup, and it retains the last 32,768 applied requests, so a cancel of a recent order becomes a reference. Only the rest, 13% of `news`, is
looked up on the shard's loop. No format changed, and followers do not notice.

A draft is offered to all other loops, and the first takes it. One fixed loop would have to spare 40% of its time, and a stall of it would stop the shard.

## Each step

Nanoseconds of CPU time for a request, on one thread of a busy 2.1 GHz Xeon. A throwaway variant of `ShardBenchmark` replayed one shard with 97% on one instrument, in entries of 800
with eight in flight. The figure is the tenth percentile of 50 slices, alternated in one JVM. It omits Raft and sockets.

| Build | `news`: shard's loop | Other loops | Racing cancels: shard's loop | Other loops |
|---|---|---|---|---|
| Before (203681f7) | 840 | | 1,275 | |
| Drafts, with that hour's changes to ended and text IDs and the credit limits | 645 | 186 | 910 | 327 |
| And the flush of applied IDs on another loop, references for IDs that do not rise, and references that are read only if the order has ended | 600 | 240 | 799 | 447 |
| A follower, before and after | 438, 451 | | 635, 655 | |

The flush can trail the lookups, because the table of the requests in flight still has every key that it lacks. With that condition removed, `VerdictEquivalenceTest` fails.
It is the order path's only lock: a lookup or a snapshot waits for a flush that another loop has begun.

## Wrong guesses

- **That a held stream is rare, so that drafts could simply wait for none.** Any hold returned the shard to its own loop, which held further streams. `hot-cancels` drafted a quarter of
  its requests. Now the held streams drain first, for at most 10 ms.
- **That one draft at a time suffices.** Preparing and looking up then alternate, and their sum was about 960 ns with racing cancels, estimated from one profile.
- **That the lookups would hardly ever need the latest keys.** One second cancel of an order in each draft forced the whole flush back onto the loop. The ended IDs now answer it.
- **That a rate identifies a hot shard.** One with wide books or text IDs fills its loop at 400,000/s, and never reaches the rate that would help it. The share of time that it spends applying now counts too.
- **That the warm-up's hot instrument compiles the drafts.** On 16 CPUs, none of three nodes had the screener's optimized code after it. A draft now needs 300 requests instead of a whole entry, and 15 in the
  warm-up. On those CPUs, whose compiler thresholds are 20 times higher, that still compiled only one of its methods on one node.
- **That a backlog of 16 entries is a reason to draft.** After the uncross of `opening-auction` every large shard has one, and no loop has time to spare. Iterations with drafts took 26 to 114 ms,
  and the burst fell behind, in a build with other changes too. The rule is removed.
- **That a full machine makes every stage 1.4 times slower,** which compared two flows. With one flow, a follower took 600 ns on an otherwise idle machine and 830 on a full one, with a deeper book.

## Whole clusters

32 AMD EPYC vCPUs, one run each, all verified. Later builds also have other work of the same day.

| Build | Flow | Steal, s | Served, M/s | Refused | Ack p99, ms |
|---|---|---|---|---|---|
| One draft at a time | `news`, 3M/s, 15 s | 125 | 2.85 | 1.2M | 5,079 |
| | `hot-cancels`, 3M/s, 15 s, profiled | 28 | 2.76 | 894,000 | 7,799 |
| | 95% of `open` on one instrument, 2M/s, profiled | 20 | 1.43 | 0 | 8,389 |
| All steps | `news`, 3M/s, 25 s | 59 | 3.00 | 0 | 49 |
| | `hot-cancels`, 3M/s, 22 s, profiled | 86 | 2.71 | 0 | 14,877 |
| | 95% on one instrument with racing cancels, 1.5M/s, 12 s | 60 | 1.17 | 0 | 7,143 |
| Without drafts for a backlog alone | `news`, 3M/s, 90 s | 21 | 3.00 | 0 | 35 |

`news` holds, with its hot loop 79% busy and a p99 of 12 to 40 ms from the third second on. **Racing cancels miss both targets.** Alone, that instrument served 1.3 to 1.6M/s for seven
seconds, and 0.6 to 0.7M/s once it was 4 s behind. In `hot-cancels` it served 0.8 to 1.0M/s at first.

## What is left

The hot loop of `hot-cancels` had 39% in the engine and the event rows, 8% in preloading the book, 8% in ended IDs, 6% in reports, 5% in Raft and its sockets, and 4% in decoding rows. A follower
needs over 600 ns, so 2M/s needs a cheaper state machine as well. Reports could be made from the event rows by the loops that own the sockets.
