# Where scaling stops

## The hottest shard comes first

I expected the ledger leader's fan-out to bind. Under `open` it does not: at 4M/s the leader sends 44 MB/s
and its loop is 33% busy, while the hottest shard's loop is 90% busy. A profile of that loop shows 1.65 µs
per request: 68% applying, of which 15 points are reports and 10 the cache of ended IDs, 9% socket writes
and 7% reads. The design's budget was 0.4 µs.

## The ledger deposed itself

With less skew, the lag rose to 95 epochs in 90 s at 10M/s. With 197 machines at only 300,000/s, it reached the
limit three times. My first guesses were the leader's tunnel, which seemed to level off at 145 MB/s, and a fetch
window that was too small; a larger one made things worse. Then I blamed the limit on writes for late heartbeats.

The interface counters of all five ledger nodes showed the cause: in both runs, leadership moved every few seconds,
and nothing logged it. A replica with over 4 MiB committed but not applied counts as unhealthy and hands over. A
shard's leader never gets there. The ledger's proposed a large epoch or a whole backlog at once, and so did. Its
successor fetched everything again, by then a larger backlog, and did the same.

The leader now keeps at most 3 MiB unapplied, and logs each term. To reproduce this with 44 cores instead of 380,
`scripts/measure-ledger` runs real ledger nodes against mock shards. A mock fill takes 15 bytes of delta, about twice
a real one's. Five ledger machines of 4 cores, runs of 24 s in turn:

| Design | Fetch window, fills | Offered fills/s | Settled | Leader changes in 16 s |
|---|---|---|---|---|
| Before | 2M | 6M, 10M | 4.1M, 4.7M | 8, 11 |
| Proposal window | 2M | 6M, 10M | 6.0M, 8.9M | 0 |
| Proposal window | 6M | 10M | 9.5M | 0 |
| Proposal window | 6M | 14M, three runs | 10.4M, 9.5M, 9.6M | 0 |
| Only digests | 2M | 6M, 10M | 6.0M, 10.0M | 0 |
| Only digests | 6M | 14M, three runs | 10.9M, 11.1M, 10.9M | 0 |

The ledger of the 197 machines, with one core each and 192 links, was stable at 300,000 fills/s until I gave it a
backlog. So I paused the mocks for 4 s in every 16 s:

| Code | Lag in epochs |
|---|---|
| Before | 100 soon after the first pause, and 85 or more from then on, with a new leader in most seconds |
| Proposal window, two runs | At most 65 and 55, and back to 2 to 4 after every pause |
| Later code, which fetched at most 8, 16, 24 or 100 epochs | At most 97 and 83; 54; 77 and 91; 80 and 64. It mostly stayed high. |
| That code with 100 epochs and eight times the apply budget, two runs | At most 63 and 50, and back to 2 to 4 after every pause |

The limit in epochs was another guess that showed no gain, and I removed it. I blamed noise for the slow runs until
I ran the earlier build again. In between, `ApplyScheduler` had limited an iteration to 128 KiB, which suits orders. A
ledger byte is far cheaper, and this leader's iterations are long. The ledger now gets eight times the budget.

On the real cluster at 10M/s, the proposal window alone held the lag to 71 epochs, with one leader throughout. A fetch
window of 8M fills then gave 20, and 51 with a gateway paused. The leader sent only 150 MB/s there, against 260 with
mocks, and its loop was 60% busy. Those runs had the small apply budget and the mock runs did not, which may
be the difference. The large cluster was not run again.

## Committing only digests

Commit `f1aeea3` has the variant, rebased after these runs, and the next one removes it. Every replica fetches and nets the deltas itself. The log
holds only each epoch's closing record, and a replica applies it once it has the rows. The variant is an upper bound:
it does not wait for a majority to sync the rows, and it cannot recover, since shards discard settled deltas.

| At its limit | Rows in the log | Only digests |
|---|---|---|
| Settled fills/s, mean of three | 9.8M | 11.0M |
| The leader sends | 230 to 270 MB/s | Under 1 MB/s |
| A follower receives | 60 to 67 MB/s | Up to 140 MB/s |
| The matching nodes send | Each delta once | Each delta five times |
| Disk writes of a replica | 120 to 135 MB/s | 65 MB/s |
| Netting threads, 70% to 95% busy | 1 | 5 |
| The follower that I sampled | Kept up | Reached two thirds of the leader's rate |

**I kept the rows in the log.** The gain is 11%, because one netting thread binds both designs, and a majority must
then be as fast as the leader. The cost falls on the matching nodes' network, where orders wait. A safe version also
needs acknowledgements of stored rows and a second way to catch up, beside Raft's. Its real advantage is half the disk
writes. If the ledger must go further, net several epochs in parallel first.
