# A closed binary connection kept its input buffer

**Found.** By reading (a model), in a search for the mistake of the [HTTP long polls](../http/requests-outside-the-share.md) on the other interfaces.

**Cause.** A closed session stays in the heap until its requests and queries are answered, which takes seconds while a shard is stalled. Through it, the heap
kept the connection's incomplete frame of up to 1 MiB, which had left the loop's budget at the close.

**Fix.** The close releases the buffer. The session's requests, queries and checkpoint swaps already counted against the credential until they ended.
A FIX session keeps its credential's permit until it has released everything, and reaches the gateway as a binary client.

**Test.** `NettyHostTest.shouldReleaseIncompleteFrameOfClosedConnection`.

**Cost.** None for an open connection.
