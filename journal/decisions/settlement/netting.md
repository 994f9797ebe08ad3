# Where and how fills are netted

## Problem

An epoch holds 300,000 to 600,000 fills. Settlement p99 may be 250 ms, of which 100 ms is the epoch
itself, so netting has a few tens of milliseconds. All three replicas of a shard see every fill on
their event loops, where a stall of more than about 1 ms shows in acknowledgement latency.

## On the shard

The starting design updated accumulators by firm and by (firm, instrument) for each fill. That is
four hash table updates on each of three replicas, plus a scan and a sort at each seal. It was not
built, so there are no numbers for it.

Chosen: the loop only appends five varints and updates a digest, and a seal copies the bytes. The
one replica that the ledger asks nets the delta on a worker, with two stable radix sorts. Netting a
hot shard's delta takes 7 ms (below), which confirms that it could not have run on the loop.

This needed a digest that every replica can compute without netting and that the ledger can still
check on the netted rows. A linear one does both: the sum of weight(firm) x weight(asset) x change
modulo 2^64. It also gave a check that the design did not have: every ledger replica verifies the
leader's netting against the shards' fills.

## On the ledger

An instrument lives on one shard, so positions are final in the shard's delta and only cash needs
summing. With absolute IDs in every row, the leader never decodes a position: it counts bytes by
firm on arrival and copies them at the close. Readers filter by firm the same way. The price is
size: the design's estimates for varint rows were 4.3 B/fill (Zipf) and 7.8 (uniform), and this
encoding takes 4.8 and 8.4, though not on the same fills.

## Measurements

One run of a throwaway single-threaded driver around the production classes, on a 32-core machine
shared with other jobs (load average 6 to 12), JDK 25, 2 GB heap. 64 shards, 40,000 firms, 2,400
instruments, quantities 1 to 200, prices near 100. Each cell is the median / maximum of 20 epochs of
new random fills, after 10 for warm-up. No network or disk is included.

| | Zipf, 300k fills | Zipf, 600k | Uniform, 300k | Uniform, 600k |
|---|---|---|---|---|
| Add a fill, ns | 35 / 60 | 33 / 34 | 34 / 40 | 35 / 36 |
| Fills on the hottest shard (median) | 39,687 | 76,648 | 4,902 | 9,706 |
| Slowest seal, ms | 0.06 / 0.13 | 0.06 / 0.10 | 0.02 / 0.05 | 0.03 / 7.2 |
| Net on the worker, ns per fill | 95 / 137 | 91 / 93 | 110 / 124 | 109 / 112 |
| Net the slowest delta, ms | 3.8 / 5.8 | 7.1 / 8.0 | 0.6 / 0.8 | 1.2 / 1.4 |
| Fold all 64 deltas, ms | 5.5 / 11.1 | 7.7 / 7.8 | 10.9 / 12.1 | 19.3 / 20.0 |
| Build the entries, ms | 6.1 / 10.1 | 9.3 / 9.5 | 12.6 / 19.6 | 24.6 / 30.1 |
| Check and hash, ms | 8.1 / 12.0 | 12.6 / 12.9 | 13.4 / 13.9 | 25.1 / 26.4 |
| Delta bytes per fill (median) | 9.4 | 8.1 | 21.4 | 19.9 |
| Ledger bytes per fill (median) | 4.8 | 3.9 | 8.4 | 7.8 |

The 7.2 ms seal was probably a garbage collection; that was not checked.

At the required peak the serial steps add up to 24 ms, so one netting worker on the ledger is
enough. Uniform firms at 600,000 fills take 70 ms. If that case matters, the next step is to split
the fold and the build by firm range across workers.
