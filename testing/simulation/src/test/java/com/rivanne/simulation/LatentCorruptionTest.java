package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.storage.ManifestEntry;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One replica has a flipped bit that nothing has read, a second is wiped, and the third lags. */
class LatentCorruptionTest {
  private final Scenario scenario = new Scenario(1);
  private final SimulatedNode corrupt = scenario.getMembers(0).get(0);
  private final SimulatedNode wiped = scenario.getMembers(0).get(1);
  private final SimulatedNode lagging = scenario.getMembers(0).get(2);
  // The other replicas have a longer version of this file.
  private ManifestEntry laggingFile;

  @BeforeEach
  void leaveOneReplicaBehindTheLog() {
    scenario.waitUntil(() -> !listEventFiles(lagging).isEmpty());
    lagging.killProcess();
    laggingFile = listEventFiles(lagging).getLast();
    int fileCount = listEventFiles(lagging).size();
    scenario.waitUntil(() -> listEventFiles(corrupt).size() > fileCount + 8);
  }

  @Test
  void shouldRepairAFileFromTheShorterCopyOfTheLaggingReplica() {
    injectFaults(laggingFile);

    assertThat(scenario.cluster.findLostBytes()).isEmpty();
    assertThat(scenario.finishRun().reports()).hasSameElementsAs(scenario.liveStream.reports());
  }

  @Test
  void shouldHaltAndSayWhyUntilAByteWithoutAnyCopyIsRestored() {
    injectFaults(listEventFiles(corrupt).getLast());
    scenario.runFor(Duration.ofSeconds(15));
    long settledEpoch = scenario.cluster.getSettledEpoch();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(scenario.cluster.getSettledEpoch()).isEqualTo(settledEpoch);
    assertThat(scenario.describeProblems())
        .anyMatch(line -> line.startsWith(corrupt.getName() + " is repairing corrupt files"));
    assertThat(scenario.cluster.findLostBytes()).hasSize(1);

    scenario.cluster.findLostBytes().getFirst().restoreByte();

    assertThat(scenario.finishRun().reports()).hasSameElementsAs(scenario.liveStream.reports());
  }

  private void injectFaults(ManifestEntry file) {
    corrupt.flipBit(
        () -> corrupt.getDisk().flipBit("shard-0/files/" + file.name(), (int) file.length() - 1));
    wiped.wipeDisk();
    scenario.getMembers(0).forEach(SimulatedNode::restartProcess);
  }

  private static List<ManifestEntry> listEventFiles(SimulatedNode node) {
    Snapshot snapshot =
        new SnapshotStore(node.getDisk().getRoot().openSubdirectory("shard-0")).loadSnapshot();
    return snapshot == null
        ? List.of()
        : snapshot.files().stream().filter(file -> file.name().endsWith(".blocks")).toList();
  }
}
