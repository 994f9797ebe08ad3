package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.audit.Audit;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.node.Node;
import com.rivanne.node.NodeSettings;
import com.rivanne.node.status.StatusService;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.FillStream;
import com.rivanne.replication.ReplicationConfig;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.wal.WalConfig;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.testkit.disk.SimulatedCrashException;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.WorkerKind;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs each stored cluster on simulated disks, and interrupts the first start of all nodes alike,
 * so that no intact peer can hide a loss.
 */
@ParameterizedClass
@MethodSource("com.rivanne.systemtests.StoredClusterTest#listVersions")
class InterruptedUpgradeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int BLOCK_BYTES = 4096;
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final NodeSettings SETTINGS =
      NodeSettings.DEFAULT.withReplication(
          new ReplicationConfig(
              new WalConfig(SEGMENT_BYTES, 64L << 20), 64L << 20, 256 << 10, 1 << 20, false));

  @Parameter Path version;

  private final Map<NodeConfig, MemoryDisk.Image> images = new HashMap<>();
  private ClusterConfig config;
  private List<String> expectedFills;
  private Simulator simulator;
  private List<Machine> machines;
  private int failureCount;

  @BeforeEach
  void readStoredCluster(@TempDir Path root) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(version.resolve("cluster.zip"))) {
      PathUtils.copyDirectory(zip.getPath("/"), root);
    }
    var directory = new ClusterDirectory(root);
    config = ClusterFileReader.readDeployment(directory).config();
    for (NodeConfig node : config.nodes()) {
      if (node.role() != Role.GATEWAY) {
        images.put(node, readImage(directory.getDataDirectory(node.name())));
      }
    }
    startMachines(0, false, _ -> {});
    waitForUpgrade();
    expectedFills = readFills();
    assertThat(expectedFills).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepAllDataAfterACrashAtEachWrite(boolean losesPower) {
    for (int count = 0; count == 0 || failureCount > 0; count++) {
      int operationCount = count;
      startMachines(count, losesPower, disk -> disk.crashAfterOperations(operationCount));

      checkUpgrade("a crash after " + count + " operations");
      assertThat(count > 0 || failureCount == machines.size()).isTrue();
    }
  }

  @Test
  void shouldKeepAllDataIfWritesWaitOrFailForLackOfSpace() {
    for (int bytes = 0; bytes < 4 * SEGMENT_BYTES; bytes = 4 * bytes + 16) {
      int freeBytes = bytes;
      startMachines(bytes, false, disk -> disk.setCapacityBytes(disk.getUsedBytes() + freeBytes));
      simulator.runFor(Duration.ofSeconds(5));
      machines.forEach(machine -> machine.disk.setCapacityBytes(Long.MAX_VALUE));
      checkUpgrade(bytes + " free bytes");

      startMachines(bytes, false, disk -> disk.setQuotaBytes(disk.getUsedBytes() + freeBytes));
      checkUpgrade("a quota of " + bytes + " further bytes");
    }
  }

  private void startMachines(long seed, boolean losesPower, Consumer<MemoryDisk> fault) {
    simulator = new Simulator(seed);
    failureCount = 0;
    machines =
        config.nodes().stream()
            .filter(images::containsKey)
            .map(node -> new Machine(node, losesPower))
            .toList();
    for (Machine machine : machines) {
      fault.accept(machine.disk);
      machine.startProcess();
    }
  }

  private void checkUpgrade(String fault) {
    waitForUpgrade();
    assertThat(readFills()).as(fault).isEqualTo(expectedFills);
    EventLoop loop = simulator.startClient(1).getEventLoop(0);
    var audit = new Audit(new OperatorSession(() -> config, loop), TIMEOUT, loop, 1);
    assertThat(awaitResult(audit.runChecks()).findings()).as(fault).isEmpty();
  }

  /** Also ends the faults, and restarts all nodes, so that the checks read what was stored. */
  private void waitForUpgrade() {
    simulator.runUntil(() -> machines.stream().allMatch(Machine::isUpgraded), TIMEOUT);
    simulator.runFor(Duration.ofMillis(300));
    machines.forEach(Machine::stopProcess);
    machines.forEach(Machine::startProcess);
    simulator.runUntil(() -> machines.stream().allMatch(Machine::isUpgraded), TIMEOUT);
  }

  private List<String> readFills() {
    EventLoop loop = simulator.startClient(1).getEventLoop(0);
    var history = new ClusterHistory(new OperatorSession(() -> config, loop), TIMEOUT);
    var selection = new FillSelection(FillSelection.ANY, FillSelection.ANY, false);
    List<String> fills = new ArrayList<>();
    awaitResult(
        new FillStream(history, selection, loop, fill -> fills.add(formatFill(fill)))
            .readAcknowledgedFills());
    return fills;
  }

  private static String formatFill(Fill fill) {
    return "instrument %d, fill %d: %d at %d"
        .formatted(
            fill.getInstrumentId(), fill.getFillSequence(), fill.getQuantity(), fill.getPrice());
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    simulator.runUntil(future::isDone, TIMEOUT);
    return future.join();
  }

  /** Shortens the spare log segments, which hold only zeros, because each run copies them. */
  private static MemoryDisk.Image readImage(Path dataDirectory) throws IOException {
    SortedMap<String, byte[]> contentsByPath = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        byte[] contents = Files.readAllBytes(file);
        boolean isSpare =
            file.toString().endsWith(".wal") && Arrays.equals(contents, new byte[contents.length]);
        contentsByPath.put(
            dataDirectory.relativize(file).toString(),
            isSpare ? new byte[SEGMENT_BYTES] : contents);
      }
    }
    return new MemoryDisk.Image(contentsByPath);
  }

  /** A node that starts again without a fault after its process has failed. */
  private final class Machine {
    private final NodeConfig node;
    private final boolean losesPower;
    private final MemoryDisk disk;
    private SimulatedHost host;
    private StatusService status;

    Machine(NodeConfig node, boolean losesPower) {
      this.node = node;
      this.losesPower = losesPower;
      disk = new MemoryDisk(simulator.createRandom().nextLong(), BLOCK_BYTES);
      disk.restoreImage(images.get(node));
    }

    void startProcess() {
      host = simulator.startNode(node.id(), node.eventLoopCount());
      host.attachDisk(disk);
      host.setFailureHandler(this::restartAfterFailure);
      status = new StatusService(host, config.getShardCount());
      // Only a worker can wait for space.
      host.createWorker("main", WorkerKind.DEDICATED)
          .execute(
              () ->
                  Node.startReplicas(
                      host, status, () -> config, node.id(), disk.getRoot(), List.of(), SETTINGS));
    }

    void stopProcess() {
      host.killProcess();
      disk.setQuotaBytes(Long.MAX_VALUE);
      if (losesPower) {
        disk.losePower();
      } else {
        disk.restartProcess();
      }
    }

    boolean isUpgraded() {
      return host.isAlive()
          && IntStream.range(0, node.eventLoopCount())
                  .boxed()
                  .flatMap(loopIndex -> status.getGroups(loopIndex).stream())
                  .filter(
                      group ->
                          group.current()
                              && group.compatibility().clusterVersion() == ClusterVersions.LATEST)
                  .count()
              == config.getGroupIds(node.id()).size();
    }

    private void restartAfterFailure(Throwable failure) {
      boolean isInjected =
          failure instanceof SimulatedCrashException
              || (failure instanceof StorageException && failure.getMessage().contains("quota"));
      if (!isInjected) {
        throw new AssertionError(node.name() + " failed with seed " + simulator.getSeed(), failure);
      }
      failureCount++;
      stopProcess();
      startProcess();
    }
  }
}
