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

With that alone, a matching node's return at 3M/s refused nothing, but the p99 was still 124 to 561 ms for seven seconds, with 66 s of steal. The survivors' loops no longer waited for a CPU. The
gateways' overload limit had changed too, and may be why nothing was refused.

## Downloads

In those seconds the machine wrote 510 MB/s, which is the limit of its disk, and a log sync took 4 to 5 ms instead of 1. Twenty downloads ran at once, each allowed 100 MiB/s.
On a host with 455 s of steal, where the two survivors had just kept up with a p99 of 16 to 40 ms, the zone's return made the cluster fall 16 s behind.

| Option | Outcome |
|---|---|
| Fewer downloads at once | Not built: it also slows the refill of an empty node in quiet hours. |
| Feedback from the peers' sync delays | Not built: they are means over 1.5 s, and a throttled disk slows down only after a burst. |
| **The source limits its uploads while its own logs grow fast** (`UploadPacer`) | Chosen. It needs no message, and ends by itself if the group cannot commit without the returning node. |

At 900,000/s on 16 vCPUs, with both changes, a node that had been down for 17 s caught up 15 s after its start. No second of that had a p99 over 49 ms, against 12 to 60 before its start.
The limit was not measured by itself.

The returned node is marked slow while it catches up, and once more when it takes its first leaders with cold code. That delays the return of its leaders by 10 s or more, and costs nothing else.

## A dead gateway

The attempts that become `unknown` are those sent until the kernel closes the dead process's sockets, which it does only after it has freed the heap: about 80 ms of traffic on a quiet host. On a busy one
the clients' silence timeout of 300 ms came first. The 128 sessions then logged on within 0.6 s at 3M/s on a busy host. On 16 vCPUs they took 1.1 to 1.5 s, in a few batches, while the other sessions had a mean of 8 ms in
between. I suspect the load generator's handshake threads, which run cold code on the shared CPUs, but did not profile them.

The compiler's log showed a second cost. The first page of past reports discarded `ReportGenerator.emitFill`, which live reports use too, and matching loops stalled for 50 to 150 ms. The warm-up had never lost a
session. It now closes three a second. In one run each, that trap and the one in the gateway's `dispatchMessage` were gone, and a matching node compiled 75 methods after the kill instead of 110. The p99 of the
worst second did not improve measurably: 2,031 against 1,720 and 2,179 ms on those 16 vCPUs.

## Slow syncs

At 600,000/s on 16 vCPUs, one run:

| Fault | Result |
|---|---|
| 50 ms more for each sync of one matching node | Its leaders moved after 0.8 s. The p99 stayed at 25 to 36 ms, because two followers commit without the leader's sync. |
| The same, with another node dead | The rate held, with a p50 of 135 ms and a p99 of 210. Settlement lagged by 2 to 5 epochs. One second after the repair the p99 was 27 ms. |

At 3M/s the second case failed: the slow node gave away its leaders, the last healthy one could not lead all 64 shards, and the cluster fell 10 s behind and refused 682,751 requests. That
transfer gains nothing, because each commit needs both logs. Syncs therefore no longer count while a node has one peer. **That was not measured at 3M/s.**

## Result

`open` at 3M/s on 32 vCPUs of an EPYC at `7f23dd3e`, one run each, with at most 7 s of steal. Both were verified, and nothing was refused. The commit has other changes to the order path too.

| Fault | p99 of its first two seconds | Afterwards | p99 of the burst |
|---|---|---|---|
| A zone for 20 s | 634, 688 ms | 11 to 40 ms from 1.8 s after the kill. At the return 142, 296 and 240 ms, and otherwise at most 98. | 225 ms over 66 s |
| A tenth of a node's CPU time for 10 s | 509, 569 ms | 11 to 54 ms from 1.7 s after its start, against 16 to 30 before | 177 ms over 22 s |

The three slow seconds of the return come before any download. The cold gateway then gets its first sessions, and two cold ledger nodes compile on the shared CPUs. The matching node took 40 s to be up, against 25 s before these changes.
