# A clock fault moved the day's open

**Found by** an independent test of the fixes (a model).

**Symptom.** A day closed while the nodes' clocks were 90 s behind. After their correction and a gateway's restart, a FIX repeat of a filled
order traded again. While a shard's time stood still ahead of the clocks, a new order got the previous day's fill.

**Cause.** A leader computed the open's age as its wall time minus the shard's time at the open, which need not come from the same clock.

**Fix.** Each replica also measures the age with its monotonic clock, and the leader replicates a difference of 100 ms or more. Gateways get an
interval that covers both ages, and answer `unknown: trading_day_required` to a reused `ClOrdID` that was created within it. The interval has no
start if the shard's time is far ahead and another process closed the day.

**Rejected.** The monotonic age alone, because that clock can stop while a machine is suspended.

**Tests.** `FixVenueClockTest`, `OpenShiftTest`.

**Cost.** A new entry type and snapshot version, and an optional field in the notice to gateways.

**What remains.** A step forward while a shard's nodes are down gives them the same readings as a longer downtime, so the open seems earlier by
that step. [A later fix](../fix/fix-unobserved-clock-step.md) protects orders from such a step of up to 2 minutes.
