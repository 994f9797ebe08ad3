package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.archive.Archiver;
import com.rivanne.archive.StaleManifests;
import com.rivanne.cli.Main;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.ShardClient;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.storage.local.LocalDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** {@code day archive} after another run of it, which was concurrent or interrupted. */
class RepeatedArchiveTest extends UpFixture {
  @Test
  void shouldSkipADayWithACompleteCopyButFailWithoutOne() throws IOException {
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    for (int day = 1; day <= 3; day++) {
      commands.runInProcess("day close", day).assertSuccess();
    }
    Path archives = Files.createDirectory(directory.resolve("archives"));
    Path otherArchives = directory.resolve("other");

    CommandOutput repeat =
        runArchiveCommand(
            2,
            archives,
            () -> {
              archiveAndAwaitDeletion(1, otherArchives);
              Files.move(otherArchives.resolve("day-00001"), archives.resolve("day-00001"));
            });

    assertThat(repeat.assertSuccess().stderr())
        .contains("Day 1 was already archived.", "The nodes now delete day 2")
        .doesNotContain("The nodes now delete day 1");
    commands.runInProcess("day verify", archives).assertSuccess();

    CommandOutput copy =
        runArchiveCommand(3, archives, () -> archiveAndAwaitDeletion(3, otherArchives));

    assertThat(copy.assertExitCode(1).stderr()).contains("are only in the archives");
  }

  @Test
  void shouldResumeAfterATickChangeButRefuseAnotherInstrument()
      throws IOException, InterruptedException {
    Path instruments =
        Files.writeString(directory.resolve("listing.csv"), "symbol,tick_size\nAAA,0.01\n");
    commands
        .runInProcess("up --shards 1 --gateways 1 --firms 2 --instruments", instruments)
        .assertSuccess();
    commands.runInProcess("day close 1").assertSuccess();
    Path archives = Files.createDirectory(directory.resolve("archives"));
    Path dayPath = archives.resolve("day-00001");
    writeArchiveWithoutRelease(archives, dayPath);
    commands.runInProcess("instrument tick AAA --id t --day 2 --tick-size 0.05").assertSuccess();

    for (var other :
        List.of(new InstrumentConfig(0, "BBB", 100, 0), new InstrumentConfig(0, "AAA", 100, 1))) {
      StaleManifests.editInstruments(dayPath, _ -> List.of(other));
      assertThat(commands.runInProcess("day archive 1", archives).assertExitCode(1).stderr())
          .contains("has " + other, "tickSize=500", "nothing was deleted");
    }
    StaleManifests.editInstruments(dayPath, _ -> List.of(new InstrumentConfig(0, "AAA", 100, 0)));

    assertThat(commands.runInProcess("day archive 1", archives).assertSuccess().stderr())
        .contains("The nodes now delete day 1");
    commands.runInProcess("day verify", archives).assertSuccess();
  }

  /** Interrupts the archiver once the archive in {@code dayPath} is complete. */
  private void writeArchiveWithoutRelease(Path root, Path dayPath)
      throws IOException, InterruptedException {
    Executor executor =
        task -> {
          if (Files.exists(dayPath.resolve("SHA256SUMS"))) {
            throw new RejectedExecutionException("the archive is complete");
          }
          Thread.startVirtualThread(task);
        };
    try (var connection =
        OperatorConnection.open(new ClusterDirectory(commands.clusterDirectory()))) {
      var history = new ClusterHistory(connection.getSession(), Duration.ofSeconds(30));
      var calendar = history.getLedger().readCalendar().join().calendar();
      var result =
          new Archiver(history, executor, 1).archiveNextDay(calendar, LocalDirectory.open(root));
      assertThatThrownBy(result::join).hasRootCauseMessage("the archive is complete");
    }
  }

  /** Runs {@code action} once, between the command's read of the calendar and its first day. */
  private CommandOutput runArchiveCommand(int lastDay, Path root, ThrowingCallable action) {
    var stderr = new StringWriter();
    var errorWriter =
        new PrintWriter(stderr) {
          private boolean hasRunAction;

          @Override
          public void println(String line) {
            super.println(line);
            if (!hasRunAction && line.startsWith("Archiving day")) {
              hasRunAction = true;
              assertThatCode(action).doesNotThrowAnyException();
            }
          }
        };
    int exitCode =
        Main.runCommand(
            new PrintWriter(new StringWriter()),
            errorWriter,
            "day",
            "archive",
            String.valueOf(lastDay),
            root.toString(),
            "--cluster=" + commands.clusterDirectory());
    return new CommandOutput(exitCode, "", stderr.toString());
  }

  private void archiveAndAwaitDeletion(int day, Path root)
      throws IOException, InterruptedException {
    commands.runInProcess("day archive", day, root).assertSuccess();
    try (var connection =
        OperatorConnection.open(new ClusterDirectory(commands.clusterDirectory()))) {
      var session = connection.getSession();
      Duration timeout = Duration.ofSeconds(30);
      var calendar =
          new ClusterHistory(session, timeout).getLedger().readCalendar().join().calendar();
      long closeEpoch = calendar.getClosedDay(day).closeEpoch();
      for (int nodeId : session.getConfig().getReplicaNodeIds(0)) {
        var replica = new ShardClient(session, 0, List.of(nodeId), timeout);
        Polling.waitUntil(
            "node " + nodeId + " has deleted day " + day,
            () ->
                replica
                    .findEpochStart(closeEpoch)
                    .handle((_, failure) -> failure instanceof ArchivedException)
                    .join());
      }
    }
  }
}
