package com.rivanne.settlement;

import com.rivanne.cluster.ledger.Int128;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a chunk in the ledger's log and epoch store, which takes half the bytes of {@link
 * NetsWriter}'s. Hashes and pages use the unpacked rows. {@link RowPacker} writes it. Every field
 * but the marker is a {@linkplain GolombWriter Golomb code}:
 *
 * <pre>
 * chunk    = 0:byte shardCount-1 slotCount-1 classCount (cashOrder keyOrder changeOrder)*
 *            firmOrder firmCount group*
 * group    = firmGap positionCount cash position*
 * position = keyGap change:zigzag
 * </pre>
 *
 * <p>A gap is the distance from the previous value, less one. An instrument's key is {@code id %
 * shardCount * slotCount + id / shardCount}. With the default placement, a firm's keys therefore
 * ascend in small steps; with another, gaps wrap around at {@code shardCount * slotCount}. Cash is
 * twice its zigzag value, plus one if it is counted in cents. A group's class, which selects the
 * orders of its codes, is the bit length of its position count.
 *
 * <p>No firm is 0, so a chunk that starts with another byte has unpacked rows. Cluster versions
 * before 5 wrote only those, and later ones write them for sums of about 64 bits or more.
 */
public final class PackedRows {
  static final int MARKER = 0;
  static final int UNITS_PER_CENT = 100;
  static final int HEADER_ORDER = 3;
  static final int POSITION_COUNT_ORDER = 1;
  static final int CLASS_COUNT = 18;
  static final int MAX_ORDER = 40;

  private static final int MAX_COUNT = 1 << (CLASS_COUNT - 1);
  private static final int MAX_SHARD_COUNT = 1 << 12;

  private final GolombReader codes;
  private final int chunkBytes;
  private final int shardCount;
  private final int slotCount;
  private final int[] cashOrders = new int[CLASS_COUNT];
  private final int[] keyOrders = new int[CLASS_COUNT];
  private final int[] changeOrders = new int[CLASS_COUNT];
  private final ByteWriter positions = new ByteWriter();

  private PackedRows(byte[] chunk) {
    codes = new GolombReader(chunk);
    chunkBytes = chunk.length;
    codes.readBits(Byte.SIZE);
    shardCount = 1 + codes.readCodeBelow(HEADER_ORDER, MAX_SHARD_COUNT);
    slotCount = 1 + codes.readCodeBelow(HEADER_ORDER, MAX_COUNT);
    int classCount = codes.readCodeBelow(HEADER_ORDER, CLASS_COUNT + 1);
    for (int sizeClass = 0; sizeClass < classCount; sizeClass++) {
      cashOrders[sizeClass] = readOrder();
      keyOrders[sizeClass] = readOrder();
      changeOrders[sizeClass] = readOrder();
    }
  }

  /** Returns the rows of {@code chunk} in the encoding of {@link NetsWriter}. */
  public static byte[] unpackRows(byte[] chunk) {
    return unpackRows(chunk, 0, Integer.MAX_VALUE);
  }

  /** As {@link #unpackRows(byte[])}, but may omit firms outside the inclusive range. */
  static byte[] unpackRows(byte[] chunk, int firstFirm, int lastFirm) {
    return isPacked(chunk) ? new PackedRows(chunk).unpackGroups(firstFirm, lastFirm, null) : chunk;
  }

  /** As {@link #unpackRows(byte[])}, and adds the rows to {@code sums}. */
  static byte[] unpackAndSumRows(byte[] chunk, RowSums sums) {
    if (isPacked(chunk)) {
      return new PackedRows(chunk).unpackGroups(0, Integer.MAX_VALUE, sums);
    }
    sums.addRows(chunk);
    return chunk;
  }

  static int getSizeClass(int positionCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(positionCount);
  }

  private int readOrder() {
    return codes.readCodeBelow(HEADER_ORDER, MAX_ORDER + 1);
  }

  private static boolean isPacked(byte[] chunk) {
    return chunk.length > 0 && chunk[0] == MARKER;
  }

  private byte[] unpackGroups(int firstFirm, int lastFirm, @Nullable RowSums sums) {
    ByteWriter rows = new ByteWriter(firstFirm == lastFirm ? 0 : 2 * chunkBytes);
    int firmOrder = readOrder();
    int firm = 0;
    for (long remaining = codes.readCode(HEADER_ORDER); remaining > 0; remaining--) {
      firm += 1 + codes.readCodeBelow(firmOrder, EpochStore.MAX_FIRM - firm);
      if (firm > lastFirm) {
        break;
      }
      int positionCount = codes.readCodeBelow(POSITION_COUNT_ORDER, MAX_COUNT);
      int sizeClass = getSizeClass(positionCount);
      long cashCode = codes.readCode(cashOrders[sizeClass]);
      if (firm < firstFirm) {
        skipPositions(positionCount, keyOrders[sizeClass], changeOrders[sizeClass]);
        continue;
      }
      long cash = Zigzag.decodeValue(cashCode >>> 1) * (1 + (cashCode & 1) * (UNITS_PER_CENT - 1));
      if (sums != null) {
        sums.startFirm(firm);
        sums.addChange(NetsReader.CASH, cash);
      }
      unpackPositions(firm, positionCount, keyOrders[sizeClass], changeOrders[sizeClass], sums);
      NetsWriter.writeGroupHeader(rows, firm, Int128.extendSign(cash), cash, positions.getLength());
      rows.writeBytes(positions);
    }
    return rows.toByteArray();
  }

  private void skipPositions(int positionCount, int keyOrder, int changeOrder) {
    for (int index = 0; index < positionCount; index++) {
      codes.readPair(keyOrder, changeOrder);
    }
  }

  /** One loop does everything, so that the rest overlaps the chain of the codes' lengths. */
  private void unpackPositions(
      int firm, int positionCount, int keyOrder, int changeOrder, @Nullable RowSums sums) {
    int keyCount = shardCount * slotCount;
    int key = -1;
    positions.clear();
    for (int index = 0; index < positionCount; index++) {
      long keyGap = codes.readPair(keyOrder, changeOrder);
      if (keyGap >= keyCount) {
        throw new MalformedDataException(
            "a gap of firm " + firm + " exceeds " + keyCount + " keys");
      }
      key += 1 + (int) keyGap;
      key -= key >= keyCount ? keyCount : 0;
      int shard = key / slotCount;
      int instrumentId = (key - shard * slotCount) * shardCount + shard;
      long zigzagChange = codes.getSecondValue();
      NetsWriter.writeZigzagPosition(positions, instrumentId, zigzagChange);
      if (sums != null) {
        sums.addChange(instrumentId, Zigzag.decodeValue(zigzagChange));
      }
    }
  }
}
