package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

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
 * From version 5 of a block on, it has the characters of a {@link UuidCodec} if those are fewer.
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
  // A UUID has its tag plus this in place of the prefix's length.
  static final int FIRST_UUID_CODE = (1 << LENGTH_BITS) - UuidCodec.TAG_COUNT;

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
  private final UuidCodec uuids = new UuidCodec();
  private final ClientOrderId uuid = new ClientOrderId();
  // The ordinal and the ID of each first of one firm.
  private final LongArrayList firmFirsts = new LongArrayList();
  private final IntArrayList firmIndexes = new IntArrayList();
  private int[] firms = {};
  // A word of words, or the location of a text that has not been loaded.
  private long[] ids = {};
  // For each first, the number of repeats between it and the previous one.
  private int[] skipCounts = {};
  private int count;
  private long baseNumber;
  private int partCount;
  private boolean hasSkippedKeys;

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
    hasSkippedKeys = false;
    words.clear();
  }

  /**
   * Consumes one part of {@code source}, and appends its keys. A text is decoded only when it is
   * loaded, so the array of {@code source} must not change until then.
   */
  public void readPart(ByteReader source) {
    decodeSkippedKeys();
    int start = count;
    readColumns(source);
    decodeKeys(start);
  }

  /**
   * As {@link #clear} and {@link #readPart}, but until the next part is read, only the keys of
   * {@code firm} are valid. Returns their indexes in rising order, in a list that it reuses.
   */
  public IntArrayList readFirmKeys(ByteReader source, int firm) {
    clear();
    readColumns(source);
    hasSkippedKeys = true;
    firmIndexes.clear();
    if (selectFirsts(firm)) {
      selectRepeats(firm);
      return firmIndexes;
    }
    decodeSkippedKeys();
    for (int index = 0; index < count; index++) {
      if (firms[index] == firm) {
        firmIndexes.addInt(index);
      }
    }
    return firmIndexes;
  }

  private void decodeSkippedKeys() {
    if (hasSkippedKeys) {
      hasSkippedKeys = false;
      decodeKeys(0);
    }
  }

  /** Returns false if one of the firm's firsts takes a prefix from another key. */
  private boolean selectFirsts(int firm) {
    firmFirsts.clear();
    long location = createLocation(0);
    int wideCount = 0;
    for (int ordinal = 0; ordinal < firsts.getCount(); ordinal++) {
      long first = firsts.getWord(ordinal);
      if ((int) first == firm) {
        long id = decodeFirst(first, wideCount, location);
        if (id < MAX_TEXT_LOCATION && getPrefixLength(id) > 0 && !isUuid(id)) {
          return false;
        }
        firmFirsts.addLong(ordinal);
        firmFirsts.addLong(id);
      }
      wideCount -= (int) getFlagMask(first, WIDE_FLAG);
      location += getSuffixStep(first);
    }
    return true;
  }

  /** A repeat refers to its firm's latest key, so the firm's keys form one chain. */
  private void selectRepeats(int firm) {
    long location = createLocation(1);
    int precedingFirstCount = 0;
    int latestIndex = -1;
    int position = 0;
    for (int ordinal = 0; ; ordinal++) {
      boolean isEnd = ordinal == repeats.getCount();
      long repeat = repeats.getWord(ordinal);
      precedingFirstCount = isEnd ? firsts.getCount() : precedingFirstCount + (char) repeat;
      for (;
          position < firmFirsts.size() && firmFirsts.getLong(position) < precedingFirstCount;
          position += 2) {
        latestIndex = (int) firmFirsts.getLong(position) + ordinal;
        addFirmKey(latestIndex, firm, firmFirsts.getLong(position + 1));
      }
      if (isEnd) {
        return;
      }
      int index = precedingFirstCount + ordinal;
      if (index - (char) (repeat >>> INDEX_BITS) == latestIndex) {
        addFirmKey(index, firm, decodeRepeat(repeat, latestIndex, location));
        latestIndex = index;
      }
      location += getSuffixStep(repeat);
    }
  }

  private void addFirmKey(int index, int firm, long id) {
    firms[index] = firm;
    ids[index] = id;
    firmIndexes.addInt(index);
  }

  private void readColumns(ByteReader source) {
    baseNumber = source.readVarLong();
    firsts.readColumn(source);
    highBits.readColumn(source);
    suffixes[2 * partCount].openColumn(source);
    repeats.readColumn(source);
    suffixes[2 * partCount + 1].openColumn(source);
    partCount++;
    count += firsts.getCount() + repeats.getCount();
    if (ids.length < count) {
      firms = Arrays.copyOf(firms, count + count / 2);
      ids = Arrays.copyOf(ids, firms.length);
    }
  }

  /** Decodes the last part. No branch depends on the kind of an ID. */
  private void decodeKeys(int start) {
    decodeFirsts(start);
    long location = createLocation(2 * partCount - 1);
    int index = start;
    for (int ordinal = 0; ordinal < repeats.getCount(); ordinal++, index++) {
      long repeat = repeats.getWord(ordinal);
      index += (char) repeat;
      int earlierIndex = index - (char) (repeat >>> INDEX_BITS);
      firms[index] = firms[earlierIndex];
      ids[index] = decodeRepeat(repeat, earlierIndex, location);
      location += getSuffixStep(repeat);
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
    long location = createLocation(2 * partCount - 2);
    long previousTextIndex = 0;
    int wideCount = 0;
    int index = start;
    for (int ordinal = 0; ordinal < firstCount; ordinal++, index++) {
      index += skips[ordinal];
      long first = firsts.getWord(ordinal);
      firms[index] = (int) first;
      ids[index] =
          decodeFirst(first, wideCount, location | (previousTextIndex << PREFIX_INDEX_SHIFT));
      wideCount -= (int) getFlagMask(first, WIDE_FLAG);
      location += getSuffixStep(first);
      previousTextIndex ^= (previousTextIndex ^ index) & getFlagMask(first, TEXT_FLAG);
    }
  }

  private long decodeFirst(long first, int wideCount, long location) {
    long high = (highBits.getWord(wideCount) << WIDE_LOW_BITS) & getFlagMask(first, WIDE_FLAG);
    long number = baseNumber + WordPacker.decodeSigned((first >>> VALUE_SHIFT) | high);
    return selectId(first, number, location);
  }

  private long decodeRepeat(long repeat, int earlierIndex, long location) {
    long number = ids[earlierIndex] + WordPacker.decodeSigned(repeat >>> VALUE_SHIFT);
    return selectId(repeat, number, location | ((long) earlierIndex << PREFIX_INDEX_SHIFT));
  }

  /** Returns {@code location} with the lengths of a text {@code key}, or else {@code number}. */
  private static long selectId(long key, long number, long location) {
    long textId = location | ((key >>> VALUE_SHIFT) & LENGTHS_MASK);
    return number ^ ((number ^ textId) & getFlagMask(key, TEXT_FLAG));
  }

  /** Returns how far {@code key} advances the location of the next text. */
  private static long getSuffixStep(long key) {
    return ((key >>> VALUE_SHIFT) & LENGTH_MASK & getFlagMask(key, TEXT_FLAG)) << OFFSET_SHIFT;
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
    if (isUuid(id)) {
      return storeUuid(index);
    }
    int length = getPrefixLength(id) + ((int) id & LENGTH_MASK);
    int missingLength = length;
    while (missingLength > 0 && id < MAX_TEXT_LOCATION) {
      int prefixLength = getPrefixLength(id);
      if (prefixLength < missingLength) {
        suffixes[(byte) (id >>> COLUMN_SHIFT)].copyCharacters(
            (int) id >>> OFFSET_SHIFT, text, prefixLength, missingLength - prefixLength);
        missingLength = prefixLength;
      }
      int prefixIndex = (char) (id >>> PREFIX_INDEX_SHIFT);
      id =
          missingLength > 0 && isUuid(ids[prefixIndex]) ? storeUuid(prefixIndex) : ids[prefixIndex];
    }
    long prefixWord = missingLength == 0 ? IdWords.EMPTY : id;
    ids[index] =
        words.storeText(prefixWord, missingLength, text, missingLength, length - missingLength);
    return ids[index];
  }

  private long storeUuid(int index) {
    long location = ids[index];
    uuids.readCharacters(
        getPrefixLength(location) - FIRST_UUID_CODE,
        suffixes[(byte) (location >>> COLUMN_SHIFT)].getCharacters(),
        (int) location >>> OFFSET_SHIFT,
        uuid);
    ids[index] = words.storeId(uuid);
    return ids[index];
  }

  /** Returns whether {@code id} is the location of a text in the encoding of {@link UuidCodec}. */
  private static boolean isUuid(long id) {
    return id < MAX_TEXT_LOCATION && getPrefixLength(id) >= FIRST_UUID_CODE;
  }

  private static int getPrefixLength(long location) {
    return (int) (location >>> LENGTH_BITS) & LENGTH_MASK;
  }
}
