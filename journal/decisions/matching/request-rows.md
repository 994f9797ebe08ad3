# Log entries as rows, and their size

## Problem

The write-ahead logs took 79 B for a request of `open`, against a budget of 40. A record had 24 to 26 B on each replica, of which
its stream position took about 10. Decoding records was 35% of the stage "entries and admission", because a request is decoded four times.

## Formats

| Option | Verdict |
|---|---|
| Columns without state between entries | Not built. By arithmetic, an entry of 50 requests names about 30 of 256 streams, so their IDs and sequences alone take 6 B a request. |
| An alias is the stream's index in `StreamTable` | Not built. The leader would have to predict the evictions of the entries in flight. |
| The leader defines aliases in the log, and replicas keep each one's last request | Chosen. A new leader starts with none, so it needs no state from its predecessor. |
| A length code for each field, instead of a width for each entry | Not built: about 2 B more, by arithmetic. |
| IDs as differences from the entry's lowest | Not built. It works only while all clients' counters are close, as the load generator's are. |

Payload bytes for a request, before and after `caa7b397`, in the `Shard` benchmark's recording with 256 streams:

| Mean requests in an entry | 1 | 5 | 20 | 100 |
|---|---|---|---|---|
| `open` | 33.2, 22.5 | 28.7, 14.3 | 26.1, 11.2 | 23.6, 10.7 |
| `quoting` | 33.8, 23.1 | 29.1, 14.7 | 26.4, 12.3 | 24.0, 12.3 |
| Random IDs | 38.4, 29.4 | 34.2, 20.0 | 32.1, 16.7 | 30.1, 15.9 |
| Text IDs | 51.5, 44.4 | 46.7, 35.1 | 44.2, 31.6 | 41.7, 30.7 |

With more than 4,096 active streams on a shard, more requests are stored whole. That was tested for correctness, but not measured.

## CPU time: no gain

We expected a row to decode in 8 ns. All figures are from a machine with a load average of 30 to 60, in ns, with 32 requests in an entry.

| Step | Time |
|---|---|
| Read a record | 30 to 34 |
| Write a row | 33 to 40 |
| Read a row, first version | 26 to 27 |
| Read a row with one load for two fields, and no check for each field | 23 to 24 |

The work is the number of instructions, and not the chain of varint lengths. Three cheaper reads about pay for the write. In
`BuildComparison`, the median ratios to records were 1.02 (`open`) and 1.07 (`quoting`) for the first version, and 0.93 and 1.05 for the second, in one run each.

The aliases also add a cache miss. In one cluster profile of the first version, `preloadAlias` took 11% of the stage and `StreamTable` another 11%. The second version removes a
dependent load before that miss, which was not measured alone. Keeping a stream's decided sequence in its alias's cache line could save the other; it needs a write-back at each
redefinition, eviction and snapshot, and was not built.

The leader still decodes its own entry. Keeping the decoded requests until the commit would replace 23 ns by a copy into cold memory and back.

A fixed-width record from the gateway (`d51e670f`) is read in 15 to 20 ns instead of 33 to 37, and written in 6 to 18 instead of 25 to 36. But it has 36 B instead of
27 (`quoting`: 40 instead of 28), which TLS and the network then carry. At most 0.5% of a request's cost would be saved, so it was dropped.

## The size of entries

The `Shard` benchmark took 1,280, 1,016, 913, 835, 875 and 733 ns with 2, 5, 10, 20, 50 and 200 requests in an entry, in one noisy run each. So an entry costs about 1 µs on each
replica, and sizes above 20 gain little there.

One cluster on 16 CPUs alternated three rules every 500 ms (`1bb31876`). The figures are medians of 13 to 24 slices; the time is from a batch's arrival at the leader to its results.

| Entries in flight | 1M/s: requests in an entry | Time | Loops busy | 150k/s: requests | Time | Busy |
|---|---|---|---|---|---|---|
| Two | 7.8 | 1.03 ms | 61% | 1.9 | 0.75 ms | 35% |
| A second one only from 16 requests | 10.4 | 1.02 ms | 62% | 2.1 | 0.84 ms | 37% |
| One | 11.7 | 1.29 ms | 56% | 2.2 | 1.05 ms | 37% |

Two stay. One saves a twelfth of the loops' time at 1M/s, but its wait grows with the time of a sync, and it was not measured at 3M/s.

## What is left in the write-ahead log

Those runs wrote 68 B for a request at 1M/s, of which about 40 are entries and their 8-byte headers, and 321 B at 150k/s. The rest is mostly the padding of each sync to 4 KiB, which implies
about 4,000 syncs a second on each node at both rates. Only fewer syncs can reduce it.

The budgets of `ApplyScheduler` and the limits of backlogs count log bytes, and were halved. With text IDs they now cover fewer requests than before. `FlowControl` and the target size of an entry
count the bytes of the gateways' records, which follow the work. The log between two snapshots keeps its size, and so holds twice the requests.
