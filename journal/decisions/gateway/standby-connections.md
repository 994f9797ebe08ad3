# Standby connections

## Problem

A killed gateway at 3M/s cost a p99 of 426 to 640 ms. The suspects were the kernel, which closes the sockets only after it has freed the heap, and cold code in the remaining gateway.
A throwaway patch made the load record each session's disconnect, logon and first result. These are milliseconds after the kill for the 128 sessions, on 16 vCPUs beside other work, one run each:

| Build | Rate | Disconnect, median | Logon: first, median, last |
|---|---|---|---|
| `d9081768` | 1M/s | 137 | 581, 872, 1,327 |
| The same run, second kill | 100,000/s | 54 | 209, 526, 563 |
| With standby connections | 700,000/s | 202 | 235, 240, 294 |

So both guesses missed the largest part. Even with warm code and a tenth of the load, the logons took 470 ms. In a test of its own, a TLS handshake took 1.1 to 1.7 ms of
CPU time in the client and 0.6 to 1.0 ms in the gateway. The handshake threads serve all connections in turn, so nearly all finish together at the end.

## Options

| Option | Outcome |
|---|---|
| A shorter silence timeout | Not tried again: [200 ms was unsafe](silent-gateways.md#the-limit-of-200-ms-was-unsafe), and detection was the smaller part. |
| Session resumption, or more handshake threads | Not built. The key exchange remains, on CPUs that the compilers need at that moment. |
| A connection without a logon, replaced before each logon timeout | Not built: a handshake every 9 s for each session. |
| Heartbeats extend the logon timeout | Not built: a peer without a token could then hold a connection for minutes. |
| A second session that has logged on | Not built. A failover must present the latest fill epoch, and the session would count against the limits. |
| **A connection that repeats its token in `Standby` every 2 s** | Chosen. The failover is an ordinary logon, one round trip after the close. |

No rule for leaving a gateway has changed, so an overload causes no further failover.

The gateway answers each `Standby`. Without that, a connection that a partition had broken would be used, and would hold the logon for its whole timeout.

Only a session that has reached 50 requests/s in the last minute keeps one, and a loop opens at most 20 a second. A higher threshold would move the handshakes
to the start of a burst. With Zipf firms on 40,000 connections at 3M/s, that is by calculation 5,400 sessions with 82% of the requests.

The load's warm-up now has failovers too. The load had discarded 13 compiled methods after a kill, and then 3.

## The close

A JVM with a socket and a touched heap, killed on an idle CPU, two runs each:

| Memory | Until the peer reads the close |
|---|---|
| 44 MB | 2, 2 ms |
| 2 GiB in huge pages, as in a gateway | 13, 14 ms |
| 8 GiB in huge pages, as in a matching node | 48, 45 ms |
| 0.5 GiB in small pages | 27, 39 ms |

So a gateway's memory explains about 30 ms. I infer that the rest is the wait of its dying threads for a shared CPU. A second process that holds the sockets and watches the first could save
some of that, and was not built.

## The return of a cold gateway

Sessions returned at random times within 5 s, so one with 9% of the requests could be the first to meet interpreted code. A session of 1,000 requests/s or more now waits 2 s longer for each doubling of its rate.
This was not measured by itself. A warm-up before the gateway accepts logons was not built: it takes over 14 s, and the other gateways may fail meanwhile.

## Results

One run each, with the probes. All were verified. Times are milliseconds, and a p99 is that of the requests scheduled in one second.

| Machine and rate | Fault | Close, median | Logon, median | p99 of that second and the next two | Unknown attempts | p99 at the return |
|---|---|---|---|---|---|---|
| 16 vCPUs, pinned, 800,000/s | One of two gateways | 129 | 144 | 270, 11, 13 | 53,826 | At most 63 |
| 16 vCPUs, not pinned, 700,000/s | A zone | 95 | 118 | 440, 33, 13 | 23,957 | 72 to 217 for ten seconds |
| 32 vCPUs, 3M/s | A zone | 128 | 155 | 449, 96, 17 | 128,929 | Up to 7,995, with 277,668 refused |

At `7f23dd3e` the loss of a zone at 3M/s had 634 and 688 in the progress lines, which count by arrival, and 217,142 unknown attempts. **A failover in tens of milliseconds is missed.** The close now takes most of the time, and draining
its backlog takes 200 to 500 ms more, while the matching nodes recompile the paths of duplicates and past reports.

The run on 32 vCPUs had 319 s of steal. Steal was under 0.6 cores while the zone was down, rose to 6 to 10 cores in the second in which the restarted JVMs began to compile, and stayed there. The survivors' loops hardly waited in the guest's
run queues, and the disk read and wrote less than 430 MB/s. So on that host the returning nodes seem to have taken the survivors' share of the host's CPUs, which no affinity inside the guest prevents. Other tenants are not excluded.

Two more runs on that host, with 470 and 452 s of steal, say nothing. The cluster was 9 s behind before the gateway was killed. And one node dead with a second slow refused nothing, but the script
injected the slow syncs 12 s late, for the last 1.4 s of the burst. **That fault therefore remains unmeasured at 3M/s.**
At 800,000/s on 16 vCPUs it refused nothing, had a p99 of 202 to 373 ms, and 17 ms from 0.4 s after its end. That run was up to 4.6 s behind from the start of the burst, before any fault, for a cause that I did not find.
