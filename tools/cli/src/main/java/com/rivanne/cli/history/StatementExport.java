package com.rivanne.cli.history;

import com.rivanne.codec.Sha256;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.console.InputException;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.statement.ControlTotals;
import com.rivanne.operator.statement.Statement;
import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Writes a statement as CSV files. The control file comes last, so it marks a complete export. */
final class StatementExport {
  private static final String[] CONTROL_COLUMNS = {
    "firm",
    "from_epoch",
    "to_epoch",
    "statement_rows",
    "fill_rows",
    "bought_quantity",
    "sold_quantity",
    "cash_paid",
    "cash_received",
    "statement_sha256",
    "fills_sha256"
  };

  private final StatementPrinter printer;
  private final Path directory;
  private final OutputFormat format;

  StatementExport(StatementPrinter printer, Path directory, OutputFormat format) {
    this.printer = printer;
    this.directory = directory.toAbsolutePath();
    this.format = format;
  }

  /** Returns the format of an export's files for the value of {@code --format}. */
  static OutputFormat selectFormat(OutputFormat requestedFormat) {
    if (requestedFormat == OutputFormat.JSON) {
      throw new InputException("--output-directory writes CSV, so --format cannot be json");
    }
    return requestedFormat == OutputFormat.TABLE ? OutputFormat.SPREADSHEET : requestedFormat;
  }

  /** Returns the row of the control file. */
  List<Object> writeFiles(Statement statement) throws IOException {
    DurableFiles.createDirectories(directory);
    if (FileStatus.exists(directory.resolve("control.csv"))) {
      throw new InputException("--output-directory " + directory + " already holds an export");
    }
    Path linesFile = directory.resolve("statement.csv");
    Path fillsFile = directory.resolve("fills.csv");
    writeFile(linesFile, out -> printer.printLines(statement, format, out));
    AtomicReference<ControlTotals> totalsReference = new AtomicReference<>();
    writeFile(fillsFile, out -> totalsReference.set(printer.printFills(statement, format, out)));
    ControlTotals totals = Objects.requireNonNull(totalsReference.get());
    List<Object> controlRow =
        List.of(
            statement.firm(),
            statement.range().firstEpoch(),
            statement.range().lastEpoch(),
            statement.lines().size(),
            totals.legCount(),
            totals.boughtQuantity(),
            totals.soldQuantity(),
            totals.cashPaid(),
            totals.cashReceived(),
            computeSha256(linesFile),
            computeSha256(fillsFile));
    writeControlFile(directory, List.of(controlRow));
    return controlRow;
  }

  /** Always writes plain CSV, because programs compare the digests. */
  static void writeControlFile(Path directory, Collection<List<Object>> controlRows)
      throws IOException {
    writeFile(
        directory.resolve("control.csv"),
        out -> {
          try (RowWriter rows = OutputFormat.CSV.openRowWriter(out, CONTROL_COLUMNS)) {
            controlRows.forEach(row -> rows.writeRow(row.toArray()));
          }
        });
  }

  private static String computeSha256(Path file) throws IOException {
    MessageDigest digest = Sha256.createDigest();
    Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return HexFormat.of().formatHex(digest.digest());
  }

  private static void writeFile(Path file, Consumer<PrintWriter> content) throws IOException {
    DurableFiles.writeFile(
        file,
        output -> {
          var out = new PrintWriter(output, false, StandardCharsets.UTF_8);
          content.accept(out);
          if (out.checkError()) {
            throw new IOException("cannot write " + file);
          }
        });
  }
}
