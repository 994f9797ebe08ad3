package com.rivanne.operator.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rivanne.cluster.ledger.Int128;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.protocol.Prices;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Writes rows of nets as ASCII text, without allocating for a row. Cash has four decimal places,
 * and positions have none. Not thread-safe.
 */
public final class RowFormatter {
  // A sign, 39 digits, a point, and the bytes that a word may overwrite.
  private static final int MAX_AMOUNT_BYTES = 56;
  private static final long EIGHT_DIGIT_LIMIT = 100_000_000;
  private static final long ASCII_ZEROS = 0x3030_3030_3030_3030L;

  private final RowLayout layout;
  private final IntFunction<String> assetNames;
  private final Text suffix;
  private final byte[] rowSeparator;
  // Indexed by the asset plus 1, and filled on first use.
  private Text[] assetCells = {};
  private byte[] prefix = {};
  private long rowCount;

  /** Bytes that are padded to whole words, because a short copy of words needs no call. */
  private record Text(byte[] paddedBytes, int length) {
    static Text of(String text) {
      return new Text(
          Arrays.copyOf(text.getBytes(US_ASCII), text.length() + Long.BYTES), text.length());
    }
  }

  /** {@code assetNames} gets {@link NetsReader#CASH} or an instrument ID. */
  public RowFormatter(RowLayout layout, IntFunction<String> assetNames) {
    this.layout = layout;
    this.assetNames = assetNames;
    suffix = Text.of(layout.suffix());
    rowSeparator = layout.rowSeparator().getBytes(US_ASCII);
  }

  public void startEpoch(long epoch) {
    prefix = layout.prefix().apply(epoch).getBytes(US_ASCII);
    rowCount = 0;
  }

  /** Returns the number of rows since {@link #startEpoch}. */
  long getRowCount() {
    return rowCount;
  }

  /** Writes the rows of the firm to which {@code rows} has just moved. */
  public void writeFirm(NetsReader rows, ByteWriter out) {
    int earlierLength = out.getLength();
    if (rowCount > 0) {
      out.writeBytes(rowSeparator);
    }
    // Later rows copy the text through the firm from the first one.
    int startOffset = out.getLength();
    out.writeBytes(prefix);
    out.ensureWritable(MAX_AMOUNT_BYTES);
    setLength(out, writeDigits(rows.getFirm(), out.getArray(), out.getLength()));
    int startBytes = out.getLength() - startOffset;
    boolean isFirst = true;
    for (; rows.nextRow(); isFirst = false) {
      Text assetCell = getAssetCell(rows.getAsset());
      out.ensureWritable(
          rowSeparator.length + startBytes + assetCell.length + MAX_AMOUNT_BYTES + suffix.length);
      byte[] bytes = out.getArray();
      int offset = out.getLength();
      if (!isFirst) {
        for (byte character : rowSeparator) {
          bytes[offset++] = character;
        }
        offset = copyWords(bytes, startOffset, startBytes, bytes, offset);
      }
      offset = copyWords(assetCell.paddedBytes, 0, assetCell.length, bytes, offset);
      offset = writeChange(rows, bytes, offset);
      setLength(out, copyWords(suffix.paddedBytes, 0, suffix.length, bytes, offset));
      rowCount++;
    }
    if (isFirst) {
      out.truncate(earlierLength);
    }
  }

  private Text getAssetCell(int asset) {
    int index = asset - NetsReader.CASH;
    if (index >= assetCells.length) {
      assetCells = Arrays.copyOf(assetCells, 2 * index + 1);
    }
    if (assetCells[index] == null) {
      assetCells[index] = Text.of(layout.assetCell().apply(assetNames.apply(asset)));
    }
    return assetCells[index];
  }

  private static void setLength(ByteWriter out, int length) {
    out.reserveBytes(length - out.getLength());
  }

  // Each of the following returns the end offset, and may overwrite 7 bytes beyond it.

  private static int copyWords(
      byte[] source, int sourceOffset, int byteCount, byte[] target, int offset) {
    for (int index = 0; index < byteCount; index += Long.BYTES) {
      LittleEndian.putLong(
          target, offset + index, LittleEndian.getLong(source, sourceOffset + index));
    }
    return offset + byteCount;
  }

  private static int writeChange(NetsReader row, byte[] target, int offset) {
    long change = row.getChangeLow();
    boolean isCash = row.getAsset() == NetsReader.CASH;
    if (row.getChangeHigh() != Int128.extendSign(change) || change == Long.MIN_VALUE) {
      String text =
          isCash ? Prices.toDecimal(row.getChange()).toPlainString() : row.getChange().toString();
      return copyWords(Text.of(text).paddedBytes, 0, text.length(), target, offset);
    }
    target[offset] = '-';
    int digitsOffset = offset + (int) (change >>> 63);
    long magnitude = Math.abs(change);
    if (!isCash) {
      return writeDigits(magnitude, target, digitsOffset);
    }
    int pointOffset = writeDigits(magnitude / Prices.UNITS_PER_WHOLE, target, digitsOffset);
    target[pointOffset] = '.';
    return writeLastDigits(
        splitDigits(magnitude % Prices.UNITS_PER_WHOLE),
        Prices.DECIMAL_PLACES,
        target,
        pointOffset + 1);
  }

  private static int writeDigits(long value, byte[] target, int offset) {
    if (value >= EIGHT_DIGIT_LIMIT) {
      int lowOffset = writeDigits(value / EIGHT_DIGIT_LIMIT, target, offset);
      return writeLastDigits(splitDigits(value % EIGHT_DIGIT_LIMIT), Long.BYTES, target, lowOffset);
    }
    long digits = splitDigits(value);
    int leadingZeroCount = Long.numberOfTrailingZeros(digits | Long.MIN_VALUE) / Byte.SIZE;
    return writeLastDigits(digits, Long.BYTES - leadingZeroCount, target, offset);
  }

  private static int writeLastDigits(long digits, int digitCount, byte[] target, int offset) {
    LittleEndian.putLong(
        target, offset, (digits | ASCII_ZEROS) >>> (Byte.SIZE * (Long.BYTES - digitCount)));
    return offset + digitCount;
  }

  /** Returns the eight decimal digits of {@code value}, the most significant in the lowest byte. */
  private static long splitDigits(long value) {
    long quads = value / 10_000 | (value % 10_000) << 32;
    // Each multiplication and shift divides all lanes at once: by 100, and then by 10.
    long hundreds = ((quads * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
    long pairs = hundreds | (quads - 100 * hundreds) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
    return tens | (pairs - 10 * tens) << 8;
  }
}
