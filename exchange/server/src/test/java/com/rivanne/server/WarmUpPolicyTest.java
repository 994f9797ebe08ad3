package com.rivanne.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.status.Activity;
import com.rivanne.clustertestkit.NodeStatusBuilder;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.server.WarmUpPolicy.ClusterState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WarmUpPolicyTest {
  private static final long GIB = 1L << 30;

  @Test
  void shouldWarmUpOnlyALargeClusterWithSpareResources() {
    WarmUpPolicy policy = createPolicy(64, "matching-1");

    assertThat(policy.shouldWarmUp(32, 10 * GIB)).isTrue();
    assertThat(policy.shouldWarmUp(16, 10 * GIB)).isFalse();
    assertThat(policy.shouldWarmUp(32, 5 * GIB)).isFalse();
    assertThat(createPolicy(64, "gateway-1").shouldWarmUp(32, 10 * GIB)).isTrue();
    assertThat(createPolicy(64, "ledger-1").shouldWarmUp(32, 10 * GIB)).isTrue();
    assertThat(createPolicy(8, "matching-1").shouldWarmUp(32, 10 * GIB)).isFalse();
  }

  @Test
  void shouldWarmUpAClusterWithAGatewayInEachZone() {
    Deployment deployment =
        new ClusterPlan(64, 3, 3, 1, List.of()).createDeployment(new Machine(32, 64 * GIB));
    var policy = new WarmUpPolicy(deployment, deployment.getNode("gateway-3"));

    assertThat(policy.shouldWarmUp(32, 10 * GIB)).isTrue();
  }

  /** Behind NAT, no interface of the machine has the advertised address. */
  @Test
  void shouldCountTheNodesOfItsHostByTheirAdvertisedAddresses() {
    ClusterConfig config = createDeployment(64).config();
    List<NodeAddresses> addresses =
        config.nodes().stream()
            .map(node -> "192.0.2." + node.id() / 2 + ":" + (7000 + node.id()))
            .map(address -> NodeAddresses.Port.parse(address, null))
            .map(port -> new NodeAddresses(port, null, Map.of(), 0, null))
            .toList();
    var deployment = new Deployment(config, addresses);
    var policy = new WarmUpPolicy(deployment, deployment.getNode("matching-1"));

    assertThat(policy.shouldWarmUp(10, 3 * GIB)).isTrue();
    assertThat(policy.shouldWarmUp(9, 3 * GIB)).isFalse();
    assertThat(policy.shouldWarmUp(10, 3 * GIB - 1)).isFalse();
  }

  @Test
  void shouldCountOnlyTheAnswersSinceTheFirstPoll() {
    WarmUpPolicy policy = createPolicy(64, "matching-1");

    assertThat(pollState(policy, false, 5_000_000)).isEqualTo(ClusterState.STARTING);
    assertThat(pollState(policy, true, 5_000_600)).isEqualTo(ClusterState.IDLE);
    // The gateway has restarted.
    assertThat(pollState(policy, true, 0)).isEqualTo(ClusterState.IDLE);
    assertThat(pollState(policy, false, 600)).isEqualTo(ClusterState.TRADING);
  }

  private static ClusterState pollState(WarmUpPolicy policy, boolean started, int answerCount) {
    List<NodeConfig> nodes = policy.listPolledNodes();
    return policy.updateState(
        List.of(
            createReport(nodes.get(0), started, 0),
            new NodeReport(nodes.get(1), null, "timeout"),
            createReport(nodes.get(2), true, answerCount)));
  }

  private static NodeReport createReport(NodeConfig node, boolean started, int answerCount) {
    var activity = new Activity(2);
    activity.recordBatch(1, answerCount, 0);
    var status = new NodeStatusBuilder(1, activity);
    status.started = started;
    return new NodeReport(node, status.build(), "");
  }

  private static WarmUpPolicy createPolicy(int shardCount, String nodeName) {
    Deployment deployment = createDeployment(shardCount);
    return new WarmUpPolicy(deployment, deployment.getNode(nodeName));
  }

  private static Deployment createDeployment(int shardCount) {
    return new ClusterPlan(shardCount, 3, 2, 1, List.of())
        .createDeployment(new Machine(32, 64 * GIB));
  }
}
