# A FIX message within a garbled one, and a lost Heartbeat

A code review (a model) suspected both, and tests in the simulator showed them.

**Cause.** After a wrong `BodyLength` the decoder searched for the next header, also within the garbled message's text,
and the session executed what it found. A TestRequest whose Heartbeat was lost stayed open, so that no later report or
answer was confirmed.

**Fix.** After garbled input, the session discards everything but ResendRequests until the answer to a TestRequest
with a random ID, and then asks for the gap. An unanswered TestRequest is repeated after 5 s, under the same ID.

**Options that lost.** Skipping the declared length, or trusting only `PossDupFlag`, relies on bytes that the author of
the text chooses. A Logout would break the standard's rule that a garbled message is ignored.

**Tests.** `FixSequenceTest.shouldNotExecuteMessageWithinGarbledOne`, `shouldConfirmReportsAfterLostHeartbeat`.

**Cost.** One more round trip after a garbled message.
