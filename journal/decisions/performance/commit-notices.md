# When a follower applies, and which commits it is told

## Problem

Settlement needs one follower of each shard to apply the seal, and a follower applied only every 100 ms. The slowest of 64 shards therefore added
almost 100 ms at any rate: `normal` had a settlement p99 of 210 ms, against 116 for 0.2.0. Meanwhile every entry of a quiet shard cost a third
message, the commit notice, for which the follower had no use.

## Options

| Option | Verdict |
|---|---|
| Followers apply at every tick | Not run. They would load a shard's state into the cache ten times as often. |
| The follower inspects committed entries for a seal | Not built. Replication would have to know the exchange's entries. |
| The cut, which reaches every loop, makes followers eager until they have sealed | Not built. It misses seals that a shard paces by itself. |
| **The leader sends a commit notice for every entry but a batch of requests, and a follower applies when it gets one** | Chosen. One rule gives the prompt seal and removes the needless message. |

The timer stays, at 30 ms, so that a seal finds less to apply before it.

## Runs

32 vCPUs, one run each, all with the notices. Times are in ms.

| Flow | Timer | Steal | Ack p50 / p99 | Settlement p99 |
|---|---|---|---|---|
| `normal`, 300k/s, 28 s | 100 | 121 s | 5.5 / 45 | 198 |
| `open`, 2M/s, 28 s | 100 | 71 s | 8.3 / 23 | 218 |
| `open`, 2M/s, 15 s | 30 | 13 s | 7.3 / 25 | 305 |

**These runs do not show the gain.** There was no control on that host, the first two had heavy steal, and the first seconds of a short burst decide
its settlement p99, because the ledger's nodes are still compiling. The choice of 30 ms rests on reasoning.

## Tried without a gain: keeping the idle CPUs awake

A log sync takes 1.3 to 1.6 ms on average, of which the device needs a fraction, and the writer's CPU halts between its three wake-ups. I expected
a thread of the idle class that spins there to shorten them. In the first two runs above, a spinner ran for 3 s in turn on no CPU, on the log's CPU, and on all
six CPUs without a loop. No pattern followed the turns: at 300k/s the median of single seconds was 4.8 to 9.2, 4.2 to 8.0 and 4.5 to 13.9 ms. The host's
noise was larger than any effect, so this is unknown rather than refuted.
