# A FIX replace that was both rejected and executed

An independent test of FIX (a model) had up to 190 of 200 resent replaces with an `OrderID` both rejected and
executed.

**Cause.** The gateway rejected them after a lookup, and no shard recorded that, so an original in flight still
executed.

**Fix.** A resent replace is always resolved on its shard. Before any other rejection that rests on an `OrderID`
lookup, a cancel of no order uses the request's own ID up. A resent request that is refused, or whose firm or
instrument this connection lacks, is answered as `unknown`.

**Tests.** `FixRepeatTest.shouldNotExecuteOriginalOfRejectedResendWithOrderId`,
`shouldNotRejectResendOfFirmThatSessionNoLongerHas`.

**Cost.** One log entry for each such rejection. A corrected request needs a new `ClOrdID`.
