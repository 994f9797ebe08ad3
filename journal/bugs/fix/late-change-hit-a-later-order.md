# A lost or delayed FIX cancel or replace changed the next day's order

**Found by.** An independent check of a record of clients' requests (a model).

**Symptom.** Day 1's replace was lost, and repeated on day 2 with its `TransactTime`. Day 2's order under the same ID, for 7 at 10, bought 900 at 50. A cancel that the network
delayed across the close removed day 2's order too.

**Cause.** The lost request was the firm's last of its day, so its time was above the close's bound, and it counted as day 2's. Nothing compared it with the order that it
changed. The comparison of send days applied only to a named day, on the assumption that other firms never reuse an ID.

**Fix.** From cluster version 6, `RetryGuard` compares a cancel or replace that may precede the day's open with the request that gave the live order its ID. If that one was
sent on a later day, or has a later time, the answer is `unknown`. This holds for every source of the day but a named one. An order ID avoids the question.

**Wrong guesses.** An order of another interface has no transact time, so the first fix took its event's time. But a search does not decode that column, while a cached block has it, so replicas
could have differed. The model missed it at first, because it took a cancel's result for its order's; running it under version 5 showed that one of its checks never failed. The day's open now stands in.
Releasing the search directly after the comparison made it and the search for a closed day's order restart each other for ever. `VerdictEquivalenceTest` hung.

**Tests.** `RetryModelTest`, and `FixRebuiltRetryTest.shouldNotApplyLostCancelToNextDaysOrder`. Two tests required a cancel that was older than its order to execute; they now expect `unknown`.
The simulator accepts that answer for a change with an earlier day than its order, and `DayChecker` now compares a session's day too.

**Cost.** In the first 240 s of a day, each replica looks up the order of a FIX cancel or replace without `OrderID`. In that time, a cancel from a clock that is behind the order's gets `unknown`.

**A clock that is ahead.** An independent test (a model) wrote `TransactTime` in UTC+1, which passed the 240 s, and the lost replace changed the order again. The comparison now also runs at any time of day
if the firm has logged a later time and an earlier day may have had the original ID (`TransactTimeTest.lostCancelOfAClockThatIsAheadDoesNotHitALaterOrder`). So under such an ID, a cancel from a clock that is
behind its order's needs `OrderID` all day. The 240 s still apply if the order came over another interface, or no earlier day can have had its ID.
