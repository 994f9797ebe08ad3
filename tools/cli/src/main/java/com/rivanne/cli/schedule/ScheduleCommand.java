package com.rivanne.cli.schedule;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.ClusterOption;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.cluster.ledger.ScheduleResponse;
import com.rivanne.cluster.schedule.ScheduleProgress;
import com.rivanne.cluster.schedule.TradingSchedule;
import com.rivanne.configuration.schedule.ScheduleFile;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.schedule.ScheduleClient;
import com.rivanne.operator.schedule.ScheduledPhase;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands for the trading schedule. */
@Command(
    name = "schedule",
    description = "Set, show or clear the schedule that opens and closes the venue.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ScheduleCommand.SetCommand.class,
      ScheduleCommand.ShowCommand.class,
      ScheduleCommand.ClearCommand.class
    })
public final class ScheduleCommand {
  @Mixin ClusterOption cluster = new ClusterOption();

  abstract static class LedgerCommand extends ClusterCommand {
    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        converter = SecondsConverter.class,
        description = "How long to wait for the cluster (default: 30).")
    Duration timeout = Duration.ofSeconds(30);

    /** Stores {@code schedule}, and waits until every shard has the phase that it prescribes. */
    final int changeSchedule(@Nullable TradingSchedule schedule) throws IOException {
      try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
        ScheduleClient client = new ScheduleClient(connection.getSession(), timeout);
        client.storeSchedule(schedule).join();
        ScheduleResponse response = client.awaitEffect().join();
        if (!response.inEffect()) {
          throw new CommandException(
              "the schedule is stored, but not every shard follows it yet; that needs no further command once"
                  + " every shard has a leader, most clocks agree, and the venue is open to clients; see 'rivanne status'");
        }
        printPosition(response);
      }
      return ExitCode.SUCCESS;
    }

    final void printPosition(ScheduleResponse response) {
      if (response.state().choice().schedule() == null) {
        getErr().println("No schedule: instruments change their phases only on command.");
        return;
      }
      ScheduleProgress progress = response.state().progress();
      getErr()
          .printf(
              "Scheduled phase: %s.%s%n",
              progress == null ? "none yet" : progress.step().action().getPhaseLabel(),
              ScheduledPhase.listUpcoming(response).stream()
                  .findFirst()
                  .map(
                      next ->
                          " Next: %s at %s (%s)."
                              .formatted(next.phase(), next.localTime(), next.time()))
                  .orElse(""));
      String version = response.upcoming().zoneRulesVersion();
      if (!version.isEmpty()) {
        getErr()
            .printf(
                "The times follow version %s of the time zone rules, from the JDK of the ledger's leader.%n",
                version);
      }
    }
  }

  @Command(
      name = "set",
      description = "Replace the schedule. Instruments enter the phase that it prescribes for now.")
  static final class SetCommand extends LedgerCommand {
    @Parameters(
        paramLabel = "FILE",
        description = "The schedule, as TOML; see docs/operators/schedule.md.")
    Path file = Path.of("");

    @Override
    public Integer call() throws IOException {
      return changeSchedule(ScheduleFile.readFile(file));
    }
  }

  @Command(name = "clear", description = "Remove the schedule, and trade continuously from now on.")
  static final class ClearCommand extends LedgerCommand {
    @Override
    public Integer call() throws IOException {
      return changeSchedule(null);
    }
  }

  @Command(
      name = "show",
      description = "Print the schedule as TOML, or with --format its next changes of phase.")
  static final class ShowCommand extends LedgerCommand {
    @Option(
        names = "--format",
        paramLabel = "FORMAT",
        description = "One of ${COMPLETION-CANDIDATES}.")
    @Nullable OutputFormat format;

    @Override
    public Integer call() throws IOException {
      ScheduleResponse response;
      try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
        response = new ScheduleClient(connection.getSession(), timeout).readSchedule().join();
      }
      TradingSchedule schedule = response.state().choice().schedule();
      if (format != null) {
        try (RowWriter rows = format.openRowWriter(getOut(), "phase", "time", "local_time")) {
          ScheduledPhase.listUpcoming(response)
              .forEach(next -> rows.writeRow(next.phase(), next.time(), next.localTime()));
        }
      } else if (schedule != null) {
        getOut().print(ScheduleFile.formatSchedule(schedule));
        getOut().flush();
      }
      printPosition(response);
      return ExitCode.SUCCESS;
    }
  }
}
