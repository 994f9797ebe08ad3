# Model checking

## Problem

The recovery protocol is our own, and random schedules found only 7 of its 16 removed guards
(`disk-loss-recovery.md`). Passing seeds therefore said little about it. The aim was an exhaustive
search of the protocol as implemented, for three and five replicas. `testing/models/README.md` has the
results.

Spin found no counterexample against recovery or settlement, so no Java code changed.

## Fitting recovery into memory

The first model stored boot IDs, crash vectors and tallies as the code does. It had no message
queues, and a log was one byte. The guess was a few thousand states for one restart.

| Representation | Bounds, all with 2 terms | States |
|---|---|---|
| Explicit | 3 replicas, 1 restart | 470,051 |
| Explicit | 3 replicas, 2 restarts | stopped at 30 million |
| Abstract, sorted by symmetry | 3 replicas, unlimited restarts | stopped at 1.2 million |
| The same, with failed tallies dropped and quorums taking effect at once | 3 replicas, unlimited restarts | 869,415 |
| The same | 5 replicas, unlimited old disks back to creation, one candidate per term | stopped at 26 million |
| The same, with unusable roles and votes forgotten | as above | 18,492,108 |

Bounding restarts helps less than expected, because the counter is part of the state. With five
replicas and one candidate per term, two restarts on all kinds of disk were stopped at 15 million
states, while unlimited restarts on backups from term 1 or later have 6.7 million.
Intact restarts are the expensive kind: the fault model does not limit them to a minority.

A partial search of five explicit replicas was tried and dropped. With crash vectors removed, it had
not found the known violation after 10.9 million states, so its silence would have meant nothing. A
complete search with one fixed candidate and one fixed restarting replica replaced it. Hash
compaction (`-DHC4`) fitted that search into 1.2 GB, but visited only 22.1 of its 24.0 million states.

## Fitting settlement into memory

With an applied position for each shard replica, three replicas were stopped at 2.6 million states.
A replica can restart and apply its log again, so that position constrains nothing. Choosing it at
each report leaves 907,146 states, and 2.8 million for five replicas.

## What the removed guards showed

- Three replicas need no crash vectors: 1,137,637 states pass without them, with two terms. A
  handshake of three always includes the candidate. Five need them on votes and on handshakes.
- Removing the cap in `ShardEpochs.sealEpochs` at first changed nothing. `SealPacer` applies the same cap,
  and a true causal cut exceeds it only with four epochs. The model now lets a batch name any epoch.
- Most faults of the ledger leader first show as a refused epoch, not as a wrong one, because every
  replica checks the closing record. Those checks can in turn be exercised only by a corrupt leader,
  so the model has one.
- A correct `trust` is safe although it skips the handshake.
- Any number of empty disks of three is safe: the group halts. Two old disks of three lose a
  committed entry, as `docs/contributors/consensus.md` warns.
