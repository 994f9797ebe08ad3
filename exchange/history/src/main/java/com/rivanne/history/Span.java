package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.storage.FileFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Locates the unindexed IDs of consecutive blocks. Immutable.
 *
 * <pre>
 * page   = version:u8 row*
 * row    = counterDifference:signed-varint highestId blocks
 * blocks = (offset + 128)* offset | 127 mask:i64
 * </pre>
 *
 * @param pages the rows by firm modulo their number, which is a power of two
 */
record Span(long firstBlock, List<byte[]> pages) {
  static final int MAX_BLOCK_COUNT = 56;

  private static final int VERSION = 1;
  private static final int HAS_NEXT_OFFSET = 128;
  private static final int MASK_FOLLOWS = 127;

  /** The blocks with a counter's unindexed IDs: bit {@code n} is block {@code firstBlock + n}. */
  record Blocks(long firstBlock, long mask) {}

  /** What a span says about a counter. */
  record Row(Blocks blocks, ClientOrderId highestId) {}

  static int getPage(int counter, int pageCount) {
    return FirmIdTable.getFirm(counter) & (pageCount - 1);
  }

  /** Returns null if the counter has no unindexed ID in the page of {@code reader}. */
  static @Nullable Row findRow(ByteReader reader, int pageCount, long firstBlock, int counter) {
    FileFormat.verifyVersion(SpanLog.NAME, reader.readByte(), VERSION);
    int soughtRank = getRank(counter, pageCount);
    long rank = 0;
    while (reader.hasRemaining()) {
      rank += reader.readSignedVarLong();
      if (rank == soughtRank) {
        ClientOrderId highestId = new ClientOrderId().readFrom(reader);
        return new Row(new Blocks(firstBlock, readBlocks(reader)), highestId);
      }
      ClientOrderId.skipId(reader);
      readBlocks(reader);
    }
    return null;
  }

  /** Numbers the counters of a page densely. */
  private static int getRank(int counter, int pageCount) {
    return 2 * (FirmIdTable.getFirm(counter) >>> Integer.numberOfTrailingZeros(pageCount))
        + FirmIdTable.getKind(counter);
  }

  private static long readBlocks(ByteReader reader) {
    int code = reader.readByte();
    if (code == MASK_FOLLOWS) {
      return reader.readLong();
    }
    long mask = 0;
    for (; code >= HAS_NEXT_OFFSET; code = reader.readByte()) {
      mask |= 1L << (code - HAS_NEXT_OFFSET);
    }
    return mask | (1L << code);
  }

  private static void writeBlocks(ByteWriter writer, long mask) {
    if (Long.bitCount(mask) > Long.BYTES) {
      writer.writeByte(MASK_FOLLOWS);
      writer.writeLong(mask);
      return;
    }
    for (long remaining = mask; remaining != 0; ) {
      int offset = Long.numberOfTrailingZeros(remaining);
      remaining &= remaining - 1;
      writer.writeByte(remaining == 0 ? offset : offset + HAS_NEXT_OFFSET);
    }
  }

  /** Collects the rows of one span, in buffers that the next builder of its thread overwrites. */
  static final class Builder {
    private static final ThreadLocal<List<ByteWriter>> BUFFERS =
        ThreadLocal.withInitial(ArrayList::new);

    private final ByteWriter[] pages;
    private final int[] lastRanks;

    Builder(int pageCount) {
      List<ByteWriter> buffers = BUFFERS.get();
      while (buffers.size() < pageCount) {
        buffers.add(new ByteWriter());
      }
      pages = new ByteWriter[pageCount];
      lastRanks = new int[pageCount];
      for (int page = 0; page < pageCount; page++) {
        pages[page] = buffers.get(page);
        pages[page].clear();
        pages[page].writeByte(VERSION);
      }
    }

    void addCounter(int counter, ClientOrderId highestId, long blockMask) {
      int page = getPage(counter, pages.length);
      int rank = getRank(counter, pages.length);
      ByteWriter writer = pages[page];
      writer.writeSignedVarLong(rank - lastRanks[page]);
      lastRanks[page] = rank;
      highestId.writeTo(writer);
      writeBlocks(writer, blockMask);
    }

    Span build(long firstBlock) {
      return new Span(firstBlock, Arrays.stream(pages).map(ByteWriter::toByteArray).toList());
    }
  }
}
