# What an old retry and a storm of retries cost

## Problem

At `c65f4d68`, `resends` overloaded at 2M/s. Searches took 2.45 cores, about 60 µs for each retry of any age, on the six CPUs
that the log writers, the ledger and the collectors share. Of the lookups' time, 47% decoded a block up to the request, 13% loaded
whole blocks into the retry cache, 12% opened and positioned two files, 12% read the block and 10% read index pages.

## First attempt: 56 µs

It kept files open, skipped other firms' text IDs in the ordinary decoder, and handed searches to workers in groups of eight.
At 2.6M/s, searches still took 2.92 cores. I had guessed that the IDs were half of the decoding, but it stayed at half of a search.
The rest was spread over every field of every event, so the skipping was removed again. Index pages had grown to 22%: a segment that is
not merged yet has one filter for 16 runs, and a search read their pages in turn.

That run also showed what a storm does. Its blocks have to be decoded by workers that have no spare CPU, while every link
of every shard waits. The p99 of a second went from about 50 ms to 680 ms, and had not recovered 4 s later.

## Chosen

- **`PackedRequestFinder`** decodes only the IDs of the request's firm. Of earlier events it follows only sequences, links and
  prices, on which the request's own price depends. Decoding fell from about 29 to 12 µs, by the profiles' shares.
- **A filter of 6 bits per ID for each unmerged run.** Index pages fell from about 12 to 4 µs.
- **A pool of open readers**, each with a reusable buffer. A block of 17 KB for each search was about 300 MB/s of garbage on a node.
- **A log that is read more often than written keeps its pages** in the page cache. Not measured alone.
- **A block is cached only if two misses come before the log has grown by two blocks.** Retries of any age met the old rule by chance.
  Requiring three misses instead made a storm read each block more often than its test allows.
- **While retries arrive, a leader retains the last 500 ms of requests with their results.** The table and the rows exist already for
  [references](grouped-admission.md). It costs about 200 B for each retained request, and nothing without retries. It replaces the cache of the
  latest 512 uses. An older storm, or one at a new leader, still goes through the retry cache. Not measured alone.

## Measurements

One shard and one gateway on 8 cores, with the flow of `resends`, storms of 80,000, and 500,000/s offered for 10 s; alternating runs.
The later builds also include other changes of the same hour.

| Build | Achieved, thousands a second | Cores for searches |
|---|---|---|
| `c65f4d68` | 244, 251, 247 | 0.58, 0.60, 0.61 |
| Grouped admission | 332, 314, 277 | 0.70, 0.71, 0.68 |
| And all of the above but the buffer and the caching rule | 296, 331, 356 | 0.30, 0.30, 0.30 |

So workers need 2.7 times less for each retry, but the leader's loop limits one shard, and these changes hardly move that.

Single runs of `resends` on 32 cores, all verified:

| Build | Offered | Refused | p50 | p99 | Cores for searches | Steal |
|---|---|---|---|---|---|---|
| `c65f4d68`, profiled | 2.0M/s | 371,600 | 9 ms | 2.4 s | 2.45 | 11 s |
| First attempt, profiled | 2.6M/s | 0 | 15 ms | 504 ms | 2.92 | 13 s |
| Without the buffer and the caching rule, profiled | 2.6M/s | 130,089 | 11 ms | 897 ms | 1.73 | 41 s |
| All changes, with lookups kept off the loops' CPUs; 18 s instead of 13 | 2.6M/s | 635,917, and 1.07M unknown | 94 ms | 12.7 s | 1.51 | 21 s |
| `ab2871a9`: the same with a smaller young generation | 2.6M/s | 1,755,967 | 25 ms | 8.9 s | 1.64 | 4 s |

In the third and fourth runs, matching nodes paused for 245 to 1,130 ms. The fourth run's log shows why: 3.9 GB of large arrays and the
young generation filled the heap, which then grew inside the pause. I estimate that the retained requests and their outgrown tables are 0.5 GB of that.

The last run had no pause over 40 ms, no matching loop over 73% and at most 17 MB/s of disk reads. It still fell behind before the first storm,
where the third run had a p99 of 20 to 130 ms. It had 46 to 105 runnable threads, 26 of them loops, so searches were most likely
waiting for the few CPUs that all other threads share. The caching rule changed in the same step, and the two were not separated.

## Open

- The target of 3M/s with a p99 of 50 ms is missed, and a search takes tens of microseconds, not a few. Less needs a format in
  which a request's price does not depend on the events before it.
- Lookups need priority over background writes, or the idle time of the loops. Neither was tried.
- A search still holds its whole gateway link for one shard, since results return by batch and in order.
