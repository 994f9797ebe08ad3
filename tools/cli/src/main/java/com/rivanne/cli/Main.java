package com.rivanne.cli;

import com.rivanne.cli.common.ClusterOption;
import com.rivanne.console.output.StandardOutput;
import com.rivanne.orchestration.TlsPreloader;
import java.io.PrintWriter;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code rivanne} command. */
@Command(
    name = "rivanne",
    description = "Matching and settlement backend of an exchange.",
    versionProvider = VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {"0:success", "1:failure", "2:bad usage or input"})
public final class Main {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help and exit.")
  boolean helpRequested;

  @Option(
      names = "--version",
      versionHelp = true,
      description = "Show the release and the cluster versions that it can run, and exit.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    TlsPreloader.preloadCurve();
    var err = new PrintWriter(System.err, true, System.err.charset());
    System.exit(runCommand(StandardOutput.openWriter(), err, arguments));
  }

  /** Runs one command with data going to {@code out}, and returns its exit code. */
  public static int runCommand(PrintWriter out, PrintWriter err, String... arguments) {
    ErrorReporter reporter = new ErrorReporter(err);
    CommandLine commandLine = new CommandLine(new Main());
    Subcommands.selectCommands(arguments).forEach(commandLine::addSubcommand);
    int exitCode =
        commandLine
            .setOut(out)
            .setErr(err)
            .setCaseInsensitiveEnumValuesAllowed(true)
            // A client order ID may start with '@'.
            .setExpandAtFiles(false)
            .setUsageHelpWidth(100)
            .setParameterExceptionHandler((exception, _) -> reporter.reportUsageError(exception))
            .setExecutionExceptionHandler((exception, _, _) -> reporter.reportFailure(exception))
            .execute(arguments);
    try {
      out.flush();
      return exitCode;
    } catch (StandardOutput.WriteException exception) {
      return reporter.reportFailure(exception);
    } finally {
      err.flush();
    }
  }
}
