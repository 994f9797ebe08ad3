package com.rivanne.cli.order;

import com.rivanne.client.MassCancel;
import com.rivanne.client.Request;
import com.rivanne.console.InputException;
import com.rivanne.console.input.CsvReader;
import com.rivanne.console.input.IgnoredColumns;
import com.rivanne.orderfields.FieldSource;
import com.rivanne.orderfields.OrderTerm;
import com.rivanne.orderfields.RequestFields;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Side;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** An order file that can be read more than once: first to validate it, and then to send it. */
final class OrderFile {
  // A new field is an optional column, so that existing files stay valid.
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
      RequestFields.NAMES.stream().filter(name -> !REQUIRED_COLUMNS.contains(name)).toList();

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
    try (CsvReader reader = openReader()) {
      var fields = new RowFields(reader);
      while (reader.readRow()) {
        Action action = reader.getEnum("action", Action.class);
        checkRowIsComplete(reader, action);
        if (action == Action.MASS_CANCEL) {
          massCancelConsumer.accept(parseMassCancel(reader, fields));
        } else {
          int firm = parseFirm(reader);
          String instrument = reader.getRequiredText("instrument").strip();
          consumer.accept(RequestFields.parseRequest(firm, action, instrument, fields));
        }
      }
    }
  }

  /**
   * Throws {@link InputException} at the first row with one of {@code symbols} or an unlisted firm.
   */
  void refuseUnlistedReferences(Set<String> symbols, int firstUnlistedFirm) throws IOException {
    try (CsvReader row = openReader()) {
      while (row.readRow()) {
        if (symbols.contains(row.getText("instrument").strip())) {
          throw row.createError("instrument", "is not listed; correct it or run 'instrument add'");
        }
        if (parseFirm(row) >= firstUnlistedFirm) {
          throw row.createError("firm", "is not listed; correct it or run 'firm add'");
        }
      }
    }
  }

  private CsvReader openReader() throws IOException {
    return CsvReader.open(file, sourceName, REQUIRED_COLUMNS, OPTIONAL_COLUMNS, ignoredColumns);
  }

  /** Refuses a last row that would be another request if its last cell had been longer. */
  private static void checkRowIsComplete(CsvReader row, Action action) {
    List.of("firm", "client_order_id", "instrument").forEach(row::checkCellIsComplete);
    if (action == Action.CANCEL || action == Action.REPLACE) {
      row.checkCellIsComplete("original_client_order_id");
    }
    if (action == Action.NEW || action == Action.REPLACE) {
      for (OrderTerm term : OrderTerm.values()) {
        checkTermIsComplete(row, term);
      }
    } else if (action == Action.MASS_CANCEL) {
      checkTermIsComplete(row, OrderTerm.SIDE);
    }
  }

  private static void checkTermIsComplete(CsvReader row, OrderTerm term) {
    // No keyword starts with another of a different meaning, so only an empty one is in doubt.
    boolean isKeyword = term.getValueType().isEnum() || term.getValueType() == Boolean.class;
    if (!isKeyword || !row.hasValue(term.getFieldName())) {
      row.checkCellIsComplete(term.getFieldName());
    }
  }

  private static MassCancel parseMassCancel(CsvReader row, FieldSource fields) {
    for (String column : List.of("price", "quantity", "original_client_order_id")) {
      if (row.hasValue(column)) {
        // Ignoring what looks like a filter would cancel more than its author meant.
        throw row.createError(column, "is not allowed in a mass cancel");
      }
    }
    return MassCancel.forFirm(parseFirm(row), fields.getClientOrderId("client_order_id"))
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

  /** The cells of the current row. */
  private record RowFields(CsvReader row) implements FieldSource {
    @Override
    public boolean hasField(String name) {
      return row.hasValue(name);
    }

    @Override
    public BigDecimal getDecimal(String name) {
      return row.getDecimal(name);
    }

    @Override
    public BigDecimal getCount(String name) {
      return row.getCount(name);
    }

    @Override
    public boolean getFlag(String name) {
      return row.getBoolean(name);
    }

    @Override
    public <E extends Enum<E>> E getEnum(String name, Class<E> type) {
      return row.getEnum(name, type);
    }

    @Override
    public String getClientOrderId(String name) {
      String id = row.getRequiredText(name);
      if (!ClientOrderId.isValid(id)) {
        throw createError(
            name, "is not 1 to " + ClientOrderId.MAX_LENGTH + " printable ASCII characters");
      }
      return id;
    }

    @Override
    public InputException createError(String name, String problem) {
      return row.createError(name, problem);
    }
  }
}
