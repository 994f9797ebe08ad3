package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.column.ColumnPacker;
import com.rivanne.history.column.ColumnWriter;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;

/**
 * The extensions of the open block's requests, in event order. They are packed as a column with a
 * mask of each one's fields, and a column for each tag through the highest one present. {@link
 * ExtensionReader} is the inverse. Not thread-safe.
 */
final class ExtensionRows {
  private long[] words = {};
  private int length;

  boolean isEmpty() {
    return length == 0;
  }

  void clear() {
    length = 0;
  }

  void addExtension(OrderRequest request) {
    if (length == words.length) {
      words = Arrays.copyOf(words, 2 * length + ExtensionField.COUNT);
    }
    request.storeExtension(words, length);
    length += ExtensionField.COUNT;
  }

  /** Appends the columns to {@code block}. {@code scratch} is empty before and after. */
  void packColumns(ColumnPacker packer, ColumnWriter scratch, ByteWriter block) {
    int usedTags = 0;
    for (int row = 0; row < length; row += ExtensionField.COUNT) {
      int mask = 0;
      for (int tag = 0; tag < ExtensionField.COUNT; tag++) {
        mask |= words[row + tag] == 0 ? 0 : 1 << tag;
      }
      scratch.addValue(mask);
      usedTags |= mask;
    }
    packer.packColumn(scratch, block);
    scratch.clear();
    for (int tag = 0; usedTags >>> tag != 0; tag++) {
      for (int index = tag; index < length; index += ExtensionField.COUNT) {
        scratch.addValueIf(words[index], words[index] == 0 ? 0 : 1);
      }
      packer.packColumn(scratch, block);
      scratch.clear();
    }
  }
}
