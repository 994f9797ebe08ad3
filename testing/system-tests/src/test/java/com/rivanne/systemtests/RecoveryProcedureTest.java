package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.rivanne.client.ClientCredential;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.deployment.planning.PortAllocator;
import com.rivanne.orchestration.NodeProcesses;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The procedures of docs/operators/recovery.md, on real processes. */
class RecoveryProcedureTest extends UpFixture {
  private static final int TRADE_COUNT = 10;

  private int batchCount;

  @BeforeEach
  void startCluster() throws IOException {
    commands.runInProcess("up --shards 3 --gateways 1").assertSuccess();
    submitTrades();
  }

  @Test
  void shouldReplaceNodeUnderLoadAndRefuseDuplicateProcesses() throws Exception {
    assertSecondProcessIsRefused();
    Commands peerMachine = copyClusterDirectory("peer");
    Commands oldMachine = copyClusterDirectory("old");
    try {
      stopNodes("matching-3");
      peerMachine.runInProcess("up matching-3").assertSuccess();
      waitUntilHealthy();
      var load =
          new BackgroundLoad(ClientCredential.load(getCluster().getOperatorCredentialFile()));
      load.waitUntilSending();
      String command =
          "replace matching-1 --address " + new PortAllocator().allocatePort().listen();
      assertThat(commands.runInProcess(command).assertExitCode(1).stderr())
          .contains("still running");

      wipeNodes("matching-1");
      commands.runInProcess(command).assertSuccess();
      oldMachine.runInProcess("up matching-1").assertSuccess();

      Path peerLog = new ClusterDirectory(peerMachine.clusterDirectory()).getLogFile("matching-3");
      Polling.waitUntil(
          "a peer refuses the old process",
          () -> Assertions.contentOf(peerLog.toFile()).contains("was replaced"));
      waitUntilHealthy();
      load.stopAndVerify();
      commands.assertAuditPasses();
      assertThat(peerMachine.clusterDirectory().resolve("cluster.toml"))
          .hasSameTextualContentAs(getCluster().getConfigFile());
    } finally {
      peerMachine.runInProcess("down");
      oldMachine.runInProcess("down");
    }
  }

  @Test
  void shouldNotStartSecondProcessFromDirectoryThatMissedAReplacement() throws Exception {
    Commands outdated = copyClusterDirectory("outdated");
    PortAllocator ports = new PortAllocator();
    String command = "replace matching-1 --address";
    wipeNodes("matching-1");
    commands.runInProcess(command, ports.allocatePort().listen()).assertSuccess();
    waitUntilHealthy();
    try {
      assertThat(
              outdated
                  .runInProcess(command, ports.allocatePort().listen())
                  .assertExitCode(1)
                  .stderr())
          .contains("still running");

      assertThat(outdated.clusterDirectory().resolve("nodes")).doesNotExist();
      assertThat(outdated.clusterDirectory().resolve("cluster.toml"))
          .hasSameTextualContentAs(getCluster().getConfigFile());
    } finally {
      outdated.runInProcess("down");
    }
  }

  @Test
  void shouldRefuseProcessOfAnotherReplacementWithTheSameIncarnation() throws Exception {
    Commands isolated = copyClusterDirectory("isolated");
    PortAllocator ports = new PortAllocator();
    String command = "replace matching-1 --address";
    commands.runInProcess("down").assertSuccess();
    try {
      isolated.runInProcess(command, ports.allocatePort().listen()).assertExitCode(1);
      assertThat(commands.runInProcess(command, ports.allocatePort().listen()).stderr())
          .contains("is now incarnation 1");
      commands.runInProcess("up matching-2").assertSuccess();

      Polling.waitUntil(
          "a peer refuses the other process",
          () ->
              Assertions.contentOf(getCluster().getLogFile("matching-2").toFile())
                  .contains("was replaced"));
      assertThat(isolated.runInProcess("replace matching-1").assertExitCode(1).stderr())
          .contains("another replacement")
          .doesNotContain("Listening");
    } finally {
      isolated.runInProcess("down");
    }
  }

  @Test
  void shouldRecoverLostMajoritiesOnlyAfterConfirmation() throws Exception {
    // The survivor is the leader, which cannot be behind.
    for (String group : List.of("/ledger", "/shards/0")) {
      JsonNode view = commands.runInProcess("status --format json").parseJson().at(group);
      boolean isLedger = group.equals("/ledger");
      String[] ledgerNames = {"ledger-1", "ledger-2", "ledger-3", "ledger-4", "ledger-5"};
      if (!isLedger) {
        // It only follows in the other shards, so settlement must not get ahead of it.
        stopNodes(ledgerNames);
      }
      String[] lostNames =
          view.get("replicas")
              .valueStream()
              .filter(name -> !name.equals(view.get("leader")))
              .map(JsonNode::asText)
              .toArray(String[]::new);
      wipeNodes(lostNames);
      commands
          .runInProcess("up " + String.join(" ", lostNames), (Object[]) ledgerNames)
          .assertSuccess();
      waitForProblem("rivanne recover");

      Polling.waitUntil(
          "recover asks for confirmation",
          () ->
              commands
                  .runInProcess("recover")
                  .assertExitCode(1)
                  .stderr()
                  .contains("--accept-data-loss"));
      commands.runInProcess("recover --accept-data-loss").assertSuccess();
      waitForProblem("rivanne reopen");
      commands.runInProcess("reopen --confirm").assertSuccess();

      submitTrades();
      waitUntilHealthy();
      commands.assertAuditPasses();
    }
  }

  @Test
  void shouldNotRecoverWhileASurvivorStillAdmitsTheReplacedMajority() throws Exception {
    Commands outdated = copyClusterDirectory("outdated");
    stopNodes("ledger-4", "ledger-5");
    wipeNodes("ledger-1", "ledger-2", "ledger-3");
    for (String name : List.of("ledger-4", "ledger-5")) {
      FileUtils.moveDirectory(
          getCluster().getNodeDirectory(name).toFile(),
          new ClusterDirectory(outdated.clusterDirectory()).getNodeDirectory(name).toFile());
    }
    PortAllocator ports = new PortAllocator();
    for (String name : List.of("ledger-1", "ledger-2", "ledger-3")) {
      commands
          .runInProcess("replace", name, "--address", ports.allocatePort().listen())
          .assertExitCode(1);
    }
    try {
      outdated.runInProcess("up ledger-4 ledger-5").assertSuccess();
      waitForProblem("rivanne recover");

      assertThat(commands.runInProcess("recover --accept-data-loss").assertExitCode(1).stderr())
          .contains("ledger-4 has missed", "rivanne replace ledger-1");
    } finally {
      outdated.runInProcess("down");
    }
  }

  @Test
  void shouldResumeWhenOneNodeIsDeadAndAnotherRestarts() throws Exception {
    killNodes("matching-1", "ledger-1", "ledger-2");
    submitTrades();

    killNodes("matching-2", "ledger-3");
    commands.runInProcess("up matching-2 ledger-3").assertSuccess();

    submitTrades();
    commands.runInProcess("up").assertSuccess();
    commands.assertAuditPasses();
  }

  @Test
  void shouldWaitWhenOneNodeIsDeadAndAnotherRestartsOnAnEarlierCopy() throws Exception {
    Path dataDirectory = getCluster().getDataDirectory("matching-2");
    killNodes("matching-2");
    FileUtils.copyDirectory(dataDirectory.toFile(), directory.resolve("copy").toFile());
    commands.runInProcess("up").assertSuccess();
    killNodes("matching-3");
    submitTrades();

    killNodes("matching-1");
    wipeNodes("matching-2");
    Files.move(directory.resolve("copy"), dataDirectory);
    commands.runInProcess("up matching-2 matching-3").assertSuccess();

    waitForProblem("may be an old copy after a restart; start matching-1");
    commands.runInProcess("up").assertSuccess();
    submitTrades();
    commands.assertAuditPasses();
  }

  @Test
  void shouldWaitForTrustWhenOneNodeIsDeadAndAnotherReboots() throws Exception {
    stopNodes("matching-1", "matching-2");
    rebootMachine();
    commands.runInProcess("up matching-2").assertSuccess();
    waitForProblem("start matching-1, or run 'rivanne trust matching-2'");

    commands.runInProcess("trust matching-2").assertSuccess();
    submitTrades();

    editClusterFile("trust_restarted_disk", true);
    stopNodes("matching-2");
    rebootMachine();
    commands.runInProcess("up matching-2").assertSuccess();
    submitTrades();
  }

  @Test
  void shouldHealDamagedFilesAndRefuseOrdersWithoutSpace() throws Exception {
    commands.runInProcess("down").assertSuccess();
    truncateFiles("matching-1");
    truncateFiles("ledger-1");
    editClusterFile("min_free_disk_mib", Integer.MAX_VALUE);
    commands
        .runInProcess("up", ClusterFileReader.readDeployment(getCluster()).getNodeNames().toArray())
        .assertSuccess();

    waitForProblem("refused as disk_full on shards 0-2");
    Path order = writeOrderFile("1,refused,new,RV0001,buy,limit,day,1,1,\n");
    Polling.waitUntil(
        "an order is refused",
        () ->
            commands.runInProcess("replay --timeout 1", order).stdout().contains("busy,disk_full"));

    commands.runInProcess("down").assertSuccess();
    editClusterFile("min_free_disk_mib", 0);
    commands.runInProcess("up").assertSuccess();
    submitTrades();
    commands.assertAuditPasses();
  }

  private void assertSecondProcessIsRefused() throws Exception {
    Commands other = copyClusterDirectory("other");
    Path link = new ClusterDirectory(other.clusterDirectory()).getDataDirectory("ledger-1");
    Files.createDirectories(link.getParent());
    Files.createSymbolicLink(link, getCluster().getDataDirectory("ledger-1"));

    assertThat(other.runAsProcess("node ledger-1").assertExitCode(1).stderr())
        .contains("another process is using the data directory");
  }

  private ClusterDirectory getCluster() {
    return new ClusterDirectory(commands.clusterDirectory());
  }

  /** Trades on every shard, and checks that all earlier fills still exist. */
  private void submitTrades() throws IOException {
    batchCount++;
    StringBuilder rows = new StringBuilder();
    for (int number = 1; number <= TRADE_COUNT; number++) {
      rows.append("1,batch-%d,new,RV%04d,buy,limit,day,10,5,\n".formatted(batchCount, number));
      rows.append("2,batch-%d,new,RV%04d,sell,limit,day,10,5,\n".formatted(batchCount, number));
    }
    commands
        .runInProcess(
            "replay", writeOrderFile(rows.toString()), "--timeout", Polling.TIMEOUT.toSeconds())
        .assertSuccess();
    assertThat(commands.readFills()).hasSize(batchCount * TRADE_COUNT);
  }

  /** Stands for another machine, which has its own copy of the configuration. */
  private Commands copyClusterDirectory(String name) throws IOException {
    Path copy = directory.resolve(name);
    FileUtils.copyDirectory(
        getCluster().root().toFile(), copy.toFile(), file -> !file.getName().equals("nodes"));
    return new Commands(copy);
  }

  private void stopNodes(String... names) throws InterruptedException {
    new NodeProcesses(getCluster()).stopNodes(List.of(names));
  }

  private void killNodes(String... names) {
    for (JsonNode node : commands.runInProcess("status --format json").parseJson().get("nodes")) {
      if (List.of(names).contains(node.get("name").asText())) {
        ProcessHandle process = ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
      }
    }
  }

  private void wipeNodes(String... names) throws IOException, InterruptedException {
    stopNodes(names);
    for (String name : names) {
      PathUtils.deleteDirectory(getCluster().getDataDirectory(name));
    }
  }

  private void truncateFiles(String nodeName) throws IOException {
    try (Stream<Path> paths = Files.walk(getCluster().getDataDirectory(nodeName))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.truncate(channel.size() / 2);
        }
      }
    }
  }

  private void editClusterFile(String key, Object value) throws IOException {
    Path file = getCluster().getConfigFile();
    Files.writeString(
        file, Files.readString(file).replaceFirst(key + " = .*", key + " = " + value));
  }

  private void waitForProblem(String text) throws InterruptedException {
    Polling.waitForValue(
        "status says " + text, this::readProblems, problems -> problems.toString().contains(text));
  }

  private void waitUntilHealthy() throws InterruptedException {
    Polling.waitForValue("status has no problem", this::readProblems, JsonNode::isEmpty);
  }

  private JsonNode readProblems() {
    return commands.runInProcess("status --format json").parseJson().get("problems");
  }
}
