# A restart at the peak

## Problem

The loss of a zone at 3M/s of `open` refused 456,919 requests. I expected the survivors to lack capacity. They did not: the cluster had three gateways, and the warm-up
asked for six CPUs for each matching node and gateway, so **no node had warmed up**. With that rule changed, the loss cost two seconds, and the p99 was then 12 to 36 ms on
two matching nodes and two gateways. The freed CPUs need no new owner.

What remained was the return. One run each on 32 vCPUs of an EPYC, with at most 37 s of steal:

| Fault | p99 of the worst second at the fault | At the return | Refused, all at the return |
|---|---|---|---|
| A zone for 20 s | 745 ms | 696 ms, and five seconds over 200 | 8,766 |
| A matching node for 10 s | 128 ms | 610 ms | 12,873 |
| A gateway for 8 s | 638 ms | 155 ms | 0 |

`/proc/PID/task/*/schedstat` showed why. Loops normally wait 0.1 cores' worth in run queues, and during a return 1.2 to 4.1. A new JVM runs on any CPU until it pins
its loops: it touches 8 GiB of heap with six threads, and loads and compiles classes. Then its compiler and downloads took 4 to 5 cores of the five
shared CPUs, and settlement lagged by 12 epochs.

## Options

| Option | Outcome |
|---|---|
| Start with a low priority | Not built: an unprivileged process cannot raise it again. |
| Do not touch the heap at a restart | Not built: the page faults would move into the first burst that the node leads. |
| **Run on the node's own CPUs until it has caught up** (`StartupConfinement`) | Chosen. The node then costs the others what one on another machine would, apart from the disk. |

The JVM touches its heap before any code of the node runs, so `up` starts it under `taskset`, on the CPUs that nobody has claimed.
