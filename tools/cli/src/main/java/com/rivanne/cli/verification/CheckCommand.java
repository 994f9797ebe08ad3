package com.rivanne.cli.verification;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.verification.check.Checker;
import com.rivanne.verification.check.Verdict;
import com.rivanne.verification.event.InvalidRecordException;
import com.rivanne.verification.event.RecordFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rivanne check}. */
@Command(name = "check", description = "Check a record against every promise; needs no cluster.")
public final class CheckCommand extends ClusterCommand {
  @Parameters(paramLabel = "FILE", description = "A record from 'record' or 'fault-test'.")
  Path file = Path.of("");

  @Mixin FormatOption format = new FormatOption();

  @Override
  public Integer call() throws IOException {
    try {
      Verdict verdict = Checker.checkRecord(RecordFile.readEvents(file));
      new VerdictPrinter(format.getFormat(), getOut(), getErr()).printVerdict(verdict, verdict);
      return verdict.findViolatedPromises().isEmpty() ? ExitCode.SUCCESS : ExitCode.FAILURE;
    } catch (InvalidRecordException exception) {
      throw new InputException(file + ": " + exception.getMessage(), exception);
    }
  }
}
