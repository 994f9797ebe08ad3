# Deterministic simulation

## Problem

Each module's tests replace its neighbours with fakes, and faults on real processes take seconds and
do not repeat. Bugs that need two faults and two modules would go unseen.

## Choices

**What to compare with.** A reference exchange fed with the same requests would need the order in
which they applied, and the fate of each timeout. Instead the final report stream is taken as the
claim of what happened. It is checked for consistency with itself, and then with every result,
query, stream and net that any client received.

**Short runs on small sizes.** With snapshots every few KiB, six seconds of faults cover log
recycling and snapshot transfer many times. 20,000 seeds took 235 s on 14 threads of a shared
machine. The profile is flat, with the event queue on top at about 12%, so nothing was tuned.

**Showing that rare branches ran.** Marks in production code would record only the branches that
someone thought of. JaCoCo needs no marks, and showed that no seed reached a full book, a price tree
with inner nodes, a query by order ID, a dropped feed frame or a trusted restart. Drawing the node
settings at each start and widening the workload addressed those. Run it on one thread: 1,500 seeds
took 186 s on ten threads, and 1,000 took 112 s on one, probably because threads share its probes.

## What it found

After a failed WAL sync, the batch stayed readable in the page cache. The restarted node took it for
durable and wrote on after it. The next power loss exposed the hole, and the node discarded its whole
log; with a second damaged node, the group halted. 13 of 600 seeds failed this way. The writer now
erases the batch's header when its write fails. Rewriting the last batch at recovery was rejected,
since a power loss could then tear a batch that had been acknowledged.

Two early failures were errors in the checker. It expected send order across a restart of the
client, which starts a new stream. And it could not tell two requests with one ID apart when they
differed only in fields that reports omit; conflicting requests now differ in quantity.

## Planted bugs

Each was compiled in by itself and run for 300 seeds, before the settings were varied.

| Bug | Failing seeds | Most frequent symptom |
|---|---|---|
| Entries count as durable before their sync | 1 | Readers see different reports |
| A rolled-back disk is trusted at start | 11 | A node halts on a lost commit |
| Reads skip the leadership confirmation | 96 | A minority answers a query |
| No causal cut | 87 | An order settles before a seen fill |
| No send-order check | 8 | Requests apply out of order |
| The window admits 101 epochs | 35 | P4 |
| Fills after an epoch's 40th are not netted | 94 | P3 |
| The stream table is not restored | 133 | Snapshots differ |
| History and ledger blocks are not synced | 90 | A node never recovers |
| No directory sync after a snapshot's rename | 58 | A node never recovers |

The first row was a surprise. Because a restarted replica waits for any surviving copy, an early
acknowledgement shows only when all three replicas lose the same write. The 40 seeds in the build
would probably miss it, so `ReplicationTest` covers it directly.
