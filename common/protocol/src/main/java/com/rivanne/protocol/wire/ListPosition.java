package com.rivanne.protocol.wire;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Where the listing of a firm's live orders on one shard continues. The leader first scans its
 * orders in pages while they change, and then sends the changes since the first page. Applying all
 * pages in order gives the orders at {@code throughSequence}.
 *
 * @param term identifies the scan; if an answer has another, the earlier pages are void
 * @param scanIndex where the scan continues, or {@link #SCANNED}
 * @param afterSequence the report sequence after which changes are still to be sent
 */
public record ListPosition(
    int shard, long term, int scanIndex, long afterSequence, long throughSequence) {
  public static final int SCANNED = -1;

  public static ListPosition startOf(int shard) {
    return new ListPosition(shard, 0, 0, 0, 0);
  }

  /** {@code listShard} is the shard plus 1, or 0 if the message has no position. */
  static @Nullable ListPosition fromWire(
      int listShard, long term, int scanIndex, long afterSequence, long throughSequence) {
    return listShard <= 0
        ? null
        : new ListPosition(listShard - 1, term, scanIndex, afterSequence, throughSequence);
  }

  public static @Nullable ListPosition readNullable(ByteReader reader) {
    return reader.readBoolean()
        ? new ListPosition(
            reader.readVarInt(),
            reader.readLong(),
            reader.readInt(),
            reader.readLong(),
            reader.readLong())
        : null;
  }

  public static void writeNullable(ByteWriter writer, @Nullable ListPosition position) {
    writer.writeBoolean(position != null);
    if (position != null) {
      writer.writeVarInt(position.shard);
      writer.writeLong(position.term);
      writer.writeInt(position.scanIndex);
      writer.writeLong(position.afterSequence);
      writer.writeLong(position.throughSequence);
    }
  }

  public boolean isComplete() {
    return scanIndex == SCANNED && afterSequence >= throughSequence;
  }
}
