# Around a day's close, a backlogged shard ran its searches one at a time

**Found by.** `fault-test --seed 304 --kinds kill_all --faults 6 --load-rate 300000` on 8 cores, with the rule of
[progress-of-pending-requests.md](../testing/progress-of-pending-requests.md).

**Symptom.** After the fourth `kill_all`, 200 requests had no final result within 30 s, while the venue served up to 370,000
requests/s. The requests that took over 20 s were on six of 64 shards. Their attempts ended as `timeout` after up to 16 s, or as
`gateway_queue_full`. Three days closed within those 30 s.

**Cause.** A request that needs a history search holds its gateway link for that shard, so the leader starts the searches of the
next 4,096 meanwhile. That failed in two ways, and each such request then cost a round trip to a worker, 5 to 40 ms on a saturated node:

- A cancel or replace that names its day searches that day, and then the earlier ones. Only the first search was prefetched.
  After a close, a client's backlog is full of cancels for the day before.
- A close, an archiving or the loss of another link discards all searches. The queued requests still counted as prefetched.

In a build with counters, one shard answered 214 requests in 2 s with 18,609 queued. It had waited for 70 searches, each discarded by a close.
The recorded clients share the load's credential, so they waited in the same queue, and each retry started at its end.

**Fix.** A prefetched search that finds nothing queues the search of the earlier days. After a discard, the prefetch starts again at
the first queued request. No verdict, entry or message changes.

**Test.** `SearchPrefetchTest`: in each of its three cases, 12 requests took 12 round trips without the fix.

**Cost.** Up to 4,096 requests of each link are decoded once more after a discard. The effect on throughput was not measured.

**Wrong guess.** That the cause was the light clients' share of the gateway's queue. They have none, but the queue was slow
because of the searches.

## Runs

Every run, in order, with `--load-rate 300000` on 8 reserved cores of a machine whose disk and other cores were busy. Times are the worst
of a run, in seconds after a healing. "Pending" is the longest wait of a request that was retried throughout, up to the next fault; it
can be 3 s too high. Seed 304 has `--kinds kill_all --faults 6`, seed 6010 has 20 faults, and the others have 16.

| Build | Seed | Trading | All up | Pending | Verdict |
|---|---|---|---|---|---|
| Before | 304 | 35 | 35 | 35 | **Failed**: 200 `PROGRESS` violations |
| Before, with metrics read every 3 s, as in all later runs | 304 | 27 | 27 | 27 | Passed |
| Before, with counters | 304 | 20 | 20 | 21 | Passed |
| Fixed, with counters | 304 | 20 | 20 | 20 | Passed |
| Fixed | 304 | 15 | 25 | 25 | Passed |
| Fixed | 6010 | 18 | 23 | 23 | Passed |
| Fixed | 7015 | 8 | 11 | 11 | Passed |
| Fixed | 8006 | 11 | 19 | 12 | Passed |
| Fixed | 7041 | 15 | 17 | 18 | Passed |
| Fixed | 8000 | 11 | 18 | 19 | Passed |
| Fixed | 7011 | 22 | 27 | 22 | Passed |
| Fixed | 7033 | 6 | 18 | 3 | Passed |

Seed 304 also passed twice without the fix, so these verdicts alone do not prove it. The evidence is the counters and the test. The
failed run had no counters, so the cause of that run is inferred from its closes and from the stalls of the later ones.

## What remains

The margin is 5 s. In the wait of 25 s, the shard had no leader for 8 s and then refused orders with `settlement_lag` for about 6 s.
A leader that has just restarted on saturated cores serves about 3,000 to 5,000 requests/s for each shard.

A gateway bounds a credential's forwarded requests by count, not by time: up to 32,768 for a shard on each loop. Its sessions share one
queue. On a slower machine, a light session could again time out behind a flood of its own credential. The next step is to limit the forwarded
requests to what the shard answers in a second, and to serve the sessions of a credential round-robin.

The stalls of 8 s in [faults-on-machines.md](../../runs/faults-on-machines.md) and of 22 s in [soak.md](../../decisions/testing/soak.md) were not investigated.
