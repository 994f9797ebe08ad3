# About 20 flooding credentials filled a stalled shard's queue

**Found.** By reading the journal and the code (a model), and confirmed by a test. Every other firm got `busy`.

**Cause.** Each credential may take half of the free space, so 20 in turn leave none of 524,288 slots. The pool of queries and the
HTTP read queue had the same defect, with about 13 and 17 credentials.

**Fix.** A request within its credential's window displaces the newest batch of the longest backlog. That batch was never
forwarded, so `busy` is true for it. A credential's first query and first HTTP read are always admitted.

**Tests.** `FloodIsolationTest` and `ReadQueueTest`.

**Cost.** A displaced request gets `busy` after it has waited. The two pools can exceed their size by one entry for each credential.
The queue still fills if the credentials' windows alone do so, which takes 2,048 of weight 1 on one loop.

**Rejected.** Dividing the free space by the number of holders: thousands of small firms would shrink a service bureau's share to a few requests.
