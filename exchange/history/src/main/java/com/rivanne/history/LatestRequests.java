package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExtensionCodec;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;

/**
 * A ring buffer of a leader's latest requests, for exact comparisons. They are numbered from 1, and
 * released in that order. Not thread-safe.
 */
final class LatestRequests {
  private static final int FIRM_AND_INSTRUMENT = 0;
  private static final int DAY_AND_ATTRIBUTES = 1;
  private static final int PRICE = 2;
  private static final int QUANTITY = 3;
  // The own and then the original ID: a number, or the negated length of a text.
  private static final int IDS = 4;
  private static final int RESULT = 6;
  private static final int ROW_WORDS = 7;
  private static final int OWN = 0;
  private static final int ORIGINAL = 1;
  private static final int TEXT_WORDS = ClientOrderId.TEXT_WORD_COUNT;
  private static final int MIN_CAPACITY = 128;
  private static final int MAX_ROWS_PER_REQUEST = 3;
  // A buffer that shrinks keeps its arrays for the next backlog, unless those are so much larger.
  private static final int MAX_ARRAY_FACTOR = 32;

  private final PeakCount peakCount = new PeakCount();
  private int capacity = MIN_CAPACITY;
  // The number of requests for which the arrays have space.
  private int arrayCapacity = MIN_CAPACITY;
  private long[] rows = new long[MIN_CAPACITY * ROW_WORDS];
  // Apart from the rows, so that numeric IDs touch fewer cache lines. Empty until an ID is text.
  private long[] texts = {};
  // Empty until a request has an extension.
  private long[] extensions = {};
  private long addedCount;
  private long releasedCount;

  // Only written, so that the compiler cannot remove the loads of preloadRequest.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  void addRequest(OrderRequest request) {
    if (addedCount - releasedCount == capacity) {
      resizeBuffer(2 * capacity);
    }
    int index = getIndex(++addedCount);
    int row = index * ROW_WORDS;
    rows[row + FIRM_AND_INSTRUMENT] = packFirmAndInstrument(request);
    rows[row + DAY_AND_ATTRIBUTES] = packDayAndAttributes(request);
    rows[row + PRICE] = request.getPrice();
    rows[row + QUANTITY] = request.getQuantity();
    rows[row + RESULT] = RecentResults.NO_RESULT;
    storeId(index, OWN, request.getClientOrderId());
    storeId(index, ORIGINAL, request.getOriginalClientOrderId());
    if (request.hasExtension()) {
      if (extensions.length == 0) {
        extensions = new long[arrayCapacity * ExtensionField.COUNT];
      }
      request.storeExtension(extensions, index * ExtensionField.COUNT);
    }
  }

  long getReleasedCount() {
    return releasedCount;
  }

  /**
   * Makes room for {@code requestCount} more. While one thread adds those, another may then read
   * earlier ones and set their results.
   */
  void reserveRequests(int requestCount) {
    while (addedCount - releasedCount + requestCount > capacity) {
      resizeBuffer(2 * capacity);
    }
  }

  /** Stores the {@link RecentResults} word of a request that is not released. */
  void setResult(long number, long result) {
    rows[getIndex(number) * ROW_WORDS + RESULT] = result;
  }

  /** Returns what {@link #setResult} has stored, or NO_RESULT, also for a released request. */
  long getResult(long number) {
    return number > releasedCount
        ? rows[getIndex(number) * ROW_WORDS + RESULT]
        : RecentResults.NO_RESULT;
  }

  /** Reads a request into the CPU cache. */
  void preloadRequest(long number) {
    int index = getIndex(number);
    loadSink += rows[index * ROW_WORDS] + rows[index * ROW_WORDS + RESULT];
    loadSink += texts.length == 0 ? 0 : texts[2 * index * TEXT_WORDS];
  }

  /** Releases the first {@code count} requests that were ever added, unless more are. */
  void releaseRequests(long count) {
    boolean sparse =
        peakCount.addSample(addedCount - releasedCount) * MAX_ROWS_PER_REQUEST < capacity;
    releasedCount = Math.max(releasedCount, count);
    if (sparse && capacity > MIN_CAPACITY) {
      resizeBuffer(capacity / 2);
    }
  }

  /** Releases every request, and frees the arrays of a backlog. */
  void releaseAll() {
    releasedCount = addedCount;
    if (arrayCapacity > MIN_CAPACITY) {
      capacity = MIN_CAPACITY;
      arrayCapacity = MIN_CAPACITY;
      rows = new long[MIN_CAPACITY * ROW_WORDS];
      texts = new long[0];
      extensions = new long[0];
    }
  }

  long estimateHeapBytes() {
    return ((long) rows.length + texts.length + extensions.length) * Long.BYTES;
  }

  /**
   * Returns whether the own key of request {@code number} is {@code id}, an ID in {@code other}.
   */
  boolean hasOwnKey(long number, OrderRequest other, ClientOrderId id) {
    int index = getIndex(number);
    return rows[index * ROW_WORDS + FIRM_AND_INSTRUMENT] == packFirmAndInstrument(other)
        && hasId(index, OWN, id);
  }

  /**
   * Returns whether request {@code number} equals {@code other} in every field. Equal terms are not
   * enough, because the day and the transact time select the use of an ID.
   */
  boolean isEqual(long number, OrderRequest other) {
    int row = getIndex(number) * ROW_WORDS;
    return hasOwnKey(number, other, other.getClientOrderId())
        && hasId(getIndex(number), ORIGINAL, other.getOriginalClientOrderId())
        && rows[row + DAY_AND_ATTRIBUTES] == packDayAndAttributes(other)
        && rows[row + PRICE] == other.getPrice()
        && rows[row + QUANTITY] == other.getQuantity()
        && (!other.hasExtension()
            || other.matchesExtension(extensions, getIndex(number) * ExtensionField.COUNT));
  }

  private void storeId(int index, int idIndex, ClientOrderId id) {
    rows[index * ROW_WORDS + IDS + idIndex] = packId(id);
    if (id.getTextLength() > 0) {
      if (texts.length == 0) {
        texts = new long[arrayCapacity * 2 * TEXT_WORDS];
      }
      id.copyTextWords(texts, (2 * index + idIndex) * TEXT_WORDS);
    }
  }

  private boolean hasId(int index, int idIndex, ClientOrderId id) {
    boolean hasSameWord = rows[index * ROW_WORDS + IDS + idIndex] == packId(id);
    if (!hasSameWord || id.getTextLength() == 0) {
      return hasSameWord;
    }
    int offset = (2 * index + idIndex) * TEXT_WORDS;
    long difference = 0;
    for (int word = 0; word < TEXT_WORDS; word++) {
      difference |= texts[offset + word] ^ id.getTextWord(word);
    }
    return difference == 0;
  }

  private int getIndex(long number) {
    return (int) number & (capacity - 1);
  }

  private void resizeBuffer(int newCapacity) {
    boolean keepsArrays =
        newCapacity <= arrayCapacity && newCapacity >= arrayCapacity / MAX_ARRAY_FACTOR;
    rows = moveUnreleased(rows, newCapacity, keepsArrays);
    texts = moveUnreleased(texts, newCapacity, keepsArrays);
    extensions = moveUnreleased(extensions, newCapacity, keepsArrays);
    capacity = newCapacity;
    arrayCapacity = keepsArrays ? arrayCapacity : newCapacity;
  }

  /** The requests fit into both capacities, so none overwrites another in the same array. */
  private long[] moveUnreleased(long[] source, int newCapacity, boolean keepsArray) {
    if (source.length == 0) {
      return source;
    }
    int width = source.length / arrayCapacity;
    long[] target = keepsArray ? source : new long[newCapacity * width];
    for (long number = releasedCount + 1; number <= addedCount; number++) {
      int newIndex = (int) number & (newCapacity - 1);
      System.arraycopy(source, getIndex(number) * width, target, newIndex * width, width);
    }
    return target;
  }

  private static long packId(ClientOrderId id) {
    return id.getNumber() - id.getTextLength();
  }

  private static long packFirmAndInstrument(OrderRequest request) {
    return ((long) request.getFirm() << Integer.SIZE) + request.getInstrumentId();
  }

  private static long packDayAndAttributes(OrderRequest request) {
    int attributes =
        (ExtensionCodec.getFlaggedOptions(request) << Byte.SIZE) | request.getAttributes();
    return ((long) request.getDayStamp() << Integer.SIZE) | attributes;
  }
}
