# Settlement stopped while the ledger reached one replica of a shard

- **Found by** reading, as a cost of [settling on a majority](settlement-on-a-majority.md), and then shown in the simulator.
- **Symptom.** Two replicas of a shard were cut off from the ledger only. The shard kept its majority, but no epoch settled, and after 10 s every shard was `busy`.
- **Cause.** Cuts were relayed between replicas, but seal reports were not, and the ledger needs those of a majority.
- **Fix.** A loop answers each relayed cut with the reports of the shards of which the relay is a voter. The relay forwards them under the reporter's node ID, and they count in `SealQuorum` like any other.
  Each has all unsettled seals, so the relay keeps no state. Deltas still come only from a directly connected replica whose own report equals the majority's.
- **Options that lost.** Trusting the leader's claim that a follower agrees would let one diverged replica settle its fills. Tunnelling the whole connection needs flow control for deltas at the relay, and gains only the case in which the one reachable replica has diverged.
- **Tests.** `SealQuorumTest.shouldSettleWhileTheLedgerReachesOnlyTheLeader`, `SettlementFaultTest.shouldKeepSettlingWhileTheLedgerReachesOneReplica` and `shouldNotSettleTheFillsOfADivergedReplicaThatRelaysTheOthersReports`.
- **Cost.** None without a partition. With one, a report waits for the next cut, so epochs settle about 100 ms later (by reading). The ledger still prefers a leader that reaches a majority directly.
- **Still waits.** With one replica down and another halted or repairing its files, only one state machine runs, and nothing can confirm its fills.
