# One link for each pair of processes

## Problem

Every gateway loop had a socket to every matching loop. On 11 machines that made 150 links, and `normal` had a p99 of
82 to 130 ms even with [paced writes](packet-limits.md).

## Options

| Design | `normal` on 11 machines: p50, p99 in ms | `open` at 3M/s on loopback |
|---|---|---|
| A socket for each pair of loops (kept for one host) | 36, 83 | 6.8, 25 |
| One for each pair of processes, on its own thread (kept for several hosts) | 22, 51 | 18, 79 |
| One for each gateway loop and matching node | | 6.2, 35 |
