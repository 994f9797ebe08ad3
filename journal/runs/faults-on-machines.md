# Faults on eleven machines

## Problem

[Shared links](../decisions/performance/shared-links.md) run only between hosts, so no system test or simulation had put them under a fault. The adaptive
election timeouts had not met a real network either.

## Promises and their evidence

| [Promise](../../docs/firms/guarantees.md#promises) | Evidence in these runs |
|---|---|
| P1: an accepted request survives, and a retry creates no second order | `DURABILITY`, `IDEMPOTENCE`; the power losses dropped unsynced writes |
| P2: one order of fills for every reader, and no overfill | `MATCHING`, `STREAMS`, and the audit of all 197 replicas |
| P3, F3: each fill settles once, nets sum to zero, and epochs are final | `SETTLEMENT`, the audit |
| P4: settlement trails by at most 100 epochs | `SETTLEMENT_WINDOW`. The largest lag was 95, so **the refusal beyond it was not reached**. |
| P5: a minority refuses orders, and a query finds a lost result | `REFUSALS`, `LINEARIZABILITY`; run 4 had `no_leader` while a gateway was cut off with a minority |
| F1: a lost leader stops no other shard | At least 70% of the rate was served in the second of each fault of run 3. A fault here hits a third of the leaders, never one shard. |
| F2: no backlog | The lag returned to 2 epochs at about 190,000 fills an epoch. These machines cannot reach 300,000. |
| Send order, causal epochs, times, cancellations, controls, credentials, progress | The other record checks |
| HTTP, FIX, the CLI, statements, market data | `check.py`, in runs 1 and 4 |

Day closes, archives, backups, topology changes, full disks, replacement and a lost majority were not exercised.

## Runs

Every run passed the load's verification, all 14 record checks and the audit. Nodes were
[pinned](../decisions/performance/shared-links.md#pinning-on-a-deployed-host) in runs 1 to 3. Runs 2 to 4 also logged the client's disconnects.

| Run | Commit | Rate | Recorded attempts | Audited fills | Refused, unknown | Slowest ack |
|---|---|---|---|---|---|---|
| 1 | `7343bd35` | 2M/s for 75 s | 38,651 | 144M | 632,556, 933,062 | 28 s |
| 2 | `e4dee4a9` | 2M/s for 80 s | 43,332 | 153M | 13,796, 306,398 | 2.9 s |
| 3 | | 2M/s for 130 s | 67,181 | 248M | 0, 0 | 1.1 s |
| 4 | | 1M/s for 110 s | 55,222 | 105M | 1,458,666, 1,391,191 | 18 s |
| 5 | `c593e1bd` | 2M/s for 150 s | 77,573 | 286M | 2,474,884, 1,921,429 | 36 s |
| 6 | | 1M/s for 115 s | 60,353 | 110M | 0, 261,768 | 6.7 s |

The acknowledgement p99 of each fault's worst second, in ms. Run 5 was too overloaded to tell the faults apart.

| Fault | Runs 2 and 3 | Run 4 | Run 6 |
|---|---|---|---|
| The ledger's leader loses power | 55 | | 55 |
| A matching node loses power | 425 | | 327, and see below |
| A gateway loses power | 1,097, and 2,326 at its return | | 565 |
| A matching node and two ledger nodes are cut off | 778 | | 403 |
| The same with a gateway, which its clients still reach | | 3,031 | |
| A minority's outgoing (run 3) or incoming packets are lost | 505 | | 593 |
| A matching node is paused for 3 s | 663 | | 475 |
| A gateway is paused for 3 s | | 651 | |
| A matching node is killed, and returns with an empty disk | 892 | | 387 |
| All three matching nodes lose power, and start at once | | 15,663 | |

In run 3 the emptied node, which had held 3.3 GiB, restored its last shard 11 s after its start. In run 4 trading reached its rate again
9 s after the matching nodes were started, and the backlog took 13 s more.

## What remains slow

- **A gateway that starts during trading is cold.** It skips the warm-up, and sessions return 5 to 10 s after they left. Run 2's only
  refusals came then, along with a collection of 717 ms in the load. Not changed.
- **Run 1 overloaded the clients' machine**, which also ran `record.py` and its commands. The load stood still for up to 3 s, which led to
  [a fix of the client](../decisions/gateway/silent-gateways.md#the-limit-of-200-ms-was-unsafe). It had 32,669 unknown requests before its only fault, a gateway's
  power loss, and did not catch up after it.
- **Run 5 had a p99 of 3 s before its first fault.** Afterwards, one gateway's machine had 2.3 to 3 cores of steal time. Without faults, that
  build then had a p99 of 10 s, and the build of run 3 had 3.5 s instead of at most 0.4. So the machines had become slower. One pair does not
  exclude that the newer or the unpinned build is also worse under steal. Run 6 repeats the faults at a rate that the machines carried.
- **Run 6 had an unexplained stall**, from 5 to 13 s after the matching node's power loss, while that node restarted. The p99 reached 5.7 s and
  73,944 requests had an unknown attempt. The median stayed near or below 250 ms and the lag at 4 epochs or fewer. My guess was the clients'
  connections, but the logs point to a link between nodes. One gateway found the 8 shards of one surviving matching loop unreachable, and that loop gave
  them up for `lower_connectivity`. Three seconds later the same gateway lost one shard of the other survivor. The second gateway lost none.
  Whether that loop, its stream's window or the network delayed the pings is still open.
