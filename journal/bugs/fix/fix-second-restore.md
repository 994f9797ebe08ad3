# A FIX session locked out by a second restore

An independent test of FIX (a model) restored one backup twice. QuickFIX/J then answered every Logon with
`MsgSeqNum too low`.

**Cause.** Both restores added the same constant to the backup's number, and the first had used numbers above that.

**Fix.** Only the initiator knows those numbers. After a restore, the gateway accepts any `NextExpectedMsgSeqNum`. Without
that field, it stores the number that the initiator's Logout expects, and the next Logon succeeds.

**Options that lost.** A jump that grows with time, as for order IDs, or with the initiator's own numbers must allow
1,000,000 for each possible gateway failure, and would exhaust the 2,000,000,000 numbers.

**Tests.** The two tests in `ReopenTest` of the sequence that a Logon or a Logout expects. The original reproduction
allows no such Logout at all, so it still fails, although its engine logs on at the second attempt. Its replacement
allows one, and also requires a trade afterwards. Another independent test (a model) checked that.

**Cost.** One failed Logon. An engine that sends neither the field nor QuickFIX's text must still reset its numbers.

**No fix exists for the first Logon.** Take a backup, and an engine whose next Logon has `MsgSeqNum` 50 and no tag 789. In one history, it expects the backup's number. In another, an earlier
restore has used any numbers up to the limit, which reports and gateway failures do without a matching count of the engine's messages. The restored cluster and the Logon are equal in both, so any answer
is too low for some history, or leaves the session no numbers. An unrequested `ResetSeqNumFlag` in the answer would discard the engine's unanswered requests.
`ReopenTest.shouldAcceptTheFirstFixLogonAfterASecondRestore` is expected to fail.

A second attempt at the first Logon found nothing either. `shouldContinueAFixSessionAtTheSequenceThatItsLogoutExpects` has the expected failure's history, and shows that the engine gets in by itself at its next attempt.
A larger constant passes the test, but fails at the next restore in the same way, and uses the numbers up after fewer restores.
