# A FIX repeat that became a new request after a second close

**Found by** an independent record and check of clients (a model).

**Symptom.** Day 1's requests were repeated on day 2, and the repeats were resent on day 3. A mass cancel executed again, and a filled order was rejected as stale.

**Cause.** A resend carries no day before the session's stored day, here 2. It named that day as the caller's, for which a shard ignores earlier uses of the ID.

**Fix.** A request that may precede the open of the closed day that it carries matches earlier days' uses. If it may also follow that open, their results become `unknown`.

**Test.** `FixDayOpenTest.shouldNotExecuteRepeatResentAfterSecondClose`.

**Cost.** A gateway that has not seen that open also answers `unknown` to a resent new request under an ID that an earlier day has or may have used.
