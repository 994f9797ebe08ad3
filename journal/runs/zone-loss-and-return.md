# A zone's loss and return at 3M/s on one machine

## Method

`up --gateways 3` on 32 vCPUs of an EPYC with nothing else running, and `open` at 3M/s for 56 s after 5 s at a tenth, with `--reserve 64 --seed 298873254` and `-Xms6g`. Beside it runs
`record --rate 200 --seed 32147148`. In second 4, SIGKILL ends `matching-1`, `ledger-1`, `ledger-4` and `gateway-1`, and `up` starts them in second 24. A sampler read every thread's `schedstat`, the disk's counters and the
nodes' metrics every 2 s. A p99 is that of the requests scheduled in one second. Every run was verified.

## Where the time went, at `f1030364`

One run with 40 s of steal. The loops poll on 26 CPUs of their own, the logs' writers have one, and every other thread shares five. Cores are sums for the two surviving matching nodes.

| Phase, s | Ack p99, ms | Limit | Busiest matching loop | Workers: computing, in run queues, cores | Compilers, cores | Disk: read, written, MB/s | Why the last were last |
|---|---|---|---|---|---|---|---|
| The step, 0 to 3 | 54 to 2,884 | About 20, as later | 83% | 1.0, 5.0 | 1.4 | 0, 250 | The loops waited 1.2 cores' worth in run queues, from the second in which the compilers were let onto their CPUs |
| The loss, 4 to 7 | 2,556 to 126 | About 200: the kernel's close and an election | 90% | 1.1, 1.9 | 0.7 | 0, 230 | The step's backlog, and the resends |
| Two zones, 8 to 25 | 18 to 55 | About 20 | 87 to 94% | 0.7 to 1.3, 0.5 to 1.0 | 0.3 | 10, 200 | |
| The JVMs start, 26 to 34 | 43 to 264 | The same, since nothing waits for them | 90% | 1.4, 3.4 | 0.3 | 120, 230 | They touch their heaps and compile on the shared CPUs too |
| Catch-up, 35 to 55 | 24,000 to 40,000 | The same | 82 to 97% | 1.5 to 3.1, 12 to 13 | 0.3 | 140 to 270, 210 to 410 | Scans for one reader |

1,368,043 requests were refused, and the highest settlement p99 was 54 s. In the last phase the mean wait at a gateway rose from 1 to 327 ms, while a log sync took 1.2 to 1.8 ms and the loops did not wait for a CPU.
So the cluster was waiting, for its workers. In a profile of that phase on a busier machine, 78% of the workers' samples were in `ReportGenerator.emitPage`, which also allocated 2.5 GB/s on each node.

The scans' limit is their own cost: 33 s are 100M requests, and at about 400 ns each they need 40 s of one CPU, where the machine has one or two to spare.

| Control, at `f1030364` | Steal, s | Refused | Ack p99 in the return, ms | Settlement p99 in the return, s |
|---|---|---|---|---|
| Without `record` | 31 | 0 | 17 to 426; over 250 in four seconds | 1.5 |
| `matching-2` also has syncs of 50 ms from second 8 to 18, when the zone starts; seed 5 | 1 | 468,197 | 13,000 to 38,000 | 38 |

In the last run a submission to the slow log waited 300 ms on average instead of 75, and its node gave up all its leaders.

## After the changes

[The decision](../decisions/consensus/spare-capacity.md) has them. The build also has the cheaper scans, and serves a short gap ahead of a long one. It ran in turn with release 0.4.0 (`dcb685cb`), for 52 s against 44.
Times are the highest p99 of a second, in ms.

| Build, seed | Steal, s | The step, 0 to 3 | The loss, 4 and 5 | Until the start | The return | Seconds of it over 250 | Settlement, s | Refused |
|---|---|---|---|---|---|---|---|---|
| 0.4.0, 298873254 | 2,015 | The host starved it, and it did not finish | | | | | | |
| 0.4.0, 41 | 54 | 1,802 | 1,745 | 391 | 20,000 | 10 of 20 | 22.0 | 1,065,610 |
| 0.4.0, 298873254 | 5 | 1,573 | 1,106 | 216 | 13,000 | 12 of 20 | 13.7 | 568,045 |
| New, 298873254 | 147, mostly before the burst | 123 | 1,360 | 72 | 196 | 0 of 28 | 11.7 | 0 |
| New, 41 | 31 | 283 | 963 | 418 | 733 | 8 of 28 | 12.1 | 0 |

The third run of the new build was the tester's script, with a burst of 75 s and 4 s of steal. It prints only the highest settlement p99, which was 2.9 s.

This is the new build's first run, in the columns of the first table.

| Phase, s | Ack p99, ms | Limit | Busiest matching loop | Workers: computing, in run queues, cores | Compilers, cores | Disk: read, written, MB/s | Why the last were last |
|---|---|---|---|---|---|---|---|
| The step, 0 to 3 | 58 to 123 | About 20 | 84% | 0.8, 5.0 | 0.7 | 0, 240 | Compilation |
| The loss, 4 to 7 | 1,360 to 29 | About 200 | 89% | 1.3, 2.2 | 0.5 | 20, 240 | The resends, on two gateways that are 90% busy |
| Two zones, 8 to 25 | 11 to 37 | About 20 | 73 to 84% | 0.6 to 0.9, 0.5 | 0.3 | 10, 210 | |
| The JVMs start, 26 to 34 | 20 to 61 | The same | 78 to 84% | 0.8, 2.3 | 0.3 | 160, 230 | |
| Catch-up, 35 to 51 | 25 to 196 | The same | 87 to 95% | 1.3 to 2.1, 2.3 to 3.7 | 0.3 | 120 to 280, 280 to 380 | Sessions that return to a cold gateway, beside the uploads |

The workers' time includes the scans, and their wait does not.

## What stands in the way

- **A p99 of 250 ms held in one of two runs.** In the other, the survivors' busiest loops were 94 to 98% busy during the catch-up, and the disk wrote 380 MB/s and read 120 to 240. Uploads follow the log's rate, and not the loops' spare time.
- **Settlement within 10 s held in one of three runs.** Scans had about 1.3 of the five shared CPUs, and the returning sessions divide those with the reader that is 33 s behind.
- **One node dead and a second slow misses 250 ms**, with 1.8 s; see [the decision](../decisions/consensus/spare-capacity.md#a-slow-log).
- A node with a tenth of its CPU time, and single kills, were not measured again.
