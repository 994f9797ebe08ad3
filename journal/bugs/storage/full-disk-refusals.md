# Refusals on a full disk, and the heap of ID filters

Found by a review of the journal (a model).

## Refusals

- **Symptom.** Every `disk_full` refusal was a log entry, so retries wrote to the disks that lacked space. Once nothing could commit, gateways refused everything, also the retry of an accepted order.
- **Cause.** Only the state machine could answer a request.
- **Fix.** While space is low, the leader looks each request up in its applied state, after a majority has confirmed its leadership. A decided request gets its result and a new order gets `disk_full`, without an entry. Cancels, and repeats of requests that are in the log, still enter it. If nothing commits for 0.5 s, the requests in the log are answered as `unknown`, so that they hold up no later answer. The notice that made gateways refuse is gone.
- **Wrong guess.** The report that trading did not resume came from a run in which accepted orders used up the freed space. We found no state in which a shard keeps refusing although every disk has its reserve.
- **Tests.** `FullDiskTest`, `DiskRecoveryTest`. In one run of real processes on a tmpfs that was filled to the last byte, three retries got their first result, new orders got `disk_full`, and an order 5 s after freeing the space was accepted.
- **Cost.** A refusal takes a round of heartbeats. No format changes.

## The heap

- **Cause.** Nothing bounded the Bloom filters of unarchived days, so a node would end with `OutOfMemoryError`, at every start.
- **Fix.** A node adds up its filters and the outputs of their next merges. Above its [limit](../../../docs/operators/recovery.md#a-full-heap), it tells its peers, and its shards refuse new orders as above. The reason is `disk_full`, because released clients fail on an unknown code.
- **Test.** `DiskRecoveryTest.shouldRefuseOrdersBeforeTheIdFiltersFillTheHeapOfOneReplica`. We did not fill a real heap.
- **Cost.** One node with a small heap makes its shards refuse, until it is stopped. Cancels still add IDs. [Resting orders](../matching/resting-orders-fill-the-heap.md) were added later.
