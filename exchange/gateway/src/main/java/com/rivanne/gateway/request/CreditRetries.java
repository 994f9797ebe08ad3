package com.rivanne.gateway.request;

import com.rivanne.codec.BitMixer;
import com.rivanne.gateway.context.LoopContext;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;

/**
 * The requests that a shard has answered with {@code CREDIT_PENDING}. The client library repeats
 * such a request under the same sequence. Its firm's order rate has paid for it once, so each of
 * these answers lets one repeat pass without a permit. Loop-owned.
 */
final class CreditRetries {
  // Far above the library's backoff, and too short to save permits for a later burst.
  private static final long LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_COUNT = 65_536;
  private static final long ABSENT = Long.MIN_VALUE;

  private final LoopContext context;
  private final Long2LongHashMap answerTimesNs = new Long2LongHashMap(ABSENT);

  CreditRetries(LoopContext context) {
    this.context = context;
  }

  void addRequest(int slot, int shard, long sequence, int firm) {
    if (context.throttle().getMaxRates().isEmpty()) {
      return;
    }
    // Only abandoned requests stay.
    if (answerTimesNs.size() >= MAX_COUNT) {
      answerTimesNs.clear();
    }
    answerTimesNs.put(computeKey(slot, shard, sequence, firm), context.loop().getTimeNs());
  }

  /** Returns whether this is the first repeat of a request since its recent answer. */
  boolean takeRequest(int slot, int shard, long sequence, int firm) {
    long timeNs =
        answerTimesNs.isEmpty()
            ? ABSENT
            : answerTimesNs.remove(computeKey(slot, shard, sequence, firm));
    return timeNs != ABSENT && context.loop().getTimeNs() - timeNs < LIFETIME_NS;
  }

  private static long computeKey(int slot, int shard, long sequence, int firm) {
    long sender = BitMixer.mixBits(((long) slot << Integer.SIZE) + shard);
    return BitMixer.extendDigest(BitMixer.extendDigest(sender, firm), sequence);
  }
}
