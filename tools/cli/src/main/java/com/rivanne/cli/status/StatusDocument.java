package com.rivanne.cli.status;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.PidFile;
import com.rivanne.configuration.ZoneRule;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.GroupView;
import com.rivanne.operator.status.NodeReport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The output of {@code rivanne status}. The JSON keys are the component names in snake case. */
record StatusDocument(
    int clusterVersion,
    long settledEpoch,
    @Nullable Long lagEpochs,
    boolean settlementStalled,
    List<Integer> blockingShards,
    List<String> problems,
    @Nullable Boolean toleratesZoneLoss,
    List<String> zoneViolations,
    List<Node> nodes,
    List<Shard> shards,
    Ledger ledger) {

  record Node(
      String name,
      String role,
      String state,
      @Nullable Long pid,
      @Nullable String dataDirectory,
      @Nullable Integer maxClusterVersion,
      @Nullable String zone,
      @Nullable String rack,
      boolean slow) {}

  record Shard(
      int shard,
      @Nullable String leader,
      List<String> replicas,
      long openEpoch,
      long term,
      int clusterVersion) {}

  record Ledger(@Nullable String leader, List<String> replicas, long term, int clusterVersion) {}

  static StatusDocument fromStatus(
      ClusterStatus status, Deployment deployment, ClusterDirectory directory) {
    List<String> zoneViolations = describeZoneViolations(status, deployment);
    GroupView ledger = status.getLedger();
    return new StatusDocument(
        status.getClusterVersion(),
        status.getSettledEpoch(),
        status.findLagEpochs(),
        status.isSettlementStalled(),
        status.getBlockingShards(),
        status.describeAllProblems(),
        deployment.listZones().isEmpty() ? null : Boolean.valueOf(zoneViolations.isEmpty()),
        zoneViolations,
        status.getNodes().stream()
            .map(report -> describeNode(report, deployment.getAddresses(report.node()), directory))
            .toList(),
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

  /** Counts the present voters, and of those only the ones that have caught up. */
  private static List<String> describeZoneViolations(ClusterStatus status, Deployment deployment) {
    Map<NodeConfig, NodeReport> reportsByNode =
        status.getNodes().stream().collect(Collectors.toMap(NodeReport::node, report -> report));
    return new ZoneRule(
            deployment,
            status::getVoterIds,
            (node, groupId) -> isAvailable(reportsByNode.get(node), groupId))
        .describeViolations();
  }

  private static boolean isAvailable(@Nullable NodeReport report, int groupId) {
    return report != null
        && (report.node().role() == Role.GATEWAY
            ? report.getState() == NodeReport.State.UP
            : report.getGroups().stream()
                .anyMatch(group -> group.groupId() == groupId && group.current()));
  }

  private static Node describeNode(
      NodeReport report, NodeAddresses addresses, ClusterDirectory directory) {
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
        report.status() == null ? null : Integer.valueOf(report.status().maxClusterVersion()),
        addresses.zone(),
        addresses.rack(),
        report.isSlow());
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
