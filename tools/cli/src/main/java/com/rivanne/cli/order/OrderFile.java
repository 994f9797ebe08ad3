package com.rivanne.cli.order;

import com.rivanne.client.MassCancel;
import com.rivanne.client.Request;
import com.rivanne.console.InputException;
import com.rivanne.console.input.CsvReader;
import com.rivanne.console.input.IgnoredColumns;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** An order file that can be read more than once: first to validate it, and then to send it. */
final class OrderFile {
  private static final List<String> REQUIRED_COLUMNS =
      List.of(
          "firm",
          "client_order_id",
          "action",
          "instrument",
          "side",
          "type",
          "time_in_force",
          "price",
          "quantity",
          "original_client_order_id");
  private static final List<String> OPTIONAL_COLUMNS =
      List.of("post_only", "self_trade_prevention");

  private final Path file;
  private final String sourceName;
  private final IgnoredColumns ignoredColumns;

  private OrderFile(Path file, String sourceName, IgnoredColumns ignoredColumns) {
    this.ignoredColumns = ignoredColumns;
    this.file = file;
    this.sourceName = sourceName;
  }

  /**
   * Opens {@code source}. A pipe, or {@code -} for standard input, is copied to a temporary file.
   */
  static OrderFile open(Path source, IgnoredColumns ignoredColumns) throws IOException {
    boolean standardInput = source.toString().equals("-");
    if (Files.isDirectory(source)) {
      throw new InputException(source + ": is a directory");
    }
    if (!standardInput && Files.isRegularFile(source)) {
      return new OrderFile(source, source.toString(), ignoredColumns);
    }
    Path copy = Files.createTempFile("rivanne-orders", ".csv");
    copy.toFile().deleteOnExit();
    try (InputStream input = standardInput ? System.in : Files.newInputStream(source);
        OutputStream output = Files.newOutputStream(copy)) {
      input.transferTo(output);
    }
    return new OrderFile(
        copy, standardInput ? "standard input" : source.toString(), ignoredColumns);
  }

  /** Passes each row to its consumer in file order. */
  void readRequests(Consumer<Request> consumer, Consumer<MassCancel> massCancelConsumer)
      throws IOException {
    try (CsvReader reader =
        CsvReader.open(file, sourceName, REQUIRED_COLUMNS, OPTIONAL_COLUMNS, ignoredColumns)) {
      while (reader.readRow()) {
        Action action = reader.getEnum("action", Action.class);
        checkRowIsComplete(reader, action);
        if (action == Action.MASS_CANCEL) {
          massCancelConsumer.accept(parseMassCancel(reader));
        } else {
          consumer.accept(parseRequest(reader, action));
        }
      }
    }
  }

  /** Refuses a last row that would be another request if its last cell had been longer. */
  private static void checkRowIsComplete(CsvReader row, Action action) {
    List.of("firm", "client_order_id", "instrument").forEach(row::checkCellIsComplete);
    if (action == Action.CANCEL || action == Action.REPLACE) {
      row.checkCellIsComplete("original_client_order_id");
    }
    if (action == Action.NEW || action == Action.REPLACE) {
      List.of("price", "quantity").forEach(row::checkCellIsComplete);
      checkKeywordsAreComplete(row, "type", "time_in_force", "post_only", "self_trade_prevention");
    } else if (action == Action.MASS_CANCEL) {
      checkKeywordsAreComplete(row, "side");
    }
  }

  /** No keyword starts with another of a different meaning, so only an empty cell is in doubt. */
  private static void checkKeywordsAreComplete(CsvReader row, String... columns) {
    Stream.of(columns).filter(column -> !row.hasValue(column)).forEach(row::checkCellIsComplete);
  }

  /** Checks only syntax. A number outside the venue's limits is sent, and the venue rejects it. */
  private static Request parseRequest(CsvReader row, Action action) {
    int firm = parseFirm(row);
    String id = parseId(row, "client_order_id");
    String instrument = row.getRequiredText("instrument").strip();
    if (action == Action.CANCEL) {
      return Request.createCancel(firm, id, instrument, parseId(row, "original_client_order_id"));
    }
    if (action == Action.NEW && row.hasValue("original_client_order_id")) {
      // Most likely an unquoted decimal comma has shifted the quantity into this column.
      throw row.createError("original_client_order_id", "is not allowed in a new order");
    }
    Side side = row.getEnum("side", Side.class);
    OrderType type = row.hasValue("type") ? row.getEnum("type", OrderType.class) : OrderType.LIMIT;
    return new Request(
        firm,
        id,
        action,
        instrument,
        side,
        type,
        row.hasValue("time_in_force")
            ? row.getEnum("time_in_force", TimeInForce.class)
            : type.getDefaultTimeInForce(),
        type == OrderType.LIMIT || row.hasValue("price") ? row.getDecimal("price") : null,
        Limits.toExactLong(row.getCount("quantity")),
        action == Action.REPLACE ? parseId(row, "original_client_order_id") : null,
        row.getBoolean("post_only"),
        row.hasValue("self_trade_prevention")
            ? row.getEnum("self_trade_prevention", SelfTradePrevention.class)
            : SelfTradePrevention.NONE);
  }

  private static MassCancel parseMassCancel(CsvReader row) {
    for (String column : List.of("price", "quantity", "original_client_order_id")) {
      if (row.hasValue(column)) {
        // Ignoring what looks like a filter would cancel more than its author meant.
        throw row.createError(column, "is not allowed in a mass cancel");
      }
    }
    return MassCancel.forFirm(parseFirm(row), parseId(row, "client_order_id"))
        .withInstrument(row.hasValue("instrument") ? row.getText("instrument").strip() : null)
        .withSide(row.hasValue("side") ? row.getEnum("side", Side.class) : null);
  }

  private static int parseFirm(CsvReader row) {
    try {
      return row.getCount("firm").intValueExact();
    } catch (ArithmeticException _) {
      throw row.createError("firm", "is not a firm number");
    }
  }

  private static String parseId(CsvReader row, String column) {
    String id = row.getRequiredText(column);
    if (!ClientOrderId.isValid(id)) {
      throw row.createError(
          column, "is not 1 to " + ClientOrderId.MAX_LENGTH + " printable ASCII characters");
    }
    return id;
  }
}
