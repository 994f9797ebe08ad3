# FIX requests that exhausted a gateway's heap

An independent test of FIX (a model) ended a gateway with OutOfMemoryError by cancels with long IDs, and another by
simultaneous mass statuses. A code review (a model) found that refusals accumulate during a shard outage.

**Cause.** Limits counted entries, not bytes. Invalid IDs were kept, a pending request kept its parsed message, a mass
cancel counted once for all shards, refused requests stayed queued, and no limit covered the lists.

**Fix.** Invalid IDs are not kept. A pending request keeps only the fields that answers echo, and counts by size and
shards. Finished requests leave their queue at once. A list of over 1,024 orders needs a permit, of which a credential
gets at most half.

**Tests.** `FixLimitsTest`, `ShardQueuesTest`. `shouldNotRetainInvalidIdsOfRejectedRequests` measures no memory: it fails
if invalid IDs are kept, because they then evict a valid one.

**Cost.** A long list's first pages are read twice. Still not bounded for a credential: the CPU time of
ResendRequests. The client library's marks of unknown mass cancels are bounded only by its own limit of 1,000,000 for
a session.
