package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.archive.DivergedArchives;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.orchestration.NodeProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two restores share no node, no order ID and no backup directory. */
class RestoreIdentityTest extends UpFixture {
  private static final String LEDGER_NODES = "ledger-1 ledger-2 ledger-3 ledger-4 ledger-5";
  private static final String OTHER_NODES = "matching-1 matching-2 matching-3 gateway-1";

  private final List<Commands> machines = new ArrayList<>();

  @BeforeEach
  void takeBackups() throws IOException {
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    takeBackup(commands, "older").assertSuccess();
    submitTrade(commands, "original");
    takeBackup(commands, "newer").assertSuccess();
    commands.runInProcess("down").assertSuccess();
  }

  @AfterEach
  void stopMachines() {
    machines.forEach(machine -> machine.runInProcess("down"));
  }

  @Test
  void shouldSeparateTwoRestoresOfOneBackup() throws Exception {
    Commands first = startMachine("newer", LEDGER_NODES + " " + OTHER_NODES);
    reopenVenue(first);
    List<Long> firstOrderIds = submitTrade(first, "first");
    takeBackup(first, "of-first").assertSuccess();
    first.runInProcess("down").assertSuccess();

    Commands second = startMachine("newer", LEDGER_NODES + " " + OTHER_NODES);
    reopenVenue(second);

    assertThat(submitTrade(second, "second")).doesNotContainAnyElementsOf(firstOrderIds);
    assertThat(takeBackup(second, "of-first").assertExitCode(1).stderr())
        .contains("does not continue the backup");
    second.runInProcess("bundle").assertSuccess();
    assertThat(new Commands(second.clusterDirectory().resolve("bundles/operator")).readFills())
        .hasSize(2);
    second.assertAuditPasses();
    second.runInProcess("day close 1").assertSuccess();
    second.runInProcess("day archive 1", directory.resolve("archives")).assertSuccess();
    second.runInProcess("day verify", directory.resolve("archives")).assertSuccess();

    new NodeProcesses(new ClusterDirectory(second.clusterDirectory()))
        .stopNodes(List.of("matching-1"));
    first.runInProcess("up matching-1").assertSuccess();
    waitForLogText(first, "different restores");
  }

  @Test
  void shouldRefuseTheDataDirectoryOfAnyOtherRestore() throws Exception {
    Commands first = startMachine("newer", LEDGER_NODES + " " + OTHER_NODES);
    first.runInProcess("down").assertSuccess();
    Commands second = restoreMachine("newer", LEDGER_NODES + " " + OTHER_NODES);

    assertDataIsRefused(commands, "matching-1", second);
    assertDataIsRefused(first, "matching-2", second);
    assertDataIsRefused(first, "matching-3", commands);
  }

  /** Then checks that the node starts on an empty directory. */
  private void assertDataIsRefused(Commands source, String nodeName, Commands target)
      throws IOException {
    Path dataDirectory = new ClusterDirectory(target.clusterDirectory()).getDataDirectory(nodeName);
    Path sourceData = new ClusterDirectory(source.clusterDirectory()).getDataDirectory(nodeName);
    Files.move(dataDirectory, directory.resolve("replaced-" + nodeName));
    Files.move(sourceData, dataDirectory);

    assertThat(target.runInProcess("up", nodeName).assertExitCode(1).stderr())
        .contains(dataDirectory + " holds the data of another restore");

    Files.move(dataDirectory, sourceData);
    target.runInProcess("up", nodeName).assertSuccess();
    target.runInProcess("down").assertSuccess();
  }

  @Test
  void shouldKeepTheVotesOfTheOriginalAfterARestoreHasRunOnItsMachine() throws Exception {
    Commands drill = startMachine("newer", LEDGER_NODES + " " + OTHER_NODES);
    reopenVenue(drill);
    drill.runInProcess("down").assertSuccess();

    commands.runInProcess("up matching-2 matching-3 gateway-1 " + LEDGER_NODES).assertSuccess();

    Polling.waitUntil(
        "a fill is read beside a stopped matching node",
        () -> commands.runInProcess("fills").exitCode() == 0);
  }

  @Test
  void shouldAdmitEachNodeOnceAndOnlyFromTheSameBackup() throws Exception {
    Commands ledger = startMachine("newer", LEDGER_NODES);
    Commands outdated = startMachine("older", "matching-1");
    waitForLogText(outdated, "another backup");
    outdated.runInProcess("down").assertSuccess();

    Commands matching = startMachine("newer", OTHER_NODES);
    reopenVenue(ledger);
    submitTrade(matching, "restored");
    assertThat(matching.readFills()).hasSize(2);
    matching.runInProcess("down").assertSuccess();

    waitForLogText(startMachine("newer", "matching-1"), "has already joined");
  }

  @Test
  void shouldConnectAnOperatorBundleThatWasWrittenBeforeTheFirstStart() throws Exception {
    Commands matching = restoreMachine("newer", OTHER_NODES);
    matching.runInProcess("bundle").assertSuccess();
    var operator = new Commands(matching.clusterDirectory().resolve("bundles/operator"));
    Commands ledger = startMachine("newer", LEDGER_NODES);
    matching.runInProcess("up " + OTHER_NODES).assertSuccess();
    reopenVenue(ledger);

    assertThat(operator.readFills()).hasSize(1);
  }

  @Test
  void shouldDeleteADayOnlyIfItsExistingArchiveHasTheEventsOfTheCluster() throws IOException {
    commands.runInProcess("up").assertSuccess();
    commands.runInProcess("day close 1").assertSuccess();
    commands
        .runInProcess("replay", writeOrderFile("1,resting,new,RV0001,buy,limit,day,1,1,\n"))
        .assertSuccess();
    commands.runInProcess("day close 2").assertSuccess();
    takeBackup(commands, "closed").assertSuccess();
    commands.runInProcess("down").assertSuccess();
    Path archives = directory.resolve("archives");
    Commands drill = startMachine("closed", LEDGER_NODES + " " + OTHER_NODES);
    reopenVenue(drill);
    drill.runInProcess("day archive 2", archives).assertSuccess();
    drill.runInProcess("down").assertSuccess();
    DivergedArchives.dropEvents(archives.resolve("day-00002"));
    commands.runInProcess("day verify", archives).assertSuccess();
    commands.runInProcess("up").assertSuccess();

    assertThat(commands.runInProcess("day archive 2", archives).assertExitCode(1).stderr())
        .contains("The nodes now delete day 1", "other events of shard 0");
    assertThat(
            commands
                .runInProcess("day archive 2", directory.resolve("other"))
                .assertSuccess()
                .stderr())
        .contains("The nodes now delete day 2");
  }

  private Commands startMachine(String backupName, String nodeNames) {
    Commands machine = restoreMachine(backupName, nodeNames);
    machine.runInProcess("up " + nodeNames).assertSuccess();
    return machine;
  }

  private Commands restoreMachine(String backupName, String nodeNames) {
    var machine = new Commands(directory.resolve("machine-" + machines.size()));
    machines.add(machine);
    machine
        .runInProcess(
            "restore",
            Stream.concat(
                    Stream.of(directory.resolve(backupName).toString()),
                    Stream.of(nodeNames.split(" ", -1)))
                .toArray())
        .assertSuccess();
    return machine;
  }

  private CommandOutput takeBackup(Commands machine, String name) {
    return machine.runInProcess("backup", directory.resolve(name));
  }

  private static void reopenVenue(Commands machine) {
    machine.runInProcess("reopen --confirm --timeout", Polling.TIMEOUT.toSeconds()).assertSuccess();
  }

  /** Returns the two order IDs. */
  private List<Long> submitTrade(Commands machine, String clientOrderId) throws IOException {
    Path orders =
        writeOrderFile(
            "1,%1$s,new,RV0001,buy,limit,day,1,1,\n2,%1$s,new,RV0001,sell,limit,day,1,1,\n"
                .formatted(clientOrderId));
    return machine
        .runInProcess("replay --format csv", orders, "--timeout", Polling.TIMEOUT.toSeconds())
        .assertSuccess()
        .parseCsv()
        .stream()
        .map(row -> row.getLong("order_id"))
        .toList();
  }

  private static void waitForLogText(Commands machine, String text) throws InterruptedException {
    Path logFile = new ClusterDirectory(machine.clusterDirectory()).getLogFile("matching-1");
    Polling.waitUntil(
        "matching-1 logs " + text, () -> Assertions.contentOf(logFile.toFile()).contains(text));
  }
}
