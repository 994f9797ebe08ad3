# An exposure that had reached 2^60 units stayed there for the day

**Found by.** An independent test of credit limits (a model), at release 0.4.0.

**Symptom.** A firm that had rested 116 orders of the maximum value kept an exposure of 1.15 × 10^14 after cancelling them. A firm with only a net limit was rejected from its 116th such trade on.

**Cause.** To avoid an overflow, a record froze once its gross value saturated, and then gave that value for the net exposures too.

**Fix.** From cluster version 6, each sum keeps its multiples of 2^60 in `Carries`, so it is exact at any size, and only the exposure that is derived from the sums is clamped. The upgrade sums the open orders again.
With a net limit, an order is still rejected if it takes one shard's net exposure to 2^60, because a report cannot state more. That needs opposite positions of that size on other shards, and the manual states it.

**Test.** `CreditBoundTest.shouldFreeTheCreditOfCancelledOrdersWhoseSumExceedsALong` and `shouldKeepTheNetExposureExactAtAnyGrossExposure` failed before.

**Cost.** Two comparisons for each change of a sum, not measured.
