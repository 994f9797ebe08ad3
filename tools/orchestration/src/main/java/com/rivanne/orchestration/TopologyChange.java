package com.rivanne.orchestration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.ZoneRule;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.deployment.planning.MoveSequencer;
import com.rivanne.deployment.planning.PlacementPlanner;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.GroupView;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.operator.status.StatusCollector;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An operator's change of a running cluster. It only publishes a revision and watches the nodes
 * carry it out, so an interruption leaves nothing half done.
 */
public final class TopologyChange {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration DELETION_TIMEOUT = Duration.ofSeconds(60);

  private final OperatorConnection connection;
  private final PrintWriter progress;
  private final StatusCollector collector;

  /** Fetches the latest revision, on which the change is based. */
  public TopologyChange(OperatorConnection connection, PrintWriter progress) throws IOException {
    this.connection = connection;
    this.progress = progress;
    collector = new StatusCollector(connection.getSession(), REQUEST_TIMEOUT);
    if (!connection.getTopology().fetchTopology(REQUEST_TIMEOUT)) {
      throw new CommandException(
          "this change needs a running majority of the ledger nodes; see 'rivanne status'");
    }
    connection.getTopology().checkRevision(REQUEST_TIMEOUT);
  }

  public Deployment getDeployment() {
    return connection.getDeployment();
  }

  public NodeConfig getMatchingNode(String name) {
    NodeConfig node = getDeployment().getNode(name);
    if (node.role() != Role.MATCHING) {
      throw new InputException(name + " is not a matching node");
    }
    return node;
  }

  /** Returns a planner that uses the running matching nodes other than {@code excludedNodes}. */
  public PlacementPlanner createPlanner(List<NodeConfig> excludedNodes) {
    List<NodeConfig> nodes =
        getDeployment().config().getNodes(Role.MATCHING).stream()
            .filter(node -> !excludedNodes.contains(node))
            .toList();
    List<NodeReport> reports = collector.sendRequests(nodes, StatusRequest.GET_STATUS).join();
    return new PlacementPlanner(
        getDeployment(),
        reports.stream()
            .filter(report -> report.getState() != NodeReport.State.DOWN)
            .map(NodeReport::node)
            .toList(),
        reports.stream()
            .filter(report -> report.status() != null && report.status().spaceLow())
            .map(NodeReport::node)
            .toList());
  }

  /**
   * Publishes the nodes and shards of {@code changed} as the next revision, unless it violates the
   * {@link ZoneRule}.
   */
  public void publishRevision(Deployment changed) throws IOException {
    ZoneRule.checkChange(getDeployment(), changed);
    ClusterConfig config = changed.config();
    long moveCount = 0;
    for (int shard = 0; shard < config.getShardCount(); shard++) {
      List<Integer> previousIds = getDeployment().config().getReplicaNodeIds(shard);
      moveCount +=
          config.getReplicaNodeIds(shard).stream().filter(id -> !previousIds.contains(id)).count();
    }
    int revision = config.revision() + 1;
    connection
        .getTopology()
        .publishTopology(
            changed.withConfig(
                config.withTopology(revision, config.nodes(), config.shardReplicas())))
        .forEach(error -> progress.println("warning: " + error));
    progress.printf(
        "Published revision %d, which moves %d %s%n",
        revision, moveCount, moveCount == 1 ? "replica" : "replicas");
  }

  /** Moves the replicas to their nodes in {@code target}, and returns once they are there. */
  public void moveReplicas(Deployment target, Duration timeout)
      throws IOException, InterruptedException {
    ZoneRule.checkChange(getDeployment(), target);
    Deployment next;
    do {
      next = MoveSequencer.planNextRevision(getDeployment(), target, findDownNodeIds());
      next = MoveSequencer.holdMovingShards(getDeployment(), next, target, findMovingVoterIds());
      publishRevision(next);
      waitForMoves(timeout);
    } while (!next.config().shardReplicas().equals(target.config().shardReplicas()));
    waitForDeletions();
  }

  /** Returns the voters of each shard that has not reached its configured nodes. */
  private Map<Integer, List<Integer>> findMovingVoterIds() {
    ClusterStatus status = collector.collectStatus().join();
    return status.getMovingShards().stream()
        .map(status::getGroup)
        .filter(group -> group.absentVoterIds().isEmpty() && !group.hasUnknownVoters())
        .collect(
            Collectors.toMap(
                GroupView::groupId,
                group -> group.members().stream().map(NodeConfig::id).toList()));
  }

  private Set<Integer> findDownNodeIds() {
    List<NodeConfig> nodes = getDeployment().config().getNodes(Role.MATCHING);
    return collector.sendRequests(nodes, StatusRequest.GET_STATUS).join().stream()
        .filter(report -> report.getState() == NodeReport.State.DOWN)
        .map(report -> report.node().id())
        .collect(Collectors.toSet());
  }

  /** Returns once every shard has a leader, and exactly the configured replicas. */
  public void waitForMoves(Duration timeout) throws IOException, InterruptedException {
    ProblemPoller.waitUntilResolved(
        this::findUnfinishedMoves, timeout, "the moves continue", progress);
    progress.println("Every shard is on its nodes");
  }

  /**
   * Returns once the running nodes have deleted the replicas that moved away. A timeout is only a
   * warning, because a node with a stalled disk or a broken link must still be removable.
   */
  public void waitForDeletions() throws IOException, InterruptedException {
    try {
      ProblemPoller.waitUntilResolved(
          this::findUnfinishedDeletions, DELETION_TIMEOUT, "the deletions continue", progress);
    } catch (CommandException timeout) {
      progress.println("warning: " + timeout.getMessage());
    }
  }

  private List<String> findUnfinishedDeletions() {
    return collector.collectStatus().join().findNodesWithObsoleteReplicas().stream()
        .map(node -> node.name() + " has not deleted the replicas that moved away")
        .toList();
  }

  private List<String> findUnfinishedMoves() {
    ClusterStatus status = collector.collectStatus().join();
    // Progress shows only the first problem. Missing leaders are listed first, and moves last.
    if (status.getShards().stream().anyMatch(shard -> shard.findLeader().isEmpty())) {
      return status.describeProblems();
    }
    return status.getMovingShards().isEmpty() ? List.of() : status.describeProblems().reversed();
  }
}
