package com.rivanne.orchestration.faults;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import java.util.List;
import java.util.Random;

/** Blocks what {@code senders} send to {@code receivers}, and the reverse if it is symmetric. */
record Partition(List<NodeConfig> senders, List<NodeConfig> receivers, boolean symmetric) {
  /** Draws a partition of {@code kind} around {@code node}. */
  static Partition drawPartition(
      FaultKind kind, NodeConfig node, ClusterConfig config, Random random) {
    List<NodeConfig> self = List.of(node);
    List<NodeConfig> others = excludeNodes(config.nodes(), self);
    return switch (kind) {
      case ISOLATION -> new Partition(self, others, true);
      case ONE_WAY_PARTITION ->
          random.nextBoolean()
              ? new Partition(self, others, false)
              : new Partition(others, self, false);
      case PARTIAL_PARTITION -> {
        Role peerRole = node.role() == Role.LEDGER ? Role.LEDGER : Role.MATCHING;
        List<NodeConfig> peers = excludeNodes(config.getNodes(peerRole), self);
        yield new Partition(
            self, List.of(peers.get(random.nextInt(peers.size()))), random.nextBoolean());
      }
      case LEDGER_PARTITION ->
          new Partition(
              node.role() == Role.MATCHING ? self : config.getNodes(Role.MATCHING),
              node.role() == Role.LEDGER ? self : config.getNodes(Role.LEDGER),
              true);
      case SPLIT -> {
        List<NodeConfig> side =
            random
                .ints(others.size(), 0, others.size())
                .sorted()
                .distinct()
                .mapToObj(others::get)
                .toList();
        yield new Partition(excludeNodes(config.nodes(), side), side, true);
      }
      default -> throw new IllegalArgumentException("kind " + kind + " is not a partition");
    };
  }

  String describeSides() {
    return senders.stream().map(NodeConfig::name).toList()
        + (symmetric ? " <-/-> " : " -/-> ")
        + receivers.stream().map(NodeConfig::name).toList();
  }

  private static List<NodeConfig> excludeNodes(List<NodeConfig> nodes, List<NodeConfig> excluded) {
    return nodes.stream().filter(node -> !excluded.contains(node)).toList();
  }
}
