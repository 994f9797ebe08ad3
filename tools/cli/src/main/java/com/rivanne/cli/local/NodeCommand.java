package com.rivanne.cli.local;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.warmup.NodeWarmUp;
import com.rivanne.console.ExitCode;
import com.rivanne.server.NodeServer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne node}. */
@Command(name = "node", description = "Run one node of cluster.toml in the foreground.")
public final class NodeCommand extends ClusterCommand {
  @Parameters(paramLabel = "NAME", description = "The node's name.")
  String nodeName = "";

  @Option(
      names = "--owner-pid",
      paramLabel = "PID",
      description = "Exit when this process has ended, as the nodes of a temporary cluster do.")
  @Nullable Long ownerProcessId;

  @Option(
      names = "--pin-loops",
      description = "Give each event loop a CPU of its own, on a machine with 16 or more.")
  boolean pinLoops;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var options =
        new NodeServer.Options(
            ownerProcessId, pinLoops, deployment -> new NodeWarmUp(deployment.usesSharedLinks()));
    new NodeServer(getClusterDirectory(), nodeName, options).runNode();
    return ExitCode.SUCCESS;
  }
}
