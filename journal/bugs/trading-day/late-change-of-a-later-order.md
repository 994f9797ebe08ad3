# A late cancel or replace changed a later day's order

**Found by.** Independent tests of matching and archives (models).

**Symptom.** Day 1's replace, retried on day 2, changed day 2's order under the same ID from 7 at 10 to 900 at 50, and
it traded.

**Cause.** The later order was protected only if the closed day had recorded the ID too. Day 1's order had never
arrived. An assertion in `TradingDaysTest` required this behaviour.

**Fix.** From cluster version 4, a cancel or replace that names a day gets `order_not_live` if its original ID was first
sent on a later day. A day that only the session supplied is not compared: it may be outdated, and such a firm's IDs are
unique across days.

**Tests.** `TradingDaysTest.shouldNotChangeTodaysOrderIfYesterdaysOrderNeverArrived`. The simulator now sends changes
that name the previous day, and `DayChecker` checks them.

**Cost.** None.
