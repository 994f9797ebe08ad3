# The ledger leader's pipeline

## Problem

Settlement's p99 of `open` at 3M/s was 206 ms against a target of 150. A fill waits up to 100 ms for its cut, so nearly every
epoch must reach the last client within 50 ms. The median was 70: deltas were in at 16 ms and chunks built at 25, the first replica
settled at 41 and the last at 58, and delivery took 12 more. Five replicas checked the epoch after its commit, on five CPUs that they
share with all background threads, and the gateways read from all five.

## Method

A 32-vCPU AMD EPYC host, with temporary timestamps at each step. Variants changed every 1.5 s within one burst, from about its
fourth second on, so each figure covers 39 to 78 epochs. Times are from the cut to the last client, as the median and 90th percentile in
ms. Differences of 3 ms are noise. Runs had 47 and 10 s of steal time in the first table, and 62 and 5 s in the second.

## The pipeline

The leader proposes chunks while it packs later ones, and checks them on a worker while they commit. Gateways of a small cluster
read from it. Followers without readers check 20 to 50 ms later.

| Variant | Run 1 | Run 2 |
|---|---|---|
| All of it | 49/55 | 48/61 |
| Followers check at once | 58/72 | |
| The same, and gateways read from random replicas | 63/83 | 59/71 |
| Chunks are proposed only when all are packed | 52/62 | |

The check on a worker was not switched off by itself. It takes 13 ms for 280,000 fills on a Xeon. The [earlier trial](packed-rows.md)
of the other parts found no gain, but its host was very noisy, and its leader still checked after the commit.

## Partitions, and delivery

Each delta is grouped into buckets of 1,024 firms on arrival. Three workers then sort, pack and check partitions of 16,000 positions or more.

| Variant | Run 3 | Run 4 | `all-firms` |
|---|---|---|---|
| Three workers; a gateway delivers 32 KiB in an iteration | 46/56 | 47/67 | 62/90 |
| One worker | 63/85 | 50/83 | 66/96 |
| Four workers | 43/63 | | |
| 16 KiB in an iteration, as before | 55/74 | | |
| 64 KiB | 43/54 | | |

Against the pipeline's two threads, that is only about 2 ms for `open` and 6 for `all-firms` (68/86), in different runs. I had expected 8.
The chunks are packed 2 ms sooner, but the commit then takes longer: the followers and the workers compete for the same CPUs.
In a benchmark on one Xeon thread, folding rose from 5.2 to 7.1 ms an epoch and sorting with packing fell from 13.8 to 11.2. With uniform firms they were
10.4 to 15.1 and 23.2 to 18.8.

A gateway now opens a frame once for a firm's rows, and decodes and encodes a row's two varints together. With 16 KiB in an iteration,
a page still took 8 ms, so the iterations and not the rows set that time. 64 KiB would double the longest iteration again, for orders too.

In one run of `scripts/measure-ledger` at 10M fills/s, on 12 CPUs of a busy Xeon host, the ledger started 45 epochs behind. It settled 11.4M fills/s,
and the lag was 23 epochs after 25 s.

## What did not help

**Wrong guess:** that Linux stacks the threads on one of the free CPUs, and that placing them would help most.

| Variant, against 49, 48 and 47 ms in runs 1, 2 and 4 | Medians |
|---|---|
| Each shard's netting worker pinned to one free CPU | 50, 48 |
| The same, and each ledger loop too | 48, 50 |
| Background threads confined to two free CPUs | 47 |
| Background threads in `SCHED_IDLE` | 51, 46, 41 |

None is in the product. Each node has its own scheduler group, so a low priority yields only to threads of the same process.

## The compiler's thresholds

Ledger nodes had delayed thresholds for the optimizing compiler. The whole burst's p99 was 274 ms with them in run 1, and 180 with the defaults
in run 2, while the later seconds were equal. That is one run each with unequal steal time. The defaults are back, and cost 0.15 cores more.

## Open

The target is not met. Whole bursts of 22 to 42 s, with the variants mixed in, had a p99 of 180, 194 and 289 ms for `open`, and 360 and 434 for
`all-firms`. From the fourth second on, the traces give 154 to 169 and 189 to 193.

- In the first 2 to 3 s of a burst, an epoch takes 60 to 270 ms. Every step on the free CPUs is slow at once, and the first seal reports are
  often 40 ms late. The compilers of all nodes are the likely cause. A warm-up of the ledger and a higher priority for its leader were not tried.
- The leader pauses about 3 ms in each second for garbage, up from 2 before the partitions. Their arrays could be reused.
- Deltas take 10 ms from request to arrival. Netting takes 20 ms of CPU time an epoch, and the deltas of a Zipf flow are 2.9 MB, all through the leader's loop.
- The rows are still written twice.
