# FIX requests that a disconnect discarded

**Found by** an independent test of FIX (a model).

**Symptom.** An engine sent 3,000 orders and a mass cancel, and closed its socket. 2,160 orders executed, and the mass cancel did not.

**Cause.** A session holds its input while 2,048 requests are unanswered, its output is full, or a sequence reset is pending. A close
discarded that input. Only a later Logon without a reset asked for it again.

**Fix.** A session with held input continues after the close as if its connection had failed unnoticed: it processes the input at the
usual pace and discards the output. It ends once every request is accepted or answered, and only then starts cancel-on-disconnect. This
replaces the [special case of an unlisted symbol](fix-close-behind-unlisted-symbol.md).

**Options that lost.** Submitting all held requests at once exceeds the gateway's queue, which refuses the last ones. Starting the
grace period first would let orders execute after their session's cancellation.

**Tests.** `FixDisconnectTest`. A first version sent orders, most of which the simulated gateway's small queue refuses.

**Cost.** With held input, the final save follows the close by up to 4 s, so a Logon before that is a takeover, whose numbers jump.
Cancel-on-disconnect at first started up to 1 s later while shards keep answering, and about 0.2 s later behind a stalled shard.
Input that is still held after that time is only asked for again. So is input behind a Logon that was never answered.

**The delay, and its fix.** With a period of 1 ms, the simulator cancelled after 0.15 s without held input, and after 1.15 s behind 6,300 requests, against the promised 0.2 s.
The session now reports the disconnect at once, and processes its input meanwhile. An order that follows the period's end starts another period, so the session reports the disconnect again
behind its input, with the original time. The same input executes as before, but a held order can now be accepted after the first cancellations, and is then cancelled too.
Discarding the held input instead would lose the mass cancel again. The test is `FixDisconnectTest.shouldCancelDirectlyAfterGracePeriodBehindHeldInput`.

**Order across connections.** By reading, held requests can execute behind those of a new connection that resets the sequence numbers, as the requests of any connection that was taken over can. None executes
twice, and no order across connections is promised. Ending the old session at the takeover would discard its mass cancel again. `docs/firms/fix.md` states the effect.
