# A garbled FIX cancel that was never requested again

An independent test of FIX (a model) put a ResendRequest into a data field of a cancel with a garbled `BodyLength`. The
cancel got no answer, and its order stayed live.

**Cause.** [After garbled input](fix-embedded-message.md) a session still answers ResendRequests. It also counted their
`MsgSeqNum`, which here was the cancel's, and so saw no gap.

**Fix.** Such a ResendRequest is answered, but its number is ignored.

**Tests.** `FixSequenceTest.shouldNotCountResendRequestWithinGarbledMessage`.

**Cost.** The initiator must gap-fill the number of a real one.
