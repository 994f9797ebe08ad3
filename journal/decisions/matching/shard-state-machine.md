# CPU time of the shard state machine

## Problem

Every request is applied on three replicas, and cost 1.1 to 1.6 µs against a budget of 0.4 µs. The
first profile of `open` was led by serial cache misses: insertion into the recent table 11%, order
records 13%, highest IDs 8%, the stream table 8% and the two order indexes 9%.

## Method

The flows are those of `ShardBenchmark`. The machine was oversubscribed, and separate runs of one
build ranged from 926 to 1325 ns, which hid every gain. So a throwaway driver loaded several builds
into one JVM and alternated between them every 100,000 requests of the same recording. Figures are
thread CPU time in ns per request. Compare them only within one table and column position.

## First round: overlap the misses

`open`, parallel collector. Each row adds one change.

| Change | Three runs | Gain |
|---|---|---|
| Start | 1365, 1315, 1405 | |
| A request's enums packed into one int | 1365, 1235, 1426 | 1% |
| No index by order ID; counts by firm only in a large shard | 1268, 1161, 1270 | 8% |
| The stream table as one flat array | 1165, 1086, 1231 | 6% |
| Decode 32 requests, and load their table slots, levels and orders in short loops | 1078, 1130, 1257 | 0% |
| Recent table linked in groups, with a filter in each bucket | 1025, 1048, 1159 | 7% |
| Tree nodes of 64 levels, not 32 | 983, 979, 1068 | 6% |

A query by order ID now reads a history block on a worker even if the order is live.

## Second round: smaller footprint

We expected the remaining cost to be the many small objects that each entry touches. It was not.

| Change | Two runs |
|---|---|
| After the first round | 1005, 1034 |
| One record window for all shards of a loop | 1031, 1027 |
| Order index of one segment that splits, not 32; pages of 1,024 orders | 1007, 1038 |
| Preload only the side of the book that a request uses | 1014, 1041 |
| Variant: also preload the output buffers (dropped) | 1024, 1010 |
| Variant: varints a word at a time, with shifts | 982, 990 |

The splitting index stays because it bounds a rehash to 32,768 entries.

## Third round: less work

| Change | Parallel collector | G1 |
|---|---|---|
| After the second round, with the varints | 1142, 1191 | |
| Followers prefetch only while suspended, and so decode once | 1068, 1109 | 938, 982 |
| `pext` and `pdep` for varints | 1005, 997 | 913, 971 |
| New orders in a direct-mapped table before the index | 1034, 999 | 911, 920 |
| Sides selected without a branch; no search for the best level | 1107, 1052 | 911, 930 |

The last two rows show no reliable gain on `open`. The direct-mapped table is meant for `quoting`,
where it was not measured alone.

## All rounds

| Flow | Start | First round | Third round | Without reference stores |
|---|---|---|---|---|
| `open`, G1 | 1603, 1446, 1691 | 1089, 936, 1118 | 886, 753, 911 | 904, 787, 860 |
| `quoting`, parallel collector | 1559, 1645 | 1079, 1036 | 804, 780 | |
| Random IDs, G1 | 2034 | | | 951 |
| `open` with 6 requests an entry, G1 | 1557 | | | 1004 |

G1 runs a fence for a reference stored in a tenured object. Removing three such stores from each
request gained nothing here. The G1 figures from the third round on include the same change to the
report and event holders.

## Wrong guess: preloading the books

We expected `BookPreloader` to be the largest gain. Without its call in `applyRequests`, `open` took
837, 753, 861 ns, against the last column above, and 950 ns with 6 requests an entry.
`quoting` took 815 and 791 ns against 804 and 780. Its instructions cost about as much as the misses
that it hides. It stays for now, because a real loop also runs TLS and Raft between entries and
should have colder caches than this benchmark. That is not measured; remove it if a cluster shows no
gain either.

## Fourth round: what a request consists of

Builds ran as separate JVMs on one core at the same time, so both had the same neighbors and cold
caches. Two copies of one build then agree within 1%, while the absolute time drifts from 0.9 to 2.2 µs
with the host's load. I removed the parts of a follower one after the other:

| Part | ns per request |
|---|---|
| Decoding | 50 |
| Book and rules, data in the cache | 200 |
| Book, cache misses | 220 to 350 |
| Duplicate check and index | 200 |
| Event encoding | 120 |
| Order index | 95 |
| Epoch's fills | 80 |
| Stream table | 70 |

On this virtual machine the L3 cache holds nothing for a millisecond. A dependent miss costs 400 ns
within 128 MB and 1,100 ns within 2 GB, and an overlapped one still 45 and 180 ns. That is why preloading
disappoints: a line that is loaded in vain costs a seventh of one that is needed.

| Trial | Gain |
|---|---|
| Highest text IDs in a paged pool and preloaded; text handled a word at a time | 17% with text IDs |
| Windows of 96 requests | 4% on `quoting`, 0 on `open` |
| No preloading of what is only written: queue tails and neighbors | 3% in a trial, 0 once rewritten; kept as simpler |
| Preloading output buffers or index buckets; groups of 128 index updates | Under 1% each; dropped |
| Six variants of inlining, unrolling, conditional moves and object alignment | Under 2% each; dropped |
| The JVM's default trap limits instead of 0 | 15% |

## Open

- The budget is missed by a factor of two on a busy machine. The last profile, of `quoting`, is
  flat: no method has more than 6% of the samples to itself.
- A leader still decodes each record three times: to validate, to prefetch and to apply.
