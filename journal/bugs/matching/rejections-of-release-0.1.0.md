# A rejection of release 0.1.0 becomes `unknown` after the upgrade

**Found by** an independent test of upgrades (a model). Still open.

**Symptom.** A cluster of 0.1.0 had an archived day, and rejected an order of the open day with `duplicate_client_order_id`. After the upgrade,
its retry got `unknown` with `trading_day_required`. So does that of a `cancelled_before_arrival`. Nothing executes.

**Cause.** Such a rejection [stands after an archiving](../trading-day/rejections-after-an-archiving.md) only if the shard recorded it, or if no archived day
can have used the ID. Release 0.1.0 recorded neither the rejections nor the highest IDs at a close, so the bound of the archived IDs is the
firm's highest ID at the upgrade, which includes those of the open day.

**No fix is possible.** In run A, the archived day executes order 2 for 9, and the open day reuses ID 2 for 1, which 0.1.0 permitted. In run B, the archived day has only a lower ID,
and the open day executes the same order 2 for 1 and then rejects one for 9. With the same number of events, both leave the same state: 0.1.0 kept no rejection, and the highest ID is 2.
The retry of order 2 for 9 must not be called rejected in run A, where it traded. So it gets `unknown` in both. A retry that names its day gets the rejection.

**Test.** `EarlierDayRequestTest.shouldKeepARejectionOfTheOpenDayAcrossTheUpgradeFromVersionOne` is expected to fail.
