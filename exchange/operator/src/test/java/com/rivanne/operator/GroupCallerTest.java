package com.rivanne.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.clustertestkit.ScriptedCluster;
import com.rivanne.operator.read.ShardClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls a shard without a leader, while four matching nodes without its replicas are silent. */
class GroupCallerTest {
  private static final int SILENT_NODE_COUNT = 4;

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final OperatorSession session =
      new OperatorSession(() -> cluster.config, cluster.clientLoop);
  private CompletableFuture<?> call;

  @BeforeEach
  void startCall() {
    List<NodeConfig> nodes = new ArrayList<>(cluster.config.nodes());
    for (int index = 0; index < SILENT_NODE_COUNT; index++) {
      int nodeId = nodes.size();
      nodes.add(new NodeConfig(nodeId, "matching-" + nodeId, Role.MATCHING, 1));
      cluster.simulator.startNode(nodeId, 1);
      cluster.simulator.getNetwork().isolateHost(nodeId);
    }
    cluster.config = cluster.config.withTopology(1, nodes, cluster.config.shardReplicas());
    cluster.shardLeaderId = -1;
    call = new ShardClient(session, 0, ScriptedCluster.TIMEOUT).readHead();
  }

  @Test
  void shouldFindALeaderThatIsElectedWhileItWaitsForASilentNode() {
    cluster.simulator.runFor(ScriptedCluster.TIMEOUT.dividedBy(8));
    cluster.shardLeaderId = 1;

    cluster.simulator.runFor(ScriptedCluster.TIMEOUT.dividedBy(2));

    assertThat(call).isCompleted();
  }

  @Test
  void shouldFailIfNoLeaderIsElected() {
    assertThatThrownBy(() -> cluster.awaitResult(call))
        .hasCauseInstanceOf(OperatorException.class)
        .hasMessageContainingAll("matching-0: not the leader", "matching-9: no response");
  }
}
