# A rejection of release 0.1.0 becomes `unknown` after the upgrade

**Found by** an independent test of upgrades (a model). Still open.

**Symptom.** A cluster of 0.1.0 had an archived day, and rejected an order of the open day with `duplicate_client_order_id`. After the upgrade,
its retry got `unknown` with `trading_day_required`. So does that of a `cancelled_before_arrival`. Nothing executes.

**Cause.** Such a rejection [stands after an archiving](../trading-day/rejections-after-an-archiving.md) only if the shard recorded it, or if no archived day
can have used the ID. Release 0.1.0 recorded neither the rejections nor the highest IDs at a close, so the bound of the archived IDs is the
firm's highest ID at the upgrade, which includes those of the open day.

**Not fixed.** Repeating the rejection would be wrong if the archived day executed an equal order and the open day reused its ID, which
0.1.0 permitted. A lower bound would have to be derived from the retained history, under a new entry type, because the present answer is the
result of a log entry. That was not attempted. A retry that names its day gets the rejection.

**Test.** `TradingDaysTest.shouldKeepARejectionOfTheOpenDayAcrossTheUpgradeFromVersionOne` is expected to fail.
