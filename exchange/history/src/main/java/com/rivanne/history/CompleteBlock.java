package com.rivanne.history;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A block in memory that takes no more events. If it is not packed yet, the first thread that needs
 * its payload packs it. Threads that do so at once get equal bytes. Thread-safe.
 */
final class CompleteBlock {
  private volatile @Nullable EventRows rows;
  private volatile byte @Nullable [] payload;

  CompleteBlock(byte[] payload) {
    this.payload = payload;
  }

  /** Takes ownership of {@code rows}. */
  CompleteBlock(EventRows rows) {
    this.rows = rows;
  }

  /** Returns a view that packs each of {@code blocks} only when it is read. */
  static List<byte[]> viewPayloads(List<CompleteBlock> blocks) {
    return new AbstractList<>() {
      @Override
      public byte[] get(int index) {
        return blocks.get(index).getPayload();
      }

      @Override
      public int size() {
        return blocks.size();
      }
    };
  }

  byte[] getPayload() {
    EventRows unpackedRows = rows;
    if (unpackedRows != null) {
      payload = BlockPacker.packBlock(unpackedRows);
      rows = null;
    }
    return Objects.requireNonNull(payload);
  }
}
