# Orders that fitted were finally rejected as `credit_limit`

**Found by.** An independent test of credit limits (a model), at release 0.4.0. The benchmark of overshoots had shown the third case.

**Symptom.** A firm without any exposure was rejected while another shard elected a leader, and for seconds after 40,000 firms' orders had been cancelled. With a low cap, up to 7% of a firm's orders were rejected although they fitted.

**Cause.** A shard rejected by the last total that it had. That total could be of any age, waited for its turn among all firms near a limit, and included other orders' reservations.

**Fix.** From cluster version 6, no total is broadcast. A shard that has refused an order gets the firm's exact total, without reservations, in its own receipt of each count. It rejects only by the latest count,
and only if that started in the last 350 ms, or has just arrived and started after the order's first refusal. Everything else is `credit_pending`. A gross exposure that exceeds the limit on one shard alone needs no count.

**Test.** `CreditBoundTest.shouldNotRejectForACancelledOrderWhileTheCountsHaveStopped`, `shouldNotRejectForTheGrantOfAnAbandonedOrder` and `shouldDecideByCurrentTotalsWhenManyFirmsAreNearTheirLimits` failed before.
The simulator now checks each rejected limit buy, also during faults: with every shard at the highest exposure that it can have had from 400 ms before the order until its result, the order must exceed a limit.

**Cost.** A firm's first rejection on a shard takes 250 to 350 ms. Its later ones there are immediate, until it has had none for 2 s.

**Wrong guesses.** An age alone would never reject when counts are slower than that age. A verdict on the report that first carries the request is not current either: the other shards' reports of that count can be seconds older.
