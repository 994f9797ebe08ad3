# One query blocked the matching loops

**Found by.** Independent test of the Java client (a model).

**Symptom.** A query for an ID that a firm had used on 2,400 instruments blocked each loop for about 2 s, and leaders
were deposed.

**Cause.** It started all lookups in one iteration. Each searched cached blocks on the loop, and decoded the ID's uses
on all earlier instruments.

**Fix.** A query decodes blocks only on its worker, and takes 64 instruments at a time. Their lookups share one decoding
of each block.

**Tests.** `HistoryReaderTest.shouldDecodeNoBlockOfAQueryOnTheLoop` and
`OrderQueriesTest.shouldYieldTheLoopWhileItSearchesManyInstruments`. In the original case, all 750 orders of another
firm were accepted and no leader changed.

**Cost.** A query for a recent ID takes one more worker task. Not measured.
