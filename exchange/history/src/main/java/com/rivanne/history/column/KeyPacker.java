package com.rivanne.history.column;

import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;

/** Packs firms and client order IDs as {@link KeyList} describes. Reusable and not thread-safe. */
public final class KeyPacker {
  private static final int SLOT_COUNT_LOG2 = 11;
  private static final int HASH_FACTOR = 0x9E37_79B9;
  private static final int VALUE_BITS = Long.SIZE - KeyList.VALUE_SHIFT;
  private static final long MAX_CHANGE = 1L << (VALUE_BITS - 1);

  // Direct-mapped: the index of a firm's latest key, or else that of another firm's.
  private final char[] indexByFirm = new char[1 << SLOT_COUNT_LOG2];
  private final long[] firsts;
  private final long[] repeats;
  private final long[] highBits;
  private final WordColumn characterWords;
  private final ByteWriter characters = new ByteWriter();
  private final UuidCodec uuids = new UuidCodec();

  /** {@code capacity} is the most keys in a list. */
  public KeyPacker(int capacity) {
    firsts = new long[capacity + WordPacker.PADDING_COUNT];
    repeats = new long[capacity + WordPacker.PADDING_COUNT];
    highBits = new long[capacity + WordPacker.PADDING_COUNT];
    characterWords = new WordColumn(capacity * ClientOrderId.TEXT_WORD_COUNT);
  }

  /**
   * The keys of one list. Each of {@code ids} is a word of {@code words}.
   *
   * @param packsUuids whether texts may have the encoding of {@link UuidCodec}
   */
  public record Keys(int[] firms, long[] ids, IdWords words, boolean packsUuids) {}

  /** Appends the keys from {@code start} up to {@code end}. The first part starts at 0. */
  public void packPart(Keys keys, int start, int end, WordPacker packer, ByteWriter target) {
    if (start == 0) {
      Arrays.fill(indexByFirm, (char) 0);
    }
    long baseNumber = findLowestNumber(keys.ids, start == 0 ? end : start);
    int repeatCount = splitKeys(keys.firms, keys.ids, start, end);
    int firstCount = end - start - repeatCount;
    target.writeVarLong(baseNumber);
    int wideCount = encodeFirsts(keys, firstCount, baseNumber);
    packer.packWords(firsts, firstCount, target);
    packer.packWords(highBits, wideCount, target);
    drainCharacters(packer, target);
    encodeRepeats(keys, start, repeatCount);
    packer.packWords(repeats, repeatCount, target);
    drainCharacters(packer, target);
  }

  /** Returns any value if no ID is a number. */
  private static long findLowestNumber(long[] ids, int count) {
    long lowest = Long.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      // Maps a text to a number above all usual ones.
      lowest = Math.min(lowest, (ids[index] - 1) & Long.MAX_VALUE);
    }
    return lowest;
  }

  /**
   * Lists the index of each first, and the index and earlier index of each repeat, without a branch
   * on which a key is. Returns the number of repeats.
   */
  private int splitKeys(int[] firms, long[] ids, int start, int end) {
    char[] table = indexByFirm;
    long[] firstIndexes = firsts;
    long[] repeatIndexes = repeats;
    int firstCount = 0;
    for (int index = start; index < end; index++) {
      int firm = firms[index];
      int slot = (firm * HASH_FACTOR) >>> (Integer.SIZE - SLOT_COUNT_LOG2);
      int earlierIndex = table[slot];
      table[slot] = (char) index;
      // The list's first key finds itself. The words of two texts are always close.
      long mismatch =
          (firms[earlierIndex] ^ firm)
              | ((index - 1) >> 31)
              | ((ids[index] - 1) ^ (ids[earlierIndex] - 1)) >> 63
              | (ids[index] - ids[earlierIndex] + MAX_CHANGE) >>> VALUE_BITS;
      firstIndexes[firstCount] = index;
      repeatIndexes[index - start - firstCount] = index | (earlierIndex << KeyList.INDEX_BITS);
      firstCount += WordPacker.countNonZero(mismatch);
    }
    return end - start - firstCount;
  }

  /** Returns the number of wide ones. */
  private int encodeFirsts(Keys keys, int count, long baseNumber) {
    int[] firms = keys.firms;
    long[] ids = keys.ids;
    long[] words = firsts;
    long[] highWords = highBits;
    int wideCount = 0;
    long previousText = IdWords.EMPTY;
    for (int first = 0; first < count; first++) {
      int index = (int) words[first];
      long id = ids[index];
      long word = Integer.toUnsignedLong(firms[index]);
      long value = WordPacker.encodeSigned(id - baseNumber);
      if (id <= 0) {
        value = addText(id, previousText, keys);
        previousText = id;
        word |= KeyList.TEXT_FLAG;
      } else {
        // All ones if the value does not fit.
        long wideMask = -(value >>> VALUE_BITS) >> 63;
        highWords[wideCount] = value >>> KeyList.WIDE_LOW_BITS;
        wideCount -= (int) wideMask;
        value &= ~(wideMask << KeyList.WIDE_LOW_BITS);
        word |= KeyList.WIDE_FLAG & wideMask;
      }
      words[first] = word | (value << KeyList.VALUE_SHIFT);
    }
    return wideCount;
  }

  private void encodeRepeats(Keys keys, int start, int count) {
    long[] ids = keys.ids;
    long[] words = repeats;
    int nextIndex = start;
    for (int repeat = 0; repeat < count; repeat++) {
      int index = (char) words[repeat];
      int earlierIndex = (int) words[repeat] >>> KeyList.INDEX_BITS;
      long id = ids[index];
      long word = (index - nextIndex) | ((long) (index - earlierIndex) << KeyList.INDEX_BITS);
      nextIndex = index + 1;
      words[repeat] =
          id > 0
              ? word | (WordPacker.encodeSigned(id - ids[earlierIndex]) << KeyList.VALUE_SHIFT)
              : word
                  | KeyList.TEXT_FLAG
                  | (addText(id, ids[earlierIndex], keys) << KeyList.VALUE_SHIFT);
    }
  }

  /** Returns the lengths of the prefix and the suffix. */
  private long addText(long id, long prefixId, Keys keys) {
    int prefixLength = keys.words.getPrefixLength(id, prefixId);
    int suffixLength = IdWords.getLength(id) - prefixLength;
    int form =
        keys.packsUuids && suffixLength > UuidCodec.CHARACTER_COUNT
            ? keys.words.parseUuid(id, uuids)
            : UuidCodec.NO_FORM;
    if (form != UuidCodec.NO_FORM) {
      long code = (long) KeyList.FIRST_UUID_CODE + uuids.writeCharacters(form, characters);
      return (code << KeyList.LENGTH_BITS) | UuidCodec.CHARACTER_COUNT;
    }
    keys.words.writeSuffix(id, prefixLength, characters);
    return ((long) prefixLength << KeyList.LENGTH_BITS) | suffixLength;
  }

  private void drainCharacters(WordPacker packer, ByteWriter target) {
    int length = characters.getLength();
    characters.writeLong(0);
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      characterWords.addWord(LittleEndian.getLong(characters.getArray(), offset));
    }
    characterWords.drainWords(packer, target);
    characters.clear();
  }
}
