# `recover` called a starting node down

- **Found by** the CI, twice, in `RecoveryProcedureTest.shouldNotRecoverWhileASurvivorStillAdmitsTheReplacedMajority`.
- **Symptom.** `rivanne up ledger-4 ledger-5 && rivanne recover` refused with `ledger-5 is down and may hold newer data; start or replace it`. An operator who followed that advice would have replaced a survivor.
- **Cause.** A node answers status requests before it has read its disk, and reports no replica until then. `recover` took every node without a replica's answer for down.
- **Fix.** `recover` first waits for the nodes that are reading their disks, within its `--timeout`. It does not wait for a gateway or a shard's only replica, because their start needs the ledger that it may be about to
  recover. A refusal calls a node that answers "starting".
- **Test.** The system test has its text of release 0.4.0 again, with one attempt. It fails only by a race without the fix. `ClusterStatusTest.shouldListOnlyTheStartingNodesThatNeedNoOtherNode` covers the rule.
- **Cost.** One more round of status requests, which takes 5 s if a node hangs.
- **Wrong guess.** The first failure was [taken for the test's fault](../testing/tests-that-outran-a-start.md), and the test was made to wait for `ledger-4`. It then failed on `ledger-5`.
- **Not chosen.** `up NODE` could wait for the disk instead. That would not help nodes that systemd starts.
