# Soak

These runs were made before release 0.1.0 (`6b81d4e`), and describe that code. [Performance](../../docs/performance.md) has the current figures.

One hour of the `open` flow at 150,000 requests/s on average: 48 times 65 s at 100,000/s and 10 s at
475,000/s. Leaders change every minute, in a cycle of four:

| Minute of the cycle | Fault |
|---|---|
| 1 | `matching-1` is paused for 2 s. It is never restarted, so it would show a leak. Every node also runs a full collection, which measures its live heap. |
| 2, 3 | `matching-2`, then `matching-3`, is killed and restarted after 5 s. In minute 54, `matching-2` also loses its disk. |
| 4 | The ledger's leader is killed and restarted after 5 s. |

## Results

One run of commit `c3fac1b`, with default heaps, on five AMD EPYC VMs: 6 cores and 24 GiB for each matching
node (3 event loops), 4 cores for all five ledger nodes, and 6 for two gateways and the load. The network was a
user-space tunnel with a round trip of 2 ms. Matching nodes and gateways had `--max-write-rate 7500`. Each matching
machine lost 0.2 to 0.4 cores to steal.

All 539,992,345 requests were verified across 60 faults, and **no attempt was refused or unknown**. The audit of
511,211,146 fills and 197 replicas found no difference. The lag never exceeded 13 epochs.

| Minutes | 0 to 15 | 15 to 30 | 30 to 45 | 45 to 60 |
|---|---|---|---|---|
| Requests by the end, millions | 135 | 270 | 405 | 540 |
| History on a matching node, MiB | 4,041 | 8,248 | 12,437 | 16,649 |
| Largest WAL of a matching node, MiB | 593 | 593 | 642 | 642 |
| Largest live heap, MiB | 959 | 1,248 | 1,513 | 1,689 |
| Largest resident memory, MiB | 6,510 | 6,532 | 6,539 | 7,007 |
| Matching node's restart until `up`, s | 10 to 16 | 10 to 15 | 11 to 17 | 14 to 18 |
| Ledger node's restart until `up`, s | 6 to 8 | 6 to 7 | 5 to 7 | 6 to 8 |
| Acknowledgement p50/p99 at 100,000/s, median of 12 phases, ms | 12/20 | 11/19 | 11/21 | 11/27 |
| The same in the bursts | 12/22 | 12/22 | 13/23 | 13/36 |
| p99 of the worst burst, ms | 250 | 40 | 35 | 146 |
| Slowest request, ms | 1,106 | 1,057 | 1,057 | 1,122 |

- **Latency.** A second's p99 exceeded 500 ms only during the 15 pauses of `matching-1`, which cost an election
  timeout.
- **Memory.** From minute 5, the live heap grows by 2.0 to 2.1 B per request on each matching node (least squares).
  The [duplicate filters](../../docs/contributors/history.md#duplicate-detection) take 15 bits per ID. Ledger nodes stay under 180 MiB and
  gateways under 30 MiB.
- **Rejoin.** The emptied node was `up` after 122 s under load, with about 15 GiB to copy.
- **Collections.** The longest pause of a matching node under load was 239 ms, during that rejoin.

![Disk, memory and restart times](data/soak.svg)

![Rate, latency and settlement lag](data/soak-timeline.svg)

Times of commands on the final history include the start of their JVM:

| Command | Rows | Seconds |
|---|---|---|
| `status` | 10 | 1.7 |
| `order query` for the first order, with and without `--instrument` | 1 | 1.2, 1.4 |
| `nets` of one early epoch | 13,305 | 1.9 |
| `nets --firm 1`, over 36,000 epochs | 12,906 | 3.9 |
| `fills --instrument RV0001` | 60,580 | 3.5 |
| `fills --firm 1` | 12,289 | 13.6 |
| `audit` | | 116.2 |
