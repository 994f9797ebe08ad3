package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.deployment.planning.PortAllocator;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts each cluster directory that {@code scripts/write-stored-cluster} has stored. */
class StoredClusterTest extends UpFixture {
  // The upgrade steps of CHANGELOG.md. The IDs of new.csv are not above the archived ones.
  private static final Map<String, String> UPGRADED_COMMANDS =
      Map.of("replay CLUSTER/new.csv", "replay CLUSTER/new.csv --trading-day 3");
  private static final String ORDER_ABOVE_STORED_LIMIT =
      "order submit --firm 2 --client-order-id limit --instrument AAA --side buy --price 10"
          + " --quantity 51 --trading-day 3";
  private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:\\d+");

  static List<Path> listVersions() throws IOException {
    try (Stream<Path> versions = Files.list(Path.of("stored-clusters"))) {
      return versions.toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listVersions")
  void shouldGiveTheRecordedAnswersAndPassTheAudit(Path version) throws IOException {
    List<RecordedAnswer> answers = RecordedAnswer.readAnswers(version.resolve("answers.txt"));

    startCluster(version);

    assertThat(answers).isNotEmpty();
    for (RecordedAnswer answer : answers) {
      String command = answer.command();
      // Earlier releases called this result rejected, although the request had been executed.
      String expected =
          answer.stdout().replace("rejected,trading_day_archived", "unknown,trading_day_archived");
      if (command.startsWith("replay CLUSTER/new.csv") && isBeforeClusterVersion4(version)) {
        // An upgrade step: firm 2 sells 50 at 8.25 to higher bids, above its stored limit of 500.
        assertThat(runRecordedCommand("controls")).contains("max_order_value,,2,500.0000,all");

        commands.runInProcess("firm limit 2 --max-order-value 613").assertSuccess();
      }
      if (command.equals("controls") && expected.contains("gross_shard_cap,,7-8,1000.0000")) {
        // An upgrade step: the default cap of release 0.4.0 let these firms pass their limits.
        assertThat(runRecordedCommand(command)).contains("gross_exposure_bound,,7-8,1000.0000,all");

        commands.runInProcess("firm limit 7-8 --shard-cap 1000 --timeout 120").assertSuccess();
      }
      if (command.startsWith("fills") && !expected.contains(",time\n")) {
        // That release recorded no times, so the last column is empty.
        expected = expected.replace("\n", ",\n").replaceFirst("\n", "time\n");
      }
      assertThat(runRecordedCommand(UPGRADED_COMMANDS.getOrDefault(command, command)))
          .as(command)
          .isEqualTo(expected);
    }
    commands.assertAuditPasses();
    Path archives = commands.clusterDirectory().resolve("archives");
    commands.runInProcess("day archive 2", archives).assertSuccess();
    commands.runInProcess("day verify", archives).assertSuccess();
  }

  @ParameterizedTest
  @MethodSource("listVersions")
  void shouldEnforceTheStoredValueLimit(Path version) throws IOException {
    startCluster(version);

    assertThat(commands.runInProcess(ORDER_ABOVE_STORED_LIMIT).stdout())
        .contains("firm_value_limit");
  }

  private static boolean isBeforeClusterVersion4(Path version) {
    return Set.of("0.1.0", "0.2.0", "cluster-version-3").contains(version.getFileName().toString());
  }

  private void startCluster(Path version) throws IOException {
    extractCluster(version.resolve("cluster.zip"));
    commands.runInProcess("up").assertSuccess();
    // The directory has the hash of the operator's token, but not the token.
    commands.runInProcess("revoke operator").assertSuccess();
    commands.runInProcess("credential operator --firms all").assertSuccess();
  }

  private void extractCluster(Path zipFile) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(zipFile)) {
      PathUtils.copyDirectory(zip.getPath("/"), commands.clusterDirectory());
    }
    Path configFile = commands.clusterDirectory().resolve("cluster.toml");
    PortAllocator ports = new PortAllocator();
    Files.writeString(
        configFile,
        ADDRESS
            .matcher(Files.readString(configFile))
            .replaceAll(_ -> ports.allocatePort().listen().toString()));
  }

  private String runRecordedCommand(String command) {
    List<String> words =
        Stream.of(RecordedAnswer.appendOptions(command).split(" ", -1))
            .map(word -> word.replace("CLUSTER", commands.clusterDirectory().toString()))
            .toList();
    CommandOutput output =
        commands.runInProcess(words.getFirst(), words.stream().skip(1).toArray());
    return output.assertExitCode(output.stdout().contains(",unknown,") ? 1 : 0).stdout();
  }
}
