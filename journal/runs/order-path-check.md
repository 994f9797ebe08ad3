# The check of the rewritten order path

After `c65f4d68`, log buffers, admission, gateway forwarding, election timeouts and client failover had changed, and nodes
had gained a warm-up. This check of the [guarantees](../../docs/firms/guarantees.md) was independent of those changes.

## Runs

Each cluster had a machine with 8 cores. The last two commits ran with both fixes below. Their changed sources were compiled
into the jars of `e4dee4a9`.

| Commit | `fault-test` seeds | Faults | Every interface | Simulation seeds | Failed |
|---|---|---|---|---|---|
| `f20182e3` | 51001 to 51003, 51101 to 51109 | 219 | 2 runs, 20 faults | 12,000 from 51,000,001 | None |
| `e4dee4a9` | 52001 to 52008 | 155 | 4 runs, 40 faults | One batch was stopped before its result | 52005, and five seeds of `FixFailoverTest` |
| `793f2c71` | 53001 to 53004 | 65 | 2 runs, 17 faults | 12,000 from 53,000,001 | None |
| `c593e1bd` | 52005, 54001, 54002 | 60 | 1 run, 10 faults | 4,000 from 54,000,001 | None |

The load was up to 300,000 requests/s, on three to five matching nodes. Trading resumed after at most 19 s. Seed 53002 had
`--duration 60 --kinds kill,restart,terminate,pause,isolation,split,wiped_disk,one_way_partition`, and 54002 had
`--kinds pause,kill,terminate,isolation,split`. Eight cores start no warm-up, so five runs set `-Drivanne.warmUp=true`.

A run of every interface had `record`, `record.py` and `load` for about three minutes, and ended with both checkers and `audit`. Its faults
came in a shuffled order: SIGSTOP of a gateway and of a matching node, SIGTERM of a gateway, two wiped disks, and SIGKILL of each
gateway, of one or two matching nodes, of three ledger nodes for 11 s, and of all nodes. In five runs the load had the mix of
`hot-cancels`, mostly unordered IDs and a retry storm every 8 s, which is the flow that the references of cluster version 3 serve.

On `e4dee4a9`, the other seeded tests passed with 3,000 seeds of Raft, 3,000 of verdicts, 30 of partitions and 20 of recovery.

Not covered: rates above 300,000/s, real power loss, and shared links, which only [several machines](faults-on-machines.md) use.

### Each run of the last two commits

These runs had 64 shards on one machine with 8 cores. None gave a wrong answer or missed a time limit. Both commits were
checked together with the [two fixes](#failed-runs) that earlier runs had led to.

| Commit | Run | Faults | Recorded attempts | Audited fills | Worst: trading resumed, all nodes up |
|---|---|---|---|---|---|
| `793f2c71` | `fault-test`, seed 53001, 100,000 requests/s, four matching nodes | 20 | 79,447 | 16M | 10 s, 15 s |
| | Seed 53002, 300,000/s | 10 | 32,074 | 6M | 10 s, 11 s |
| | Seed 53003, 30,000/s, [warm-up](../../docs/operators/deployment.md#warm-up) enabled | 20 | 58,813 | 3M | 16 s, 18 s |
| | Seed 53004, 100,000/s | 15 | 35,754 | 7M | 0.6 s, 3 s |
| | Every interface, 100,000/s with retry storms | 9 | 74,644 | 10M | |
| | Every interface, 100,000/s, warm-up enabled | 8 | 65,899 | 17M | |
| `c593e1bd` | `fault-test`, seed 52005, no further load | 20 | 45,586 | 11,079 | 7 s, 7 s |
| | Seed 54001, 100,000/s | 20 | 65,673 | 12M | 0.1 s, 6 s |
| | Seed 54002, 50,000/s | 20 | 66,435 | 6M | 5 s, 6 s |
| | Every interface, 50,000/s with retry storms | 10 | 71,153 | 5M | |

## Failed runs

### A FIX rejection stated a status before its reports

`FixFailoverTest` failed on seeds 23, 48, 110, 120 and 158 of 200. An OrderCancelReject said that its order was filled or cancelled
before the report of that. In seed 110, the next rejection said "new" again. No report was lost.

A rejection [must precede](../decisions/fix/fix-order-status.md#ordering) the report of a later cancel, and then takes the relay's state of its order.
For an order from before the Logon the relay has none, so the rejection took the query's state, which can be later. That logic is
older than `c65f4d68`, and the build runs only one seed.

| Option | Verdict |
|---|---|
| Let the later report go first | Not built. It would also overtake the rejections behind this one, which may concern its own order. |
| Query the state at the relay's sequence | Not possible, because passive fills are not indexed by order. |
| **Read ahead in the relay's queue** | Chosen. The order's next report gives its state before that report. If there is none up to the query's sequence, the query's state holds. |

All 200 seeds pass with that. Without it, `FixOrderTest.shouldStateNoUnreportedStatusOfOrderFromBeforeLogon` fails, with no fault at all.
Two cases still got the query's state, and were [fixed later](../bugs/fix/fix-unknown-order-state.md): a queue of 1,024 reports, which pauses the stream, and an order whose acceptance is itself still queued.

Two runs of these seeds gave no valid result. In one, the process was suspended for three minutes, and the eight cases that were running
failed FIX's check of `SendingTime`, which uses the real clock. The other had 600 seeds in one JVM, and was stopped with a full heap of 20 GiB.

### The recorder set a value limit of 0

Seed 52005 reported three `MATCHING` violations: a firm's orders were accepted under a value limit of 0. The recorder derives the limit from
a drawn price, which is the invalid price 0 once in 200 draws. To a shard, 0 means no limit, and the command line refuses that number.
So the test was wrong. It now sets the smallest limit instead, with the same random draws and an unchanged checker. Seed 54002 drew that
limit and passed. The repeat of 52005 did not draw it, because timing changes the draws. We do not know why no earlier campaign failed this way.

## Damage to the write-ahead log

The guarantees say that such damage counts from the first start after it.

- **By the code,** a start verifies every live batch, and reads spare segments before their reuse. Damage to the last batch looks like a torn write,
  which makes the disk an old one; that counts from the same start. A running node never reads its live batches.
- **In seven runs of every interface,** one bit was flipped in the first batch of every segment of a running matching node. A second node
  was then wiped and caught up, and the first was restarted. All checks passed. Four of the restarts set the log aside. Three, all at
  100,000/s, reported nothing. At that rate the live segments are replaced in about the time of the catch-up, so the damaged
  ones had probably been released. That was not confirmed for these three.
- **Against the requirements,** it takes nothing away: P1 covers crashes, and the sentence tolerates more than its predecessor, under which the damage counted at once.

## Seen, and not changed

One warm-up was logged as failed, with a `ClosedByInterruptException` from its private log. The supervisor stops a warm-up by
interrupting it. The node continued.
