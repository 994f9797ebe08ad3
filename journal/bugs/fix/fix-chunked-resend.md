# A FIX engine that asked for a jump in chunks got no reports

**Found by** an independent test of FIX (a model).

**Symptom.** After a gateway failure, QuickFIX/J with `ResendRequestChunkSize=100` got no report for minutes and was logged out repeatedly,
while its orders executed.

**Cause.** Each gap fill ended at its request's `EndSeqNo`, so the jump of 1,000,000 took 10,000 round trips. Their probes overran the buffer of sent messages.

**Fix.** If over 256 numbers before the connection's first follow `EndSeqNo`, the gap fill covers them too. No message can be resent under those numbers, and a
replay includes every later report anyway. Nearer ranges still get exactly what they ask for.

**Test.** `FixSequenceTest.shouldFillWholeJumpForFirstChunk`.

**Cost.** None.
