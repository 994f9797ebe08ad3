package com.rivanne.configuration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.console.InputException;
import com.rivanne.console.input.TextFiles;
import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Refuses configuration edits that would change the meaning of stored data. A replica that is moved
 * without a new revision would stay where it is, and sorting the instrument file would rename every
 * position.
 */
public final class LayoutGuard {
  private static final Pattern REVISION_CONSTRAINT = Pattern.compile(".* in revision (\\d+)");
  private static final Pattern INSTRUMENT_CONSTRAINT =
      Pattern.compile("(?:added )?instrument (\\d+) is .*");
  // Marks an addition that becomes a constraint once the instrument file has its row at a check.
  private static final String ADDITION_PREFIX = "added ";

  private LayoutGuard() {}

  /**
   * Checks the configuration against the constraints recorded earlier, and records any new ones. Of
   * the instrument rows, it records the initial ones and those that the shards have confirmed.
   */
  public static void checkLayout(ClusterDirectory directory) throws IOException {
    Path file = directory.getLayoutFile();
    try (var _ = directory.lockFiles()) {
      // A copy from before the lock could be older than what another process has recorded since.
      ClusterConfig config = ClusterFileReader.readDeployment(directory).config();
      Set<String> constraints = listConstraints(config);
      Set<String> recordedLines = readLines(file);
      for (String constraint : recordedLines) {
        if (constraint.startsWith(ADDITION_PREFIX)) {
          continue;
        }
        Matcher scope = REVISION_CONSTRAINT.matcher(constraint);
        boolean isSuperseded =
            scope.matches() && Long.parseLong(scope.group(1)) < config.revision();
        if (!constraints.contains(constraint) && !isSuperseded) {
          throw new InputException(
              "the stored data requires that %s; undo the edit of %s or %s. If neither was edited, %s is damaged"
                  .formatted(
                      constraint,
                      directory.getConfigFile(),
                      directory.getInstrumentFile().getFileName(),
                      file));
        }
      }
      int initialCount =
          ClusterFileReader.readInitialInstrumentCount(directory)
              .orElse(recordedLines.isEmpty() ? config.instruments().size() : 0);
      constraints.removeIf(
          constraint ->
              parseInstrumentId(constraint) >= initialCount
                  && !recordedLines.contains(constraint)
                  && !recordedLines.contains(ADDITION_PREFIX + constraint));
      recordedLines.stream()
          .filter(line -> line.startsWith(ADDITION_PREFIX))
          .filter(line -> !constraints.contains(line.substring(ADDITION_PREFIX.length())))
          .forEach(constraints::add);
      updateLines(file, recordedLines, constraints);
    }
  }

  /**
   * Turns the rows of the instrument file that match {@code additions}, which the shards have
   * confirmed, into constraints. An earlier release may have added them without recording them.
   * Drops the constraints on rows from {@code instrumentCount} on, which no shard has. Stores the
   * shards' count of initial instruments in {@code cluster.toml}.
   */
  public static void confirmInstruments(
      ClusterDirectory directory, List<InstrumentConfig> additions, int instrumentCount)
      throws IOException {
    try (var _ = directory.lockFiles()) {
      Set<String> recordedLines = readLines(directory.getLayoutFile());
      Set<String> lines = new LinkedHashSet<>(recordedLines);
      // A concurrent command may have recorded an addition since the shards answered.
      lines.removeIf(
          line -> !line.startsWith(ADDITION_PREFIX) && parseInstrumentId(line) >= instrumentCount);
      updateLines(directory.getLayoutFile(), recordedLines, lines);
      recordAdditions(directory, additions);
      recordInitialCount(
          directory, additions.isEmpty() ? instrumentCount : additions.getFirst().id());
    }
    checkLayout(directory);
  }

  /**
   * Replaces the recorded rows after the initial instruments with {@code additions}, which the
   * shards have confirmed. The caller holds the lock of {@code directory}.
   */
  static void recordAdditions(ClusterDirectory directory, List<InstrumentConfig> additions)
      throws IOException {
    Path file = directory.getLayoutFile();
    Set<String> recordedLines = readLines(file);
    if (additions.isEmpty() || recordedLines.isEmpty()) {
      return;
    }
    Set<String> lines = new LinkedHashSet<>(recordedLines);
    lines.removeIf(line -> parseInstrumentId(line) >= additions.getFirst().id());
    for (InstrumentConfig instrument : additions) {
      String constraint = formatInstrument(instrument);
      lines.add(recordedLines.contains(constraint) ? constraint : ADDITION_PREFIX + constraint);
    }
    updateLines(file, recordedLines, lines);
  }

  private static void recordInitialCount(ClusterDirectory directory, int count) throws IOException {
    if (!ClusterFileReader.readInitialInstrumentCount(directory).equals(OptionalInt.of(count))) {
      ClusterFileEdits.writeVerifiedText(
          directory,
          ClusterFileEdits.setInitialInstrumentCount(
              TextFiles.readText(directory.getConfigFile()), count),
          ClusterFileReader.readDeployment(directory),
          ClusterFileReader.INITIAL_INSTRUMENT_COUNT_KEY);
    }
  }

  private static Set<String> readLines(Path file) throws IOException {
    return FileStatus.exists(file)
        ? new LinkedHashSet<>(TextFiles.readText(file).lines().toList())
        : Set.of();
  }

  private static void updateLines(Path file, Set<String> recordedLines, Set<String> lines)
      throws IOException {
    if (!lines.equals(recordedLines)) {
      DurableFiles.writeFile(file, String.join("\n", lines) + "\n");
    }
  }

  /** Returns -1 if {@code line} is not about an instrument. */
  private static int parseInstrumentId(String line) {
    Matcher matcher = INSTRUMENT_CONSTRAINT.matcher(line);
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
  }

  private static String formatInstrument(InstrumentConfig instrument) {
    return "instrument %s is %s on shard %s"
        .formatted(instrument.id(), instrument.symbol(), instrument.shard());
  }

  private static Set<String> listConstraints(ClusterConfig config) {
    Set<String> constraints = new LinkedHashSet<>();
    String scope = " in revision " + config.revision();
    constraints.add("the shard count is " + config.getShardCount());
    for (NodeConfig node : config.nodes()) {
      if (node.role() != Role.GATEWAY) {
        constraints.add("node " + node.id() + " is " + node.name() + scope);
      }
    }
    constraints.add("the ledger is on " + formatReplicas(config, ClusterConfig.LEDGER_GROUP_ID));
    for (int shard = 0; shard < config.getShardCount(); shard++) {
      constraints.add("shard " + shard + " is on " + formatReplicas(config, shard) + scope);
    }
    for (InstrumentConfig instrument : config.instruments()) {
      constraints.add(formatInstrument(instrument));
    }
    return constraints;
  }

  /** The names are sorted, because the preferred leader may change. */
  private static String formatReplicas(ClusterConfig config, int groupId) {
    return config.getReplicaNodeIds(groupId).stream()
        .sorted()
        .map(nodeId -> config.getNode(nodeId).name())
        .collect(Collectors.joining(", "));
  }
}
