# New IDs between a firm's rising ones each needed a search

- **Found by** an independent test of the order path (a model), and by reading.
- **Symptom.** 100 firms restarted their IDs each day, and one order of each crossed the close. The shard then served 56,000 orders/s all day, after 1,004,000 the day before. Two interleaved counters, or random numbers below 2^48 after a counter, did the same.
- **Cause.** Rising IDs have no index entry and no filter, only a range for each firm. Every new ID inside that range needed a search of spans and blocks, which costs about 50 orders.
- **Fix.** `RisingIdFilter`. A replica counts the searches that find nothing. Once they have cost as much as reading those firms' blocks, a worker reads the firms' keys into Bloom filters, and later unindexed IDs are added as they are recorded.
  It looks at no pattern, and changes neither the log nor a file, so it also serves the history of earlier releases.
- **Tests.** `RisingIdFilterTest`: six patterns and the crossed close, which all fail without the filter, and a model of keys under random timing, closes and archivings.
  The model fails if later IDs are not added, or if a filter answers for blocks that it has not read.
- **Cost.** About 3 bytes of heap for each rising ID of such a firm, on the replica that searched. Other firms pay one test of a flag.
- **Limits.** The first 64 new IDs are searched for, plus one for every four blocks to read and those that arrive during the scan. A new leader and each day close start again.
  Filters above an eighth of an event loop's heap are dropped, and then searches and scans alternate.

A throwaway benchmark gave one leader 2M rising IDs of 1,000 firms, and then a pattern. These are µs of its loop for an order, on a busy machine:

| Pattern | Before | After |
|---|---|---|
| Random 63-bit numbers | | 0.5 to 0.9 |
| Odd numbers, and then even ones | 21 to 35 | 1.6, with the first searches |
| The same counter on another instrument | 24 to 37 | 1.1, with the first searches |
| Two interleaved counters | 45 to 51 | 0.7 to 1.4 |
| Random numbers below 2^40 | 58 to 136 | 0.9 to 1.4 |

So such an ID still costs a leader about 0.4 µs more than a random one, of which 0.2 is a cache miss in the filter. On day 2, the reproduction's shard accepted 426,000, 623,000 and 604,000 orders/s, and 495,000 and 641,000 without the late orders.
The first version took 1.8 µs for two counters: it added indexed IDs to the filter too, and searched the spans after each false positive of the index.

| Option that lost | Why |
|---|---|
| A range for each day, or several ranges | Ends the crossed close or two counters, but not odd IDs followed by even ones, nor a counter for each instrument |
| Index all later IDs of a firm that has used one inside its range | The old IDs still need a filter, and one resend after a refusal would make an ordinary firm as costly as a random one |
| A filter of every rising ID | 2 bytes and a hash for each request on each replica, for a pattern that few firms have |
| More generations of `UnusedIdFilter` | It knows only IDs that follow its start |
