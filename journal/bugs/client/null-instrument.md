# A Java order with a null instrument traded the first instrument

**Found by** following a lead from an independent test of the clients (a model): a cancel with a null side failed with a
`NullPointerException` from the client's thread.

**Symptom.** A `Request` with a null `instrument` was accepted, for the instrument with ID 0. Other null components failed the future without
naming the component.

**Cause.** The record checked no component for null. The client sends an unlisted symbol with a placeholder ID of 0, and took a null symbol
to mean that the ID was real.

**Fix.** The constructor throws an `IllegalArgumentException` that names the component.

**Test.** `RequestTest`. **Cost:** none.

**Not a bug.** The same tester noted that HTTP and `replay` accept a market order with price 0. That is how the binary protocol spells
"no price", and FIX and the Java client accept it too. Rejecting it would also answer the retry of an executed order with a rejection. The
docs now say that the price may be 0.
