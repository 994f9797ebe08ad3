package com.rivanne.cli.history;

import com.rivanne.codec.Sha256;
import com.rivanne.console.InputException;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.deployment.DurableFiles;
import com.rivanne.operator.statement.ControlTotals;
import com.rivanne.operator.statement.Statement;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Writes a statement as CSV files. The control file comes last, so it marks a complete export. */
final class StatementExport {
  private final StatementPrinter printer;
  private final Path directory;
  private final OutputFormat format;

  StatementExport(StatementPrinter printer, Path directory, OutputFormat requestedFormat) {
    if (requestedFormat == OutputFormat.JSON) {
      throw new InputException("--output-directory writes CSV, so --format cannot be json");
    }
    this.printer = printer;
    this.directory = directory.toAbsolutePath();
    format = requestedFormat == OutputFormat.TABLE ? OutputFormat.SPREADSHEET : requestedFormat;
  }

  void writeFiles(Statement statement) throws IOException {
    DurableFiles.createDirectories(directory);
    if (Files.exists(directory.resolve("control.csv"))) {
      throw new InputException("--output-directory " + directory + " already holds an export");
    }
    Map<String, Object> control = new LinkedHashMap<>();
    control.put("firm", statement.firm());
    control.put("from_epoch", statement.range().firstEpoch());
    control.put("to_epoch", statement.range().lastEpoch());
    control.put("statement_rows", statement.lines().size());
    Path linesFile = writeFile("statement.csv", out -> printer.printLines(statement, format, out));
    Path fillsFile =
        writeFile(
            "fills.csv", out -> addTotals(control, printer.printFills(statement, format, out)));
    control.put("statement_sha256", computeSha256(linesFile));
    control.put("fills_sha256", computeSha256(fillsFile));
    // Programs compare the digests, so they get no apostrophe.
    writeFile("control.csv", out -> OutputFormat.CSV.printRecord(out, control));
  }

  private static void addTotals(Map<String, Object> control, ControlTotals totals) {
    control.put("fill_rows", totals.legCount());
    control.put("bought_quantity", totals.boughtQuantity());
    control.put("sold_quantity", totals.soldQuantity());
    control.put("cash_paid", totals.cashPaid());
    control.put("cash_received", totals.cashReceived());
  }

  private static String computeSha256(Path file) throws IOException {
    MessageDigest digest = Sha256.createDigest();
    Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return HexFormat.of().formatHex(digest.digest());
  }

  private Path writeFile(String fileName, Consumer<PrintWriter> content) throws IOException {
    Path file = directory.resolve(fileName);
    Path temporary = directory.resolve(fileName + ".tmp");
    try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(temporary));
        FileChannel channel = FileChannel.open(temporary)) {
      content.accept(out);
      if (out.checkError()) {
        throw new IOException("cannot write " + file);
      }
      channel.force(false);
    }
    DurableFiles.moveFile(temporary, file);
    return file;
  }
}
