# Measuring the cost of each stage

## Problem

Polling loops use their whole CPU at any rate, so a process's CPU time says nothing about a request's cost, and a loop's busy time names no stage.

## Options

| Option | Verdict |
|---|---|
| Clock readings around each stage | Not built. History and the book alternate within one request, so that takes several readings of about 25 ns for each. |
| Hardware counters | The virtual machines have none. |
| Flight Recorder | It does not sample the kernel, where most of the sockets' time goes. |
| **async-profiler, with a table from frames to stages** | Chosen: `scripts/measure-cost`. The table must follow renamed classes. |

## Wrong guess

The first version started its profilers a fixed time after the burst and divided by the burst's mean rate. On a busy machine they attached so late that
they sampled the quiet phase, and the event log seemed to cost 225 ns instead of about 800. The script now follows the load's progress, counts the
requests of the sampled seconds, and fails if those leave the burst.

## The first profile

`open` at 3M/s on 32 vCPUs before any speed work of 0.4.0. The host had 275 s of steal, and the cluster served 2.4M/s, so every figure is higher than on a quiet one.

| Stage | ns | Stage | ns |
|---|---|---|---|
| Event log | 1,093 | Gateway sockets and TLS | 1,216 |
| Order book | 850 | Gateway routing | 582 |
| ID lookups | 775 | Load's sockets and TLS | 664 |
| Matching sockets and TLS | 613 | Generator and its checks | 663 |
| Entries and admission | 587 | Client library | 443 |
| Reports and results | 268 | Ledger loops and workers | 423 |
| Raft; epochs | 168; 150 | Ledger's other threads, mostly the compiler | 389 |
| Matching workers; log writer | 615; 140 | All, without polling | 9,894 |

No class had more than 6% of the matching loops' samples.
