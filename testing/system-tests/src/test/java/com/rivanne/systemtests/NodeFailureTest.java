package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.Net;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.GroupView;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Process faults on the cluster that {@code up} creates by default. */
class NodeFailureTest extends ClusterFixture {
  private static final int MAX_LAG_EPOCHS = 100;

  @Override
  TemporaryCluster createCluster(Path parentDirectory) throws IOException {
    return new TemporaryCluster(
        parentDirectory, createDeployment(3), TemporaryCluster.Links.DIRECT);
  }

  @ParameterizedTest
  @EnumSource
  void shouldTradeAndSettleWithoutShardLeaderNode(ProcessFault fault) throws Exception {
    failOverLeader(0, fault);
  }

  @ParameterizedTest
  @EnumSource
  void shouldTradeAndSettleWithoutLedgerLeader(ProcessFault fault) throws Exception {
    failOverLeader(ClusterConfig.LEDGER_GROUP_ID, fault);
  }

  @ParameterizedTest
  @EnumSource
  void shouldTradeAndSettleWithoutEachGateway(ProcessFault fault) throws Exception {
    // Whichever gateway a client starts on, it must fail over.
    for (NodeConfig gateway : getNodes(Role.GATEWAY)) {
      try (var _ = stopNodes(fault, List.of(gateway))) {
        assertThat(client.submitRequest(ProbeOrders.createOrder(0)).join().isAccepted()).isTrue();
        waitForTradingAndSettlement(List.of(gateway));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void shouldTradeAndSettleWithoutAZone(ProcessFault fault) throws Exception {
    List<NodeConfig> zone = cluster.getDeployment().listZoneNodes("zone-" + (1 + fault.ordinal()));
    assertThat(zone)
        .map(NodeConfig::role)
        .containsExactly(Role.MATCHING, Role.LEDGER, Role.LEDGER, Role.GATEWAY);

    try (var _ = stopNodes(fault, zone)) {
      assertThat(client.submitRequest(ProbeOrders.createOrder(0)).join().isAccepted()).isTrue();
      waitForTradingAndSettlement(zone);
      assertThat(commands.runInProcess("status").assertSuccess().stdout())
          .contains("Survives the loss of any one zone: no", "shards 0-63 would have no majority");
    }
    cluster.startUntilReady();
    assertThat(commands.runInProcess("status").assertSuccess().stdout())
        .contains("Survives the loss of any one zone: yes");
  }

  @Test
  void shouldLoseNothingWhenEveryProcessIsKilled() throws Exception {
    ClusterStatus before = collectStatus(List.of());
    List<Net> netsBefore = commands.readNets(1, before.getSettledEpoch());

    stopNodes(ProcessFault.KILL, cluster.getConfig().nodes()).close();
    cluster.startUntilReady();

    waitForTradingAndSettlement(List.of());
    assertThat(collectStatus(List.of()).getShards())
        .allMatch(shard -> shard.getTerm() > before.getShards().get(shard.groupId()).getTerm());
    assertThat(commands.readNets(1, before.getSettledEpoch())).isEqualTo(netsBefore);
  }

  @Test
  void shouldRefuseNewOrdersWhileSettlementTrailsBy100Epochs() throws Exception {
    RivanneClient trader = connectNonRetryingClient(getNodes(Role.GATEWAY));
    Result resting = client.submitRequest(ProbeOrders.createOrder(0)).join();
    Request refused = ProbeOrders.createOrder(0);
    List<NodeConfig> followers = new ArrayList<>(getNodes(Role.LEDGER));
    // The leader keeps running, because only it is sure to know the last settled epoch.
    followers.remove(
        waitForLeader(ClusterConfig.LEDGER_GROUP_ID, List.of()).findLeader().orElseThrow());
    List<NodeConfig> majority = followers.subList(0, 3);
    long settledBefore = collectStatus(List.of()).getSettledEpoch();
    waitForTradingAndSettlement(List.of());

    try (var _ = stopNodes(ProcessFault.PAUSE, majority)) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        waitForRefusal(trader, shard, Reason.SETTLEMENT_LAG);
      }
      ClusterStatus status = collectStatus(majority);
      long lastAllowedEpoch = status.getSettledEpoch() + MAX_LAG_EPOCHS;
      assertThat(status.getShards())
          .map(GroupView::getEpoch)
          .allSatisfy(
              openEpoch ->
                  assertThat(openEpoch)
                      .isBetween(settledBefore + MAX_LAG_EPOCHS, lastAllowedEpoch + 1));
      assertThat(trader.submitRequest(refused).join().getStatus()).isEqualTo(ResultStatus.BUSY);
      assertThat(trader.queryOrders(ProbeOrders.createQuery(refused)).join()).isEmpty();
      assertThat(trader.submitRequest(resting.request()).join()).isEqualTo(resting);
      Result cancel = trader.submitRequest(ProbeOrders.createCancel(resting.request())).join();
      assertThat(cancel.reason()).isEqualTo(Reason.NONE);
      assertThat(streamCheck.findShardsWithFillAfter(lastAllowedEpoch)).isEmpty();
    }

    assertThat(client.submitRequest(refused).join().isAccepted()).isTrue();
    waitForTradingAndSettlement(List.of());
    assertThat(load.stopAndVerify().refusedCount()).isPositive();
  }

  private void failOverLeader(int groupId, ProcessFault fault) throws Exception {
    GroupView before = waitForLeader(groupId, List.of());
    List<NodeConfig> leader = List.of(before.findLeader().orElseThrow());
    try (var _ = stopNodes(fault, leader)) {
      assertThat(waitForLeader(groupId, leader).getTerm()).isGreaterThan(before.getTerm());
      waitForTradingAndSettlement(leader);
    }
    waitForTradingAndSettlement(List.of());
  }
}
