package com.rivanne.simulation;

import com.rivanne.cluster.Role;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Logons while one of two shards has no leader. */
class FixShardOutageTest extends FixScenario {
  private static final int STATE_SHARD =
      Math.floorMod(SimulatedCluster.CREDENTIAL.name().hashCode(), 2);

  FixShardOutageTest() {
    super(
        LongStream.iterate(1, seed -> seed + 1)
            .filter(FixShardOutageTest::hasTwoShardsOnFourNodes)
            .findFirst()
            .orElseThrow());
  }

  @Test
  void shouldStartNewSessionWithoutOtherShard() {
    stopShard(1 - STATE_SHARD);

    assertTradesOn(STATE_SHARD, createInitiator("OTHER", "RIVANNE", Map.of(7001, "1")));
  }

  @Test
  @ExpectedToFail("only one shard stores a credential's sessions")
  void shouldLogOnWithoutShardThatStoresSession() {
    disconnectBuyer();
    stopShard(STATE_SHARD);

    buyer.setConnecting(true);

    assertTradesOn(1 - STATE_SHARD, buyer);
  }

  private void assertTradesOn(int shard, SimulatedInitiator initiator) {
    runFor(2);
    assertAnswers(initiator, "35=D|11=a|54=1|40=2|44=10|38=10|55=SIM" + shard, "150=0");
  }

  /** Stops the shard's own node, and one of the two that it shares with the other shard. */
  private void stopShard(int shard) {
    cluster.getNodes().get(shard == 0 ? 0 : 3).killProcess();
    cluster.getNodes().get(1).killProcess();
    runFor(2);
  }

  private static boolean hasTwoShardsOnFourNodes(long seed) {
    var cluster = new SimulatedCluster(createRun(seed));
    return cluster.getConfig().getShardCount() == 2 && cluster.getNodes(Role.MATCHING).size() == 4;
  }
}
