package com.rivanne.simulation;

import com.rivanne.cluster.Role;
import com.rivanne.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;

/** Outages that last about as long as a phase of a {@link ScheduledSimulation}, one at a time. */
final class LongOutages {
  private static final Duration RANDOM_FAULT_DURATION = Duration.ofSeconds(6);

  private enum Kind {
    RANDOM_FAULTS,
    /** The ledger is paused, and shards elect leaders that have seen none of its cuts. */
    LEDGER_PAUSE,
    /** What one shard's nodes send to the ledger is lost. */
    SHARD_TO_LEDGER_PARTITION,
    POWER_LOSS
  }

  private final Scenario scenario;
  private final Choices choices;

  LongOutages(Scenario scenario) {
    this.scenario = scenario;
    choices = scenario.run.createChoices();
  }

  /** Returns once every node is up again. */
  void runOutage() {
    Kind kind = choices.pickOne(List.of(Kind.values()));
    Duration duration = choices.drawDuration(4000, 11_000);
    scenario.run.traceEvent(kind + " for " + duration.toMillis() + " ms");
    scenario.run.coverage().countEvent("outage " + kind);
    switch (kind) {
      case RANDOM_FAULTS -> scenario.runRandomFaults(RANDOM_FAULT_DURATION);
      case LEDGER_PAUSE -> pauseLedger(duration);
      case SHARD_TO_LEDGER_PARTITION -> partitionShard(duration);
      case POWER_LOSS -> restartNodes(choices.pickOne(List.of(Role.values())), duration);
    }
    scenario.waitUntilUp();
  }

  private void pauseLedger(Duration duration) {
    List<SimulatedNode> ledgerNodes = scenario.cluster.getNodes(Role.LEDGER);
    ledgerNodes.forEach(node -> node.getHost().pauseProcess());
    List<SimulatedNode> restarted =
        scenario.cluster.getNodes(Role.MATCHING).subList(1, choices.drawInt(2, 3));
    restarted.forEach(SimulatedNode::killProcess);
    scenario.runFor(duration.dividedBy(4));
    restarted.forEach(SimulatedNode::restartProcess);
    scenario.runFor(duration.multipliedBy(3).dividedBy(4));
    ledgerNodes.forEach(node -> node.getHost().resumeProcess());
  }

  private void partitionShard(Duration duration) {
    SimulatedNetwork network = scenario.run.simulator().getNetwork();
    int shard = choices.drawInt(0, scenario.cluster.getConfig().getShardCount() - 1);
    for (SimulatedNode member : scenario.getMembers(shard)) {
      scenario
          .cluster
          .getNodes(Role.LEDGER)
          .forEach(node -> network.blockTraffic(member.getId(), node.getId()));
    }
    scenario.runFor(duration);
    network.healPartitions();
  }

  private void restartNodes(Role role, Duration downtime) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes(role);
    nodes.forEach(SimulatedNode::losePower);
    scenario.runFor(downtime);
    nodes.forEach(SimulatedNode::restartProcess);
  }
}
