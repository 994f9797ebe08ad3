# Shards accepted the day close of a replaced ledger

**Found by.** Reading, after an independent test of the operator's tools (a model).

**Symptom.** Three ledger nodes were replaced while they still ran, and `recover` fenced their cuts. Shard leaders that had missed
the replacements still took the old ledger's day close.

**Cause.** The old majority could learn the fence's term in two ways. A shard's leader
[told it](../recovery/fence-of-a-stopped-recovery.md), or a surviving ledger node that had missed the replacements could, through Raft.

**Fix.** A leader enters the term that a shard names only after every replica has confirmed a later read. A fenced survivor never does.
`recover` refuses while a running node has missed a replacement in a group that it would recover, a shard too. If all five
ledger nodes were replaced, the old ones could be unanimous, so it then needs every matching node to answer.

**Tests.** `InterruptedLedgerRecoveryTest.shouldCloseNoShardOnTheCutsOfAReplacedMajority`: without the fix, a shard scheduled the
close in three seeds of three. The simulator has one process for each node, so three trusted original disks stand for the old majority.
`RecoveryProcedureTest.shouldNotRecoverWhileASurvivorStillAdmitsTheReplacedMajority`, and `ReplacementTest`.

**Cost.** After a stopped recovery, settlement on the original disks resumes only once all five ledger nodes run.
