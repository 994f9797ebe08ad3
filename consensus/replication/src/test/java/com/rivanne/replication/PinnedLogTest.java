package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Group 1 cannot snapshot its last entries, while group 0 appends to the same write-ahead logs. */
class PinnedLogTest {
  private final ListCluster cluster = new ListCluster(2);
  private final List<Integer> proposedValues = new ArrayList<>();

  @Test
  void shouldBoundTheLogAndKeepEntriesThatCannotBeApplied() {
    listMachines().forEach(machine -> machine.suspended = true);
    proposeValues(3);

    assertLogsStayBounded();

    restartNodes(_ -> {});
    assertValuesAreApplied();
  }

  @Test
  void shouldBoundTheLogAndKeepEntriesAfterALostSnapshot() {
    proposeValues(200);
    proposeValues(3);
    restartNodes(disk -> renameFile(disk, "snapshot", "removed"));

    assertLogsStayBounded();
    restartNodes(_ -> {});
    assertThat(listMachines()).as("state machines without their snapshot").isEmpty();
    assertLogsStayBounded();

    restartNodes(disk -> renameFile(disk, "removed", "snapshot"));
    assertValuesAreApplied();
  }

  private static void renameFile(MemoryDisk disk, String sourceName, String targetName) {
    String groupName = new ThreeNodeTopology(2, 1).getGroupName(1);
    disk.getRoot().openSubdirectory(groupName).renameFile(sourceName, targetName);
    disk.getRoot().openSubdirectory(groupName).sync();
  }

  private void assertLogsStayBounded() {
    for (int step = 0; step < 100; step++) {
      cluster.commitValues(10);
      cluster.simulator.runFor(Duration.ofMillis(50));
    }
    for (MemoryDisk disk : cluster.disks) {
      long logBytes =
          disk.captureImage().contentsByPath().tailMap("wal/").values().stream()
              .mapToLong(contents -> contents.length)
              .sum();
      assertThat(logBytes).isLessThan(4 * ListCluster.CONFIG.wal().budgetBytes());
    }
  }

  private void assertValuesAreApplied() {
    assertThat(listMachines())
        .hasSize(3)
        .allSatisfy(machine -> assertThat(machine.values).isEqualTo(proposedValues));
    cluster.assertReplicasConverge();
  }

  private void proposeValues(int count) {
    Replica leader =
        listMachines().stream()
            .map(machine -> machine.replica)
            .filter(Replica::isLeader)
            .findFirst()
            .orElseThrow();
    for (int value = 0; value < count; value++) {
      byte[] payload = ListMachine.encodeValue(value);
      proposedValues.add(value);
      cluster.callOnLoop(0, () -> leader.proposeEntry(payload));
    }
    cluster.runUntilStable();
  }

  private void restartNodes(Consumer<MemoryDisk> diskChange) {
    cluster.allMachines.clear();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.cutPower(nodeId);
      diskChange.accept(cluster.disks[nodeId]);
    }
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.startNode(nodeId);
    }
    cluster.runUntilStable();
  }

  private List<ListMachine> listMachines() {
    return cluster.allMachines.stream()
        .filter(machine -> machine.replica.getGroupId() == 1)
        .toList();
  }
}
