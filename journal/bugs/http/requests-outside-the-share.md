# Closed connections and instrument lists escaped a credential's share

**Found.** By an independent test of the HTTP API (a model), twice each. A read-only credential ended a gateway with about 550 long polls of
`GET /v1/nets`, whose connections it closed. With 4,000 pending `HEAD /v1/instruments`, it delayed other firms' statements by up to 10 s, and
`/health/live` answered 503.

**Cause.** The limits belonged to the connection, and the work to the request.

- A close released the connection's slot and buffers. The route still waited, and through it the heap kept the handler and all pipelined requests.
- A route continued on whichever thread completed its read. For a shared read that is the node's one auxiliary loop, which then built 4,000 lists.

**Fix.** Each request has a `RequestScope`, which the server creates before any route sees the request.

- The connection's slot and the request's buffers stay counted until the route has completed. A route that ignores a close is therefore still bounded.
- A close drops the requests that have not started, and cancels the running one. Long polls, shared reads and waiting reads of history end at once.
- Routes start, continue after a read, and write stream pieces on the connection's thread, round-robin by credential (`FairScheduler`).
  An operation that creates its response on another thread gets 500, so a new route fails its first test.
- A response is counted when it is created, and the result of a read until its thread has taken it.

Reading the code for the same mistake found four more, now counted or removed: the heads of pipelined requests, the parsed form of a batch,
the ledger read for a default `from_epoch`, and a `100 Continue` for every request after a refusal.

**Test.** `RequestScopeTest`, `ReadQueueTest` and `EpochFeedTest.shouldEndOnlyTheWaitThatIsCancelled`. The first reproduction now survives 30,647 polls,
and in the second the longest statement takes 0.2 s.

**Cost.** One more task on the same thread for each request, and one for each read. Not measured. With a heap of 1 GiB, a credential can have about
75 full batches unanswered, where the bodies alone allowed several hundred.

**Rejected.** A limit on long polls alone, because every route that waits had the fault. Moving the lists to the connection's thread without the
scheduler, because other firms' orders would then wait behind them.

**Unchanged.** An open connection's decoder holds up to 32 KiB of an incomplete head, which only the limit on connections bounds.
