package com.rivanne.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ClockExchangeTest {
  private static final int LEDGER_NODE_COUNT = 5;

  @Test
  void shouldSampleEachPeerOfASmallClusterTwiceASecond() {
    assertThat(countRequestsOfOneSecond(3)).isEqualTo(2 * (2 + LEDGER_NODE_COUNT));
  }

  @Test
  void shouldNotSampleInProportionToTheNodeCount() {
    assertThat(countRequestsOfOneSecond(192)).isLessThan(2 * countRequestsOfOneSecond(48));
  }

  /** Returns the number of requests that node 0 sends to its peers. */
  private static int countRequestsOfOneSecond(int matchingNodeCount) {
    var simulator = new Simulator(1);
    var requestCount = new AtomicInteger();
    ClusterConfig config = createConfig(matchingNodeCount);
    var host = simulator.startNode(0, 1);
    for (int nodeId = 1; nodeId < config.nodes().size(); nodeId++) {
      simulator
          .startNode(nodeId, 1)
          .listen(0, ServiceId.CLOCK, _ -> (_, _) -> requestCount.incrementAndGet());
    }
    ClockExchange.startSampling(host, config, 0);
    simulator.runFor(Duration.ofMillis(1250));
    requestCount.set(0);
    simulator.runFor(Duration.ofSeconds(1));
    return requestCount.get();
  }

  static ClusterConfig createConfig(int matchingNodeCount) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (int id = 0; id < matchingNodeCount + LEDGER_NODE_COUNT + 1; id++) {
      Role role =
          id < matchingNodeCount
              ? Role.MATCHING
              : id < matchingNodeCount + LEDGER_NODE_COUNT ? Role.LEDGER : Role.GATEWAY;
      nodes.add(new NodeConfig(id, "node-" + id, role, 1));
    }
    var instruments = List.of(new InstrumentConfig(0, "ACME", 100, 0));
    return new ClusterConfig(new UUID(0, 1), nodes, List.of(List.of(0, 1, 2)), instruments, 1, 350);
  }
}
