package com.rivanne.history;

import com.rivanne.collections.RecordPool;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;

/**
 * For each firm, an upper bound of the numeric and of the text IDs that it has used or may still
 * use in the log. Firms that are equal modulo the table's size share a bound. Not thread-safe.
 */
final class IdBounds {
  private static final int ROW_COUNT = 1 << 16;
  private static final int TEXT_WORDS = ClientOrderId.TEXT_WORD_COUNT;

  private final long[] numbers = new long[ROW_COUNT];
  // Empty until an ID is text.
  private long[] texts = {};

  /** Raises the bounds to the IDs of {@code table}. */
  void addTable(FirmIdTable table) {
    table.visitCounters(
        (counter, _) -> raiseBound(FirmIdTable.getFirm(counter), table.getId(counter)));
  }

  /**
   * Raises the bounds to every ID that {@code request} may use, and returns whether its own ID was
   * above its bound, and so is unused.
   */
  boolean addRequest(OrderRequest request) {
    boolean rising = raiseBound(request.getFirm(), request.getClientOrderId());
    if (request.hasOriginalId()) {
      raiseBound(request.getFirm(), request.getOriginalClientOrderId());
    }
    return rising;
  }

  long estimateHeapBytes() {
    return RecordPool.estimateArrayBytes(numbers.length)
        + RecordPool.estimateArrayBytes(texts.length);
  }

  private boolean raiseBound(int firm, ClientOrderId id) {
    int row = firm & (ROW_COUNT - 1);
    boolean raised;
    if (id.isNumber()) {
      raised = id.getNumber() > numbers[row];
      numbers[row] = Math.max(numbers[row], id.getNumber());
    } else {
      raised = raiseText(row * TEXT_WORDS, id);
    }
    // The table of addTable lacks the IDs of a firm without a counter.
    return raised && FirmIdTable.getCounter(firm, id) != FirmIdTable.NO_COUNTER;
  }

  /**
   * Reads the bounds of the first {@code count} firms into the CPU cache, and returns an arbitrary
   * value. {@code textFirms} has 0 for a request with a numeric ID.
   */
  long preloadBounds(int[] firms, int[] textFirms, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += numbers[(firms[index] - textFirms[index]) & (ROW_COUNT - 1)];
    }
    for (int index = 0; index < count && texts.length > 0; index++) {
      int offset = (textFirms[index] & (ROW_COUNT - 1)) * TEXT_WORDS;
      sum += texts[offset] + texts[offset + TEXT_WORDS - 1];
    }
    return sum;
  }

  private boolean raiseText(int offset, ClientOrderId id) {
    if (texts.length == 0) {
      texts = new long[ROW_COUNT * TEXT_WORDS];
    }
    if (id.compareTextWords(texts, offset) <= 0) {
      return false;
    }
    id.copyTextWords(texts, offset);
    return true;
  }
}
