package com.rivanne.cli.history;

import com.rivanne.audit.AuditReport;
import com.rivanne.audit.Finding;
import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.console.ExitCode;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rivanne audit}. */
@Command(
    name = "audit",
    description = "Recompute every settled epoch from the fills, and compare all replicas.")
public final class AuditCommand extends ClusterCommand {
  @Mixin FormatOption format = new FormatOption();
  @Mixin ReadTimeoutOption timeoutOption = new ReadTimeoutOption();

  @Override
  public Integer call() throws IOException {
    AuditReport report;
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      report = AuditRunner.runAudit(connection.getSession(), timeoutOption.timeout);
    }
    printReport(report);
    for (Finding finding : report.findings()) {
      getErr().println(formatFinding(finding));
    }
    return report.isPassed() ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  private void printReport(AuditReport report) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("passed", report.isPassed());
    fields.put("first_epoch", report.firstEpoch());
    fields.put("settled_epoch", report.settledEpoch());
    fields.put("settled_fills", report.settledFillCount());
    fields.put("unsettled_fills", report.unsettledFillCount());
    fields.put("ledger_rows", report.rowCount());
    fields.put("replicas", report.replicaCount());
    fields.put("differences", report.differenceCount());
    fields.put("unchecked", report.uncheckedCount());
    fields.put("settled_busts", report.settledBustCount());
    if (format.getFormat() == OutputFormat.JSON) {
      fields.put("findings", report.findings().stream().map(AuditCommand::formatFinding).toList());
    }
    format.getFormat().printRecord(getOut(), fields);
  }

  private static String formatFinding(Finding finding) {
    return switch (finding.kind()) {
      case DIFFERENCE -> "Difference: " + finding.description();
      case UNCHECKED -> "Not checked: " + finding.description();
    };
  }
}
