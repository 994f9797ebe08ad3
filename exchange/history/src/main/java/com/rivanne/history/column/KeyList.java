package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;
import java.util.function.Predicate;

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

  private static final int MAX_PART_COUNT = 2;
  // A text's location has the sign bit, the index of the key with its prefix, its column of
  // suffixes, its offset there, and its value. It is below every word of IdWords.
  private static final long MAX_TEXT_LOCATION = Long.MIN_VALUE / 2;
  private static final int OFFSET_SHIFT = 2 * LENGTH_BITS;
  private static final int COLUMN_SHIFT = 32;
  private static final int PREFIX_INDEX_SHIFT = 40;
  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
  private static final int LENGTHS_MASK = (1 << OFFSET_SHIFT) - 1;

  private final IdWords words = new IdWords();
  private final WordReader firsts = new WordReader();
  private final WordReader highBits = new WordReader();
  private final WordReader repeats = new WordReader();
  // For each part, those of the firsts and then those of the repeats.
  private final SuffixReader[] suffixes = new SuffixReader[2 * MAX_PART_COUNT];
  private final byte[] text = new byte[ClientOrderId.MAX_LENGTH + Long.BYTES];
  private int[] firms = {};
  // A word of words, or the location of a text that has not been loaded.
  private long[] ids = {};
  // For each first, the number of repeats between it and the previous one.
  private int[] skipCounts = {};
  private int count;
  private long baseNumber;
  private int partCount;

  public KeyList() {
    Arrays.setAll(suffixes, _ -> new SuffixReader());
  }

  public int getCount() {
    return count;
  }

  public int getFirm(int index) {
    return firms[index];
  }

  public void loadId(int index, ClientOrderId target) {
    words.loadId(ids[index] < MAX_TEXT_LOCATION ? storeText(index) : ids[index], target);
  }

  public void clear() {
    count = 0;
    partCount = 0;
    words.clear();
  }

  /**
   * Consumes one part of {@code source}, and appends its keys. A text is decoded only when it is
   * loaded, so the array of {@code source} must not change until then.
   */
  public void readPart(ByteReader source) {
    readColumns(source);
    decodeKeys();
    partCount++;
  }

  /**
   * Consumes the first part of {@code source}, and tests the IDs of {@code firm} in {@code id}. It
   * stores no keys, and so is several times as fast as {@link #readPart}.
   */
  public boolean containsId(
      ByteReader source, int firm, Predicate<ClientOrderId> condition, ClientOrderId id) {
    clear();
    readColumns(source);
    SuffixReader firstSuffixes = suffixes[0];
    SuffixReader repeatSuffixes = suffixes[1];
    int repeatCount = 0;
    int precedingFirstCount = 0;
    for (int ordinal = findFirst(firm, 0); ordinal < firsts.getCount(); ) {
      long first = firsts.getWord(ordinal);
      long number = 0;
      if ((first & TEXT_FLAG) == 0) {
        number = baseNumber + WordPacker.decodeSigned(readValue(first));
        id.setNumber(number);
      } else {
        firstSuffixes.overwriteText(first >>> VALUE_SHIFT);
        repeatSuffixes.copyText(firstSuffixes);
        firstSuffixes.loadText(id);
      }
      if (condition.test(id)) {
        return true;
      }
      // A repeat refers to its firm's latest key, so those before the next first form one chain.
      int latestIndex = -1;
      int nextOrdinal = findFirst(firm, ordinal + 1);
      for (; repeatCount < repeats.getCount(); repeatCount++) {
        long repeat = repeats.getWord(repeatCount);
        if (precedingFirstCount + (char) repeat > nextOrdinal) {
          break;
        }
        precedingFirstCount += (char) repeat;
        if (latestIndex < 0 && precedingFirstCount > ordinal) {
          latestIndex = ordinal + repeatCount;
        }
        int index = precedingFirstCount + repeatCount;
        long value = repeat >>> VALUE_SHIFT;
        if (index - (char) (repeat >>> INDEX_BITS) != latestIndex) {
          repeatSuffixes.skipText((repeat & TEXT_FLAG) == 0 ? 0 : value);
          continue;
        }
        latestIndex = index;
        if ((repeat & TEXT_FLAG) == 0) {
          number += WordPacker.decodeSigned(value);
          id.setNumber(number);
        } else {
          repeatSuffixes.overwriteText(value);
          repeatSuffixes.loadText(id);
        }
        if (condition.test(id)) {
          return true;
        }
      }
      ordinal = nextOrdinal;
    }
    return false;
  }

  /**
   * Returns the first index from {@code start} on with an ID of {@code firm} that satisfies {@code
   * condition}, or -1. Overwrites {@code id}.
   */
  public int findKey(int start, int firm, Predicate<ClientOrderId> condition, ClientOrderId id) {
    for (int index = start; index < count; index++) {
      if (firms[index] == firm) {
        loadId(index, id);
        if (condition.test(id)) {
          return index;
        }
      }
    }
    return -1;
  }

  /** Returns the ordinal of the firm's next first, or their count. Consumes the other firms'. */
  private int findFirst(int firm, int start) {
    int ordinal = start;
    long wideFlagSum = 0;
    for (; ordinal < firsts.getCount() && (int) firsts.getWord(ordinal) != firm; ordinal++) {
      long first = firsts.getWord(ordinal);
      wideFlagSum += first & WIDE_FLAG;
      if ((first & TEXT_FLAG) != 0) {
        suffixes[0].overwriteText(first >>> VALUE_SHIFT);
      }
    }
    highBits.skipWords((int) (wideFlagSum / WIDE_FLAG));
    return ordinal;
  }

  private long readValue(long first) {
    long value = first >>> VALUE_SHIFT;
    return (first & WIDE_FLAG) == 0 ? value : value | (highBits.readWord() << WIDE_LOW_BITS);
  }

  private void readColumns(ByteReader source) {
    baseNumber = source.readVarLong();
    firsts.readColumn(source);
    highBits.readColumn(source);
    suffixes[2 * partCount].openColumn(source);
    repeats.readColumn(source);
    suffixes[2 * partCount + 1].openColumn(source);
  }

  private void decodeKeys() {
    int index = count;
    count += firsts.getCount() + repeats.getCount();
    if (ids.length < count) {
      firms = Arrays.copyOf(firms, count + count / 2);
      ids = Arrays.copyOf(ids, firms.length);
    }
    decodeFirsts(index);
    decodeRepeats(index);
  }

  /** Neither this loop nor that of the firsts branches on the kind of an ID. */
  private void decodeRepeats(int start) {
    int[] keyFirms = firms;
    long[] keyIds = ids;
    long location = createLocation(2 * partCount + 1);
    int index = start;
    for (int ordinal = 0; ordinal < repeats.getCount(); ordinal++, index++) {
      long repeat = repeats.getWord(ordinal);
      index += (char) repeat;
      int earlierIndex = index - (char) (repeat >>> INDEX_BITS);
      long value = repeat >>> VALUE_SHIFT;
      long textMask = getFlagMask(repeat, TEXT_FLAG);
      long number = keyIds[earlierIndex] + WordPacker.decodeSigned(value);
      long textId = location | ((long) earlierIndex << PREFIX_INDEX_SHIFT) | (value & LENGTHS_MASK);
      keyFirms[index] = keyFirms[earlierIndex];
      keyIds[index] = number ^ ((number ^ textId) & textMask);
      location += (value & LENGTH_MASK & textMask) << OFFSET_SHIFT;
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
    int[] keyFirms = firms;
    long[] keyIds = ids;
    long location = createLocation(2 * partCount);
    long previousTextIndex = 0;
    int wideCount = 0;
    int index = start;
    for (int ordinal = 0; ordinal < firstCount; ordinal++, index++) {
      index += skips[ordinal];
      long first = firsts.getWord(ordinal);
      long value = first >>> VALUE_SHIFT;
      long textMask = getFlagMask(first, TEXT_FLAG);
      long wideMask = getFlagMask(first, WIDE_FLAG);
      long difference = value | ((highBits.getWord(wideCount) << WIDE_LOW_BITS) & wideMask);
      long number = baseNumber + WordPacker.decodeSigned(difference);
      long textId = location | (previousTextIndex << PREFIX_INDEX_SHIFT) | (value & LENGTHS_MASK);
      keyFirms[index] = (int) first;
      keyIds[index] = number ^ ((number ^ textId) & textMask);
      wideCount -= (int) wideMask;
      location += (value & LENGTH_MASK & textMask) << OFFSET_SHIFT;
      previousTextIndex ^= (previousTextIndex ^ index) & textMask;
    }
  }

  private static long createLocation(int column) {
    return Long.MIN_VALUE | ((long) column << COLUMN_SHIFT);
  }

  /** Returns all ones if {@code word} has the single bit {@code flag}, and otherwise 0. */
  private static long getFlagMask(long word, long flag) {
    return (word << Long.numberOfLeadingZeros(flag)) >> (Long.SIZE - 1);
  }

  /** Assembles a text from its end, through the keys with its prefix, and returns its word. */
  private long storeText(int index) {
    long id = ids[index];
    int length = getPrefixLength(id) + ((int) id & LENGTH_MASK);
    int missingLength = length;
    while (missingLength > 0 && id < MAX_TEXT_LOCATION) {
      int prefixLength = getPrefixLength(id);
      if (prefixLength < missingLength) {
        suffixes[(byte) (id >>> COLUMN_SHIFT)].copyCharacters(
            (int) id >>> OFFSET_SHIFT, text, prefixLength, missingLength - prefixLength);
        missingLength = prefixLength;
      }
      id = ids[(char) (id >>> PREFIX_INDEX_SHIFT)];
    }
    long prefixWord = missingLength == 0 ? IdWords.EMPTY : id;
    ids[index] =
        words.storeText(prefixWord, missingLength, text, missingLength, length - missingLength);
    return ids[index];
  }

  private static int getPrefixLength(long location) {
    return (int) (location >>> LENGTH_BITS) & LENGTH_MASK;
  }
}
