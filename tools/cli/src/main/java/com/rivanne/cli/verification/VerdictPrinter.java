package com.rivanne.cli.verification;

import com.rivanne.console.output.JsonOutput;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.verification.check.Verdict;
import java.io.PrintWriter;

/** Prints one row for each promise to {@code out}, and examples of violations to {@code err}. */
record VerdictPrinter(OutputFormat format, PrintWriter out, PrintWriter err) {
  /** In JSON format, prints {@code document}, which contains the verdict, instead of the rows. */
  void printVerdict(Verdict verdict, Object document) {
    for (Verdict.PromiseResult result : verdict.promises()) {
      result.examples().forEach(example -> err.println(result.promise() + " violated: " + example));
    }
    if (format == OutputFormat.JSON) {
      JsonOutput.printDocument(out, document);
      out.flush();
      return;
    }
    try (RowWriter rows = format.openRowWriter(out, "promise", "checks", "violations")) {
      for (Verdict.PromiseResult result : verdict.promises()) {
        rows.writeRow(result.promise().name(), result.checkCount(), result.violationCount());
      }
    }
  }
}
