package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.rivanne.cli.Main;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.ShardClient;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** The cluster deletes a day after {@code day archive} has read the calendar. */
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
