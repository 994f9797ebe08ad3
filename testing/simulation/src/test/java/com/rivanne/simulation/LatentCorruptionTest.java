package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.storage.ManifestEntry;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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
  // The snapshot of the lagging replica does not list the last byte of this file.
  private ManifestEntry trailingFile;

  @BeforeEach
  void leaveOneReplicaBehindTheLog() {
    scenario.waitUntil(() -> !listEventFiles(lagging).isEmpty() && findTrailingFile().isPresent());
    lagging.killProcess();
    laggingFile = listEventFiles(lagging).getLast();
    trailingFile = findTrailingFile().orElseThrow();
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
  void shouldRepairAFileFromBytesBeyondTheSnapshotOfTheLaggingReplica() {
    injectFaults(trailingFile);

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
        scenario.getMembers(0),
        () -> corrupt.getDisk().flipBit("shard-0/files/" + file.name(), (int) file.length() - 1));
    wiped.wipeDisk();
    scenario.getMembers(0).forEach(SimulatedNode::restartProcess);
  }

  private Optional<ManifestEntry> findTrailingFile() {
    ManifestEntry listed = listEventFiles(lagging).getLast();
    long length = openStore(lagging).getFileLengths().get(listed.name());
    return length > listed.length()
        ? Optional.of(new ManifestEntry(listed.name(), length, listed.checksums()))
        : Optional.empty();
  }

  private static SnapshotStore openStore(SimulatedNode node) {
    return new SnapshotStore(node.getDisk().getRoot().openSubdirectory("shard-0"));
  }

  private static List<ManifestEntry> listEventFiles(SimulatedNode node) {
    Snapshot snapshot = openStore(node).loadSnapshot();
    return snapshot == null
        ? List.of()
        : snapshot.files().stream().filter(file -> file.name().endsWith(".blocks")).toList();
  }
}
