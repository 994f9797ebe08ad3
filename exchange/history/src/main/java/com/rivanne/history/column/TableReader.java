package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;

/** Reads the rows that a {@link TableWriter} wrote. Not thread-safe. */
public final class TableReader {
  private final ByteReader source;
  // The caller's columns, the text lengths and the numbers.
  private final ColumnReader[] columns;
  private int textOffset;
  private int groupRowCount = TableWriter.ROWS_PER_GROUP;

  /** {@code source} is positioned after the table once the last row has been started. */
  public TableReader(ByteReader source, int columnCount) {
    this.source = source;
    columns = new ColumnReader[columnCount + 2];
  }

  public void startRow() {
    if (groupRowCount == TableWriter.ROWS_PER_GROUP) {
      Arrays.setAll(columns, _ -> new ColumnReader(source));
      textOffset = source.skipBytes(source.readVarInt());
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
    int textLength = (int) readValue(columns.length - 2);
    if (textLength == 0) {
      return target.setNumber(readValue(columns.length - 1));
    }
    textOffset += textLength;
    return target.setText(source.getArray(), textOffset - textLength, textLength);
  }
}
