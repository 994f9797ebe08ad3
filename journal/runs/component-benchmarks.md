# Component benchmarks

These runs were made before release 0.1.0 (`6b81d4e`), and describe that code. [Performance](../../docs/performance.md) has the current figures.

The `benchmarks` module measures three components on one thread with JMH. The script builds it and
passes its arguments to JMH:

```sh
scripts/benchmark-components Shard -p traffic=OPEN -p meanRequestsPerEntry=5,100
```

## Method

Requests come from the [load generator](../../docs/operators/load.md), with a new seed in each run. They are recorded
outside the timed section, against shards whose answers the generator verifies. A run is one JVM
(G1, transparent huge pages, compact object headers). It fills the books, warms up on 2M requests
and measures the next 2M.

| `traffic` | Flow |
|---|---|
| `OPEN`, `QUOTING`, `NEWS` | The burst of the built-in workload |
| `RANDOM_IDS` | As `open`, with equally active firms and only random client order IDs |
| `TEXT_IDS` | As `open`, with IDs of 20 and 32 characters |

Figures are nanoseconds of CPU time per request, one for each run: `cpu.thread` for the measured
thread, and `cpu.process` with workers, collector and compiler. They are from commit `2b5feb7` and
JDK 25, on a 32-vCPU AMD EPYC virtual machine at about 2.7 GHz. **The machine was busy**: six
benchmarks shared six vCPUs with each other and at times with a cluster under load. Expect lower
times on an idle core. The variants of a comparison ran one after the other, so differences below
about 25% mean little.

## Shard state machine

`scripts/benchmark-components Shard`

One event loop's share of the venue: 16 shards, 600 instruments, 40,000 firms and a quarter of the
workload's resting orders. Entries hold 32 requests on average. Decoding, duplicate detection,
matching, history files and epochs are included. Five shards are leaders, which also validate
records and encode results and fill reports. Raft, the network and snapshots are not included. The
replay must end at the recorded number of report sequences.

| Traffic | Thread | Process |
|---|---|---|
| `OPEN` | 820, 754, 876 | 1010, 950, 1105 |
| `QUOTING` | 826, 767, 751 | 1005, 925, 910 |
| `NEWS` | 868, 876, 954 | 1090, 1080, 1135 |
| `RANDOM_IDS` | 1277, 1177, 1079 | 1580, 1520, 1385 |
| `TEXT_IDS` | 1659, 1795, 1665 | 2045, 2155, 2000 |

The budget of 400 ns is not met.

## Order book against exchange-core

`scripts/benchmark-components OrderBook`

The peer is `OrderBookDirectImpl` of exchange-core 0.5.3, called directly, with the pool sizes of
its own engine and consecutive order IDs. Both books get the commands that both have: a replace
becomes a cancel and a new order, and market and fill-or-kill orders become immediate-or-cancel. A
run fails unless both produce the same fills. Rivanne takes 32 commands at a time, as in a shard.

| Traffic | Instruments | Resting orders | Rivanne, thread | exchange-core, thread | Ratio of means |
|---|---|---|---|---|---|
| `QUOTING` | 1 | 830 | 147, 148, 166 | 162, 181, 148 | 1.1 |
| `OPEN` | 1 | 420 | 146, 147, 150 | 213, 190, 193 | 1.3 |
| `QUOTING` | 2,400 | 2M | 330, 434, 443 | 1087, 863, 1202 | 2.6 |
| `OPEN` | 2,400 | 1M | 317, 406, 454 | 1172, 1119, 1503 | 3.2 |

The target of twice the peer's speed is met with 2,400 instruments and not with one.

## Duplicate index against RocksDB

`scripts/benchmark-components DuplicateIndex`

Each request of 16 shards is decoded, checked for an earlier use of its ID, and stored. RocksDB
11.8.1 gets the same shortcut for rising IDs, Bloom filters on files and memtables, batched writes,
universal compaction, and neither a WAL nor compression. A run fails if a new request is found, or
if its first or last requests are not found afterwards.

| Traffic | Store | Thread | Process |
|---|---|---|---|
| `OPEN` | [History](../../docs/contributors/history.md) | 172, 213, 200 | 270, 335, 285 |
| `OPEN` | RocksDB | 4980, 5242, 4946 | 5270, 5455, 5085 |
| `RANDOM_IDS` | History | 339, 331, 359 | 495, 495, 595 |
| `RANDOM_IDS` | RocksDB | 6871, 5135, 5343 | 7625, 5845, 5965 |

A run stores about 4M requests, so it does not show the merges and filters of a whole burst.

## Mass cancel

`scripts/benchmark-components MassCancel`

One firm's mass cancel on one shard, including the scan that builds the index by firm. The shard decides
nothing else meanwhile, but yields its event loop after each step. Figures are milliseconds of thread CPU
time in three iterations, at commit `ae14948` on an overloaded machine.

| Resting orders | Cancelled | Total | Longest step |
|---|---|---|---|
| 30,000 | 30 | 2.3, 3.0, 2.7 | 1.1, 1.5, 0.9 |
| 30,000 | 30,000 | 41, 26, 37 | 1.3, 0.9, 1.2 |
| 1,000,000 | 1,000 | 97, 92, 75 | 3.6, 10.4, 3.0 |
| 1,000,000 | 1,000,000 | 1739, 1767, 1607 | 4.6, 3.6, 3.5 |
