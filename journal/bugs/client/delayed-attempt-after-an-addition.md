# A delayed attempt executed after its request was rejected

**Found by** code review (a model), and shown in the simulator.

**Symptom.** An order for an unlisted firm was delayed on its way to a gateway. The client failed over, and reported the second gateway's
`unknown_firm`. After `firm add`, the first attempt arrived and executed, although the application had submitted the order only once.

**Cause.** The client and the gateway took every rejection to decide their unanswered attempts. No shard records `unknown_firm` or `unknown_instrument`.

**Fix.** After an unanswered attempt of the same call or batch, both report these two as `unknown` (`timeout`).

**Second fix.** The application's retry is a new call, whose rejection did not stop the delayed attempt. A gateway now forwards a request for a firm
that can still be added. The shard's rejection advances the stream, so every earlier attempt is `out_of_order` from then on, while a retry has a new
sequence and succeeds. Behind a refused predecessor the stream cannot advance, so a batch with the flag `LASTING_REJECTIONS` answers `out_of_order` there.
The Java client never sends an unlisted symbol, so that has no delayed attempt.

**Regression.** An independent test of recent fixes (a model) saw `replay` apply rows behind one that it printed as `unknown`. The first fix had turned
the shard's `unknown_firm` into `timeout`, but the shard had advanced the stream, so the successors in flight passed. The second fix had made that conversion
needless for a firm, so it is removed there. The test of the delayed attempt now requires the rejection from the first call.

**Tests.** `ControlScenarioTest.shouldNotExecuteTheDelayedAttemptOfARejectedOrderAfterTheAdditionOfItsFirm`,
`ControlsTest.shouldRejectAnUnknownFirmOnlyIfNoEarlierAttemptOfTheStreamCanExecute` and `OutdatedListingTest.shouldLetTheShardDecideAFirmThatCanStillBeAdded`.

**Cost.** A request for a wrong firm takes a log entry and needs its shard's leader. Below cluster version 4, the rejection does not always stop a delayed attempt.

**What remains.** A delayed attempt without a stream in common: over HTTP, from another client instance, or with an unlisted instrument ID in the
binary protocol, which has no shard. It has the same bytes as the [retry that must succeed](../matching/rejections-that-executed.md).
