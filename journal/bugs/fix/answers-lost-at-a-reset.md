# Unanswered requests get no answer after a sequence reset

**Open. No complete fix exists.**

- **Found by** an independent test of FIX (a model).
- **Symptom.** An engine disconnects before a rejection arrives, and logs on with `MsgSeqNum` 1. It gets every unconfirmed report, but not the rejection.
- **Cause.** Rejections are no reports. The venue repeats one by asking for its request again, and a reset tells the engine to discard the stored requests.

**Why no design answers them all.** Let an engine send an order that is lost with its connection or its gateway, and then reset. The venue's state and the Logon equal those of an engine that sent nothing,
so no answer can name that order. An engine that resets must therefore send its unanswered requests again in any design. With `PossResend`, that gives their final results, and [nothing of the earlier connection executes later](replaced-connection-executed.md).

**Considered for the requests that did arrive, and not built.**

| Option | Why not |
|---|---|
| Store the unconfirmed answers at the disconnect, and repeat them after a reset | It misses a gateway's failure and all beyond the 16 KiB of a stored session. `RefSeqNum` and a rejection's `ExecID` would name messages of the new numbering, and an old `busy` could follow the engine's successful repeat. |
| Store each request before it is submitted | A commit on another shard before each order, and no trading while that shard is down |
| Make rejections reports | Only shards' rejections, at a cost for every binary order that is rejected |

**Test.** `FixResendTest.shouldAnswerRejectedOrderAfterReset`, expected to fail.
