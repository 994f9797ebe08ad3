# Scaling on separate machines

These runs were made before release 0.1.0 (`6b81d4e`), and describe that code. [Performance](../../docs/performance.md) has the current figures.

With 24 matching nodes and 40,000 TLS connections, Rivanne holds 10,000,000 requests/s for 90 s, verified, if
the flow has moderate skew. Under `open`, one instrument and one firm take so much that it stops at
4,000,000/s. These runs measure throughput: **none meets the latency limits of the
[burst rate](performance.md)**.

## Method

| Role | Machines | Each |
|---|---|---|
| Matching | 3, 6, 12 or 24 | 6 cores, 24 GiB, 3 event loops, `--max-write-rate 7500` |
| Ledger | 5 | 4 cores and 16 GiB (3 and 12 in the newer runs with 3 and 6 matching nodes), `--max-write-rate 15000` |
| Gateway | 5 for every 3 matching nodes | 3 cores, 12 GiB, 1 event loop, 1,000 connections, `--max-write-rate 15000` |
| Load | 4 for every 3 matching nodes | 3 cores, 12 GiB, `--threads 1 --max-write-rate 10000` |

The machines are virtual, with AMD EPYC cores on shared hosts. Steal time averaged 0.1 to 0.3 core for
each, and speed varies between machines. Their traffic goes through tunnels in user space, which take
about one core of each machine and drop packets at high rates. The idle round trip is about 2 ms.
Every process therefore [limits its writes](../../docs/operators/deployment.md#networks-that-limit-packets), so a quiet
connection waits up to about 100 ms for its turn in each direction. That is most of the median latency.

Clusters come from [`deploy`](../../docs/operators/deployment.md), with 64 shards, fsync and TLS. The
[load](../../docs/operators/load.md#several-hosts) runs for 10 s at a tenth of the rate before the burst of 90 s. *Moderate skew* is
`open` with `flow.firm_skew = 0.7` and `flow.instrument_skew = 0.5`. Rates are not exact maxima. Each row is one
run with a new seed. [Performance](performance.md#separate-machines) has the scaling curves.

## Throughput with moderate skew

These runs were built a few commits before `62e4f4a`, when the ledger had a smaller apply budget. All were verified.

| Matching nodes | Achieved | Refused, unknown | Ack p50 | p99 | p99.9 | Settlement p99 | Highest lag |
|---|---|---|---|---|---|---|---|
| 3 | 1,494,923/s | 0, 0 | 260 ms | 1.6 s | 1.8 s | 1.7 s | 4 epochs |
| 6 | 2,793,199/s | 0, 0 | 206 ms | 893 ms | 1.4 s | 1.1 s | 6 |
| 12 | 5,185,695/s | 0, 0 | 203 ms | 905 ms | 1.3 s | 1.2 s | 7 |
| 24* | 9,971,214/s | 0, 0 | 216 ms | 877 ms | 2.1 s | 7.5 s | 71 |
| 24 | 9,964,802/s | 0.05%, 0.01% | 242 ms | 6.5 s | 21 s | 7.5 s | 20 |
| 24, one gateway paused for 8 s | 9,870,711/s | 0.40%, 0.17% | 258 ms | 17 s | 49 s | 14 s | 51 |

\* With a quarter of the ledger's present fetch window.

10M/s leaves no headroom here. Matching loops are 64% busy on average and up to 81%. In the last two runs the
worst shard fell behind, with a p99 of 33 s and 59 s against 1.1 s and 1.4 s for the median shard.

## Throughput of `open`

One instrument takes 12% of the requests and one firm 9%. Its shard runs on one thread and the firm on one
connection, so more machines stop helping, and the results depend on the machines that serve these two.

| Matching nodes | Offered | Achieved | Refused | Ack p50 | p99 | Settlement p99 | Verified |
|---|---|---|---|---|---|---|---|
| 3* | 1.5M/s | 1,496,480/s | 0 | 233 ms | 1.7 s | 1.9 s | yes |
| 3 | 1.6M/s | 1,595,923/s | 0 | 244 ms | 1.1 s | 1.2 s | yes |
| 6* | 2.8M/s | 2,793,409/s | 0 | 209 ms | 1.1 s | 1.4 s | yes |
| 6 | 3M/s | 2,986,025/s | 2,025 | 266 ms | 6.7 s | 22 s | yes |
| 12* | 3.5M/s | 3,493,592/s | 0 | 158 ms | 770 ms | 1.9 s | yes |
| 12 | 4M/s | Overloaded | 2.1M | | | | Stopped with a backlog |
| 24 | 3M/s | All answered | 0 | About 140 ms | Up to 8 s | | Stopped before its last check |
| 24 | 3M/s | 2,960,326/s | 0 | 135 ms | 15 s | 62 s | yes |
| 24* | 4M/s | 3,991,241/s | 0 | 144 ms | 512 ms | 803 ms | yes |

\* At commit `88ac89b`, on other machines. In both runs at 3M/s on 24 nodes, the busiest firm's connection
[fell behind](#limits).

## The ledger alone

`scripts/measure-ledger CLUSTER_DIRECTORY FILLS_PER_SECOND SECONDS` replaces a machine's matching nodes with
mocks that repeat one delta, and prints what the real ledger nodes settle. Start those from a new cluster's
bundles, and give the script the directory that `deploy` wrote.

At `b816ea7` with a fetch window of 6M fills, five ledger nodes of 4 cores settled 9.5M to 10.4M mock fills/s in three runs, or about 60 MB/s of rows. Mock fills
net less than real ones: 10M requests/s of moderate skew make 35 MB/s. The leader's netting thread and its traffic
to four followers bind together. [Committing only digests](../decisions/settlement/ledger-scaling.md) gains 11%.

## Faults at the peak

One run of commit `88ac89b` at 3,000,000/s on 24 matching nodes, beside [`record`](../../docs/contributors/testing.md#any-cluster-any-faults).
Shard 0 had three nodes to itself. Before the faults, the median of the shards' p99 was 524 ms.

| Fault | Orders | Median of the shards' p99 | Highest lag | Lag normal again |
|---|---|---|---|---|
| Shard 0's leader and one follower paused for 2 s | 4,214 refused and 3,557 unknown; the worst shard's p99 was 2.2 s | 365 ms | 23 epochs | Within 2 s of resuming |
| The ledger leader's power cut | Unaffected | 293 ms | 10 epochs | Within 2 s of the cut |
| One replica of every shard and of the ledger cut off for 5 s | Nothing refused; the slowest took 2.2 s | 553 ms | 19 epochs | Within 4 s, before healing |

`check` found no violation, `load` verified all 279M requests, and `audit` passed over 264M fills.

When one of 40 gateways was killed at 300,000/s over 40,000 connections, 693 requests were unknown and
retried. The median latency rose from 44 to 68 ms for one second, and the run was verified.

## 40,000 connections on one machine

```sh
scripts/measure-connections
```

The script sends 300,000 requests/s over one connection for each firm, from four load processes to four
gateways, and kills one gateway. This is one verified run at commit `6798eaf`, on 32 vCPUs with 6 s of steal time.

| Phase | Firms | Ack p50 | p99 |
|---|---|---|---|
| Steady, 20 s | All | 47 ms | 195 ms |
| The 10 s with the kill | Of the dead gateway | 104 ms | 3.4 s |
| | Others | 88 ms | 2.2 s |
| The next 10 s | Of the dead gateway | 20 ms | 116 ms |
| | Others | 23 ms | 120 ms |

A second run, at `f09d2b7`, had a steady p50/p99 of 46/206 ms, and a p99 of 1.7 s for the other firms during the kill.
In the first, 23,445 requests were unknown and retried, and no report was lost. **The other firms are disturbed for about
2 s**, while handshakes, history scans and recompilation compete for the cores. An order takes 1.2 to 1.8
socket writes here, which nearly saturate the loops of the gateways and of the load.

## Many processes and connections

| Layout | Load | Result |
|---|---|---|
| Each of the 197 replicas on a 1-core machine, `--max-write-rate 1500` | 300,000/s for 30 s | Up in 25 s. Ack p50 32 ms. Verified and audited. Settlement stalled three times in this run of `88ac89b`, by a [defect since fixed](../decisions/settlement/ledger-scaling.md); only its ledger was run again. |
| `up --matching-nodes 192` on 24 cores of one shared machine* | 50,000/s for 15 s | Up in 105 s, with 41 GiB of memory and 11 GB of disk. Ack p50 477 ms. Verified and audited. |

\* Before commit `cc4f3c1`. With 24 or more local matching nodes and no core to spare, `up` starts them
with a small heap and without the optimizing compiler.

## Limits

- A session that has fallen behind gets its reports in pages of 64 KiB, one for each shard and round trip. On this
  network, a connection with 270,000 requests/s did not catch up until the burst ended. Spread such flow over
  several connections.
- When a gateway's sessions move at 10M/s, scans of history took 0.4 cores of a matching node in the next ten seconds.
- The load acts for all firms with one credential. A firm's own credential has
  [smaller windows](../../docs/firms/limits.md#fairness-between-credentials).
- Every gateway loop has a connection to every matching loop, so batches shrink as either multiplies.
