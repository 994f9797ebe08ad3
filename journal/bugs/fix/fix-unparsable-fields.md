# FIX fields that were misread or blocked a session

An independent test of malformed input (a model) found that an `EncodedTextLen` one too high turned an IOC order into
a day order, and that an intact but unparsable message blocked its session for good.

**Cause.** QuickFIX/J extends a data field to the next delimiter. The gateway took every parse failure for garbling,
and requested the message without end.

**Fix.** Data fields are compared with their lengths. A message with a right checksum that fails to parse gets a
Reject. A gap that ten requests do not fill ends in a Logout.

**Tests.** `FixSequenceTest.shouldRejectIntactMessageWithUnparsableField`, `shouldLogOutIfGapIsNeverFilled`.

**Cost.** The Reject needs a private field of QuickFIX/J.
