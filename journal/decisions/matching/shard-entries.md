# From gateway batches to log entries

## Problem

At 3M requests/s over 64 shards and several gateway loops, a batch holds only a few requests. One log
entry per batch would pay Raft's cost per entry almost per request. Results must still return to the
right link, and a deposed leader must never answer for an entry that another leader wrote at its
index.

## Decisions

These were made by reasoning. Only the last one has a measurement.

**Entries are clocked by commits.** A timer would add its period to the latency of an idle shard, and
one entry per loop iteration would not batch on a fast loop. The leader proposes while fewer than 2
request entries are unapplied, or once 32 KiB have accumulated. With 1, a request that just missed an
entry would wait for two commits. Neither value is tuned.

**Batch boundaries are not in the log.** Only the leader needs them, and it keeps them in a FIFO queue
in `ShardLeader`, which is discarded with the term. Gateways resend, and duplicate detection returns
the first results. An entry carries one fill epoch, the highest of its batches; sealing a little early
for the other batches cannot break causality.

**Refusals go through the log.** The leader could answer `busy` at intake when its disk or the epoch
window is full. But `busy` claims that nothing was done, and a resent batch may have been applied under
the previous leader. So the leader only sets a flag in the entry, and the state machine refuses after
duplicate detection. For the same reason, a leader whose own queue is full closes the link.

**Records are decoded at intake.** One malformed record in the log would stop every replica for good.
Catching the error during apply would lose the boundaries of the other gateways' batches.

**Snapshots are canonical, not memory images.** A worker writes orders by instrument, price and
priority. Handles and hash seeds can then differ between replicas, and the memory layout can change
without a new format.

**Entries are decoded again for prefetching.** This was expected to cost CPU time in exchange for
hiding cold reads behind the log sync. The first version of the 16-shard benchmark in `order-book.md`
took 1109 ns per request with it and 1136 ns without (one run each, on a shared machine), so no cost
was visible.
