# The ledger's layout, and statements

## Problem

A statement's opening balance is the sum of every earlier epoch, and reading one firm scanned all firms'
rows: 1.3 GB after a burst, and about 60 GB after a day of 234,000 epochs at normal load. Balances in memory
would be 96M pairs of firm and instrument on each replica, and would answer only for the latest epoch.

## Method

`LedgerLayoutComparison` runs the production netting, ledger and store on one thread with real files, and
gives each variant the same random fills: 40,000 firms and 2,400 instruments, both skewed. Figures are thread
CPU time with a warm page cache, on a shared 32-vCPU VM. The first table had 0.1% steal. The second was taken
at a load average near 100, so only its ratios count.

## Epochs by firm, or deltas as they arrive

Logging each shard's delta unmerged would spare the leader its netting. The variant checks and stores each
delta as a unit of its own. Three runs of 150 epochs of 300,000 fills:

| | By firm, 16 KiB | By firm, 64 KiB | By shard |
|---|---|---|---|
| Leader's netting, ns per fill | 107-121 | 100-119 | 0 |
| Check and write on each of 5 replicas, ns per fill | 52-55 | 45-48 | 125-132 |
| Bytes per fill, on each replica and in each copy sent | 4.65 | 4.64 | 9.71 |
| A median firm's nets, ms | 8-11 | 30-60 | 348-439 |

By shard takes 1.7 times the CPU in total, twice the bytes, and 35 times as long to read, before the reader has
even added up a firm's 64 cash rows. We had expected it to win on CPU. It loses because a firm's header and
cash are repeated on every shard, and five replicas pay for that where one leader paid for the merge. Its one
advantage is a shorter serial path, 130 against 165 ns per fill, or 10 ms of an epoch at the peak.

Blocks were already keyed by epoch and firm, so a reader now seeks to one block in each epoch. Smaller chunks
make that three to four times as fast, for 7 ns per fill on each replica. After a whole burst of 900 epochs, a
balance takes 28 to 31 ms for a median firm, and 78 to 123 ms for the largest.

## Rollups

Seeking still grows with the number of epochs. A quarter of a day, as 58,500 epochs of 1,600 fills, which is
enough to fill the block that a firm reads. One run, and three reads for each of two firms:

| | Seeking only | With rollups |
|---|---|---|
| A balance, ms | 1,466-2,382 | 10-27 |
| All nets of one firm, ms | 1,426-2,526 | 1,615-1,849 |

A rollup holds sums over 4,096 epochs. At normal load, one took 196 ns and 0.68 B per fill, which is 6% of a
core and 8% of the epochs' bytes. It is paced, because five replicas start it at the same moment.

Cumulative checkpoints would need only one read, but were estimated at 400 MB each late in a day, half of the
epochs between them. They are therefore kept only at a close, where archiving needs one anyway.

## Open

Rollups do not help `nets --firm`, which would take about 7 s for a whole day. A list of each firm's epochs
would not help much either, since a median firm has rows in about a quarter of them. The next step is to read
several ranges of epochs in parallel, and after that a second copy ordered by firm, which doubles the bytes.
