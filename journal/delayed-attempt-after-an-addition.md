# A delayed attempt executed after its request was rejected

**Found by** code review (a model), and shown in the simulator.

**Symptom.** An order for an unlisted firm was delayed on its way to a gateway. The client failed over, and reported the second gateway's
`unknown_firm`. After `firm add`, the first attempt arrived and executed, although the application had submitted the order only once.

**Cause.** The client and the gateway took every rejection to decide their unanswered attempts. No shard records `unknown_firm` or `unknown_instrument`.

**Fix.** After an unanswered attempt of the same call or batch, both report these two as `unknown` (`timeout`).

**Test.** `ControlScenarioTest.shouldNotRejectAnOrderWhoseDelayedAttemptCanFollowTheAdditionOfItsFirm` shows the client's case.

**Cost.** A request for a wrong firm that coincides with a failover needs one more retry to be rejected.

**What remains.** That retry is a new call, whose rejection does not stop the delayed attempt. Over HTTP, that attempt has the same bytes as the
[retry that must succeed](rejections-that-executed.md). Answering `unknown` for good would make clients retry a wrong firm without an end.
