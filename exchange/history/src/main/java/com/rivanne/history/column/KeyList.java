package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.LittleEndian;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;

/**
 * The firms and client order IDs that {@link KeyPacker} packed, in one or more consecutive parts.
 * Reusable and not thread-safe.
 *
 * <pre>
 * part = baseNumber:varint firsts highBits characters repeats characters
 * </pre>
 *
 * <p>A key is a <i>repeat</i> if it refers to an earlier key of its firm, and otherwise a
 * <i>first</i>. A number is stored as its difference from that key's, or from {@code baseNumber}.
 * Text omits the prefix that it shares with that key's, or with that of the part's previous first.
 */
public final class KeyList {
  static final long TEXT_FLAG = 1L << 32;
  static final int VALUE_SHIFT = 34;

  // A first has the firm in its low half. A wide one has most of its difference in highBits.
  static final long WIDE_FLAG = 1L << 33;
  static final int WIDE_LOW_BITS = 12;

  // A repeat has the number of firsts since the previous repeat, and the distance to its key.
  static final int INDEX_BITS = 16;

  // The value of a text has the lengths of its suffix and, above that, its prefix.
  static final int LENGTH_BITS = 6;

  private final IdWords words = new IdWords();
  private final WordReader firsts = new WordReader();
  private final WordReader highBits = new WordReader();
  private final WordReader repeats = new WordReader();
  private final Suffixes firstSuffixes = new Suffixes();
  private final Suffixes repeatSuffixes = new Suffixes();
  private int[] firms = {};
  private long[] ids = {};
  // For each first, the number of repeats between it and the previous one.
  private int[] skipCounts = {};
  private int count;
  private long baseNumber;
  private long previousText;

  public int getCount() {
    return count;
  }

  public int getFirm(int index) {
    return firms[index];
  }

  public void loadId(int index, ClientOrderId target) {
    words.loadId(ids[index], target);
  }

  public void clear() {
    count = 0;
    words.clear();
  }

  /** Consumes one part of {@code source}, and appends its keys. */
  public void readPart(ByteReader source) {
    baseNumber = source.readVarLong();
    previousText = IdWords.EMPTY;
    firsts.readColumn(source);
    highBits.readColumn(source);
    firstSuffixes.readColumn(source);
    repeats.readColumn(source);
    repeatSuffixes.readColumn(source);
    int index = count;
    count += firsts.getCount() + repeats.getCount();
    if (ids.length < count) {
      firms = Arrays.copyOf(firms, count + count / 2);
      ids = Arrays.copyOf(ids, firms.length);
    }
    decodeFirsts(index);
    for (int ordinal = 0; ordinal < repeats.getCount(); ordinal++, index++) {
      long repeat = repeats.getWord(ordinal);
      index += (char) repeat;
      int earlierIndex = index - (char) (repeat >>> INDEX_BITS);
      long value = repeat >>> VALUE_SHIFT;
      firms[index] = firms[earlierIndex];
      ids[index] =
          (repeat & TEXT_FLAG) == 0
              ? ids[earlierIndex] + WordPacker.decodeSigned(value)
              : repeatSuffixes.readText(ids[earlierIndex], value);
    }
  }

  private void decodeFirsts(int start) {
    int firstCount = firsts.getCount();
    if (skipCounts.length <= firstCount) {
      skipCounts = new int[firstCount + firstCount / 2 + 1];
    }
    int[] skips = skipCounts;
    Arrays.fill(skips, 0, firstCount + 1, 0);
    int position = 0;
    for (int ordinal = 0; ordinal < repeats.getCount(); ordinal++) {
      position += (char) repeats.getWord(ordinal);
      skips[position]++;
    }
    int index = start;
    for (int ordinal = 0; ordinal < firstCount; ordinal++, index++) {
      index += skips[ordinal];
      long first = firsts.getWord(ordinal);
      long value = first >>> VALUE_SHIFT;
      if ((first & WIDE_FLAG) != 0) {
        value |= highBits.readWord() << WIDE_LOW_BITS;
      }
      firms[index] = (int) first;
      if ((first & TEXT_FLAG) == 0) {
        ids[index] = baseNumber + WordPacker.decodeSigned(value);
      } else {
        previousText = firstSuffixes.readText(previousText, value);
        ids[index] = previousText;
      }
    }
  }

  /** A column of characters, eight in each word. */
  private final class Suffixes {
    private final WordReader column = new WordReader();
    private byte[] characters = new byte[ClientOrderId.MAX_LENGTH];
    private int offset;

    void readColumn(ByteReader source) {
      column.readColumn(source);
      int capacity = column.getCount() * Long.BYTES + ClientOrderId.MAX_LENGTH;
      if (characters.length < capacity) {
        characters = new byte[capacity + capacity / 2];
      }
      for (int index = 0; index < column.getCount(); index++) {
        LittleEndian.putLong(characters, index * Long.BYTES, column.getWord(index));
      }
      offset = 0;
    }

    long readText(long prefixId, long lengths) {
      int suffixLength = (int) lengths & ((1 << LENGTH_BITS) - 1);
      offset += suffixLength;
      return words.storeText(
          prefixId,
          (int) (lengths >>> LENGTH_BITS),
          characters,
          offset - suffixLength,
          suffixLength);
    }
  }
}
