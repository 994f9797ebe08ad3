package com.rivanne.systemtests;

import static com.rivanne.systemtests.Polling.waitForValue;
import static com.rivanne.systemtests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.client.ClientException;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.OrderState;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.GroupView;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Outages of one shard, which has three nodes of its own. */
class ShardOutageTest extends ClusterFixture {
  private static final int SHARD = 0;
  private static final int OUTAGE_EPOCH_COUNT = 20;

  @Override
  TemporaryCluster createCluster(Path parentDirectory) throws IOException {
    List<List<Integer>> replicas = new ArrayList<>(createDeployment(3).config().shardReplicas());
    replicas.set(SHARD, List.of(3, 4, 5));
    return new TemporaryCluster(
        parentDirectory,
        createDeployment(6).withShardReplicas(replicas),
        TemporaryCluster.Links.PROXIED);
  }

  @Test
  void shouldMatchOnOtherShardsWhileOneHasNoLeader() throws Exception {
    RivanneClient trader = connectNonRetryingClient(getNodes(Role.GATEWAY));
    GroupView before = waitForLeader(SHARD, List.of());
    NodeConfig leader = before.findLeader().orElseThrow();
    // Without a quorum, no election can shorten the outage.
    NodeConfig follower =
        before.members().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    List<NodeConfig> majority = List.of(follower, leader);

    try (var _ = stopNodes(ProcessFault.PAUSE, majority)) {
      long pauseEpoch = getHighestOpenEpoch(collectStatus(majority));
      ClusterStatus status =
          waitForValue(
              "the other shards seal " + OUTAGE_EPOCH_COUNT + " more epochs",
              () -> collectStatus(majority),
              current -> getHighestOpenEpoch(current) >= pauseEpoch + OUTAGE_EPOCH_COUNT);
      assertThat(status.getShards().get(SHARD).findLeader()).isEmpty();
      assertThat(status.isSettlementLagging()).isTrue();
      Set<Integer> matchingShards =
          waitForValue(
              "the other shards match",
              () -> streamCheck.findShardsWithFillAfter(getHighestOpenEpoch(status)),
              shards -> shards.size() >= SHARD_COUNT - 1);
      assertThat(matchingShards).doesNotContain(SHARD);
      waitForRefusal(trader, SHARD, Reason.NO_LEADER);
    }

    waitForTradingAndSettlement(List.of());
    waitUntil("settlement catches up", () -> !collectStatus(List.of()).isSettlementLagging());
  }

  @Test
  void shouldRefuseOrdersOnIsolatedMinority() throws Exception {
    NodeConfig gateway = getNodes(Role.GATEWAY).getFirst();
    RivanneClient minority = connectNonRetryingClient(List.of(gateway));
    RivanneClient majority = connectRetryingClient(List.of(getNodes(Role.GATEWAY).getLast()));
    Result earlier = majority.submitRequest(ProbeOrders.createOrder(SHARD)).join();
    GroupView before = waitForLeader(SHARD, List.of());
    List<NodeConfig> isolated = List.of(before.findLeader().orElseThrow(), gateway);
    Request order = ProbeOrders.createOrder(SHARD);

    cluster.getNetwork().isolateNodes(isolated);
    try {
      // The old leader may still append this order, but can never commit it.
      assertThat(minority.submitRequest(order).join().getStatus())
          .isIn(ResultStatus.UNKNOWN, ResultStatus.UNAVAILABLE);
      assertThat(waitForLeader(SHARD, isolated).getTerm()).isGreaterThan(before.getTerm());
      Result later = minority.submitRequest(ProbeOrders.createOrder(SHARD)).join();
      assertThat(later.getStatus()).isEqualTo(ResultStatus.UNAVAILABLE);
      assertThatThrownBy(minority.queryOrders(ProbeOrders.createQuery(earlier.request()))::join)
          .hasCauseInstanceOf(ClientException.class);

      assertThat(majority.submitRequest(ProbeOrders.createOrder(SHARD)).join().isAccepted())
          .isTrue();
      assertThat(majority.queryOrders(ProbeOrders.createQuery(order)).join()).isEmpty();
      assertThat(majority.submitRequest(ProbeOrders.createCancel(order)).join().reason())
          .isEqualTo(Reason.UNKNOWN_ORDER);
    } finally {
      cluster.getNetwork().healPartitions();
    }

    waitForTradingAndSettlement(List.of());
    assertThat(client.submitRequest(order).join().reason())
        .isEqualTo(Reason.CANCELLED_BEFORE_ARRIVAL);
  }

  @Test
  void shouldReplaceLeaderThatNoGatewayReaches() throws Exception {
    NodeConfig leader = waitForLeader(SHARD, List.of()).findLeader().orElseThrow();

    cluster.getNetwork().partitionNodes(List.of(leader), getNodes(Role.GATEWAY));
    try {
      assertThat(client.submitRequest(ProbeOrders.createOrder(SHARD)).join().isAccepted()).isTrue();
      assertThat(waitForLeader(SHARD, List.of()).findLeader().orElseThrow()).isNotEqualTo(leader);
    } finally {
      cluster.getNetwork().healPartitions();
    }
  }

  @Test
  void shouldMoveSessionsFromGatewayThatReachesNoShardAndBack() throws Exception {
    NodeConfig gateway = getNodes(Role.GATEWAY).getFirst();
    waitUntil("the gateway has sessions", () -> getSessionCount(gateway) > 0);

    cluster.getNetwork().partitionNodes(List.of(gateway), getNodes(Role.MATCHING));
    try {
      waitUntil("every session leaves the gateway", () -> getSessionCount(gateway) == 0);
      waitForTradingAndSettlement(List.of());
    } finally {
      cluster.getNetwork().healPartitions();
    }

    waitUntil("sessions return to the gateway", () -> getSessionCount(gateway) > 0);
  }

  @Test
  void shouldFindOrderWhoseResultWasLost() throws Exception {
    NodeConfig gateway = getNodes(Role.GATEWAY).getFirst();
    RivanneClient sender = connectNonRetryingClient(List.of(gateway));
    RivanneClient reader = connectRetryingClient(List.of(getNodes(Role.GATEWAY).getLast()));
    List<NodeConfig> replicas = waitForLeader(SHARD, List.of()).members();
    Request order = ProbeOrders.createOrder(SHARD);

    cluster.getNetwork().blockTraffic(replicas, List.of(gateway));
    try {
      assertThat(sender.submitRequest(order).join().getStatus()).isEqualTo(ResultStatus.UNKNOWN);

      List<OrderState> matches = reader.queryOrders(ProbeOrders.createQuery(order)).join();
      assertThat(matches).map(OrderState::status).containsExactly(OrderStatus.LIVE);
      long orderId = matches.getFirst().orderId();
      assertThat(reader.queryOrders(OrderQuery.ofOrderId(order.firm(), orderId)).join())
          .map(OrderState::instrument)
          .containsExactly(order.instrument());
      assertThat(reader.submitRequest(order).join().orderId()).isEqualTo(orderId);
    } finally {
      cluster.getNetwork().healPartitions();
    }
  }

  private long getSessionCount(NodeConfig gateway) {
    return collectStatus(List.of()).getNodes().stream()
        .filter(report -> report.node().equals(gateway))
        .mapToLong(report -> Objects.requireNonNull(report.status()).activity().getSessionCount())
        .sum();
  }
}
