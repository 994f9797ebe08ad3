package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.storage.StorageException;
import com.rivanne.transport.WorkerKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiskHealthTest {
  private final ListCluster cluster = new ListCluster();

  @ParameterizedTest
  @EnumSource(names = {"DEDICATED", "FOREGROUND", "BACKGROUND"})
  void shouldHandOverLeadershipWhileWorkersAreStalled(WorkerKind kind) {
    cluster.hosts[0].stallWorkers(kind);
    cluster.commitValues(1);
    cluster.machines[0].replica.createWorker("reader", WorkerKind.FOREGROUND).execute(() -> {});
    cluster.runUntilStable();
    assertThat(cluster.findLeaderIds()).hasSize(1).doesNotContain(0);
    assertThat(cluster.getStatus(0).disk()).isEqualTo(DiskCondition.STALLED);

    cluster.hosts[0].resumeWorkers();

    cluster.assertReplicasConverge();
    assertThat(cluster.findLeaderIds()).containsExactly(0);
  }

  @Test
  void shouldHandOverLeadershipOnlyLongAfterAScanHasStalled() {
    cluster.hosts[0].stallWorkers(WorkerKind.SCAN);
    cluster.machines[0].replica.createWorker("reader", WorkerKind.SCAN).execute(() -> {});
    cluster.runUntilStable();
    assertThat(cluster.findLeaderIds()).containsExactly(0);

    cluster.runUntil(() -> cluster.getStatus(0).disk() == DiskCondition.STALLED);
    cluster.runUntilStable();

    assertThat(cluster.findLeaderIds()).hasSize(1).doesNotContain(0);
  }

  /** The leader's writes exceed the election timeout, and its followers' only almost. */
  @Test
  void shouldKeepTheLeaderWhileASharedDiskDelaysEveryLog() {
    long term = cluster.machines[0].replica.getTerm();
    cluster.hosts[0].setSyncDelay(Duration.ofMillis(280));
    cluster.hosts[1].setSyncDelay(Duration.ofMillis(190));
    cluster.hosts[2].setSyncDelay(Duration.ofMillis(190));

    List<DiskCondition> conditions = proposeSteadily(90);
    cluster.hosts[0].setSyncDelay(Duration.ZERO);
    conditions.addAll(proposeSteadily(50));
    cluster.runUntilStable();

    assertThat(conditions).contains(DiskCondition.STALLED);
    assertThat(cluster.machines[0].replica.getTerm()).isEqualTo(term);
  }

  /**
   * Every commit needs the slow log meanwhile, so a transfer would only overload the third node.
   */
  @Test
  void shouldKeepALeaderWithSlowSyncsUntilARestartedPeerHasCaughtUp() {
    cluster.cutPower(2);
    cluster.runUntilStable();
    cluster.hosts[0].setSyncDelay(Duration.ofMillis(50));
    cluster.startNode(2);
    cluster.hosts[2].stallWorkers(WorkerKind.BACKGROUND);

    var _ = proposeSteadily(300);
    assertThat(cluster.findLeaderIds()).containsExactly(0);

    cluster.hosts[2].resumeWorkers();
    var _ = proposeSteadily(300);
    assertThat(cluster.findLeaderIds()).hasSize(1).doesNotContain(0);
  }

  @Test
  void shouldReplaceAnIsolatedLeaderWhoseDiskIsStalled() {
    cluster.hosts[0].stallWorkers(WorkerKind.DEDICATED);
    cluster.commitValues(1);
    cluster.simulator.getNetwork().isolateHost(0);
    cluster.runUntilStable();

    assertThat(cluster.findLeaderIds()).hasSize(1).doesNotContain(0);
    cluster.commitValues(10);

    cluster.simulator.getNetwork().healPartitions();
    cluster.hosts[0].resumeWorkers();
    cluster.assertReplicasConverge();
  }

  @Test
  void shouldCommitWithoutFillingTheDiskOfAMinority() {
    cluster.setFreeBytes(2400, 0);

    cluster.commitValues(3000);

    assertThat(cluster.findLeaderIds()).hasSize(1).doesNotContain(0);
    assertThat(cluster.getStatus(0).disk()).isEqualTo(DiskCondition.SPACE_LOW);
    assertThat(cluster.machines).noneMatch(machine -> machine.replica.isDiskSpaceLow());

    cluster.setFreeBytes(Integer.MAX_VALUE, 0);

    cluster.assertReplicasConverge();
    assertThat(cluster.findLeaderIds()).containsExactly(0);
  }

  @Test
  void shouldRefuseOrdersWhileBothFollowersLackSpace() {
    cluster.setFreeBytes(9000, 1);
    cluster.setFreeBytes(9000, 2);
    assertThat(cluster.machines[0].replica.isDiskSpaceLow()).isTrue();

    cluster.setFreeBytes(Integer.MAX_VALUE, 2);

    assertThat(cluster.machines[0].replica.isDiskSpaceLow()).isFalse();
  }

  @Test
  void shouldRefuseOrdersButCommitWhileOneFollowerIsDownAndTheOtherLacksSpace() {
    cluster.cutPower(1);
    cluster.setFreeBytes(2400, 2);

    assertThat(cluster.machines[0].replica.isDiskSpaceLow()).isTrue();
    cluster.commitValues(1);
  }

  @Test
  void shouldCommitOnAFollowerThatLacksSpaceWhileOnlyTheLeaderHasLostTheOther() {
    cluster.setFreeBytes(2400, 2);
    cluster.simulator.getNetwork().partitionHosts(0, 1);
    cluster.runUntilStable();

    cluster.commitValues(1);

    assertThat(cluster.machines[0].replica.isDiskSpaceLow()).isTrue();
  }

  @Test
  void shouldCommitOnAFollowerThatLacksSpaceWhileTheOtherNeedsASnapshot() {
    cluster.cutPower(1);
    cluster.commitValues(3000);
    // The first shortage makes the node free its log, which may restore its reserve.
    cluster.setFreeBytes(2400, 2);
    cluster.setFreeBytes(2400, 2);
    cluster.startNode(1);
    cluster.hosts[1].stallWorkers(WorkerKind.BACKGROUND);
    cluster.runUntilStable();

    cluster.commitValues(1);

    assertThat(cluster.machines[0].replica.isDiskSpaceLow()).isTrue();
  }

  @Test
  void shouldApplyOnAFollowerThatLacksSpaceUntilTheRestartedOneHasCaughtUp() {
    cluster.cutPower(1);
    cluster.commitValues(2);
    cluster.setFreeBytes(1500, 2);
    cluster.startNode(1);
    cluster.runUntil(() -> cluster.machines[1] != null);
    ListMachine restarted = cluster.machines[1];
    restarted.suspended = true;
    cluster.runUntilStable();

    cluster.commitValues(1);
    cluster.runUntilStable();

    assertThat(restarted.values).isEmpty();
    assertThat(cluster.machines[2].values).hasSize(3);

    restarted.suspended = false;
    cluster.hosts[1].getEventLoop(0).execute(restarted.replica::resumeApply);
    cluster.runUntilStable();
    cluster.commitValues(1);
    cluster.runUntilStable();

    assertThat(restarted.values).hasSize(4);
    assertThat(cluster.machines[2].values).hasSize(3);
  }

  @Test
  void shouldApplyOnAFollowerWhoseDiskFillsWhileTheOtherCatchesUp() {
    cluster.runUntilStable();
    ListMachine lagging = cluster.machines[1];
    lagging.suspended = true;
    cluster.commitValues(2);
    cluster.runUntilStable();

    cluster.setFreeBytes(1500, 2);
    cluster.runUntilStable();
    cluster.commitValues(1);
    cluster.runUntilStable();

    assertThat(lagging.values).isEmpty();
    assertThat(cluster.machines[2].values).hasSize(3);
  }

  @Test
  void shouldDownloadASnapshotOnAFollowerThatLacksSpaceOnceTheLeaderNeedsIt() {
    cluster.setFreeBytes(2400, 2);
    cluster.commitValues(100);
    long appliedIndex = cluster.getStatus(0).appliedIndex();
    assertThat(cluster.getStatus(2).appliedIndex()).isLessThan(appliedIndex);

    cluster.cutPower(1);
    cluster.runUntilStable();

    assertThat(cluster.getStatus(2).appliedIndex()).isGreaterThanOrEqualTo(appliedIndex);
    cluster.commitValues(1);
  }

  @Test
  void shouldNotStartADownloadThatWouldFillTheDisk() {
    cluster.setFreeBytes(2400, 2);
    cluster.commitValues(3000);
    cluster.disks[2].setSpaceRetryDelay(() -> fail("a write waits for space"));

    cluster.cutPower(1);
    cluster.runUntilStable();

    assertThat(cluster.getStatus(2).caughtUp()).isFalse();
    cluster.setFreeBytes(Integer.MAX_VALUE, 2);
    cluster.commitValues(1);
  }

  @Test
  void shouldStopTheNodeAfterAFailedSync() {
    List<Throwable> failures = new ArrayList<>();
    cluster.hosts[1].setFailureHandler(failures::add);
    cluster.disks[1].failNextSync();

    cluster.commitValues(5);

    assertThat(failures).singleElement().isInstanceOf(StorageException.class);
    assertThat(cluster.hosts[1].isAlive()).isFalse();

    cluster.disks[1].restartProcess();
    cluster.startNode(1);

    cluster.assertReplicasConverge();
  }

  /** Proposes on node 0 every 10 ms, and returns the condition of its disk after each proposal. */
  private List<DiskCondition> proposeSteadily(int count) {
    List<DiskCondition> conditions = new ArrayList<>();
    for (int value = 0; value < count; value++) {
      byte[] payload = ListMachine.encodeValue(value);
      cluster.callOnLoop(0, () -> cluster.machines[0].replica.proposeEntry(payload));
      cluster.simulator.runFor(Duration.ofMillis(10));
      conditions.add(cluster.getStatus(0).disk());
    }
    return conditions;
  }
}
