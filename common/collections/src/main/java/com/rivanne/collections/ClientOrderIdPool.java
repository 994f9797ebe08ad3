package com.rivanne.collections;

import static com.rivanne.protocol.ClientOrderId.TEXT_WORD_COUNT;

import com.rivanne.protocol.ClientOrderId;
import java.util.function.Supplier;

/**
 * Stores client order IDs behind one-word references. A number is its own reference, and text is
 * the complement of a record's index, so no reference is 0. Not thread-safe.
 */
public final class ClientOrderIdPool {
  private final RecordPool texts;

  public ClientOrderIdPool() {
    this(new RecordPool(TEXT_WORD_COUNT));
  }

  private ClientOrderIdPool(RecordPool texts) {
    this.texts = texts;
  }

  /** Returns a reference, which is valid until {@link #releaseId}. */
  public long storeId(ClientOrderId id) {
    if (id.isNumber()) {
      return id.getNumber();
    }
    int index = texts.allocateRecord();
    id.copyTextWords(texts.getWritablePage(index), texts.getOffset(index));
    return ~index;
  }

  public void releaseId(long reference) {
    if (reference < 0) {
      texts.releaseRecord((int) ~reference);
    }
  }

  /** Overwrites the text behind {@code reference} with the text {@code id}. */
  public void replaceText(long reference, ClientOrderId id) {
    int index = (int) ~reference;
    id.copyTextWords(texts.getWritablePage(index), texts.getOffset(index));
  }

  /**
   * Stores the output of {@link ClientOrderId#copyTextWords}, and returns its reference.
   *
   * @param reference the text to overwrite, or 0
   */
  public long storeText(long[] text, int offset, long reference) {
    int index = reference == 0 ? texts.allocateRecord() : (int) ~reference;
    long[] page = texts.getWritablePage(index);
    int recordOffset = texts.getOffset(index);
    for (int word = 0; word < TEXT_WORD_COUNT; word++) {
      page[recordOffset + word] = text[offset + word];
    }
    return ~index;
  }

  /** Compares the output of {@link ClientOrderId#copyTextWords} with a stored text. */
  public int compareText(long[] text, int offset, long reference) {
    int index = (int) ~reference;
    return compareTexts(text, offset, texts.getPage(index), texts.getOffset(index));
  }

  /** Compares the text {@code id} with the text behind {@code reference}. */
  public int compareText(ClientOrderId id, long reference) {
    int index = (int) ~reference;
    return id.compareTextWords(texts.getPage(index), texts.getOffset(index));
  }

  /** Copies the ID into {@code target}, and returns it. */
  public ClientOrderId loadId(long reference, ClientOrderId target) {
    if (reference > 0) {
      return target.setNumber(reference);
    }
    int index = (int) ~reference;
    return target.setTextWords(texts.getPage(index), texts.getOffset(index));
  }

  /** Reads any text into the CPU cache, and returns an arbitrary value. The ID may be released. */
  public long preloadId(long reference) {
    return reference < 0 ? texts.preloadRecord((int) ~reference) : 0;
  }

  /** As {@link #preloadId}, for the first {@code count} references, which are text or 0. */
  public long preloadTexts(long[] references, int count) {
    long sum = 0;
    for (int position = 0; position < count; position++) {
      sum += texts.preloadRecord(Math.max(RecordPool.NONE, (int) ~references[position]));
    }
    return sum;
  }

  /** Returns the largest number of texts that were ever stored at once. */
  public int getPeakTextCount() {
    return texts.getIndexLimit() - 1;
  }

  /** See {@link RecordPool#estimateHeapBytes}. */
  public long estimateHeapBytes(int textCount) {
    return texts.estimateHeapBytes(textCount);
  }

  /** See {@link RecordPool#captureCopy}. */
  public Supplier<ClientOrderIdPool> captureCopy() {
    Supplier<RecordPool> capturedTexts = texts.captureCopy();
    return () -> new ClientOrderIdPool(capturedTexts.get());
  }

  /** Orders texts as {@link ClientOrderId} does. Characters are below 128, and padding is 0. */
  private static int compareTexts(long[] first, int firstOffset, long[] second, int secondOffset) {
    int order = 0;
    for (int word = TEXT_WORD_COUNT - 1; word >= 0; word--) {
      long firstWord = first[firstOffset + word];
      long secondWord = second[secondOffset + word];
      if (firstWord != secondWord) {
        int lengthOrder = countPaddingBytes(secondWord) - countPaddingBytes(firstWord);
        if (lengthOrder != 0) {
          return lengthOrder;
        }
        order = Long.signum(Long.reverseBytes(firstWord) - Long.reverseBytes(secondWord));
      }
    }
    return order;
  }

  private static int countPaddingBytes(long word) {
    return Long.numberOfLeadingZeros(word) / Byte.SIZE;
  }
}
