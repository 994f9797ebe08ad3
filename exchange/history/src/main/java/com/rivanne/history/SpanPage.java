package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.history.column.PrefixCodec;
import com.rivanne.history.column.WordPacker;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.storage.FileFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes and searches one page of a {@link Span}. Reusable and not thread-safe.
 *
 * <pre>
 * page   = 2 group* | 1 (rankStep:signed-varint highestId blocks)*
 * group  = firstKey:varint byteCount:u16 row*
 * row    = (2 * keyStep + isRelative):varint (number:varint | text) blocks
 * blocks = (offset + 128)* offset | 127 mask:i64
 * </pre>
 *
 * <p>A counter's <em>rank</em> numbers those of a page densely, and its <em>key</em> orders them by
 * kind and then by firm. A row refers to the previous one of its group: a relative number is a
 * zigzag difference, and text has the encoding of {@link PrefixCodec}. A search decodes one group.
 * Cluster versions before 5 write the second form, in which a search reads every row.
 */
final class SpanPage {
  static final int FLAT_VERSION = 1;
  static final int GROUPED_VERSION = 2;

  private static final int ROWS_PER_GROUP = 32;
  private static final int KIND_SHIFT = 20;
  private static final int HAS_NEXT_OFFSET = 128;
  private static final int MASK_FOLLOWS = 127;
  private static final int NO_GROUP = -1;

  private final ByteWriter page = new ByteWriter();
  private final PrefixCodec prefixCodec = new PrefixCodec();
  private final long[] previousText = new long[ClientOrderId.TEXT_WORD_COUNT];
  private int version;
  private int rowCount;
  // A rank in a page of FLAT_VERSION.
  private int previousKey;
  private long previousNumber;
  // Where the open group's rows start.
  private int groupOffset;

  /** Returns null if the page of {@code reader} has no row of {@code rank}. */
  static Span.@Nullable Row findRow(ByteReader reader, int rank, long firstBlock) {
    int version = reader.readByte();
    if (version == FLAT_VERSION) {
      return findFlatRow(reader, rank, firstBlock);
    }
    FileFormat.verifyVersion(SpanLog.NAME, version, GROUPED_VERSION);
    int soughtKey = getKey(rank);
    int groupOffset = NO_GROUP;
    while (reader.hasRemaining()) {
      int offset = reader.getPosition();
      if (reader.readVarInt() > soughtKey) {
        break;
      }
      groupOffset = offset;
      reader.skipBytes(reader.readShort());
    }
    if (groupOffset == NO_GROUP) {
      return null;
    }
    reader.setPosition(groupOffset);
    return findGroupRow(reader, soughtKey, firstBlock);
  }

  /** Discards the rows of the previous page. */
  void startPage(int newVersion) {
    version = newVersion;
    rowCount = 0;
    previousKey = 0;
    page.clear();
    page.writeByte(newVersion);
  }

  /** Rows must come in the order of their keys. */
  void addRow(int rank, ClientOrderId highestId, long blockMask) {
    if (version == FLAT_VERSION) {
      page.writeSignedVarLong((long) rank - previousKey);
      previousKey = rank;
      highestId.writeTo(page);
    } else {
      if (rowCount++ % ROWS_PER_GROUP == 0) {
        startGroup(getKey(rank));
      }
      writeKeyAndId(getKey(rank), highestId);
    }
    writeBlocks(blockMask);
  }

  byte[] finishPage() {
    if (rowCount > 0) {
      finishGroup();
    }
    return page.toByteArray();
  }

  private static int getKey(int rank) {
    return FirmIdTable.getKind(rank) << KIND_SHIFT | rank >>> 1;
  }

  private void startGroup(int firstKey) {
    if (rowCount > 1) {
      finishGroup();
    }
    page.writeVarInt(firstKey);
    page.writeShort(0);
    groupOffset = page.getLength();
    previousKey = firstKey;
    previousNumber = 0;
    Arrays.fill(previousText, 0);
  }

  private void finishGroup() {
    LittleEndian.putShort(
        page.getArray(), groupOffset - Short.BYTES, page.getLength() - groupOffset);
  }

  private void writeKeyAndId(int key, ClientOrderId id) {
    int header = 2 * (key - previousKey);
    previousKey = key;
    if (!id.isNumber()) {
      page.writeVarInt(header);
      prefixCodec.writeId(id, previousText, 0, page);
      id.copyTextWords(previousText, 0);
      return;
    }
    long difference = WordPacker.encodeSigned(id.getNumber() - previousNumber);
    boolean isRelative = difference >= 0 && difference < id.getNumber();
    page.writeVarLongPair(
        header + (isRelative ? 1L : 0L), isRelative ? difference : id.getNumber());
    previousNumber = id.getNumber();
  }

  private static Span.@Nullable Row findGroupRow(
      ByteReader reader, int soughtKey, long firstBlock) {
    int key = reader.readVarInt();
    int byteCount = reader.readShort();
    int endOffset = reader.getPosition() + byteCount;
    ClientOrderId id = new ClientOrderId();
    PrefixCodec codec = new PrefixCodec();
    long[] text = new long[ClientOrderId.TEXT_WORD_COUNT];
    long number = 0;
    while (key <= soughtKey && reader.getPosition() < endOffset) {
      int header = reader.readVarInt();
      key += header >>> 1;
      if (key >>> KIND_SHIFT == FirmIdTable.TEXT) {
        codec.readId(reader, text, 0, id);
        id.copyTextWords(text, 0);
      } else {
        long value = reader.readVarLong();
        number = (header & 1) == 0 ? value : number + WordPacker.decodeSigned(value);
        id.setNumber(number);
      }
      long blockMask = readBlocks(reader);
      if (key == soughtKey) {
        return new Span.Row(new Span.Blocks(firstBlock, blockMask), id);
      }
    }
    return null;
  }

  private static Span.@Nullable Row findFlatRow(
      ByteReader reader, int soughtRank, long firstBlock) {
    long rank = 0;
    while (reader.hasRemaining()) {
      rank += reader.readSignedVarLong();
      if (rank == soughtRank) {
        ClientOrderId highestId = new ClientOrderId().readFrom(reader);
        return new Span.Row(new Span.Blocks(firstBlock, readBlocks(reader)), highestId);
      }
      ClientOrderId.skipId(reader);
      readBlocks(reader);
    }
    return null;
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

  private void writeBlocks(long mask) {
    if (Long.bitCount(mask) > Long.BYTES) {
      page.writeByte(MASK_FOLLOWS);
      page.writeLong(mask);
      return;
    }
    for (long remaining = mask; remaining != 0; ) {
      int offset = Long.numberOfTrailingZeros(remaining);
      remaining &= remaining - 1;
      page.writeByte(remaining == 0 ? offset : offset + HAS_NEXT_OFFSET);
    }
  }
}
