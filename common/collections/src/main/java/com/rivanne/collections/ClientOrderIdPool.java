package com.rivanne.collections;

import static com.rivanne.protocol.ClientOrderId.TEXT_WORD_COUNT;

import com.rivanne.protocol.ClientOrderId;
import java.util.function.Supplier;

/**
 * Stores client order IDs behind one-word references. A number is its own reference, and text is
 * the complement of a record's index, so no reference is 0. Of a text's reference it reads only the
 * sign and the low half, so a caller may store data in the other bits. Not thread-safe.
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
   * Stores the first {@code wordCount} words of {@link ClientOrderId#copyTextWords}, which are all
   * that are not 0, and returns their reference.
   *
   * @param reference the text to overwrite, or 0
   */
  public long storeText(long[] text, int offset, int wordCount, long reference) {
    int index = reference == 0 ? texts.allocateRecord() : (int) ~reference;
    long[] page = texts.getWritablePage(index);
    int recordOffset = texts.getOffset(index);
    for (int word = 0; word < TEXT_WORD_COUNT; word++) {
      page[recordOffset + word] = word < wordCount ? text[offset + word] : 0;
    }
    return ~index;
  }

  /** Compares a text as {@link #storeText} takes it with a stored one, in the order of IDs. */
  public int compareText(long[] text, int offset, int wordCount, long reference) {
    int index = (int) ~reference;
    long[] page = texts.getPage(index);
    int recordOffset = texts.getOffset(index);
    if (wordCount < TEXT_WORD_COUNT && page[recordOffset + wordCount] != 0) {
      return -1;
    }
    int lengthOrder =
        countPaddingBytes(page[recordOffset + wordCount - 1])
            - countPaddingBytes(text[offset + wordCount - 1]);
    if (lengthOrder != 0) {
      return lengthOrder;
    }
    // No branch depends on the first word that differs, which is unpredictable.
    int order = 0;
    for (int word = 0; word < TEXT_WORD_COUNT && word < wordCount; word++) {
      // Characters are below 128, so the difference cannot overflow.
      long difference =
          Long.reverseBytes(text[offset + word]) - Long.reverseBytes(page[recordOffset + word]);
      order = 2 * order + Long.signum(difference);
    }
    return order;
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

  private static int countPaddingBytes(long word) {
    return Long.numberOfLeadingZeros(word) / Byte.SIZE;
  }
}
