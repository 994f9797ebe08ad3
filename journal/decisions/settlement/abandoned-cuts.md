# Cuts that outlive their ledger

## Problem

After a forced recovery of the ledger, one shard closed the trading day alone. `recover` keeps every
epoch that a shard's *log* saw settle, and a day close is published with a settled epoch, so we thought
that no shard could know of a lost close. But `SealPacer` kept the highest settled epoch and the latest
schedule in memory, also on a replica that did not lead. When that replica led again, it proposed both.

## Options

| Option | Result |
|---|---|
| Replace the remembered schedule by each new cut's | A replica that leads before it hears the recovered ledger still proposes the old one |
| Put the ledger's term in each cut, and ignore lower terms | The same gap |
| Put the ledger's term in each seal, and fence it in every shard's log during recovery | Complete, but changes the log format and needs a commit on all 64 shards |
| Propose a cut's settled epoch and schedule on receipt, and remember neither | Kept. A new leader reopens a full window up to 100 ms later |
| Also ignore them in a cut that may be over 3 s old | Kept |

The age of a cut needs no common clock. Each acknowledgement carries the age of its connection by the
matching loop's clock, and the next cut repeats it, so the cut was sent after that moment.

## Wrong guess

I took a cut that the network delays until after the recovery for unrealistic, and stopped at the fourth
option. The reproduction then failed to reproduce on six seeds of seven, and the reason was exactly that:
the partition held the dead leader's cuts and delivered them when it healed. A kernel does the same for
the socket of a killed process. `AbandonedDayCloseTest` now heals after the recovery, which exercises both paths.

## Limit

The bound of 3 s assumes that restarting three ledger nodes and planning their recovery takes longer.
