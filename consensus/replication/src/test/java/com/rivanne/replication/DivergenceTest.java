package com.rivanne.replication;

import static com.rivanne.codec.ClusterVersions.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.replication.machine.DigestComparator;
import com.rivanne.replication.peer.DigestSample;
import com.rivanne.replication.peer.ReplicaReport;
import com.rivanne.replicationapi.Compatibility;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DivergenceTest {
  private static final Duration DETECTION_TIME = Duration.ofMillis(500);

  private final ListCluster cluster = new ListCluster();

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void shouldHaltALeaderOrFollowerWithAChangedRule(int nodeId) {
    cluster.commitValues(3);
    cluster.machines[nodeId].addend = 1;

    cluster.commitValues(1);
    cluster.simulator.runFor(DETECTION_TIME);

    assertThat(findDivergedNodeIds()).containsExactly(nodeId);
    cluster.commitValues(3);
    cluster.runUntilStable();
    assertThat(findDivergedNodeIds()).containsExactly(nodeId);
    assertThat(cluster.findLeaderIds()).hasSize(1).doesNotContain(nodeId);
    assertThat(cluster.machines[nodeId].values).hasSize(4);
    assertThat(cluster.machines[1].values).isEqualTo(cluster.committedValues);
  }

  @Test
  void shouldOnlyReportADifferenceUntilAMajorityDecides() {
    cluster.cutPower(2);
    cluster.machines[0].addend = 1;
    cluster.commitValues(1);
    cluster.runUntilStable();

    assertThat(getCompatibility(0)).isEqualTo(new Compatibility(LATEST, LATEST, 0, List.of(1)));
    assertThat(getCompatibility(1)).isEqualTo(new Compatibility(LATEST, LATEST, 0, List.of(0)));

    cluster.startNode(2);
    cluster.runUntilStable();

    assertThat(findDivergedNodeIds()).containsExactly(0);
    assertThat(getCompatibility(1).differingNodeIds()).isEmpty();
  }

  @Test
  void shouldCompareAMajorityDigestOnceALaggingReplicaReachesIt() {
    var comparator = new DigestComparator();
    comparator.recordDigest(1, 1, 10);
    comparator.compareReport(1, createReport(new DigestSample(2, 1, 20)));
    comparator.compareReport(1, createReport(new DigestSample(9, 1, 90)));

    comparator.recordDigest(2, 1, 21);

    assertThat(comparator.getDivergedIndex()).isEqualTo(2);
  }

  @Test
  void shouldIgnoreADigestOfAnotherTermOrOfAnOverwrittenSlot() {
    var comparator = new DigestComparator();
    for (long index = 1; index <= DigestComparator.CAPACITY + 1; index++) {
      comparator.recordDigest(index, 2, index);
    }

    comparator.compareReport(1, createReport(new DigestSample(1, 2, 1)));
    comparator.compareReport(1, createReport(new DigestSample(5, 1, 0)));

    assertThat(comparator.getDivergedIndex()).isZero();
  }

  private static ReplicaReport createReport(DigestSample confirmed) {
    return new ReplicaReport(2, 2, confirmed, confirmed, false, false, false);
  }

  private List<Integer> findDivergedNodeIds() {
    return IntStream.range(0, 3).filter(id -> getCompatibility(id).hasDiverged()).boxed().toList();
  }

  private Compatibility getCompatibility(int nodeId) {
    return cluster.getStatus(nodeId).compatibility();
  }
}
