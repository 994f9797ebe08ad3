# Fills stored, or recomputed from a retained log

## Problem

Bytes kept for each request are the first wall of the roofline. A fill is a pure function of the requests
before it, so history could keep only requests, and match them again for whoever reads fills.

## Method

`FillStorageComparison` builds both on the production order book and history. The second variant records
requests in the same block format without fill events, and its reader feeds them to new books. That
flatters it: the reader starts from empty books, and a real one would also need periodic book snapshots on
disk. Both readers must reach the writer's traded value.

One shard with 600 instruments takes the load generator's flow: the filling of the books, and 3M requests.
Three alternating pairs follow one for warm-up, on a shared 32-vCPU VM with five other benchmarks beside
them, and 0.1% steal. Writing is the loop's CPU time, without the shard's prefetching; reading is elapsed time.

| Per request | `open`, stored | `open`, recomputed | `quoting`, stored | `quoting`, recomputed |
|---|---|---|---|---|
| Fills | 0.87 | 0.87 | 0.02 | 0.02 |
| Event bytes | 25.0 | 14.0 | 15.4 | 15.1 |
| Match and record, ns | 1,069, 980, 670 | 717, 821, 692 | 1,149, 713, 1,083 | 893, 748, 738 |
| Read all fills, ns | 272, 266, 300 | 882, 1,107, 1,013 | 111, 97, 89 | 877, 733, 582 |

The two `quoting` writers do almost the same work, so their spread shows that the write times are noise. No
saving of CPU was demonstrated.

## Decision

Fills stay stored.

- Recomputing saves 11 B on each of three replicas in `open`, which is 29% of the 115 B that a request
  leaves on disk. On the flow that resembles a real venue, it saves 2% of the events.
- A full read is 3.5 to 7 times slower, and cannot be split within a shard.
- The common reads are short: a client that is one second behind, or a query of one old order. Each now
  decodes a few blocks. It would have to load a book snapshot and match everything since.
- Every later release would have to reproduce old matching rules exactly, for as long as archives are kept.
  The audit would also test the matching code against itself.

If new disk blocks become the limit, this is worth 29% and no more.
