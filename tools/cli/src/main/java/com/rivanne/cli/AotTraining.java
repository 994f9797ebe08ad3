package com.rivanne.cli;

import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.console.ExitCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The run from which {@code scripts/build-aot-cache} learns the classes of short commands. It runs
 * them against a cluster of one shard, whose nodes are threads of this process.
 */
final class AotTraining {
  private static final String ORDER_FILE_CONTENT =
      """
      firm,client_order_id,action,instrument,side,type,time_in_force,price,quantity,original_client_order_id
      1,a,new,RV0001,sell,limit,day,10.25,100,
      """;
  private static final List<String> COMMANDS =
      List.of(
          "order submit --firm 2 --client-order-id b --instrument RV0001 --side buy --price 10.25"
              + " --quantity 60",
          "order query --firm 1 --client-order-id a --format json",
          "book --instrument RV0001",
          "fills --format csv",
          "nets --format json",
          "statement --firm 1",
          "status",
          "status --format json",
          "instrument halt RV0001",
          "firm block 1",
          "controls",
          "day",
          "credential training --firms 1",
          "revoke training",
          "instrument list");

  private AotTraining() {}

  /**
   * Takes a cluster directory that {@code init} and {@code bundle} have written, and that the
   * caller deletes.
   */
  public static void main(String[] arguments) throws IOException {
    Path cluster = Path.of(arguments[0]);
    runCommand(cluster, "format");
    for (String name :
        ClusterFileReader.readDeployment(new ClusterDirectory(cluster)).getNodeNames()) {
      Thread.ofPlatform().start(() -> runCommand(cluster, "node", name));
    }
    // In the nodes' own directory, commands would test file locks that this process holds.
    Path operator = cluster.resolve("bundles", "operator");
    Path orderFile = Files.writeString(cluster.resolve("orders.csv"), ORDER_FILE_CONTENT);
    runCommand(operator, "replay --timeout 120", orderFile.toString());
    COMMANDS.forEach(command -> runCommand(operator, command));
    // The nodes' shutdown hooks would wait for a handover.
    Runtime.getRuntime().halt(ExitCode.SUCCESS);
  }

  private static void runCommand(Path cluster, String command, String... arguments) {
    var log = new PrintWriter(System.err, true, System.err.charset());
    String[] words =
        Stream.of(command.split(" ", -1), arguments, new String[] {"--cluster=" + cluster})
            .flatMap(Stream::of)
            .toArray(String[]::new);
    int exitCode = Main.runCommand(log, log, words);
    if (exitCode != ExitCode.SUCCESS) {
      Runtime.getRuntime().halt(exitCode);
    }
  }
}
