# A FIX session's final save delayed cancel-on-disconnect

**Found by** an independent test of the clients (a model).

**Symptom.** While the shard that stores a session had no leader, its orders on other shards were cancelled 1 s late.

**Cause.** The connection with cancel-on-disconnect also carried the final save, and stayed open until that ended.

**Fix.** It closes once the session's requests are submitted, and the save continues on the report connection. Logging on again without
cancel-on-disconnect would resend pending orders without their owner.

**Tests.** `FixShardOutageTest.shouldCancelOnDisconnectWithoutShardThatStoresSession` and
`shouldFinishTheFinalSaveAfterTheGracePeriodHasStarted`.

**Cost.** A pending save is sent once more.
