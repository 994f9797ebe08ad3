package com.rivanne.history.column;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;

/**
 * Writes the rows of a snapshot's table as packed columns, in groups that fit the CPU cache. The
 * caller stores the row count. {@link TableReader} is the inverse. Not thread-safe.
 *
 * <pre>
 * table = group*
 * group = column* textLengths:column numbers:column prefixLengths:column byteCount:varint suffixes
 * </pre>
 *
 * <p>A text ID omits the prefix that it shares with the previous one. If a {@link UuidCodec} is
 * shorter, the suffix is its bytes, and the prefix length is its form plus {@link
 * #FIRST_UUID_CODE}.
 */
public final class TableWriter {
  static final int ROWS_PER_GROUP = 1024;
  static final int FIRST_UUID_CODE = ClientOrderId.MAX_LENGTH + 1;

  private final ByteWriter target;
  private final ColumnWriter[] columns;
  private final ColumnWriter textLengths = new ColumnWriter();
  private final ColumnWriter numbers = new ColumnWriter();
  private final ColumnWriter prefixLengths = new ColumnWriter();
  private final ByteWriter suffixes = new ByteWriter();
  private final byte[] previousText = new byte[ClientOrderId.MAX_LENGTH];
  private final ColumnPacker packer = new ColumnPacker();
  private final UuidCodec uuids = new UuidCodec();
  private int groupRowCount;

  public TableWriter(ByteWriter target, int columnCount) {
    this.target = target;
    columns = new ColumnWriter[columnCount];
    Arrays.setAll(columns, _ -> new ColumnWriter());
  }

  public void addValue(int column, long value) {
    columns[column].addValue(value);
  }

  /** Adds a value of a column whose values lie on both sides of zero, with distant outliers. */
  public void addSignedValue(int column, long value) {
    addValue(column, (value << 1) ^ (value >> (Long.SIZE - 1)));
  }

  /** Adds an ID, which must not be empty. */
  public void addId(ClientOrderId id) {
    int length = id.getTextLength();
    textLengths.addValue(length);
    if (id.isNumber()) {
      numbers.addValue(id.getNumber());
      return;
    }
    byte[] text = id.getTextBytes();
    int mismatch = Arrays.mismatch(text, 0, length, previousText, 0, length);
    int prefixLength = mismatch < 0 ? length : mismatch;
    int form = length - prefixLength > UuidCodec.BYTE_COUNT ? uuids.parseId(id) : UuidCodec.NO_FORM;
    if (form == UuidCodec.NO_FORM) {
      prefixLengths.addValue(prefixLength);
      suffixes.writeBytes(text, prefixLength, length - prefixLength);
    } else {
      prefixLengths.addValue((long) FIRST_UUID_CODE + form);
      uuids.writeBytes(suffixes);
    }
    System.arraycopy(text, 0, previousText, 0, length);
  }

  public void finishRow() {
    if (++groupRowCount == ROWS_PER_GROUP) {
      writeGroup();
    }
  }

  /** Call after the last row. */
  public void finishTable() {
    if (groupRowCount > 0) {
      writeGroup();
    }
  }

  private void writeGroup() {
    for (ColumnWriter column : columns) {
      drainColumn(column);
    }
    drainColumn(textLengths);
    drainColumn(numbers);
    drainColumn(prefixLengths);
    target.writeVarInt(suffixes.getLength());
    target.writeBytes(suffixes);
    suffixes.clear();
    groupRowCount = 0;
  }

  private void drainColumn(ColumnWriter column) {
    packer.packColumn(column, target);
    column.clear();
  }
}
