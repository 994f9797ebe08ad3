package com.rivanne.console.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.rivanne.console.InputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Streams the rows of a CSV file as users and spreadsheets save it: with any common separator,
 * title rows, empty rows, and columns in any order. Any fault in the content is an {@link
 * InputException} that names the line and the column. Not thread-safe.
 */
public final class CsvReader implements AutoCloseable {
  private static final int HEADER_SEARCH_LENGTH = 16_384;

  private final String sourceName;
  private final Reader reader;
  private final CsvHeader header;
  private final CsvRecords records;
  private final Map<String, Integer> indexesByColumn = new HashMap<>();
  private final NumberParser numberParser = new NumberParser();
  private final List<Integer> unknownIndexes;
  private @Nullable InputException ambiguityError;

  private CsvReader(
      String sourceName,
      Reader reader,
      List<String> requiredColumns,
      List<String> optionalColumns,
      IgnoredColumns ignoredColumns)
      throws IOException {
    this.sourceName = sourceName;
    this.reader = reader;
    header = CsvHeader.findHeader(peekText(reader), requiredColumns);
    List<String> missingColumns = header.findMissingColumns(requiredColumns);
    if (!missingColumns.isEmpty()) {
      throw new InputException(
          "%s: line %s, column 1: expected a header row that has the columns %s"
              .formatted(sourceName, header.lineNumber(), String.join(",", missingColumns)));
    }
    records = new CsvRecords(reader, header.separator());
    boolean hasRecord = true;
    while (hasRecord && records.getLineNumber() < header.lineNumber()) {
      hasRecord = readRecord();
    }
    Stream.concat(requiredColumns.stream(), optionalColumns.stream()).forEach(this::mapColumn);
    unknownIndexes = findUnknownIndexes(ignoredColumns);
  }

  /** Opens {@code file}, which is decompressed if its name ends in {@code .gz}. */
  public static CsvReader open(
      Path file,
      List<String> requiredColumns,
      List<String> optionalColumns,
      IgnoredColumns ignoredColumns)
      throws IOException {
    return open(file, file.toString(), requiredColumns, optionalColumns, ignoredColumns);
  }

  /** Opens {@code file}, a copy of the input that the user knows as {@code sourceName}. */
  public static CsvReader open(
      Path file,
      String sourceName,
      List<String> requiredColumns,
      List<String> optionalColumns,
      IgnoredColumns ignoredColumns)
      throws IOException {
    InputStream input = Files.newInputStream(file);
    try {
      boolean compressed = sourceName.toLowerCase(Locale.ROOT).endsWith(".gz");
      Reader reader = decodeText(compressed ? decompressGzip(input) : input);
      return new CsvReader(sourceName, reader, requiredColumns, optionalColumns, ignoredColumns);
    } catch (IOException exception) {
      input.close();
      throw new InputException(
          sourceName + ": cannot be read: " + exception.getMessage(), exception);
    } catch (InputException exception) {
      input.close();
      throw exception;
    }
  }

  /** Moves to the next data row, and returns false at the end of the file. */
  public boolean readRow() {
    while (readRecord()) {
      List<String> cells = records.getCells();
      for (int index = header.cells().size(); index < cells.size(); index++) {
        if (!cells.get(index).isBlank()) {
          throw createError(index, "'" + cells.get(index) + "' is beyond the header's last column");
        }
      }
      if (cells.size() < header.cells().size() && records.isUnterminated()) {
        throw createTruncationError();
      }
      // Concatenated files repeat their header.
      if (!cells.equals(header.cells())) {
        checkUnknownCells(cells);
        return true;
      }
    }
    if (ambiguityError != null && numberParser.isAmbiguous()) {
      throw ambiguityError;
    }
    return false;
  }

  /** Throws if the file ends, without a line ending, in the cell of {@code column}. */
  public void checkCellIsComplete(String column) {
    if (records.isUnterminated() && getIndex(column) == records.getCells().size() - 1) {
      throw createTruncationError();
    }
  }

  /** Returns a cell, or "" if the row or the file lacks it. Only quoted text keeps outer spaces. */
  public String getText(String column) {
    int index = getIndex(column);
    List<String> cells = records.getCells();
    return index >= 0 && index < cells.size() ? cells.get(index) : "";
  }

  public boolean hasValue(String column) {
    return !getText(column).isBlank();
  }

  public String getRequiredText(String column) {
    String text = getText(column);
    if (text.isEmpty()) {
      throw createError(getIndex(column), "a value is required");
    }
    return text;
  }

  public BigDecimal getDecimal(String column) {
    return parseNumber(column, false);
  }

  /** Returns a number from a column of whole numbers. The caller checks that it is whole. */
  public BigDecimal getCount(String column) {
    BigDecimal value = parseNumber(column, true);
    if (value.scale() < 0 && value.precision() > 1) {
      throw createError(column, "may have been rounded by a spreadsheet; write all its digits");
    }
    return value;
  }

  /** Returns the constant that the cell names in any letter case. */
  public <E extends Enum<E>> E getEnum(String column, Class<E> type) {
    String text = getRequiredText(column).strip().replace(' ', '_').replace('-', '_');
    for (E constant : type.getEnumConstants()) {
      if (constant.name().equalsIgnoreCase(text)) {
        return constant;
      }
    }
    String names = Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
    throw createError(column, "is not one of " + names);
  }

  /** Returns a truth value, which is false for an empty cell. */
  public boolean getBoolean(String column) {
    return switch (getText(column).strip().toLowerCase(Locale.ROOT)) {
      case "true", "yes", "y", "1" -> true;
      case "false", "no", "n", "0", "" -> false;
      default -> throw createError(column, "is not true, false or empty");
    };
  }

  /**
   * Returns an error for a cell of the current row. In the message, {@code problem} follows the
   * value.
   */
  public InputException createError(String column, String problem) {
    return createError(getIndex(column), "'" + getText(column) + "' " + problem);
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private InputException createTruncationError() {
    return createError(
        records.getCells().size() - 1,
        "the file ends inside this row, so it may be truncated; if the row is complete, add a line ending");
  }

  /** Unlike the JDK's stream, this one fails on a member with a damaged header. */
  private static InputStream decompressGzip(InputStream input) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(input)
        .setDecompressConcatenated(true)
        .get();
  }

  private static Reader decodeText(InputStream input) throws IOException {
    BOMInputStream bytes =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    String charsetName = Objects.requireNonNullElse(bytes.getBOMCharsetName(), "UTF-8");
    return new BufferedReader(new InputStreamReader(bytes, Charset.forName(charsetName)));
  }

  private static String peekText(Reader reader) throws IOException {
    char[] characters = new char[HEADER_SEARCH_LENGTH];
    reader.mark(characters.length + 1);
    int length = IOUtils.read(reader, characters);
    reader.reset();
    return new String(characters, 0, length);
  }

  private void mapColumn(String column) {
    List<String> names = header.getNormalizedNames();
    String name = CsvHeader.normalizeName(column);
    if (names.indexOf(name) != names.lastIndexOf(name)) {
      throw createError(names.lastIndexOf(name), "the header has this column twice");
    }
    indexesByColumn.put(column, names.indexOf(name));
  }

  private List<Integer> findUnknownIndexes(IgnoredColumns ignoredColumns) {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < header.cells().size(); index++) {
      boolean isNamed = ignoredColumns.namesColumn(index, header.cells().get(index));
      if (indexesByColumn.containsValue(index)) {
        if (isNamed) {
          throw createError(index, "--ignore-column applies only to unknown columns");
        }
      } else if (!isNamed && !ignoredColumns.includesAll()) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  /** A value in an unknown column, such as a stop price, could change the meaning of its row. */
  private void checkUnknownCells(List<String> cells) {
    for (int index : unknownIndexes) {
      if (hasUnknownValue(cells, index)) {
        String names =
            unknownIndexes.stream()
                .filter(other -> hasUnknownValue(cells, other))
                .map(header::formatColumnArgument)
                .collect(Collectors.joining(","));
        throw createError(
            index,
            "'%s' is in an unknown column; if it has no effect on the row, pass --ignore-column %s"
                .formatted(cells.get(index), names));
      }
    }
  }

  private boolean hasUnknownValue(List<String> cells, int index) {
    if (index >= cells.size() || cells.get(index).isBlank()) {
      return false;
    }
    // R and pandas write row numbers into a first column without a name.
    boolean isRowNumber =
        index == 0
            && header.cells().getFirst().isBlank()
            && cells.getFirst().chars().allMatch(Character::isDigit);
    return !isRowNumber;
  }

  private int getIndex(String column) {
    return Objects.requireNonNull(indexesByColumn.get(column), column);
  }

  private boolean readRecord() {
    try {
      return records.readRecord();
    } catch (JsonProcessingException exception) {
      throw createError(records.getCells().size(), exception.getOriginalMessage());
    } catch (IOException exception) {
      throw createError(records.getCells().size(), "cannot be read: " + exception.getMessage());
    }
  }

  private BigDecimal parseNumber(String column, boolean wholeExpected) {
    try {
      BigDecimal value = numberParser.parseNumber(getRequiredText(column).strip(), wholeExpected);
      if (ambiguityError == null && numberParser.isAmbiguous()) {
        ambiguityError =
            createError(
                column, "is ambiguous; write numbers like 1234.5, without thousands separators");
      }
      return value;
    } catch (NumberFormatException exception) {
      throw createError(column, String.valueOf(exception.getMessage()));
    }
  }

  private InputException createError(int columnIndex, String problem) {
    List<String> names = header.cells();
    String name = columnIndex < names.size() ? " (" + names.get(columnIndex) + ")" : "";
    return new InputException(
        "%s: line %s, column %s%s: %s"
            .formatted(sourceName, records.getLineNumber(), columnIndex + 1, name, problem));
  }
}
