package com.rivanne.simulation;

import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.simulation.history.History;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.SimulatedNetwork;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.WorkerKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Injects overlapping faults. Each run enables a random subset of the kinds, since some bugs hide
 * when every kind occurs. The only limit is the fault model's: at most a minority of a group has
 * lost data at a time.
 */
final class FaultInjector {
  // A run has each of these at most once.
  private static final Map<Fault, Duration> LONG_FAULT_DURATIONS =
      Map.of(
          Fault.LEDGER_OUTAGE, Duration.ofSeconds(11), Fault.MATCHING_PAUSE, Duration.ofSeconds(6));
  private static final Duration MIN_DELAY = Duration.ofNanos(20_000);
  private static final Duration USUAL_MAX_DELAY = Duration.ofNanos(300_000);

  private record Link(int sourceId, int targetId, boolean entriesOnly) {}

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final Choices choices;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final SequencedSet<Runnable> pendingRepairs = new LinkedHashSet<>();
  // Holds a link once for each fault that blocks it.
  private final List<Link> blockedLinks = new ArrayList<>();

  FaultInjector(RunContext run, SimulatedCluster cluster) {
    this.run = run;
    this.cluster = cluster;
    network = run.simulator().getNetwork();
    choices = run.createChoices();
    for (Fault fault : Fault.values()) {
      if (choices.drawPercent(LONG_FAULT_DURATIONS.containsKey(fault) ? 15 : 50)) {
        enabledFaults.add(fault);
      }
    }
  }

  /** Runs the simulator under faults for at least {@code duration}, and then repairs them all. */
  void runFaults(Duration duration) {
    int maxGapMs = choices.pickOne(List.of(500, 1500, 3000));
    long endTimeNs = run.getTimeNs() + duration.toNanos();
    while (run.getTimeNs() < endTimeNs) {
      if (choices.drawPercent(25)) {
        cluster.getNodes().forEach(SimulatedNode::takeBackup);
      }
      SimulatedNode node = pickTarget();
      if (node.isRunning() && !enabledFaults.isEmpty()) {
        Fault fault = choices.pickOne(enabledFaults);
        Duration faultDuration = choices.drawDuration(5, 3000);
        if (LONG_FAULT_DURATIONS.containsKey(fault)) {
          enabledFaults.remove(fault);
          faultDuration = LONG_FAULT_DURATIONS.get(fault);
          endTimeNs += faultDuration.toNanos();
        }
        if (isApplicable(fault, node)) {
          run.traceEvent(
              fault + " on " + node.getName() + " for " + faultDuration.toMillis() + " ms");
          run.coverage().countEvent("fault " + fault);
          scheduleRepair(faultDuration, injectFault(fault, node));
        }
      }
      run.simulator().runFor(choices.drawDuration(5, maxGapMs));
    }
    while (!pendingRepairs.isEmpty()) {
      pendingRepairs.removeFirst().run();
    }
  }

  private SimulatedNode pickTarget() {
    List<SimulatedNode> leaders =
        cluster.getNodes().stream().filter(SimulatedNode::isLeading).toList();
    return choices.pickOne(
        leaders.isEmpty() || choices.drawPercent(60) ? cluster.getNodes() : leaders);
  }

  private boolean isApplicable(Fault fault, SimulatedNode node) {
    boolean hasDisk = node.getRole() != Role.GATEWAY;
    return switch (fault) {
      case BIT_FLIP,
          LOG_BIT_FLIP,
          READ_ERROR,
          EMPTY_SNAPSHOTS,
          WIPED_DISK,
          ROLLED_BACK_DISK,
          SECOND_FORMAT ->
          hasDisk && cluster.toleratesDataLoss(node);
      case DUPLICATE_PROCESS -> hasDisk && !node.hasDuplicate() && cluster.toleratesDataLoss(node);
      case POWER_LOSS_DURING_WRITE,
          FAILED_SYNC,
          STALLED_DISK,
          SLOW_DISK,
          FULL_DISK,
          EXCEEDED_QUOTA,
          ENTRIES_PARTITION ->
          hasDisk;
      case FULL_HEAP -> node.getRole() == Role.MATCHING && node.isUp();
      default -> true;
    };
  }

  /** Returns the repair. */
  private Runnable injectFault(Fault fault, SimulatedNode node) {
    SimulatedHost host = node.getHost();
    return switch (fault) {
      case KILL -> failNode(node, node::killProcess);
      case GRACEFUL_STOP -> {
        node.prepareShutdown();
        run.schedule(choices.drawDuration(1, 1000), host::killProcess);
        yield node::restartProcess;
      }
      case POWER_LOSS -> failNode(node, node::losePower);
      case POWER_LOSS_DURING_WRITE ->
          failNode(node, () -> node.getDisk().crashAfterOperations(choices.drawInt(0, 60)));
      case MASS_POWER_LOSS ->
          cutPower(choices.drawPercent(50) ? cluster.getNodes() : cluster.getNodes(node.getRole()));
      case FAILED_SYNC -> failNode(node, node::failNextSync);
      case BIT_FLIP -> failNode(node, () -> node.flipBit(cluster.getNodes()));
      case LOG_BIT_FLIP -> {
        node.flipLogBit();
        yield () -> {};
      }
      case FULL_DISK -> {
        node.fillDisk();
        yield node::freeDisk;
      }
      case EXCEEDED_QUOTA -> {
        node.exhaustQuota();
        yield node::freeDisk;
      }
      case READ_ERROR -> failNode(node, node::makeByteUnreadable);
      case EMPTY_SNAPSHOTS -> failNode(node, node::emptySnapshots);
      case WIPED_DISK -> failNode(node, node::wipeDisk);
      case ROLLED_BACK_DISK -> failNode(node, node::restoreBackup);
      case SECOND_FORMAT -> failNode(node, node::formatDiskAgain);
      case DUPLICATE_PROCESS -> startDuplicate(node);
      case STALLED_DISK -> stallWorkers(host);
      case SLOW_DISK -> delaySyncs(host);
      case FULL_HEAP -> limitHeap(node);
      case THROTTLED_CPU -> host.throttleCpu();
      case PACKET_LOSS -> losePackets(node);
      case PAUSE -> pauseHost(host);
      case LOOP_STALL -> host.stallLoop(choices.drawInt(0, host.getEventLoops().size() - 1));
      case MATCHING_PAUSE -> pauseNodes(cluster.getNodes(Role.MATCHING));
      case PAUSED_CLIENT -> pauseHost(choices.pickOne(cluster.getClientHosts()));
      case CLOCK_JUMP -> {
        host.advanceClock(choices.drawDuration(10, 100_000));
        yield () -> {};
      }
      case ISOLATION -> blockLinks(listLinks(List.of(node), cluster.getNodes()));
      case PARTIAL_PARTITION ->
          blockLinks(
              listLinks(List.of(node), cluster.getNodes()).stream()
                  .filter(_ -> choices.drawPercent(30))
                  .toList());
      case ROLE_PARTITION ->
          blockLinks(
              listLinks(List.of(node), cluster.getNodes(choices.pickOne(List.of(Role.values())))));
      case ENTRIES_PARTITION -> blockEntries(node);
      case ONE_WAY_GATEWAY_PARTITION ->
          blockLinks(
              listOneWayLinks(node, node.getRole() == Role.GATEWAY ? Role.MATCHING : Role.GATEWAY));
      case SHARD_OUTAGE -> startShardOutage();
      case LEDGER_OUTAGE -> separateNodes(Role.LEDGER);
      case CONNECTION_RESET -> resetConnections(node);
      case SLOW_NETWORK -> delayPackets();
      case ZONE_POWER_LOSS, ZONE_PAUSE, ZONE_ISOLATION ->
          failZone(fault, cluster.listZoneNodes(node));
    };
  }

  /** Returns the repair. */
  Runnable failZone(Fault fault, List<SimulatedNode> nodes) {
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !nodes.contains(node)).toList();
    return switch (fault) {
      case ZONE_POWER_LOSS -> cutPower(nodes);
      case ZONE_PAUSE -> pauseNodes(nodes);
      default -> blockLinks(listLinks(nodes, others));
    };
  }

  private Runnable blockEntries(SimulatedNode node) {
    return blockLinks(
        listOneWayLinks(node, node.getRole()).stream()
            .map(link -> new Link(link.sourceId(), link.targetId(), true))
            .toList());
  }

  private Runnable delaySyncs(SimulatedHost host) {
    host.setSyncDelay(choices.drawDuration(50, 500));
    return () -> host.setSyncDelay(Duration.ZERO);
  }

  private Runnable limitHeap(SimulatedNode node) {
    SimulatedHost host = node.getHost();
    host.setMaxHeapBytes((long) choices.drawInt(1, 48) << 10);
    return () -> {
      if (node.hasExceededHeapLimit()) {
        run.coverage().countEvent("heap limit exceeded");
      }
      host.setMaxHeapBytes(Long.MAX_VALUE);
    };
  }

  private Runnable losePackets(SimulatedNode node) {
    network.setLossy(node.getId(), true);
    return () -> network.setLossy(node.getId(), false);
  }

  private Runnable delayPackets() {
    network.setDelay(MIN_DELAY, choices.drawDuration(1, 300));
    return () -> network.setDelay(MIN_DELAY, USUAL_MAX_DELAY);
  }

  private static Runnable failNode(SimulatedNode node, Runnable failure) {
    failure.run();
    return node::restartProcess;
  }

  /** The original runs on for a while after the duplicate has stopped, and meets all its peers. */
  private Runnable startDuplicate(SimulatedNode node) {
    node.startDuplicate();
    int duplicateHostId = Simulator.getDuplicateHostId(node.getId());
    int redirectedPercent = choices.pickOne(List.of(50, 80, 100));
    List<Link> links = new ArrayList<>();
    for (SimulatedNode peer : cluster.getNodes()) {
      if (!peer.equals(node) && choices.drawPercent(redirectedPercent)) {
        network.redirectConnections(peer.getId(), node.getId(), duplicateHostId);
        network.resetConnections(peer.getId(), node.getId());
        links.add(new Link(node.getId(), peer.getId(), false));
      } else {
        links.add(new Link(duplicateHostId, peer.getId(), false));
      }
    }
    Runnable unblockLinks = blockLinks(links);
    return () -> {
      node.killDuplicate();
      cluster
          .getNodes()
          .forEach(peer -> network.redirectConnections(peer.getId(), node.getId(), node.getId()));
      unblockLinks.run();
      scheduleRepair(choices.drawDuration(1, 1000), node::restartProcess);
    };
  }

  private Runnable resetConnections(SimulatedNode node) {
    cluster.getNodes().stream()
        .filter(_ -> choices.drawPercent(50))
        .forEach(peer -> network.resetConnections(node.getId(), peer.getId()));
    return () -> {};
  }

  private Runnable stallWorkers(SimulatedHost host) {
    List<WorkerKind> kinds = List.of(WorkerKind.values());
    // Without any kind, all workers stall.
    host.stallWorkers(
        kinds.stream().filter(_ -> choices.drawPercent(70)).toArray(WorkerKind[]::new));
    return host::resumeWorkers;
  }

  private static Runnable pauseHost(SimulatedHost host) {
    host.pauseProcess();
    return host::resumeProcess;
  }

  private static Runnable pauseNodes(List<SimulatedNode> nodes) {
    List<Runnable> repairs =
        nodes.stream()
            .filter(SimulatedNode::isRunning)
            .map(node -> pauseHost(node.getHost()))
            .toList();
    return () -> repairs.forEach(Runnable::run);
  }

  private Runnable cutPower(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::losePower);
    return () ->
        nodes.forEach(node -> scheduleRepair(choices.drawDuration(1, 500), node::restartProcess));
  }

  private Runnable startShardOutage() {
    long startTimeNs = run.getTimeNs();
    Runnable repair = separateNodes(Role.MATCHING);
    return () -> {
      run.history().addOutage(new History.Outage(startTimeNs, run.getTimeNs()));
      repair.run();
    };
  }

  private Runnable separateNodes(Role role) {
    List<Link> links = new ArrayList<>();
    for (Link link : listLinks(cluster.getNodes(role), cluster.getNodes(role))) {
      int duplicateHostId = Simulator.getDuplicateHostId(link.sourceId());
      links.add(link);
      links.add(new Link(duplicateHostId, link.targetId(), false));
      links.add(new Link(link.targetId(), duplicateHostId, false));
    }
    return blockLinks(links);
  }

  private Runnable blockLinks(List<Link> links) {
    blockedLinks.addAll(links);
    applyBlockedLinks();
    return () -> {
      links.forEach(blockedLinks::remove);
      network.healPartitions();
      applyBlockedLinks();
    };
  }

  private void applyBlockedLinks() {
    for (Link link : blockedLinks) {
      if (link.entriesOnly()) {
        network.blockService(link.sourceId(), link.targetId(), ServiceId.RAFT_ENTRIES);
      } else {
        network.blockTraffic(link.sourceId(), link.targetId());
      }
    }
  }

  /**
   * Returns either the links from {@code node} to the nodes of {@code peerRole}, or the reverse.
   */
  private List<Link> listOneWayLinks(SimulatedNode node, Role peerRole) {
    boolean outgoing = choices.drawPercent(50);
    return listLinks(List.of(node), cluster.getNodes(peerRole)).stream()
        .filter(link -> (link.sourceId() == node.getId()) == outgoing)
        .toList();
  }

  /** Returns both directions between each two different nodes of the two lists. */
  private static List<Link> listLinks(List<SimulatedNode> nodes, List<SimulatedNode> peers) {
    List<Link> links = new ArrayList<>();
    for (SimulatedNode node : nodes) {
      for (SimulatedNode peer : peers) {
        if (node.getId() != peer.getId()) {
          links.add(new Link(node.getId(), peer.getId(), false));
          links.add(new Link(peer.getId(), node.getId(), false));
        }
      }
    }
    return links;
  }

  private void scheduleRepair(Duration delay, Runnable repair) {
    pendingRepairs.add(repair);
    run.schedule(
        delay,
        () -> {
          if (pendingRepairs.remove(repair)) {
            repair.run();
          }
        });
  }
}
