package com.rivanne.deployment.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.NodeConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

class MachineTest {
  private final Machine machine = new Machine(32, 128L << 30);
  private final List<NodeConfig> nodes =
      new ClusterPlan(64, 3, 2, 1, List.of()).createDeployment(machine).config().nodes();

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

    assertThat(small.canFitInitialHeaps(nodes, nodes, 64, 30L << 30)).isTrue();
    assertThat(small.canFitInitialHeaps(nodes, nodes, 64, bytesBesideCluster)).isFalse();
    assertThat(small.canFitInitialHeaps(nodes.subList(0, 1), nodes, 64, bytesBesideCluster))
        .isTrue();
  }

  /** A node with 64 shards uses 300 MiB after 2,000,000 requests, without any resting order. */
  @Test
  void shouldGiveAMatchingNodeOnASmallMachineTheHeapThatItsShardsNeed() {
    assertThat(readSizeMib(new Machine(2, 2L << 30), "-Xmx", 64)).isGreaterThanOrEqualTo(512);
  }

  private int readSizeMib(String prefix, int shardCount) {
    return readSizeMib(machine, prefix, shardCount);
  }

  private int readSizeMib(Machine target, String prefix, int shardCount) {
    var cluster = new ClusterPlan(shardCount, 3, 2, 1, List.of()).createDeployment(target).config();
    return target.getJvmOptions(nodes.getFirst(), nodes, cluster).stream()
        .filter(option -> option.startsWith(prefix))
        .mapToInt(option -> Integer.parseInt(option.replaceAll("\\D", "")))
        .findFirst()
        .orElseThrow();
  }
}
