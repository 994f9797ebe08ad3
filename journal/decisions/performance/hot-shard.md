# One shard at a million requests a second

## Problem

`news` at 3M/s puts 1M/s on one instrument. The cluster served 2.5M/s, with a p99 of 12 s after 13 s. I expected that the hot leader
shared its loop for too long. It did not: alone on its loop it served 0.82M/s, and `news` failed even at 2.4M/s. Each request took 1,180 ns
there, and 500 ns on a follower.

| Share of the leader's loop, 95% of `open` on one instrument | % |
|---|---|
| Entries and admission; ID lookups | 21; 21 |
| Gateway sockets and TLS | 16 |
| Order book; event log | 14; 10 |
| Reports | 12 |
| Raft; epochs | 1; 2 |

The leader was too slow, and a backlog makes it slower: late cancels raised the ID lookups from 21 to 26%.

## Taking work off the deciding thread

Shares are those of the hot loop in one saturated profile each. The first row is from a 32-vCPU AMD EPYC machine, and the others from 12 CPUs of a
busy Xeon with 8 shards. The state machine became cheaper meanwhile, which understates the gains.

| Design | Sockets | Reports and results | Verdict |
|---|---|---|---|
| Before | 16% | 12%, without results | |
| Other loops take over the gateway sockets (cb57e6c8) | 4% | | Kept |
| Reports packed into one buffer, and routed after the entry (61aca9dd) | | 15% | Replaced. I had blamed the route lookups, but the time was spread over copying and packing. |
| The state machine stores a row of words for its link, and the socket's loop packs the rows (b2f58c66) | | 8% | Kept. Without offloading, the same loop packs them. |
| A follower sends the reports | | | Not built. Feeds belong to the leader's link, and followers apply late. |
| Admission on another thread | | | Not built. It is a third of the leader, but reads the book and the history that the apply changes. [Drafts](entry-drafts.md) later moved the part that does not. |

A socket moves with `tryMoveToLoop`, as a gateway's sessions do, so the gateway sees no change of leader and resends nothing. Each socket
goes to another loop, because `news` leaves none of them idle. Raft's two sockets stay, and take 3 to 7%.
A [lease](../../bugs/matching/stalled-loop-stops-hot-shard.md) later replaced the move.

## Giving the shard its loop in time

| Cause of a delay | Seen | Change |
|---|---|---|
| Three samples of 40 ms | By design | Samples of 20 ms. In five runs the moves began 30 to 50 ms after the first busy sample. |
| A peer copied the plan in its next round | Up to 170 ms | It copies on arrival, within 10 ms. |
| Earlier plans had emptied the token bucket | 3 s once, inferred from the 5.1 s between two plans | A hot shard on a shared loop has its own bucket. |
| One sample without the shard's bytes restarted the detection | Only in a test | The mean since the first high sample counts. |

## Without a gain

| Trial | Result |
|---|---|
| A loop proposes for all its shards at most every 0.5 or 1 ms, switched every 4 s in `open` at 2.7M/s | The seconds had 420,000 to 470,000 packets without pacing, and 360,000 to 490,000 with it. Medians were 6.1 to 8.3 ms with all three. On that machine, a busy loop's iterations are already as long. |
| At most 256 KiB of unapplied requests instead of 1 MiB, to keep their keys in the cache | `news` served 2.76 against 2.96M/s, though only that run was profiled. A smaller backlog makes smaller iterations, and Raft's writes rose to 6%. |
| The cache of ended IDs links each key at once after its first index, instead of scanning | 8% of the hot loop against 6%, in one run with a longer backlog. Not kept. |
| Removing Raft's allocation | Not built. Messages, entries and completions are under a tenth of a node's garbage. |
| Spacing the log's syncs | Not built. At 2.7M/s and more, the logs wrote 34 to 38 B for a request, so at most 6 B are left to gain. |

## Result: `news` still fails

All runs are on 32 AMD EPYC vCPUs, one each, and were verified. The later builds also have a cheaper state machine.

| Build | Flow | Steal, s | Served, M/s | Refused | Ack p99 |
|---|---|---|---|---|---|
| 79908c8e | `news`, 3M/s, 13 s, profiled | 99 | 2.51 | 2.1M | 11.9 s |
| Offloading | The same, 14 s, not profiled | 12 | 2.96 | 333,000 | 1.7 s |
| Before 404224fc | The same, 30 s | 616 | 2.10 | 1.7M | 39 s |
| After 0472be7e | The same, 30 s | 69 | 2.86 | 2.4M | 11.8 s |
| After 0472be7e | `hot-cancels`, 3M/s, 15 s | 26 | 2.66 | 1.3M | 12.1 s |
| 79908c8e | 95% on one instrument, 1M/s, profiled | 36 | 0.79 | 1.0M | 7.5 s |
| Before 404224fc | The same, 2M/s | 792 | 0.57 | 58,000 | 29 s |
| After 0472be7e | The same, 2M/s | 13 | 1.08 | 1.3M | 14.2 s |

In the last run, the rate was 1.3M/s before the profiler started, and 1.0M/s afterwards, with a longer backlog. The loop's time was 28% ID lookups,
20% entries, 19% book, 10% events, 10% reports and results, and 7% Raft and its sockets. Admission was 36% of it. A follower needed 410 to 460 ns, so on this
machine even a leader that only applied would barely reach 2M/s. On the Xeon, one instrument held 1.1M/s for a few seconds and drained a backlog at 1.5M/s.

The leader is thus at its limit in `news`, and any stall becomes a backlog that lowers the limit. It needs about 30% more capacity.
