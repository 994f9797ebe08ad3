package com.rivanne.cli.load;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne join-load}. */
@Command(
    name = "join-load",
    description = "Send a share of the run that 'load --processes N' coordinates on another host.")
public final class JoinLoadCommand extends ClusterCommand {
  @Parameters(paramLabel = "HOST:PORT", description = "The --listen address of that run.")
  String coordinator = "";

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Event loops (default: three quarters of the cores).")
  int threadCount = LoadRunner.chooseThreadCountForOwnHost();

  @Option(
      names = "--timeout",
      converter = SecondsConverter.class,
      paramLabel = "SECONDS",
      description = "How long to wait for the coordinator to listen (default: 60).")
  Duration timeout = Duration.ofMinutes(1);

  @Override
  public Integer call() throws IOException {
    LoadRunner runner = LoadRunner.createForOperator(getClusterDirectory(), threadCount);
    CoordinatorAddress address = CoordinatorAddress.parse(coordinator, getClusterDirectory());
    getErr().println("Joining " + coordinator + " with --threads " + threadCount);
    if (!runner.joinRun(address, timeout)) {
      throw new CommandException("the run at " + coordinator + " gave this process no share");
    }
    getErr().println("The run has ended; its coordinator prints the report");
    return ExitCode.SUCCESS;
  }
}
