package com.rivanne.deployment.planning;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.node.matching.StartupHeapGuard;
import com.rivanne.transport.Host;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;

/**
 * Divides a machine among the nodes of a local cluster. The rest is left for workers, the page
 * cache and clients.
 */
public record Machine(int coreCount, long memoryBytes) {
  /** Leaves 150 ms for the election and the resends within a gap of 500 ms. */
  static final int ELECTION_TIMEOUT_MS = 350;

  private static final int MAX_EVENT_LOOP_COUNT = 8;
  private static final int MIN_HEAP_MIB = 256;
  private static final int MIN_INITIAL_HEAP_MIB = 48;
  private static final int MIN_SCALED_HEAP_MIB = 128;
  private static final int MAX_INITIAL_HEAP_PERCENT = 80;
  private static final int FULL_SIZE_SHARD_COUNT = 64;
  private static final double DEPLOYED_MATCHING_HEAP_PERCENT = 50;
  private static final double DEPLOYED_OTHER_HEAP_PERCENT = 25;
  private static final int OVERSUBSCRIBED_ELECTION_TIMEOUT_MS = 1000;

  // Keeps the optimizing compiler off start-up code, which saves a quarter of the CPU time of a
  // start. It also delays peak speed, so it is used only where cores are scarce; see
  // journal/decisions/deployment/local-cluster.md.
  private static final List<String> DELAYED_OPTIMIZATION_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=100000",
          "-XX:Tier4MinInvocationThreshold=2000",
          "-XX:Tier4CompileThreshold=300000",
          "-XX:Tier4BackEdgeThreshold=800000");

  // Each JVM compiles the same code again. With this many matching nodes on fewer cores, the
  // optimizing compiler would take the whole machine for minutes; see
  // journal/decisions/deployment/many-processes.md.
  private static final int MIN_OVERSUBSCRIBED_NODE_COUNT = 24;

  // With the usual thresholds, periodic work would be interpreted for minutes.
  private static final List<String> OVERSUBSCRIBED_OPTIONS =
      List.of(
          "-D" + Host.OVERSUBSCRIBED_PROPERTY + "=true",
          "-XX:Tier0InvokeNotifyFreqLog=5",
          "-XX:Tier3InvocationThreshold=40",
          "-XX:Tier3MinInvocationThreshold=20",
          "-XX:Tier3CompileThreshold=400");

  /** Returns the resources of this process, within its CPU affinity and container limits. */
  public static Machine detectResources() {
    return new Machine(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  /** Returns the memory that the kernel can give to new processes, the page cache included. */
  public static long readAvailableBytes() throws IOException {
    try (var scanner = new Scanner(Files.readString(Path.of("/proc/meminfo")))) {
      return scanner.skip("(?s).*MemAvailable:").nextLong() << 10;
    }
  }

  int getEventLoopCount(Role role, int roleNodeCount) {
    int roleCoreCount =
        switch (role) {
          case MATCHING -> coreCount / 2 + 1;
          // More than three gateways serve many connections, and so make many more socket writes.
          case GATEWAY -> coreCount * Math.clamp(roleNodeCount, 3, 4) / 16;
          case LEDGER -> roleNodeCount;
        };
    return Math.clamp(roleCoreCount / roleNodeCount, 1, MAX_EVENT_LOOP_COUNT);
  }

  /** A leader that is only waiting for a core must not be deposed. */
  int getElectionTimeoutMs(int nodeCount) {
    return coreCount >= nodeCount ? ELECTION_TIMEOUT_MS : OVERSUBSCRIBED_ELECTION_TIMEOUT_MS;
  }

  public boolean shouldPinLoops(List<NodeConfig> localNodes) {
    return localNodes.stream().mapToInt(NodeConfig::eventLoopCount).sum() <= coreCount;
  }

  public List<String> getJvmOptions(
      NodeConfig node, List<NodeConfig> localNodes, ClusterConfig cluster) {
    // Each JVM would otherwise size its collector and compiler threads for the whole machine.
    int processorCount = Math.min(coreCount, 4 * node.eventLoopCount());
    List<String> options = new ArrayList<>();
    int minHeapMib = StartupHeapGuard.getMinHeapMib(cluster, node);
    options.add("-Xmx" + Math.max(minHeapMib, getMaxHeapMib(node, localNodes)) + "m");
    if (isOversubscribed(node, localNodes)) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    if (isOversubscribed(localNodes)) {
      options.addAll(OVERSUBSCRIBED_OPTIONS);
    }
    options.add(getInitialHeapOption(node, localNodes, cluster, 1));
    options.addAll(getCollectorOptions(node));
    options.add("-XX:ActiveProcessorCount=" + processorCount);
    if (coreCount < localNodes.size()) {
      options.addAll(DELAYED_OPTIMIZATION_OPTIONS);
    }
    return options;
  }

  /**
   * Returns 1 if {@code availableBytes} holds the initial heaps of {@code startingNodes} and their
   * memory outside the heaps. Otherwise returns the factor that reduces those heaps to half of it.
   */
  public double computeInitialHeapFactor(
      List<NodeConfig> startingNodes,
      List<NodeConfig> localNodes,
      ClusterConfig cluster,
      long availableBytes) {
    long totalMib =
        startingNodes.stream()
            .mapToLong(node -> getInitialHeapMib(node, localNodes, cluster))
            .sum();
    long availableMib = availableBytes >> 20;
    return totalMib <= availableMib * MAX_INITIAL_HEAP_PERCENT / 100
        ? 1
        : (double) availableMib / 2 / (double) totalMib;
  }

  /** Returns the option for {@code factor} times the initial heap of {@code node}. */
  public String getInitialHeapOption(
      NodeConfig node, List<NodeConfig> localNodes, ClusterConfig cluster, double factor) {
    long heapMib = (long) (factor * getInitialHeapMib(node, localNodes, cluster));
    return "-Xms" + Math.max(MIN_INITIAL_HEAP_MIB, heapMib) + "m";
  }

  /**
   * Returns the options of a deployed node, whose host's size is unknown. The nodes of a host share
   * up to half of its memory as heap. Its size is fixed, because growing it touches pages inside a
   * pause, which then outlasts the election timeout.
   */
  public static List<String> getDeployedJvmOptions(NodeConfig node, long hostNodeCount) {
    double heapPercent =
        (node.role() == Role.MATCHING
                ? DEPLOYED_MATCHING_HEAP_PERCENT
                : DEPLOYED_OTHER_HEAP_PERCENT)
            / hostNodeCount;
    List<String> options = new ArrayList<>();
    options.add("-XX:MaxRAMPercentage=" + heapPercent);
    options.add("-XX:InitialRAMPercentage=" + heapPercent);
    options.addAll(getCollectorOptions(node));
    return options;
  }

  private int getMaxHeapMib(NodeConfig node, List<NodeConfig> localNodes) {
    long shareMib = (memoryBytes >> 20) / countNodes(node.role(), localNodes);
    return switch (node.role()) {
      case MATCHING -> Math.clamp(shareMib * 35 / 100, MIN_HEAP_MIB, 12 << 10);
      case LEDGER -> Math.clamp(shareMib * 20 / 100, MIN_HEAP_MIB, 3 << 10);
      case GATEWAY -> Math.clamp(shareMib * 10 / 100, MIN_HEAP_MIB, 3 << 10);
    };
  }

  /**
   * The initial heap is touched at start, so that a burst does not wait for page faults. A cluster
   * of the full size starts with its maximum: a collection that copies a backlog into new pages
   * touches them inside its pause, which then outlasts the election timeout.
   */
  private int getInitialHeapMib(
      NodeConfig node, List<NodeConfig> localNodes, ClusterConfig cluster) {
    return isOversubscribed(node, localNodes)
        ? MIN_INITIAL_HEAP_MIB
        : scaleToShardCount(getMaxHeapMib(node, localNodes), cluster.getShardCount());
  }

  private boolean isOversubscribed(NodeConfig node, List<NodeConfig> localNodes) {
    return node.role() == Role.MATCHING && isOversubscribed(localNodes);
  }

  private boolean isOversubscribed(List<NodeConfig> localNodes) {
    return isOversubscribed(countNodes(Role.MATCHING, localNodes));
  }

  boolean isOversubscribed(long matchingNodeCount) {
    return matchingNodeCount >= Math.max(MIN_OVERSUBSCRIBED_NODE_COUNT, coreCount);
  }

  private static long countNodes(Role role, List<NodeConfig> nodes) {
    return nodes.stream().filter(node -> node.role() == role).count();
  }

  private static List<String> getCollectorOptions(NodeConfig node) {
    // A pause frees only the CPUs of the node's own event loops.
    String threadsOption = "-XX:ParallelGCThreads=" + (node.eventLoopCount() + 1);
    return switch (node.role()) {
      // No large array starts a collection between a marking and its last mixed collection, and
      // they
      // can take more than the young generation; see
      // journal/decisions/performance/garbage-collector.md.
      case MATCHING ->
          List.of(
              threadsOption,
              "-XX:+UnlockExperimentalVMOptions",
              "-XX:G1MaxNewSizePercent=20",
              "-XX:G1MixedGCCountTarget=1");
      // A pause copies all rows since the last one, and delays the epoch in progress; see
      // journal/decisions/settlement/cost-of-a-fill.md.
      case LEDGER -> List.of(threadsOption, "-XX:MaxGCPauseMillis=5");
      // A gateway keeps almost nothing, but G1 would leave it a small young generation after the
      // warm-up; see journal/decisions/gateway/gateway-forwarding.md.
      case GATEWAY ->
          List.of(threadsOption, "-XX:+UnlockExperimentalVMOptions", "-XX:G1NewSizePercent=30");
    };
  }

  private static int scaleToShardCount(int fullHeapMib, int shardCount) {
    int scaledMib = Math.max(MIN_SCALED_HEAP_MIB, fullHeapMib * shardCount / FULL_SIZE_SHARD_COUNT);
    return Math.min(fullHeapMib, scaledMib);
  }
}
