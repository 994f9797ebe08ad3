package com.rivanne.matching;

import com.rivanne.codec.BitMixer;
import com.rivanne.protocol.Reason;

/**
 * The rolling digest by which the replicas of a shard compare their states. It covers every result,
 * which it passes on, and the totals that the shard adds after each entry.
 */
final class ShardDigest implements ResultListener {
  private ResultListener target = ResultListener.DISCARD;
  private long value;

  long getValue() {
    return value;
  }

  void setValue(long value) {
    this.value = value;
  }

  /** Returns a listener that adds each result, and then passes it to {@code results}. */
  @SuppressWarnings("ReferenceEquality")
  ResultListener wrapListener(ResultListener results) {
    // Skips the write barrier, since the listener rarely changes.
    if (results != target) {
      target = results;
    }
    return this;
  }

  void addTotal(long total) {
    value = BitMixer.extendDigest(value, total);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void onResult(Reason reason, long orderId, int tradingDay) {
    value = BitMixer.extendDigest(value + reason.getCode(), orderId);
    if (target != ResultListener.DISCARD) {
      target.onResult(reason, orderId, tradingDay);
    }
  }
}
