# New requests with unordered IDs at 3M/s

The flow is 48% passive orders, 34% aggressive ones, 14% cancels and 4% replaces, with no retries. *Mixed* IDs are 70% random numbers and 30% random texts of 32 hexadecimal digits.
The machine has 32 vCPUs of an EPYC and one virtio disk, and runs the default cluster and the load. **No run held for 90 s.**

## Where the time goes

One profiled run of mixed IDs at `f1030364`, beside builds that took 1 to 3 cores. It fell behind from its first second.

| | Measured | Limit | How counted |
|---|---|---|---|
| Matching loops, for a request | 4.0 µs | 5.0 | 15 loops at 3M/s |
| Of that: book, IDs, blocks, entries, sockets, Raft, the rest | 0.92, 0.82, 0.68, 0.66, 0.47, 0.22, 0.22 | | `scripts/measure-cost` |
| All processes, for a request | 8.9 µs | 10.7 | 32 CPUs |
| Written, for a request | 225 B | About 145 | The 10.3 B of an ID's entropy in the log and in a block, 16 B of other fields, 4 B of index and 3 B of snapshots, on three replicas, and 15 B of the ledger |
| Acknowledgement p50 and p99 | 995 ms, 38 s | About 2 and 10 ms | `normal` at a tenth of the rate |

After the [changes of format](../decisions/history/bytes-of-unordered-ids.md), without steal, in seconds 10 to 30:

| | Mixed IDs | Random numbers |
|---|---|---|
| Written | 555 MB/s, or 185 B | 490 MB/s, or 163 B |
| Matching loops computing and sending, mean and busiest | 78% and 87% | 74% and 82% |
| A log sync, and a commit | 1.1 to 1.7 ms, 2 to 6 | 1.0 to 1.5 ms, 2 to 4 |
| p99 of a typical second, from every third | 19 ms | 15 ms |

The loops waited for requests for the rest of their time.

## Old against new

In turn on one machine, with 12 s at a tenth of the rate and then 90 s. Old is `f1030364`. New has the changes of format and, from the second pair on, one mixed collection. Both have heaps that start with 8 GiB.

| IDs | Build | Steal, s | Fell behind after | Refused or unknown | Ack p99 | Verified |
|---|---|---|---|---|---|---|
| Mixed | Old | 782 | 3 s | Over 6.8M | 77 s at the end | Ended without a report |
| | New | 512 | 3 s | Over 2.9M | 74 s at the end | The same |
| Mixed | Old | 585 | 3 s | Over 1.0M | 79 s at the end | The same |
| | New | 69 | 36 s | Over 1.2M | 48 s at the end | The same |
| Random numbers | Old | 1 | 42 s | 1,658,769 | 21.6 s | Yes |
| | New | 1 | 54 s | 842,315 | 6.4 s | Yes |

The first three runs lost 4 to 7 cores to the host, and say nothing about the builds.

## What stands in the way

**Why the last were last: the disk slowed down.** In each of the last three runs, the first delay of over a second came in an interval of 10 s in which a write to the device took 0.7 to 1.9 ms in place of 0.2,
at 475 to 565 MB/s. Log syncs then took 12 and 30 ms on average in the two runs with a valid figure, and nodes declared each other slow and moved their leaders. With mixed IDs the backlog remained after the disk had recovered: commits took 130 to 190 ms
with syncs of 1 to 5 ms, and the loops were about 65% busy. That second cause is not known. These runs precede the larger writes of the log, the fixed heaps and the rule that [keeps leaders on a slow shared disk](zone-loss-and-return.md).

The limit depends on the host. On another, three synced writers of 73 MB/s and three background writers of 111 MB/s kept their 552 MB/s for 115 s, with five seconds at 400 to 490 MB/s and no synced write over 70 ms late.
From second 58 on, the background writers paused while syncs took over 4 ms. The flow has not run on separate disks.

Three later bursts of mixed IDs on that second host fell behind within 5 s, beside other work that took 2 to 9 cores. In the quietest, the disk took 460 to 610 MB/s for 100 s with writes of at most 0.6 ms,
and a [frozen assignment of loops](../bugs/matching/frozen-loop-assignment.md) kept the backlog. In two of them, and in one after that fix, the load generator paused for 2.4 to 6.3 s in collections. It ran with `--reserve 64` and `-Xms6g`.
