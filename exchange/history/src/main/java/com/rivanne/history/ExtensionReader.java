package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.column.ColumnReader;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayList;
import java.util.List;

/** Reads the columns that {@link ExtensionRows} has packed. Not thread-safe. */
final class ExtensionReader {
  // The masks, and then the values of each tag.
  private final List<ColumnReader> columns = new ArrayList<>();

  /** Consumes the rest of {@code block}, which is empty if no request has an extension. */
  void openColumns(ByteReader block) {
    columns.clear();
    while (block.hasRemaining()) {
      columns.add(new ColumnReader(block));
    }
  }

  /** Skips forward to the extension at {@code index}, and adds its fields to {@code request}. */
  void readExtensionAt(int index, OrderRequest request) {
    ColumnReader masks = getColumn(0);
    while (masks.getIndex() <= index) {
      boolean selected = masks.getIndex() == index;
      for (long mask = masks.readValue(); mask != 0; mask &= mask - 1) {
        int tag = Long.numberOfTrailingZeros(mask);
        long value = getColumn(1 + tag).readValue();
        if (selected) {
          request.setExtensionValue(ExtensionField.fromTag(tag), value);
        }
      }
    }
  }

  private ColumnReader getColumn(int index) {
    if (index >= columns.size()) {
      throw new MalformedDataException("block lacks extension column " + index);
    }
    return columns.get(index);
  }
}
