# Rising IDs without index entries, and verdicts in the log

## The problems

At `6b81d4e`, `hot-cancels` and `resends` collapsed at 1.5M requests/s with a third of the machine idle. A late
cancel, an old retry and a filter's false positive each suspended their shard for a search, on all three replicas.
A shard that was behind got more late cancels, so it stayed behind.

The index also cost every request a hash, a table insertion, a sort, a filter insertion and 4.7 B on disk, although
90% of IDs rise and are never looked up.

## Who searches

Only the chosen option was built.

| Option | Why not |
|---|---|
| A late cancel always uses its ID up, and is `unknown_order` only above the firm's highest ID | It needs no cache at all. But a cancel that overtakes an order with a lower ID would get `order_not_live`. Each late cancel would add an index entry, and a day could use an ID twice, so no search could stop at its first match. |
| The same, and the leader refines the answer after applying | Results are sent in order, so the search would delay the whole link anyway, and a retry would need a second search to repeat the answer. |
| The log carries search results as hints, and replicas check what was applied since | Every follower would still link and probe a table for each ID that does not rise. |
| **The leader decides, and logs the verdicts that differ from "new"** | Chosen. No answer changes, so every existing checker still applies. |

The price is that followers trust the verdict. The state digest no longer compares duplicate detection between
replicas, and a leader with a wrong index would execute a retry on all of them.

### Requests in flight

A verdict is about the applied state, and two or more entries lie between that and the request. The leader keeps
the hashes of their keys in a table in which a newer key pushes an older one on, so releasing an entry is one store.

I first meant to hold a request whose key is in flight until that entry is applied. But most cancels of a hot
instrument name an order that is still in flight, and each would have cost its link a commit. Such an ID is
logged as unresolved instead. Nearly always the order is live when the cancel is applied, and nobody looks anything up.

"In flight, so used" is wrong too: the earlier request may be refused as `out_of_order`, and then the cancel must
use the ID up.

Three things could outdate a verdict. A new term cannot, because a leader has applied all earlier terms. A move to
another event loop keeps the term and loses the table, so the new tenure first commits an empty entry. A close or an
archiving changes which use a request selects, so an entry names its days, and is looked up again if they differ.

### What waits

A search holds the later batches of one gateway link for one shard, not only those of its stream. Results return by
batch and in order, so passing the held request would not answer anyone sooner without a new gateway protocol.

## Rising IDs

The prototype stored only each firm's highest ID for each span, and scanned the span's blocks: 318 µs for a retry.
A flow with 2% old retries would need 19 cores for that at 3M/s. So the row of a firm's highest ID also has a mask
of the span's blocks, which is in the same cache line, and the search is binary at both levels.

The prototype told random IDs by their size, which does not work for text. Here an ID is unindexed once seven have
risen in a row. A firm with random IDs gets there in one case of 5,040, and its unindexed range is then mostly one ID.

The recent table is now linked only when it is searched, so a follower just appends. A cancel or replace within
four blocks of its order has no entry. Later ones keep theirs, because a query would otherwise read every span since.

## Measurements

### Rising IDs alone

`HistoryBenchmark` with 2M requests on each of 8 shards and 10% random IDs; two runs of each build, all at once on
separate CPUs of a 32-core VM. Figures are per request. Loop time includes generating and encoding the events, and
heap includes each shard's fixed share.

| Build | Loop, ns | Other threads, ns | Disk, B | Heap, B | Retry in a storm, µs |
|---|---|---|---|---|---|
| Before, `81ee275` | 299, 299 | 271, 282 | 26.7 | 3.22 | 2.6, 2.8 |
| After, `77e4c4d` with version 2 enabled | 257, 274 | 203, 198 | 23.9 | 2.30 | 3.4, 3.1 |

I expected about 100 ns on the loop, and got 25 to 42. The cache miss on the firm's highest ID stays, and its row has doubled.

### Verdicts: the target is missed

They were not measured alone. Both flows still overload a cluster at 2M/s, so 3M/s was not tried. These are single
runs of 10 s on `f34fae0e`, on a VM that lost 184 and 88 s of CPU time to steal, so they are weak evidence.

| Flow | Achieved | Refused | p50 | p99 | Cores for searches | Verified |
|---|---|---|---|---|---|---|
| `hot-cancels` | 1.51M/s | 1.9M | 55 ms | 16.7 s | 2.25 | yes |
| `resends` | 1.73M/s | 1.6M | 191 ms | 7.6 s | 2.09 | yes |

An earlier overloaded run of `hot-cancels` (15 s, 177 s of steal) achieved 1.03M/s. In its profile, admission took 11% of
a matching loop, insertions into the ended-ID cache 3.5%, and searches 2.4 cores, two thirds of them for rising IDs.
I guessed that the cache was cold after moves, and that it lacked orders which fill on entry. So late cancels now load
blocks as retries do, those orders are cached, and a found block is decoded once. The searches' CPU time hardly
changed, so the cause is not known. Cancels of refused orders, which no cache can answer, are the next suspect.

In the same profile of `resends`, replicas spent 11% of a loop on unresolved IDs. A backlog puts the originals of a
storm in flight, where the leader cannot resolve them.

## What the tests found

- The model test found an old crash: a query for an order ID equal to the second sequence of a fill, just beyond
  the open block, threw on the event loop.
- One simulation reported a retry that did not get its first result. The request had been refused *before* a later
  attempt executed it, so the check was wrong. It now compares the execution's epoch with the highest epoch at the refusal.

## Open

- About half of a search is decoding the block up to the request.
- [A later entry](backlog-recovery.md) has the cause of the searches in `hot-cancels`.
- The ended-ID cache, the retry cache and the latest uses all remain. Exact answers to late cancels need the first,
  and retries that follow their originals at once the last.
- A firm that restarts its IDs each day is indexed until it passes its highest ID of earlier days.

## A doubled order after an archiving

Reading `VerdictWriter` for the references of cluster version 3 found nothing, and 1,500 simulated runs passed. Then
`VerdictEquivalenceTest` interleaved two channels, prefetches, entries in flight, closes and archivings, and compared the
results with a shard that applies no verdicts. It failed on 4 of its first 200 seeds (46, 66, 93 and 183). In seed 66, a retry
got a second order ID. The cause was older than the references:

1. A seal that archives a day is proposed. A request behind it gets the verdict "repeat" from a use on that day. A repeat
   uses no ID, so its key does not count as in flight.
2. The seal is applied. A retry of the request now finds no use and no key in flight, and gets the verdict "new".
3. The first request's verdict is outdated, so the replicas look it up and execute it. Then they execute the retry.

| Option | Verdict |
|---|---|
| Count the keys of repeats as in flight | Each storm of retries would pay for a daily event, and a cancel's original ID has the same gap. Not built. |
| **After the days change, admit nothing until the requests in flight are applied** | Chosen. One commit's delay at a close or an archiving, and one comparison for each request (not measured). No format changes. |

The four seeds pass with only that change. The earlier model tests could not find the defect, because they applied every
entry in flight before a seal.
