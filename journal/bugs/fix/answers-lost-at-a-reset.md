# Unanswered requests get no answer after a sequence reset

**Fixed for the requests that a gateway has read and stored. No fix exists for the others.**

- **Found by** an independent test of FIX (a model).
- **Symptom.** An engine disconnects before a rejection arrives, and logs on with `MsgSeqNum` 1. It gets every unconfirmed report, but not the rejection.
- **Cause.** Rejections are no reports. The venue repeats one by asking for its request again, and a reset tells the engine to discard the stored requests.

**Why no design answers them all.** Let an engine send an order that is lost with its connection or its gateway, and then reset. The venue's state and the Logon equal those of an engine that sent nothing,
so no answer can name that order. An engine that resets must therefore send its unanswered requests again in any design. With `PossResend`, that gives their final results, and [nothing of the earlier connection executes later](replaced-connection-executed.md).

**Fix.** The final save of a connection holds the text of each order, cancel, replace and mass cancel that is pending, or whose direct answer is unconfirmed (`UnansweredRequests`). After a reset, the next connection
processes them as the engine's resends, ahead of its input. So the rules for resends decide: no order executes, and every cancel counts as possibly refused. They stay stored until their answers are confirmed.
A rejection keeps its `ExecID`, by which an application recognizes one that it has had. Requests of a closed day are dropped: the answer to yesterday's order could be taken for that of today's under the same ID.

**Cost.** Up to 64 KiB for a connection, and a map entry for each request. An order that was refused as `busy` just before the disconnect is now rejected for good after a reset too, as it is without one.
Requests get only the room that the rest of the stored session leaves in 16 KiB.

**Options that lost.**

| Option | Why not |
|---|---|
| Store the unconfirmed answers at the disconnect, and repeat them after a reset | It misses the requests that are pending at the disconnect, a gateway's failure and all beyond the 16 KiB of a stored session. `RefSeqNum` and a rejection's `ExecID` would name messages of the new numbering, and an old `busy` could follow the engine's successful repeat. |
| Store each request before it is submitted | A commit on another shard before each order, and no trading while that shard is down |
| Make rejections reports | Only shards' rejections, at a cost for every binary order that is rejected |

**Tests.** The tests in `FixResendTest` with `AfterReset` in their names. `shouldAnswerOrderThatWasLostInTransitAfterReset` is expected to fail.
