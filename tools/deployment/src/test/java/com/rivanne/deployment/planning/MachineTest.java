package com.rivanne.deployment.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MachineTest {
  private final Machine machine = new Machine(32, 128L << 30);
  private final ClusterConfig cluster =
      new ClusterPlan(64, 3, 2, 1, List.of()).createDeployment(machine).config();
  private final List<NodeConfig> nodes = cluster.nodes();

  @Test
  void shouldScaleOnlyTheInitialHeapDownWithTheShardCount() {
    assertThat(readSizeMib("-Xms", 4)).isEqualTo(readSizeMib("-Xms", 64) / 16);
    assertThat(readSizeMib("-Xms", 1024)).isEqualTo(readSizeMib("-Xms", 64));
    assertThat(readSizeMib("-Xmx", 4)).isEqualTo(readSizeMib("-Xmx", 64));
  }

  @Test
  void shouldFitTheInitialHeapsOfOneClusterButNotOfASecond() {
    var small = new Machine(8, 32L << 30);
    long bytesBesideCluster = 13L << 30;

    assertThat(small.computeInitialHeapFactor(nodes, nodes, cluster, 30L << 30)).isOne();
    assertThat(small.computeInitialHeapFactor(nodes, nodes, cluster, bytesBesideCluster))
        .isLessThan(1);
    assertThat(
            small.computeInitialHeapFactor(nodes.subList(0, 1), nodes, cluster, bytesBesideCluster))
        .isOne();
  }

  @Test
  void shouldReduceInitialHeapsThatDoNotFitToHalfOfTheAvailableMemory() {
    double factor = machine.computeInitialHeapFactor(nodes, nodes, cluster, 20L << 30);

    int totalMib =
        nodes.stream()
            .map(node -> machine.getInitialHeapOption(node, nodes, cluster, factor))
            .mapToInt(option -> findSizeMib(List.of(option), "-Xms"))
            .sum();

    assertThat(totalMib).isBetween((10 << 10) - nodes.size(), 10 << 10);
  }

  /** A heap that grows touches its new pages inside a pause. */
  @ParameterizedTest
  @ValueSource(longs = {16, 64, 128, 512})
  void shouldFixEveryHeapOfAFullSizeCluster(long memoryGib) {
    for (NodeConfig node : nodes) {
      List<String> options = new Machine(32, memoryGib << 30).getJvmOptions(node, nodes, cluster);

      assertThat(findSizeMib(options, "-Xms"))
          .as(node.name())
          .isEqualTo(findSizeMib(options, "-Xmx"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A cluster with fewer than 64 shards starts with heaps that can grow inside a pause",
      withExceptions = AssertionError.class)
  void shouldFixTheHeapsOfASmallerCluster() {
    assertThat(readSizeMib("-Xms", 16)).isEqualTo(readSizeMib("-Xmx", 16));
  }

  /** A node with 64 shards uses 300 MiB after 2,000,000 requests, without any resting order. */
  @Test
  void shouldGiveAMatchingNodeOnASmallMachineTheHeapThatItsShardsNeed() {
    assertThat(readSizeMib(new Machine(2, 2L << 30), "-Xmx", 64)).isGreaterThanOrEqualTo(512);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 31, 32, 192})
  void shouldReducePeriodicWorkOnlyWithAMatchingNodeForEachCore(int matchingNodeCount) {
    var plan = new ClusterPlan(64, matchingNodeCount, 2, 1, List.of());
    ClusterConfig config = plan.createDeployment(machine).config();
    boolean expectedReduction = matchingNodeCount >= machine.coreCount();

    for (NodeConfig node : config.nodes()) {
      List<String> options = machine.getJvmOptions(node, config.nodes(), config);
      assertThat(options.contains("-Drivanne.oversubscribed=true"))
          .as(node.name())
          .isEqualTo(expectedReduction);
    }
    assertThat(config.nodes().getLast().eventLoopCount()).isEqualTo(expectedReduction ? 1 : 3);
  }

  private int readSizeMib(String prefix, int shardCount) {
    return readSizeMib(machine, prefix, shardCount);
  }

  private int readSizeMib(Machine target, String prefix, int shardCount) {
    var config = new ClusterPlan(shardCount, 3, 2, 1, List.of()).createDeployment(target).config();
    return findSizeMib(target.getJvmOptions(nodes.getFirst(), nodes, config), prefix);
  }

  private static int findSizeMib(List<String> options, String prefix) {
    return options.stream()
        .filter(option -> option.startsWith(prefix))
        .mapToInt(option -> Integer.parseInt(option.replaceAll("\\D", "")))
        .findFirst()
        .orElseThrow();
  }
}
