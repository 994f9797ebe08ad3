# Comparison with Raft libraries

These runs were made before release 0.1.0 (`6b81d4e`), and describe that code. [Performance](../../docs/performance.md) has the current figures.

The module `peer-benchmarks` runs Aeron Cluster 1.49.3 and SOFAJRaft 1.4.1 under the method of the
[load generator](../../docs/load.md). The peers only replicate. Rivanne also encrypts, detects duplicates,
matches, stores history, reports fills and settles.

## Results

Three rounds of 10 s bursts at commit `c1bbe80`, each burst on a new cluster, with the systems in turn on
one 32-core AMD EPYC VM. Every run was verified and achieved its offered rate within 1.2%. Steal time
was 395, 17 and 51 s, so the first round had a contended host.

![Acknowledgement p99 against the offered rate](data/peers.svg)

| System | Requests/s | p99 of each round, ms | Cores |
|---|---|---|---|
| Rivanne, `open` | 150,000 | 26, 12, 12 | 20 |
| | 1,000,000 | 98, 56, 47 | 21 |
| | 2,000,000 | 508, 156, 213 | 24 |
| Rivanne, `quoting` | 300,000 | 15, 12, 13 | 19 |
| | 1,000,000 | 38, 38, 79 | 20 |
| | 2,500,000 | 1,278, 938, 545 | 23 |
| Aeron Cluster, 1 group | 7,000,000 | 5.3, 4.2, 3.9 | 11 |
| Aeron Cluster, 64 groups | 3,000 | 37, 13, 14 | 23 |
| | 1,000,000 | 47, 46, 47 | 21 |
| SOFAJRaft, 64 groups | 1,000 | 7.7, 7.4, 7.5 | 5 |
| | 10,000 | 31, 28, 29 | 17 |

[peers.csv](data/peers.csv) has every field.

- One Aeron group is far ahead of `quoting` in both rate and latency.
- At a p99 of about 13 ms, `open` carries 150,000/s, 64 Aeron groups 3,000/s, and SOFAJRaft under 10,000/s.
  Neither `open` nor 64 Aeron groups met the 10 ms limit, so there is no ratio at that limit.
- At 1,000,000/s, 64 Aeron groups have a p99 as good as that of `open` or better, and a median of 19 ms
  against 7 ms.

The 64-group peers had little tuning, so their rates are lower bounds. Rivanne's warmup scales with the
burst, so it had 2 s against the peers' 10 s. With its full warmup, it reaches a
[lower p99 at a higher rate](performance.md#the-burst).

[Performance](../../docs/performance.md#peers) has the method.
