# `audit` skipped the replicas of a moving shard

**Found by** independent tests of the back office and of identities (models), and code review (a model).

**How it showed.** During a move, `audit` passed although a voter was down. When all three replicas moved, it compared none.

**Cause.** It read only the voters that the new placement also has, and took no digests for equal ones. At revision 0 it
trusted `cluster.toml`, which a command did not refresh if its directory had a `nodes` subdirectory.

**Fix.** `audit` always asks the replicas for their voters, and reads each. Every operator command fetches the topology.

**Test.** `AuditTest.shouldCompareAVoterThatIsLeaving` failed without the fix.

**Cost.** An audit during which a voter leaves can report it as unchecked. Each command asks the ledger nodes once, and
waits up to 2 s if their majority is silent.
