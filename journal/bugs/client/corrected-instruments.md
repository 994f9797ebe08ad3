# The Java client reconnected forever after a corrected listing

**Found.** By reading the code (a model), and confirmed by a test. A gateway lists an appended row of its instrument file until
the row's shard answers. It then removes the row and closes its sessions.

**Cause.** A session refused every listing that was no extension of its own, taking that gateway to be outdated.

**Fix.** After two such logons in a row, the session queries shard 0 and the shards of the differing instruments on that
connection. If they answer and the listing has not changed meanwhile, it adopts the listing. Pending requests and queries for those IDs
get a non-final result and are not sent again, because an ID may now name another instrument.

**Tests.** `ListingChangeTest`. **Cost.** The session stays logged off while one of those shards has no leader and no gateway has its old listing.
