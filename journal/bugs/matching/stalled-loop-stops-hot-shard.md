# A stalled loop stopped a hot shard on another loop

**Found by** an independent test of hot shards (a model).

**Symptom.** A sweep of 2,500,000 orders stalled one loop of a node. The hot shard on its other loop accepted nothing for 1.7 to 1.9 s. Its Raft heartbeats went on, so nothing failed over.

**Cause.** The hot loop had moved its gateway sockets to the stalled one, and only a channel's own loop can deregister it. A draft likewise waited for another loop without a timeout, and blocked all admission.

**Fix.** The lender stays the owner, and can take everything back without the borrower's help.

| What a loop lends | Deadline | Then |
|---|---|---|
| The reads, writes and encryption of a gateway's socket, with the packing of its reports (`SocketLease`) | A probe every 25 ms, which must be answered before the next | The owner serves the socket until the borrower has answered |
| A draft (`DraftOffloader`) | 10 ms | The owner prepares it, and drafts no more until another loop has run |
| The flush of applied IDs (`HistoryKeys`) | The next lookup | The owner flushes. This was so before. |

A borrower that has begun one read, write, draft or flush finishes it first. Nothing else is lent: a moved replica or gateway session changes its owner, and shared links have a thread of their own.

The channel now stays registered with the owner, which stops reading. The borrower polls the same descriptor and uses the same TLS engine, under a monitor that the owner takes only to revoke.
The timeouts of a socket's moves are gone with the moves.

| Option | Verdict |
|---|---|
| Close the link at the deadline | The gateway would resend everything, and a closed link starts grace periods |
| Take over a moved channel under a lock | A move to or from the stalled loop is itself a task of that loop |
| Threads that only serve sockets | They would compete for the CPUs of pinned loops that poll |
| Only make sweeps yield | Any other long task would do the same |

**Tests.** `SocketOffloaderTest.shouldReceiveTheFramesOfOffloadedSocketsWhileAnotherLoopIsStalled` and `DraftOffloaderTest.shouldAnswerWhileAllOtherLoopsAreStalled` fail without the fix.
`NettySocketLeaseTest` stalls, congests and closes real sockets. The simulator's `LOOP_STALL` runs the same `SocketLease`.

**Result.** On CPUs that other work shared, the tester's script gave 2.17 s before and 0.65 s after this fix alone; its limit is 1 s. With [sweeps that yield](sweeps-did-not-yield.md) too, at load averages of 80 to 150,
eleven runs gave 0.15 to 1.09 s, and two were over the limit. Without the sweep it gave 0.10 and 0.12 s. During the one delay that I profiled, of 0.55 s, the hot loop kept applying the burst, but had only about a quarter of the expected samples.
The two longest delays are not explained, and an idle machine was not tried.

**Cost.** A stall delays the hot shard once, by up to 50 ms, and it then has only its own loop. The owner copies its input once more, and has a timer for each draft.
The hot shard's throughput was not measured. A socket is lent only with epoll and BoringSSL.
