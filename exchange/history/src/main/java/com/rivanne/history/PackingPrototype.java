package com.rivanne.history;

import java.util.HashMap;
import java.util.Map;

/**
 * A prototype for ShardBenchmark, in which the recorder's shards complete each block before the
 * replayer's do. The replayer takes that payload, and does only the work of the design under test.
 */
public final class PackingPrototype {
  /** What a replica does with a complete block. */
  enum Design {
    /** The prototype is off. */
    PRODUCT,
    /** Every replica packs it. */
    EACH,
    /** One replica in three packs it. All hash their rows, so that a divergence shows. */
    ONCE,
    /** Every replica packs only what the log lacks. */
    OUTCOMES,
    /** No replica packs it. */
    LAZY
  }

  static final Design DESIGN = Design.PRODUCT;

  private static final Map<Long, byte[]> PAYLOADS = new HashMap<>();
  private static long blockCount;
  private static long fullByteCount;
  private static long outcomeByteCount;

  private PackingPrototype() {}

  /** Returns the size of outcome blocks as a share of that of full blocks. */
  public static double getOutcomeShare() {
    return (double) outcomeByteCount / fullByteCount;
  }

  static byte[] completeBlock(EventRows rows) {
    long[] words = rows.words;
    long key = 31 * rows.firstSequence + words[EventRows.FIRST_HEAD_ROW + EventRows.ID];
    key = 31 * key + (DESIGN == Design.ONCE ? hashRows(rows) : rows.earlierFillCount);
    byte[] payload = PAYLOADS.remove(key);
    if (payload == null) {
      payload = rows.copyBlock();
      PAYLOADS.put(key, payload);
      return payload;
    }
    return switch (DESIGN) {
      case PRODUCT, EACH -> rows.copyBlock();
      case ONCE -> blockCount++ % 3 == 0 ? rows.copyBlock() : payload.clone();
      case OUTCOMES -> {
        fullByteCount += payload.length;
        outcomeByteCount += BlockPacker.packOutcomes(rows).length;
        yield payload;
      }
      case LAZY -> payload;
    };
  }

  private static long hashRows(EventRows rows) {
    long[] words = rows.words;
    int headEnd = EventRows.FIRST_HEAD_ROW + rows.getHeadCount() * EventRows.ROW_WORDS;
    int referenceStart = words.length - rows.getReferenceCount() * EventRows.ROW_WORDS;
    return hashWords(words, 0, headEnd) ^ hashWords(words, referenceStart, words.length);
  }

  private static long hashWords(long[] words, int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      sum += words[index] * ((words[index] >>> 29) | 1);
    }
    return sum;
  }
}
