# A fill-or-kill order was killed although it could fill

**Found by.** Review of the journal (a model).

**Symptom.** With self-trade prevention, an order that needed more than 1,024 resting orders was cancelled.

**Cause.** The limit kept a firm from repeating a long scan that consumes nothing.

**Fix.** From cluster version 4 the scan has no limit. After one that is longer than 1,024 orders and changes nothing,
`ScanLimiter` makes the firm's crossing orders with a mode `busy` until the next epoch.

**Tests.** `ControlsTest`: `shouldFillProtectedFillOrKillOrderOfAnyDepth` and
`shouldRefuseSecondLongScanOfAFirmUntilTheNextEpoch`.

**Cost.** Each firm can make a shard scan one side of a book once in each epoch. The limited firms are in the snapshot.
