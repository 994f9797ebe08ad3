package com.rivanne.cli;

import com.rivanne.cli.backup.BackupCommand;
import com.rivanne.cli.backup.RestoreCommand;
import com.rivanne.cli.control.AuctionCommands;
import com.rivanne.cli.control.ControlsCommand;
import com.rivanne.cli.control.FirmCommand;
import com.rivanne.cli.control.InstrumentCommand;
import com.rivanne.cli.day.DayListCommand;
import com.rivanne.cli.demo.DemoCommand;
import com.rivanne.cli.deploy.BundleCommand;
import com.rivanne.cli.deploy.DeployCommand;
import com.rivanne.cli.history.AuditCommand;
import com.rivanne.cli.history.FillsCommand;
import com.rivanne.cli.history.NetsCommand;
import com.rivanne.cli.history.StatementCommand;
import com.rivanne.cli.history.TradeCommand;
import com.rivanne.cli.load.JoinLoadCommand;
import com.rivanne.cli.load.LoadCommand;
import com.rivanne.cli.local.DownCommand;
import com.rivanne.cli.local.FormatCommand;
import com.rivanne.cli.local.InitCommand;
import com.rivanne.cli.local.NodeCommand;
import com.rivanne.cli.local.RestartCommand;
import com.rivanne.cli.local.UpCommand;
import com.rivanne.cli.order.BookCommand;
import com.rivanne.cli.order.OrderCommand;
import com.rivanne.cli.order.ReplayCommand;
import com.rivanne.cli.recovery.RecoverCommand;
import com.rivanne.cli.recovery.ReopenCommand;
import com.rivanne.cli.recovery.ReplaceNodeCommand;
import com.rivanne.cli.schedule.ScheduleCommand;
import com.rivanne.cli.security.CredentialCommand;
import com.rivanne.cli.security.RenewCommand;
import com.rivanne.cli.security.RevokeCommand;
import com.rivanne.cli.status.DashboardCommand;
import com.rivanne.cli.status.MetricsTargetsCommand;
import com.rivanne.cli.status.StatusCommand;
import com.rivanne.cli.status.TrustCommand;
import com.rivanne.cli.topology.AddNodeCommand;
import com.rivanne.cli.topology.DrainCommand;
import com.rivanne.cli.topology.MoveCommand;
import com.rivanne.cli.topology.RebalanceCommand;
import com.rivanne.cli.topology.RemoveNodeCommand;
import com.rivanne.cli.verification.CheckCommand;
import com.rivanne.cli.verification.FaultTestCommand;
import com.rivanne.cli.verification.RecordCommand;
import java.util.List;
import picocli.CommandLine.Command;

/** The commands of {@code rivanne}, in the order of its help. */
final class Subcommands {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          UpCommand.class,
          DownCommand.class,
          StatusCommand.class,
          OrderCommand.class,
          ReplayCommand.class,
          BookCommand.class,
          FillsCommand.class,
          TradeCommand.class,
          NetsCommand.class,
          StatementCommand.class,
          DayListCommand.class,
          AuditCommand.class,
          InstrumentCommand.class,
          AuctionCommands.class,
          ScheduleCommand.class,
          FirmCommand.class,
          ControlsCommand.class,
          DeployCommand.class,
          BundleCommand.class,
          InitCommand.class,
          FormatCommand.class,
          NodeCommand.class,
          RestartCommand.class,
          AddNodeCommand.class,
          RebalanceCommand.class,
          MoveCommand.class,
          DrainCommand.class,
          RemoveNodeCommand.class,
          TrustCommand.class,
          ReplaceNodeCommand.class,
          RecoverCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ReopenCommand.class,
          CredentialCommand.class,
          RevokeCommand.class,
          RenewCommand.class,
          DashboardCommand.class,
          MetricsTargetsCommand.class,
          LoadCommand.class,
          JoinLoadCommand.class,
          FaultTestCommand.class,
          RecordCommand.class,
          CheckCommand.class);

  private Subcommands() {}

  /**
   * Returns the command that the first argument names, or else all. Building the parsers of all
   * would take a large part of a short command's time.
   */
  static List<Class<?>> selectCommands(String... arguments) {
    for (Class<?> command : COMMANDS) {
      if (arguments.length > 0
          && command.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(command);
      }
    }
    return COMMANDS;
  }
}
