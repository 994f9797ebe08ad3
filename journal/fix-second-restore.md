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
