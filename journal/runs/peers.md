# Comparison with Raft libraries

[Performance](../../docs/performance.md) has the current figures.

The module `peer-benchmarks` runs Aeron Cluster 1.49.3 and SOFAJRaft 1.4.1 under the method of the
[load generator](../../docs/operators/load.md). The peers only replicate. Rivanne also encrypts, detects duplicates,
matches, stores history, reports fills and settles.

## Results at `d6281531`

Every system had 10 s at a tenth of the rate and a burst of 10 s, on a new cluster, in turn on one 32-vCPU AMD EPYC VM.
Rivanne's workload files differ from the built-in ones only in those phases. Each row is one verified run, in the order of
running. Times are in milliseconds, and steal is summed over the vCPUs and the whole run.

| System | Offered | Seed | Steal, s | Achieved | Refused | p50 | p99 | p99.9 | Settlement p99 |
|---|---|---|---|---|---|---|---|---|---|
| `open` | 1M | 25471 | 990 | 975,446 | 0 | 45 | 410 | 541 | 1,548 |
| `aeron-64` | 1,000 | | 1,670 | 1,001 | | 45 | 575 | 684 | |
| `open` | 3.5M | 801 | 664 | 2,412,750 | 3,289,621 | 2,114 | 12,386 | 14,025 | 12,780 |
| `aeron-64` | 6M | | 166 | 5,982,183 | | 26 | 65 | 84 | |
| `quoting` | 1.5M | 15832 | 621 | 1,499,121 | 0 | 8.4 | 62 | 142 | 256 |
| `aeron-1` | 7M | | 18 | 6,957,691 | | 1.6 | 97 | 105 | |
| `quoting` | 5M | 30765 | 442 | 3,739,400 | 3,304,722, and 367,157 unknown | 436 | 11,665 | 13,173 | 12,321 |
| `aeron-1` | 12M | | 12 | 11,933,324 | | 51 | 325 | 331 | |
| `open` | 400,000 | 7017 | 248 | 398,886 | 0 | 12 | 73 | 102 | 328 |
| `aeron-64` | 300 | | 91 | 306 | | 7.4 | 66 | 125 | |
| `open` | 2.5M | 13960 | 170 | 2,494,622 | 0 | 20 | 156 | 222 | 565 |
| `aeron-64` | 2M | | 155 | 1,996,772 | | 34 | 117 | 147 | |
| `quoting` | 500,000 | 943 | 1 | 500,230 | 0 | 2.6 | 5.2 | 9.3 | 113 |
| `aeron-1` | 4M | | 0 | 3,998,442 | | 1.0 | 3.0 | 5.3 | |
| `quoting` | 4M | 29893 | 0 | 3,997,308 | 0 | 5.9 | 15 | 22 | 130 |
| `aeron-1` | 8M | | 0 | 8,001,179 | | 1.2 | 4.5 | 11 | |
| `open` | 200,000 | 12069 | 2 | 200,191 | 0 | 2.7 | 5.8 | 8.8 | 118 |
| `aeron-64` | 100 | | 0 | 98 | | 3.2 | 5.4 | 37 | |
| `open` | 2M | 18077 | 2 | 1,999,218 | 0 | 6.2 | 18 | 40 | 172 |
| `aeron-64` | 1M | | 2 | 998,813 | | 19 | 42 | 62 | |
| `quoting` | 200,000 | 18681 | 1 | 200,168 | 0 | 2.0 | 4.6 | 6.1 | 113 |
| `aeron-1` | 2M | | 0 | 2,000,236 | | 1.1 | 2.8 | 7.7 | |
| `quoting` | 3M | 13527 | 3 | 2,998,496 | 0 | 5.9 | 11 | 19 | 123 |
| `aeron-1` | 6M | | 0 | 5,998,599 | | 1.1 | 4.6 | 9.8 | |
| `aeron-64`, second VM | 12M | | 436 | 11,575,641 | | 466 | 1,594 | 1,753 | |
| `aeron-64`, second VM | 1,000 | | 326 | 983 | | 13 | 103 | 155 | |
| `aeron-1`, second VM | 10M | | 5 | 9,997,393 | | 1.5 | 21 | 41 | |

The second run printed its report, but had not exited at its timeout of 90 s. The second VM also ran
[`open` at 3M/s six times](feature-costs.md#price-bands).

- The rates were meant to follow a binary search. A syntax error in its pass condition counted every run as a failure, so
  each search only descended. With that and the steal, the highest passing rates are lower bounds and give no exact ratio.
- One Aeron group met the limits at 8M/s, and `quoting` missed them at 3M/s on an equally quiet host. The target of 1x is missed.
- 64 Aeron groups met the limits only at 100/s, but no rate between that and 1M/s had a quiet host. Without a latency limit
  they carry about twice the rate of `open`, or more.

## `open` at 1,500,000/s for 90 s, against release 0.1.0

`scripts/measure-burst open --rate 1500000 --seed SEED`, in turn on a third such VM. Every run was verified, refused
nothing and made 0.95 fills per request. Peak memory was 43 to 44 GiB.

| Commit | Seed | Steal, s | Achieved | p50 | p99 | p99.9 | Settlement p99 | Cores | Bytes written / kept per request |
|---|---|---|---|---|---|---|---|---|---|
| `6b81d4e` | 41871 | 2,077 | 1,498,282 | 77 | 334 | 692 | 918 | 17.6 | 220 / 114 |
| `d3835564` | 41871 | 624 | 1,499,946 | 12 | 53 | 97 | 297 | 27.4 | 177 / 69 |
| `6b81d4e` | 41872 | 565 | 1,499,831 | 12 | 33 | 77 | 167 | 21.3 | 226 / 111 |
| `d3835564` | 41872 | 523 | 1,499,889 | 10 | 51 | 94 | 281 | 27.4 | 178 / 69 |
| `6b81d4e` | 41873 | 605 | 1,500,000 | 14 | 48 | 128 | 208 | 21.1 | 221 / 109 |
| `d3835564` | 41873 | 43 | 1,499,872 | 3.6 | 7.0 | 13 | 138 | 28.2 | 199 / 69 |

The one run on a nearly quiet host met every limit. The release had no such run, so these runs show no speed-up. At 500 to
600 s of steal the new code has the worse p99, for acknowledgements and for settlement. The cause was not traced.

## Results before release 0.1.0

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
