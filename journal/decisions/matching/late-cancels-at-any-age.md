# Late cancels at any age

## Problem

One instrument with racing cancels fell to a tenth of its rate once it was 10 s behind. Counters for each half second of its leader showed two mechanisms.
Unless noted, figures are single verified runs of `one-instrument.toml` on 16 vCPUs of a busy Xeon with 8 shards, where the instrument's capacity is about 1.1M/s.

1. **The [ended IDs](ended-ids.md) expired after 10 s or 96 MiB.** An older cancel needs a search of 25 µs or more. A slower shard makes its cancels later still, so it stayed slow. Searches
   took 36% of the leader's samples, and each wait for a worker also paused the drafts.
2. **A new leader had no ended IDs, and got 65,000 resent requests at once.** Held records fill no entry, so one admission step decoded them all, and searched for those that it had credit for. That
   took up to 800 ms, and cost the next election. The following leader was marked as slow, and handed the shard on again.

## Options

| Option | Verdict |
|---|---|
| Answer `order_not_live` from a filter | Not built. An unseen ID must get `unknown_order`. |
| Keep all IDs of the day | Not built. About 25 B a request, against a limit of 2. |
| A longer fixed retention | Not built. Every leader would pay for it, and the same cycle would start later. |
| **Keep a generation while cancels name it** | Chosen. A backlog reaches back gradually, so it meets the oldest generation before that expires. An eighth of the loop's heap bounds it. |
| **Load a block at the second search that ends in it** | Chosen, for whatever the cache lacks. At the first, a rare cancel of an old order would cost a block's decoding. |
| **Followers keep the IDs** | Chosen for a hot shard with late cancels. They look up one in 32 of those, to learn which generations are in use. |
| **An admission step decodes at most 2,048 records** | Chosen. A full entry has about 800. |

## Results

| Build | Offered | Condition | Served |
|---|---|---|---|
| `d9081768` | 1.6M/s | 10 to 20 s behind | 43,000 to 290,000/s for 14 s |
| `d9081768` | 1.3M/s | 10 to 14 s behind | 0.5 to 1.4M/s, with up to 400 searches a second for cancels |
| Retention by use, and loading | 1.6M/s | 10 to 16 s behind | 0.7 to 1.4M/s, with under 50 such searches a second |
| The same | 1.4M/s | Its leader is paused for 0.6 s | 84,000 to 345,000/s for 8 s, over three changes of leader |
| And followers' IDs, and the bounded step | 1.4M/s | The same | 169,000/s for one second, 740,000/s for two, and then 1.1M/s |
| The same, on 32 EPYC vCPUs, profiled | 2.1M/s | 4 to 16 s behind | 1.1 to 1.6M/s |

The first run had no counters, so its leader may have changed too. The changes of one row were not measured apart. Loading alone did not save a new leader: its backlog spans thousands of blocks.

## Wrong guesses

- **That `canLeaveUnresolved` made followers search.** The counter of searches while applying was 0 in every sample. It covers only nodes that led the shard at some time, which includes their time as followers.
- **That the sawteeth of `hot-cancels` were deoptimizations, snapshots or paused drafts.** See below.
- **That a tail of 10 s after an overload was the cluster's.** On 16 vCPUs, the load's third thread had no CPU of its own.

## What stands in the way

**`hot-cancels` at 3M/s offers its hot leader about what it can serve.** In two runs on 32 EPYC vCPUs, with 170 and 108 s of steal, that leader served 0.6 to 1.1M/s of about 1M/s, and the p99 grew to 12 s.
It drafted nearly every request and searched at most 1,100 times a second. The logged traps discarded only small parts of the order path. Applying took
700 to 900 ns a request while the whole machine was busy, and 490 ns just after the burst. With only that instrument, it took 460 to 690 ns. So a few percent of a host's speed decide
whether the backlog grows or shrinks, which is the likely cause of the sawteeth. They did not recur in these runs, which stayed behind.

**2M/s allows 500 ns, and applying alone takes that.** With one instrument, the hot loop had 53% in the engine with its events and reports, 18% in the rest of applying, 18% in admission and 6% in socket writes.
Looking ended IDs up took 6%, and adding them 4%. Without any admission, it would serve at most about 1.6M/s.
