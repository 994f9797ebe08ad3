package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;

/** Reads the rows that a {@link TableWriter} wrote. Not thread-safe. */
public final class TableReader {
  // The columns of IDs follow the caller's.
  private static final int TEXT_LENGTH = 0;
  private static final int NUMBER = 1;
  private static final int PREFIX_LENGTH = 2;
  private static final int ID_COLUMN_COUNT = 3;

  private final ByteReader source;
  private final int firstIdColumn;
  private final ColumnReader[] columns;
  private final byte[] text = new byte[ClientOrderId.MAX_LENGTH];
  private final UuidCodec uuids = new UuidCodec();
  private ByteReader suffixes = new ByteReader();
  private int groupRowCount = TableWriter.ROWS_PER_GROUP;

  /** {@code source} is positioned after the table once the last row has been started. */
  public TableReader(ByteReader source, int columnCount) {
    this.source = source;
    firstIdColumn = columnCount;
    columns = new ColumnReader[columnCount + ID_COLUMN_COUNT];
  }

  public void startRow() {
    if (groupRowCount == TableWriter.ROWS_PER_GROUP) {
      Arrays.setAll(columns, _ -> new ColumnReader(source));
      suffixes = IdColumns.readSuffixes(source);
      groupRowCount = 0;
    }
    groupRowCount++;
  }

  public long readValue(int column) {
    return columns[column].readValue();
  }

  public long readSignedValue(int column) {
    long zigzag = readValue(column);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Copies the next ID to {@code target}, and returns that. */
  public ClientOrderId readId(ClientOrderId target) {
    int textLength = (int) readValue(firstIdColumn + TEXT_LENGTH);
    if (textLength == 0) {
      return target.setNumber(readValue(firstIdColumn + NUMBER));
    }
    long prefixLength = readValue(firstIdColumn + PREFIX_LENGTH);
    long form = prefixLength - TableWriter.FIRST_UUID_CODE;
    if (form >= 0 && form < UuidCodec.FORM_COUNT) {
      uuids.readId((int) form, suffixes, target);
      target.copyTextBytes(text, 0);
      return target;
    }
    if (prefixLength < 0 || prefixLength > textLength || textLength > text.length) {
      throw new MalformedDataException(
          "ID of length " + textLength + " has a prefix of length " + prefixLength);
    }
    suffixes.readBytes(text, (int) prefixLength, textLength - (int) prefixLength);
    return target.setText(text, 0, textLength);
  }
}
