package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.node.NodeSettings;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.testkit.disk.FileDamage;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.WorkerKind;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class DiskRecoveryTest {
  @ParameterizedTest
  @EnumSource
  void shouldHealEveryKindOfFileOfAStoppedNode(FileDamage damage) {
    Scenario scenario = createScenarioWithEveryKindOfFile(damage);

    for (String suffix : List.of("identity", ".wal", "snapshot", ".blocks", ".index", ".runs")) {
      for (SimulatedNode node : getFaultTargets(scenario)) {
        node.killProcess();
        damageFiles(node, damage, path -> path.endsWith(suffix));
        node.restartProcess();
      }
      scenario.waitUntilUp();
    }

    assertNothingIsLost(scenario);
  }

  @ParameterizedTest
  @EnumSource
  void shouldHealAllRetainedFilesOfARunningNodeAtOnce(FileDamage damage) {
    Scenario scenario = createScenarioWithEveryKindOfFile(damage);

    getFaultTargets(scenario)
        .forEach(node -> damageFiles(node, damage, path -> path.contains("/files/")));

    assertNothingIsLost(scenario);
  }

  @ParameterizedTest
  @EnumSource
  void shouldReplaceTheDamagedLogsOfAllRunningNodes(FileDamage damage) {
    Scenario scenario = new Scenario(damage.ordinal());

    scenario
        .cluster
        .getNodes()
        .forEach(node -> damageFiles(node, damage, path -> path.endsWith(".wal")));
    scenario.runFor(Duration.ofSeconds(8));
    scenario.cluster.getNodes().forEach(SimulatedNode::losePower);
    scenario.cluster.getNodes().forEach(SimulatedNode::restartProcess);
    scenario.waitUntilUp();

    assertThat(scenario.cluster.getNodes()).noneMatch(node -> hasFile(node, ".damaged"));
    assertNothingIsLost(scenario);
  }

  @ParameterizedTest
  @MethodSource("listGroupsAndSeeds")
  void shouldRefuseOrdersWhileAMajorityLacksSpace(int groupId, long seed) {
    Scenario scenario = new Scenario(seed);
    List<SimulatedNode> members = scenario.getMembers(groupId);
    List<MemoryDisk> disks =
        members.stream().skip(members.size() / 2).map(SimulatedNode::getDisk).toList();
    long freeBytes = NodeSettings.SMALL.replication().minFreeDiskBytes() / 2;

    disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + freeBytes));
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(scenario.run.coverage().getCounts()).containsKey("result BUSY DISK_FULL");
    assertThat(scenario.describeProblems()).anyMatch(line -> line.contains("refused as disk_full"));

    disks.forEach(disk -> disk.setCapacityBytes(Long.MAX_VALUE));

    assertNothingIsLost(scenario);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldRefuseOrdersWhileAMajorityCannotWriteForLackOfSpace(long seed) {
    Scenario scenario = new Scenario(seed);
    List<SimulatedNode> followers = scenario.getMembers(0).subList(1, 3);

    // On a real file system without free blocks, writes wait.
    for (SimulatedNode node : followers) {
      node.getHost().stallWorkers(WorkerKind.DEDICATED);
      long freeBytes = NodeSettings.SMALL.replication().minFreeDiskBytes() / 2;
      node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + freeBytes);
    }
    scenario.runFor(Duration.ofSeconds(8));

    assertThat(scenario.run.coverage().getCounts()).containsKey("result BUSY DISK_FULL");
    for (SimulatedNode node : followers) {
      node.getDisk().setCapacityBytes(Long.MAX_VALUE);
      node.getHost().resumeWorkers();
    }
    assertNothingIsLost(scenario);
  }

  @Test
  void shouldSettleWithAFollowerThatLacksSpaceWhileTheOtherCannotReachTheLedger() {
    Scenario scenario = new Scenario(1);
    List<SimulatedNode> members = scenario.getMembers(0);
    exhaustReserve(scenario, members.getLast());

    scenario.partitionNodes(
        List.of(members.get(1)), scenario.getMembers(ClusterConfig.LEDGER_GROUP_ID));
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(scenario.collectStatus().findLagEpochs()).isLessThan(10);
  }

  @Test
  void shouldSettleWithAFollowerThatLacksSpaceWhileTheOtherHasStalledHistoryWorkers() {
    Scenario scenario = new Scenario(1);
    List<SimulatedNode> members = scenario.getMembers(0);
    members
        .get(1)
        .getHost()
        .stallWorkers(WorkerKind.BACKGROUND, WorkerKind.FOREGROUND, WorkerKind.SCAN);
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(getAppliedIndex(scenario, members.get(1)))
        .as("applied index of the stalled follower")
        .isLessThan(getAppliedIndex(scenario, members.getLast()) - 100);

    exhaustReserve(scenario, members.getLast());
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(scenario.collectStatus().findLagEpochs()).isLessThan(10);
  }

  @Test
  void shouldKeepSavingSpaceWhileTheLedgerIsDown() {
    Scenario scenario = new Scenario(1);
    SimulatedNode follower = scenario.getMembers(0).getLast();
    exhaustReserve(scenario, follower);
    long appliedIndex = getAppliedIndex(scenario, follower);

    scenario.getMembers(ClusterConfig.LEDGER_GROUP_ID).forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(getAppliedIndex(scenario, follower)).isEqualTo(appliedIndex);
  }

  private static void exhaustReserve(Scenario scenario, SimulatedNode node) {
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(3));
    long freeBytes = NodeSettings.SMALL.replication().minFreeDiskBytes() / 5;
    node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + freeBytes);
    scenario.runFor(Duration.ofSeconds(3));
  }

  private static long getAppliedIndex(Scenario scenario, SimulatedNode node) {
    var config = scenario.cluster.getConfig().getNode(node.getId());
    return scenario.collectStatus().getGroup(0).answers().get(config).appliedIndex();
  }

  @Test
  void shouldRefuseOrdersBeforeTheIdFiltersFillTheHeapOfOneReplica() {
    Scenario scenario = new Scenario(1);
    SimulatedNode follower = scenario.getMembers(0).getLast();

    follower.getHost().setMaxHeapBytes(64);
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(scenario.run.coverage().getCounts()).containsKey("result BUSY DISK_FULL");
    assertThat(scenario.describeProblems())
        .anyMatch(line -> line.startsWith(follower.getName() + " has too little heap"));
    follower.restartProcess();
    assertNothingIsLost(scenario);
  }

  @Test
  void shouldWaitOnDisksWithoutAFreeByte() {
    Scenario scenario = new Scenario(1);
    List<MemoryDisk> disks =
        scenario.cluster.getNodes().stream().map(SimulatedNode::getDisk).toList();

    disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes()));
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(scenario.cluster.getNodes()).allMatch(SimulatedNode::isRunning);
    disks.forEach(disk -> disk.setCapacityBytes(Long.MAX_VALUE));
    assertNothingIsLost(scenario);
  }

  @Test
  void shouldKeepEveryFileUntilTheEmptiedSnapshotsOfAllReplicasArePutBack() {
    Scenario scenario = createScenarioWithEveryKindOfFile(FileDamage.EMPTY);
    Map<SimulatedNode, MemoryDisk.Image> imagesByNode = new LinkedHashMap<>();
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      imagesByNode.put(node, node.getDisk().captureImage());
      node.emptySnapshots();
      node.restartProcess();
    }
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(scenario.describeProblems()).anyMatch(line -> line.contains("corrupt files"));
    imagesByNode.forEach(
        (node, original) -> {
          MemoryDisk.Image image = node.getDisk().captureImage();
          original
              .contentsByPath()
              .forEach(
                  (path, contents) -> {
                    if (path.endsWith("/snapshot")) {
                      image.contentsByPath().put(path, contents);
                    } else if (SimulatedNode.isRetainedFile(path)) {
                      assertThat(image.contentsByPath().get(path)).as(path).startsWith(contents);
                    }
                  });
          node.killProcess();
          node.getDisk().restoreImage(image);
          node.restartProcess();
        });
    assertNothingIsLost(scenario);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("recovery.seedCount", 1));
  }

  static Stream<Arguments> listGroupsAndSeeds() {
    return Stream.of(0, ClusterConfig.LEDGER_GROUP_ID)
        .flatMap(groupId -> listSeeds().mapToObj(seed -> Arguments.of(groupId, seed)));
  }

  private static Scenario createScenarioWithEveryKindOfFile(FileDamage damage) {
    Scenario scenario = new Scenario(damage.ordinal());
    List<SimulatedNode> faultTargets = getFaultTargets(scenario);
    scenario.waitUntil(
        () ->
            hasFile(faultTargets.getFirst(), ".runs")
                && hasFile(faultTargets.getLast(), ".blocks"));
    scenario.runFor(Duration.ofSeconds(20));
    scenario.waitUntil(() -> faultTargets.stream().allMatch(node -> hasFile(node, "snapshot")));
    return scenario;
  }

  private static List<SimulatedNode> getFaultTargets(Scenario scenario) {
    return List.of(
        scenario.getMembers(0).getFirst(),
        scenario.getMembers(ClusterConfig.LEDGER_GROUP_ID).getFirst());
  }

  private static boolean hasFile(SimulatedNode node, String suffix) {
    return node.getDisk().listPaths().stream().anyMatch(path -> path.endsWith(suffix));
  }

  private static void damageFiles(SimulatedNode node, FileDamage damage, Predicate<String> filter) {
    node.getDisk()
        .captureImage()
        .contentsByPath()
        .forEach(
            (path, contents) -> {
              if (contents.length > 0 && filter.test(path)) {
                damage.applyTo(node.getDisk(), path);
              }
            });
  }

  private static void assertNothingIsLost(Scenario scenario) {
    assertThat(scenario.finishRun().reports()).hasSameElementsAs(scenario.liveStream.reports());
    assertThat(scenario.describeProblems()).isEmpty();
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      for (String path : node.getDisk().listPaths()) {
        if (path.endsWith("/snapshot")) {
          String groupName = path.substring(0, path.indexOf('/'));
          var store = new SnapshotStore(node.getDisk().getRoot().openSubdirectory(groupName));
          scenario.waitUntil(
              () -> store.loadSnapshot().listExtents().stream().allMatch(store::hasExtent));
        }
      }
    }
  }
}
