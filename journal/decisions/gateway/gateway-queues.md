# Gateway queues and leader tracking

## Problem

The gateway must hide an election, say "this did nothing" only when that is true, and keep one
client or one dead shard from taking the memory that the others need.

## Fairness: a wrong guess

The admission rule is "take more only while you hold less than what is free". The first version
applied it to sessions, on the argument that n flooders leave 1/(n + 1) of a queue free. That holds
only if they grow together or release what they hold. On a stalled shard nothing is released, and
flooders that arrive one after another each halve the rest. In
`shouldLeaveQueueSpaceWhenOneCredentialFloodsFromManySessions`, 20 connections of one firm filled a
queue of 256, and all 20 requests of another firm were refused.

Shares now go by credential, and all 20 are accepted. Dead shards could exhaust the loop's total in
the same way, so each shard also has a reserve. What remains: about 17 credentials that flood a
stalled shard in turn can fill its 131,072 slots. The queue is also FIFO, so a flooder adds its
backlog to other firms' latency on that shard; removing that takes a rate limit or a queue for each
credential. [client-isolation.md](client-isolation.md) continues from here.

## Leader tracking

| Option | Outcome |
|---|---|
| Follow "not leader" hints | Not built: a paused leader sends no hint |
| Drop the leader when a follower reports a higher term | Not built: an isolated follower would take a healthy shard away from the gateway |
| Link to every matching loop; leaders announce themselves; the highest term wins | Chosen: failover needs no timeout in the gateway |

Only an answered ping proves a link alive, since feed frames keep arriving across a one-way
partition. A leader that hands over holds its batches instead of refusing them, which makes a
refusal final for its term. Otherwise refusals of old batches could be confused with resent batches
of the same number.

## Cost

A throwaway driver called one gateway loop through stub connections, so sockets and TLS are
excluded. It used 64 shards, 40,000 uniformly drawn firms interleaved over the sessions, and 200
requests per iteration. Ranges are over four warm rounds of 1M requests (the last two for
ParallelGC), on JDK 25 and a shared AMD EPYC machine. Times are nanoseconds per request.

| Sessions, collector | Request | Result | Two fills | One net | Total |
|---|---|---|---|---|---|
| 256, G1 | 201-244 | 73-84 | 319-429 | 73-81 | 675-835 |
| 256, ParallelGC | 171-174 | 62 | 273-275 | 56-60 | 563-572 |
| 10,000 all busy, G1 | 749-828 | 187-220 | 1,543-1,707 | 503-553 | 2,992-3,306 |

The budget was 500 ns, so this is a miss. Requests, results and reports allocated at most 0.001
bytes per request. ZGC gave 741-913 ns. Turning off Agrona's bounds checks gave 724-734 ns against
733-788 ns, which is within the noise, and the decoder relies on them.

The hottest frames of the gateway were the lookup of a firm's subscribers, varint decoding, and the
loads of a subscription's cursor. With the fourfold cost at 10,000 sessions, that suggests cache
misses along firm, subscription, session, connection and buffer. A flat cursor array for each shard
is the next thing to try.
