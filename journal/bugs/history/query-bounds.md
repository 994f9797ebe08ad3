# Queries that could end a gateway

**Found** by an independent test of the gateway (a model) and by reading (a model). About 4.3 million unanswered
queries for a nonexistent shard caused an `OutOfMemoryError`. An answer above 8 MiB threw in the frame encoder.

**Cause.** A query counted once for each shard that it asked, which was none. Nothing bounded the matches.

**Fix.** Each query counts at least once. Leaders and gateways refuse an answer above a frame. Credentials share
the memory for partial answers, and a leader defers large answers while its link has a backlog.

**Test.** `QueryTest`, for the first two. **Cost.** The refusal reuses `conflicting_options`, because released
clients cannot decode a new reason.
