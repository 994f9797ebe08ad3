package com.rivanne.settlement;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.codec.Varints;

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
  private final byte[] chunk;
  private final InstrumentKeys keys;
  private final int[] cashOrders = new int[CLASS_COUNT];
  private final int[] keyOrders = new int[CLASS_COUNT];
  private final int[] changeOrders = new int[CLASS_COUNT];
  private final ByteWriter rows;
  // That of the current group's latest position.
  private int key;

  private PackedRows(byte[] chunk, ByteWriter rows, InstrumentKeys keys) {
    this.keys = keys;
    this.chunk = chunk;
    this.rows = rows;
    codes = new GolombReader(chunk);
    codes.readBits(Byte.SIZE);
    int shardCount = 1 + codes.readCodeBelow(HEADER_ORDER, MAX_SHARD_COUNT);
    int slotCount = 1 + codes.readCodeBelow(HEADER_ORDER, MAX_COUNT);
    keys.setCounts(shardCount, slotCount);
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
    if (!isPacked(chunk)) {
      return chunk;
    }
    ByteWriter rows = new ByteWriter(firstFirm == lastFirm ? 0 : 2 * chunk.length);
    return new PackedRows(chunk, rows, new InstrumentKeys())
        .unpackGroups(firstFirm, lastFirm, new RowSums());
  }

  /**
   * As {@link #unpackRows(byte[])}, and adds the rows to {@code sums}. It reuses the other
   * arguments.
   */
  static byte[] unpackAndSumRows(
      byte[] chunk, RowSums sums, ByteWriter buffer, InstrumentKeys keys) {
    if (isPacked(chunk)) {
      buffer.clear();
      return new PackedRows(chunk, buffer, keys).unpackGroups(0, Integer.MAX_VALUE, sums);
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

  private byte[] unpackGroups(int firstFirm, int lastFirm, RowSums sums) {
    int firmOrder = readOrder();
    int firm = 0;
    for (long remaining = codes.readCode(HEADER_ORDER); remaining > 0; remaining--) {
      long firmGap = codes.readPair(firmOrder, POSITION_COUNT_ORDER);
      if (firmGap >= EpochStore.MAX_FIRM - firm || codes.getSecondValue() >= MAX_COUNT) {
        throw new MalformedDataException("the group after firm " + firm + " exceeds a limit");
      }
      firm += 1 + (int) firmGap;
      if (firm > lastFirm) {
        break;
      }
      int positionCount = (int) codes.getSecondValue();
      int sizeClass = getSizeClass(positionCount);
      long cashCode = codes.readCode(cashOrders[sizeClass]);
      if (firm < firstFirm) {
        skipPositions(positionCount, keyOrders[sizeClass], changeOrders[sizeClass]);
        continue;
      }
      long cash = Zigzag.decodeValue(cashCode >>> 1) * (1 + (cashCode & 1) * (UNITS_PER_CENT - 1));
      sums.startFirm(firm);
      sums.addChange(NetsReader.CASH, cash);
      int positionsOffset = NetsWriter.startGroup(rows, firm, cash);
      unpackPositions(positionCount, keyOrders[sizeClass], changeOrders[sizeClass], sums);
      NetsWriter.finishGroup(rows, positionsOffset);
    }
    return rows.toByteArray();
  }

  private void skipPositions(int positionCount, int keyOrder, int changeOrder) {
    for (int index = 0; index < positionCount; index++) {
      codes.readPair(keyOrder, changeOrder);
    }
  }

  private void unpackPositions(int positionCount, int keyOrder, int changeOrder, RowSums sums) {
    keys.expectPositions(positionCount);
    sums.reserveSmallSums(keys.getEntries().length);
    key = -1;
    int remaining = unpackSmallPositions(positionCount, keyOrder, changeOrder, sums);
    while (remaining > 0) {
      long keyGap = codes.readPair(keyOrder, changeOrder);
      if (keyGap >= keys.getKeyCount()) {
        throw new MalformedDataException(
            "a gap of " + keyGap + " exceeds " + keys.getKeyCount() + " keys");
      }
      key = (key + 1 + (int) keyGap) % keys.getKeyCount();
      int instrumentId = keys.computeInstrumentId(key);
      NetsWriter.writeZigzagPosition(rows, instrumentId, codes.getSecondValue());
      sums.addChange(instrumentId, Zigzag.decodeValue(codes.getSecondValue()));
      remaining = unpackSmallPositions(remaining - 1, keyOrder, changeOrder, sums);
    }
  }

  /**
   * Unpacks up to {@code maxCount} positions, and returns how many remain. It stops at a long code,
   * a large change or a key outside the table. So the loop has no call, and keeps its state in
   * registers, which halves its time.
   */
  private int unpackSmallPositions(int maxCount, int keyOrder, int changeOrder, RowSums sums) {
    rows.ensureWritable(maxCount * Long.BYTES);
    byte[] source = chunk;
    byte[] target = rows.getArray();
    long[] entries = keys.getEntries();
    long[] sumWords = sums.getSmallSums();
    long firmWeight = sums.getFirmWeight();
    int bitOffset = codes.getBitOffset();
    int targetOffset = rows.getLength();
    int previousKey = key;
    int remaining = maxCount;
    for (; remaining > 0 && GolombReader.canPeekBits(source, bitOffset); remaining--) {
      long keyBits = GolombReader.peekBits(source, bitOffset);
      int keyBitCount = GolombReader.countCodeBits(keyBits, keyOrder);
      long changeBits = keyBits >>> keyBitCount;
      int bitCount = keyBitCount + GolombReader.countCodeBits(changeBits, changeOrder);
      long nextKey = previousKey + 1 + GolombReader.decodeValue(keyBits, keyOrder);
      long zigzagChange = GolombReader.decodeValue(changeBits, changeOrder);
      if (bitCount > GolombWriter.MAX_CODE_BITS
          || nextKey >= entries.length
          || zigzagChange >= RowSums.SMALL_ZIGZAG_LIMIT) {
        break;
      }
      bitOffset += bitCount;
      previousKey = (int) nextKey;
      long entry = entries[previousKey];
      int changeBytes = Varints.getByteCount(zigzagChange);
      long changeWord = Varints.encodeWord(zigzagChange, changeBytes);
      LittleEndian.putLong(target, targetOffset, InstrumentKeys.prependVarint(entry, changeWord));
      targetOffset += InstrumentKeys.getVarintBytes(entry) + changeBytes;
      RowSums.addSmallChange(
          sumWords,
          InstrumentKeys.getInstrumentId(entry),
          Zigzag.decodeValue(zigzagChange),
          firmWeight);
    }
    key = previousKey;
    codes.setBitOffset(bitOffset);
    rows.reserveBytes(targetOffset - rows.getLength());
    return remaining;
  }
}
