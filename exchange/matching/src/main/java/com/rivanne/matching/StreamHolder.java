package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;

/**
 * Takes from an {@link EntryBuilder} each record that has to wait, and the later ones of its
 * stream, so that the records of other streams can pass.
 */
public interface StreamHolder {
  boolean isHeld(long streamId);

  /** Takes a copy of {@code record}, which is at {@code index} of the records being added. */
  void holdRecord(int index, RequestRecord record);
}
