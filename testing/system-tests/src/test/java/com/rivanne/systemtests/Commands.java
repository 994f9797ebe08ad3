package com.rivanne.systemtests;

import com.rivanne.cli.Main;
import com.rivanne.client.Net;
import com.rivanne.deployment.planning.PortAllocator;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs commands of the CLI against one cluster directory. */
record Commands(Path clusterDirectory) {
  private static final int PORTS_PER_PROCESS = 48;

  /** Runs the space-separated {@code command}, followed by {@code arguments}, in this JVM. */
  CommandOutput runInProcess(String command, Object... arguments) {
    StringWriter stdout = new StringWriter();
    StringWriter stderr = new StringWriter();
    List<String> words = splitWords(command, arguments);
    words.add("--cluster=" + clusterDirectory);
    int exitCode =
        Main.runCommand(
            new PrintWriter(stdout), new PrintWriter(stderr), words.toArray(String[]::new));
    return new CommandOutput(exitCode, stdout.toString(), stderr.toString());
  }

  /** Runs the command in a new JVM, which finds the cluster through {@code RIVANNE_CLUSTER}. */
  CommandOutput runAsProcess(String command, Object... arguments)
      throws IOException, InterruptedException {
    ProcessBuilder builder = createProcessBuilder(List.of(), splitWords(command, arguments));
    builder.environment().put("RIVANNE_CLUSTER", clusterDirectory.toString());
    Process process = builder.start();
    CompletableFuture<String> stdout = readInBackground(process.inputReader());
    CompletableFuture<String> stderr = readInBackground(process.errorReader());
    try {
      return new CommandOutput(process.waitFor(), stdout.join(), stderr.join());
    } finally {
      process.destroy();
    }
  }

  /** Bypasses the launcher script, which would start a build inside the running one. */
  static ProcessBuilder createProcessBuilder(List<String> jvmOptions, List<String> arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1");
    builder.command().add(PortAllocator.reservePorts(PORTS_PER_PROCESS));
    builder.command().addAll(jvmOptions);
    builder.command().add(Main.class.getName());
    builder.command().addAll(arguments);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  List<CsvRow> readFills() throws IOException {
    return runInProcess("fills --format csv").assertSuccess().parseCsv();
  }

  /** Waits until {@code lastEpoch} has settled. */
  List<Net> readNets(long firstEpoch, long lastEpoch) throws IOException {
    return runInProcess("nets --format csv --from-epoch", firstEpoch, "--to-epoch", lastEpoch)
        .assertSuccess()
        .parseCsv()
        .stream()
        .map(
            row ->
                new Net(
                    row.getLong("epoch"),
                    (int) row.getLong("firm"),
                    row.getText("asset"),
                    row.getDecimal("change")))
        .toList();
  }

  void assertAuditPasses() {
    runInProcess("audit").assertSuccess();
  }

  private static List<String> splitWords(String command, Object... arguments) {
    List<String> words = new ArrayList<>(List.of(command.split(" ", -1)));
    Stream.of(arguments).map(String::valueOf).forEach(words::add);
    return words;
  }

  private static CompletableFuture<String> readInBackground(BufferedReader reader) {
    return CompletableFuture.supplyAsync(
        () -> reader.lines().map(line -> line + "\n").collect(Collectors.joining()),
        Thread::startVirtualThread);
  }
}
