# Around a day's close, a backlogged shard ran its searches one at a time

**Found by.** `fault-test --seed 304 --kinds kill_all --faults 6 --load-rate 300000` on 8 cores, with the rule of
[progress-of-pending-requests.md](progress-of-pending-requests.md).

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

**Wrong guess.** That the light clients lacked a share of the gateway's queue. With the fix, no leader's queue in the build with
counters was longer than a few seconds of its work.
