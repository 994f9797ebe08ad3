package com.rivanne.cli.status;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.PidFile;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.GroupView;
import com.rivanne.operator.status.NodeReport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The output of {@code rivanne status}. The JSON keys are the component names in snake case. */
record StatusDocument(
    int clusterVersion,
    long settledEpoch,
    @Nullable Long lagEpochs,
    boolean settlementStalled,
    List<Integer> blockingShards,
    List<String> problems,
    List<Node> nodes,
    List<Shard> shards,
    Ledger ledger) {

  record Node(
      String name,
      String role,
      String state,
      @Nullable Long pid,
      @Nullable String dataDirectory,
      @Nullable Integer maxClusterVersion) {}

  record Shard(
      int shard,
      @Nullable String leader,
      List<String> replicas,
      long openEpoch,
      long term,
      int clusterVersion) {}

  record Ledger(@Nullable String leader, List<String> replicas, long term, int clusterVersion) {}

  static StatusDocument fromStatus(ClusterStatus status, ClusterDirectory directory) {
    GroupView ledger = status.getLedger();
    return new StatusDocument(
        status.getClusterVersion(),
        status.getSettledEpoch(),
        status.findLagEpochs(),
        status.isSettlementStalled(),
        status.getBlockingShards(),
        status.describeAllProblems(),
        status.getNodes().stream().map(report -> describeNode(report, directory)).toList(),
        status.getShards().stream().map(StatusDocument::describeShard).toList(),
        new Ledger(
            ledger.findLeaderName(),
            ledger.getMemberNames(),
            ledger.getTerm(),
            ledger.getClusterVersion()));
  }

  /** Returns the number of Raft groups that {@code node} leads. */
  long countLedGroups(Node node) {
    return shards.stream().filter(shard -> node.name().equals(shard.leader())).count()
        + (node.name().equals(ledger.leader()) ? 1 : 0);
  }

  private static Node describeNode(NodeReport report, ClusterDirectory directory) {
    String name = report.node().name();
    // A local process that does not answer, such as a paused one, still has a process ID.
    OptionalLong processId =
        report.status() == null
            ? PidFile.findProcessId(directory, name)
            : OptionalLong.of(report.status().processId());
    Path dataDirectory = directory.getDataDirectory(name);
    boolean isLocal = Files.isDirectory(directory.getNodesDirectory().resolve(name));
    return new Node(
        name,
        report.node().role().getLabel(),
        report.getState().getLabel(),
        processId.isPresent() ? Long.valueOf(processId.getAsLong()) : null,
        isLocal ? dataDirectory.toString() : null,
        report.status() == null ? null : Integer.valueOf(report.status().maxClusterVersion()));
  }

  private static Shard describeShard(GroupView shard) {
    return new Shard(
        shard.groupId(),
        shard.findLeaderName(),
        shard.getMemberNames(),
        shard.getEpoch(),
        shard.getTerm(),
        shard.getClusterVersion());
  }
}
