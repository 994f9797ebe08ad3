# A FIX session that outlived a recovery of the ledger never wrote its copy there again

An independent test of FIX Logons (a model) kept a session connected through a `recover` of the ledger, and later stopped its second shard.
The next Logon got "the venue is unavailable", although the home shard and the ledger were up. Release 0.4.0 admits it.

**Cause.** [The three copies](fix-logon-during-outage.md#the-fix) assumed that a recovery ends every FIX connection, and their random test closed every writer at one.
It ends only the sessions behind that connection, which log on again. The owner remembered a version above 0 for the deleted copy, and so never wrote it.

The tester also suspected that versions repeat, and they did: the ledger counted from 0 again, so the swap of a replaced connection could overwrite a new owner's record.

**Fix.**

- In the ledger, a name without an entry has the revision of the last forced closure as its version. No swap from before a recovery matches after it. No stored format changes.
- The owner reads the ledger's copy again after each logon to its gateway.
- It fills a copy that a recovery may have deleted only after both shards have accepted a write that began after that read. It starts that write at once.
- A gateway that was cut off from the ledger from the closure to the reopening now ends its sessions too. It used to do so only for a new history ID.

**Wrong guess.** Reading the copy again and filling it at once looked sufficient. But a connection that was replaced on the second shard and the ledger still has the home shard,
and would regain a majority with the empty ledger.

**Tests.** `FixShardOutageTest.shouldLogOnWithoutOneShardAfterStayingConnectedThroughLedgerRecovery` (4 cases) and `LedgerTest.shouldNotRepeatCheckpointVersionsAfterRecovery` failed before the fix.
`ReplicatedCheckpointTest.shouldNotLetReplacedWriterVoteWithRecoveredLedger` covers the wrong guess, and the random test now keeps its writers and their swaps in flight across a recovery.

**Cost.** One read of the ledger when a session logs on to its gateway again. In a cluster that was ever recovered or restored, one more save for each session that lacks its ledger copy.
