# Admission for each entry, and references to requests in flight

## Problem

Profiles of `c65f4d68` showed admission at about 250 ns a request in `open`, and at 44% of the hot leader's loop in
`resends`. In `quoting`, the probe of the keys in flight alone took 7% of the busiest loop. It was a cache miss that nothing
preloaded. A leader admitted each gateway batch on arrival, and a batch has only a few requests, so the other misses hardly overlapped either.

A backlog made it worse. Every waiting request was admitted at once, even if flow control kept its entry out of the log.
So the table of keys grew with the backlog, and a cancel whose order was over 16,384 keys back held its link for a commit.
All three replicas looked up the other cancels of orders in flight, so all three filled the ended-ID cache.

## Changes

1. **Requests wait as bytes, and are admitted when their entry can be proposed.** A window then spans a link's batches,
   and its slots in the table are preloaded. The requests in flight are bounded by flow control, not by the backlog.
2. **A prefetched default verdict is not looked up again.** The table keeps the keys since the oldest prefetch, which
   shows whether it is outdated. A link with rare searches is prefetched only if the other links cannot fill the entry.
3. **References (cluster version 3).** The leader compares a retry, cancel or replace exactly with the request in flight,
   and logs their distance. Each replica appends every result to a ring buffer, 8 bytes a request, and reads the answer there.
   If that request was refused, or precedes a snapshot or a close, the replica looks the ID up as before. No answer changes.

## Options that were not built

| Option | Why not |
|---|---|
| A highest admitted ID for each firm instead of the table | A cancel still has to find its order in flight, and random IDs still need the table. |
| A late cancel always uses its ID up | It changes answers and lets a day use an ID twice; see [the verdicts](duplicate-verdicts.md). References remove the same waits for orders in flight. |
| "In flight, so used", with refusals predicted by the leader | It would have to simulate the stream table's evictions, and seals that fill the epoch window between two entries. |
| References as trailing bytes that version 2 ignores | It needs no new version, but the format would have two meanings under one number. |
| Pending verdicts in an entry that is proposed when its searches end | One pass and no prefetch, but every search would delay all of the shard's links. |

## Measurements

One shard and one gateway on 8 cores, with the flow of `hot-cancels`, 97% of it on one instrument, and 900,000/s offered for 10 s.
Runs alternate, in two series. All were verified.

| Build | Achieved, thousands a second | Second series |
|---|---|---|
| `c65f4d68` | 340, 345 | 442, 451, 415 |
| Change 1, and prefetched own IDs not looked up again | 506, 441 | 419, 398, 468 |
| And references | 522 | 460, 404, 495 |
| All changes, with that hour's faster packing and text IDs | | 590, 514, 596 |

The series disagree about change 1, so it has no proven gain on a saturated shard, whose batches are large anyway. It is meant for
small batches, and was not measured alone in `open`. References gained 1 to 10% in four pairs. That build also had a gateway
defect which closed links, and refused requests in two runs. They are kept because they remove a wait, more than for that gain.

Single runs of `hot-cancels` on 32 cores, all verified:

| Build | Offered | Achieved | Refused | p99 | Hot loop busy | Cores for searches |
|---|---|---|---|---|---|---|
| `c65f4d68`, profiled | 2.2M/s | 2.07M/s | 1,163,348 | 5.1 s | 99% | 0.38 |
| Changes 1 and 3, profiled | 2.2M/s | 2.17M/s | 76,527 | 827 ms | 89% | 0.12 |
| `ab2871a9` | 3.0M/s | 2.82M/s | 1,654,087 | 6.3 s | 98% | 0.80 |

**The target is missed.** In the last run the p99 was 12 to 74 ms for five seconds. Then the hot shard fell behind, and averaged about 0.81M/s of the 0.99M/s
offered. In a profile of an overloaded hot leader with changes 1 and 3, applying took 52% of its loop, admission 19% and prefetching 9%.

## Wrong guesses

- I expected `resends` to lose its time decoding a held window again at each wake-up. Decoding took 1.5% of the loop; cache misses took the rest.
- The first version decoded the referenced record from its entry, to avoid a copy. That took 1.9% of the hot loop and needed
  an array for each entry. It now compares rows of words.
- Two simulations in 300 failed because a search finished after its shard had moved, and woke the old loop's pipeline.

## Open

- The leader still decodes each request twice, and a third time in a prefetch.
- A late cancel still waits for a search if its order is neither in flight nor in the ended-ID cache. That covers about a second of the hot
  shard, which probably explains the searches of the last run.
- A replica can still suspend for a file after a reference to a refused request, or for an entry in flight during a close.
- The causes of the backlogs of `quoting` and `text-ids` were read from the profiles and the code. Those flows were not measured again for this change.
