package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * Collects pairs of a signed price and a quantity, one word for each. A price that is a multiple of
 * a cent is stored divided. A pair that does not fit goes to a second column. Not thread-safe.
 */
public final class AmountColumn {
  private static final int PRICE_SHIFT = 34;
  private static final long OVERFLOW_FLAG = 1L << 32;
  private static final long UNSCALED_FLAG = 1L << 33;

  private final long[] words;
  private final WordColumn overflows;
  private int count;

  public AmountColumn(int capacity) {
    words = new long[capacity + WordPacker.PADDING_COUNT];
    overflows = new WordColumn(2 * capacity);
  }

  /** Returns the array that the caller fills with the results of {@link #encodePair}, in order. */
  public long[] getWords() {
    return words;
  }

  public void setCount(int wordCount) {
    count = wordCount;
  }

  public long encodePair(long price, long quantity) {
    // The product is the quotient of a multiple, and a wide number for any other price.
    long code =
        WordPacker.encodeSigned((price >> ColumnFormat.SCALE_SHIFT) * ColumnFormat.SCALE_INVERSE);
    long lowBits = price & ((1 << ColumnFormat.SCALE_SHIFT) - 1);
    return (getExcessBits(code, quantity) | lowBits) == 0
        ? (code << PRICE_SHIFT) | quantity
        : encodeUnscaledPair(price, quantity);
  }

  /** Appends the pairs to {@code target}. */
  public void drainPairs(WordPacker packer, ByteWriter target) {
    packer.packWords(words, count, target);
    overflows.drainWords(packer, target);
  }

  private static long getExcessBits(long priceCode, long quantity) {
    return (priceCode >>> (Long.SIZE - PRICE_SHIFT)) | (quantity >>> Integer.SIZE);
  }

  private long encodeUnscaledPair(long price, long quantity) {
    long code = WordPacker.encodeSigned(price);
    if (getExcessBits(code, quantity) == 0) {
      return (code << PRICE_SHIFT) | UNSCALED_FLAG | quantity;
    }
    overflows.addWord(code);
    overflows.addWord(quantity);
    return OVERFLOW_FLAG;
  }

  /** Iterates over the output of {@link #drainPairs}. Reusable. */
  public static final class Reader {
    private final WordReader pairs = new WordReader();
    private final WordReader overflows = new WordReader();
    private long quantity;

    public void readColumn(ByteReader source) {
      pairs.readColumn(source);
      overflows.readColumn(source);
    }

    public int getCount() {
      return pairs.getCount();
    }

    /** Reads the next pair, and returns its price. */
    public long readPrice() {
      return readPriceIf(1);
    }

    /**
     * As {@link #readPrice} if {@code count} is 1. If it is 0, price and quantity are arbitrary.
     */
    public long readPriceIf(int count) {
      long word = pairs.readWordIf(count);
      if (word == OVERFLOW_FLAG && count != 0) {
        long price = WordPacker.decodeSigned(overflows.readWord());
        quantity = overflows.readWord();
        return price;
      }
      quantity = Integer.toUnsignedLong((int) word);
      long price = WordPacker.decodeSigned(word >>> PRICE_SHIFT);
      return (word & UNSCALED_FLAG) == 0 ? price * ColumnFormat.SCALE : price;
    }

    /** Returns the quantity of the pair that was last read. */
    public long getQuantity() {
      return quantity;
    }
  }
}
