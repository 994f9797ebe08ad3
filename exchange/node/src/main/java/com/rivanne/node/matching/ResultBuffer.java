package com.rivanne.node.matching;

import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.ResultListener;
import com.rivanne.protocol.Reason;
import java.util.Arrays;

/**
 * A queue of the results of the entry that is being applied. The state machine only stores them,
 * and they are encoded afterwards, a batch at a time. Not thread-safe.
 */
final class ResultBuffer implements ResultListener {
  private static final int WORDS_PER_RESULT = 2;

  // For each result, its order ID, and its trading day above its reason's code.
  private long[] words = new long[WORDS_PER_RESULT];
  private int readOffset;
  private int writeOffset;

  @Override
  public void onResult(Reason reason, long orderId, int tradingDay) {
    if (writeOffset == words.length) {
      words = Arrays.copyOf(words, 2 * writeOffset);
    }
    words[writeOffset] = orderId;
    words[writeOffset + 1] = ((long) tradingDay << Integer.SIZE) | reason.getCode();
    writeOffset += WORDS_PER_RESULT;
  }

  int getCount() {
    return (writeOffset - readOffset) / WORDS_PER_RESULT;
  }

  /** Removes the first {@code count} results, and appends their encoding to {@code target}. */
  void moveResults(int count, ByteWriter target) {
    int endOffset = readOffset + count * WORDS_PER_RESULT;
    for (int offset = readOffset; offset < endOffset; offset += WORDS_PER_RESULT) {
      long word = words[offset + 1];
      BatchReply.writeResult(
          target, Reason.fromCode((int) word), words[offset], (int) (word >>> Integer.SIZE));
    }
    removeResults(count);
  }

  void removeResults(int count) {
    readOffset += count * WORDS_PER_RESULT;
    if (readOffset == writeOffset) {
      readOffset = 0;
      writeOffset = 0;
    }
  }
}
