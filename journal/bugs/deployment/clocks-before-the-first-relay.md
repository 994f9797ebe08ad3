# Two wrong clocks of 20 gave a false time

- **Found by** an independent test of [the relayed clocks](idle-nodes-saturated-cpus.md) (a model), which had caused it.
- **Symptom.** Two replicas of a shard started a day ahead while no ledger node was reachable. One cancel then moved the shard's time a day ahead, where it stood still.
- **Cause.** Until its first relay, a matching node sampled only the ledger and its shards' replicas, so its median was that of three clocks.
- **Fix, in part.** Until then it also samples the next 16 matching nodes. That is every one of up to 17.
- **Still open.** In a larger cluster, nine wrong clocks among those suffice. `RelayedClockTest.shouldOutvoteAnyMinorityAfterAStartWithoutALedgerNode` is expected to fail. Sampling all nodes until the first relay would be exact,
  but a crowded machine's start, in which relays are late, would then open the 38,612 connections again. That was not measured.
- **Test.** `shouldOutvoteAShardsWrongClocksAfterAStartWithoutALedgerNode` fails without the fix.
- **Cost.** 16 more connections for each node during its start.
