package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A block in memory that takes no more events. If it is not packed yet, the first thread that needs
 * its payload packs it. Threads that do so at once get equal bytes.
 *
 * <p>Only the shard's event loop may call {@link #viewPayloads} and {@link #getUnsharedBuffer}. Any
 * thread may read a view.
 */
final class CompleteBlock {
  private volatile @Nullable EventRows rows;
  private volatile @Nullable ByteWriter buffer;
  private volatile byte @Nullable [] payload;
  // Whether a view has the block, which a reader may keep for any time.
  private boolean shared;

  CompleteBlock(byte[] payload) {
    this.payload = payload;
  }

  /** Takes ownership of {@code rows}. */
  CompleteBlock(EventRows rows) {
    this.rows = rows;
  }

  /** Takes ownership of {@code buffer}, which holds the payload. */
  CompleteBlock(ByteWriter buffer) {
    this.buffer = buffer;
  }

  /** Returns a view that packs or copies each of {@code blocks} only when it is read. */
  static List<byte[]> viewPayloads(List<CompleteBlock> blocks) {
    blocks.forEach(block -> block.shared = true);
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

  /** Returns the payload for the log's writer, whose task must end before the buffer is reused. */
  ByteBuffer borrowPayload() {
    ByteWriter packed = buffer;
    return packed == null
        ? ByteBuffer.wrap(getPayload())
        : ByteBuffer.wrap(packed.getArray(), 0, packed.getLength());
  }

  /** Returns the block's buffer, or null if it has none or if a view might still read it. */
  @Nullable ByteWriter getUnsharedBuffer() {
    return shared ? null : buffer;
  }

  long estimateHeapBytes() {
    EventRows unpackedRows = rows;
    if (unpackedRows != null) {
      return unpackedRows.estimateHeapBytes();
    }
    ByteWriter packed = buffer;
    return packed == null ? Objects.requireNonNull(payload).length : packed.getArray().length;
  }

  private byte[] getPayload() {
    EventRows unpackedRows = rows;
    if (unpackedRows != null) {
      payload = BlockPacker.packBlock(unpackedRows);
      rows = null;
    }
    ByteWriter packed = buffer;
    if (packed != null) {
      payload = packed.toByteArray();
      buffer = null;
    }
    return Objects.requireNonNull(payload);
  }
}
