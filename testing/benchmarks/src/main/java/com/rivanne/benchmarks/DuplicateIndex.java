package com.rivanne.benchmarks;

import com.rivanne.cluster.shard.RequestRecord;
import java.io.Closeable;

/** A store of decided requests, in one of the compared implementations. */
interface DuplicateIndex extends Closeable {
  /**
   * Stores those of the first {@code recordCount} records whose IDs {@code shard} has not seen in
   * an earlier call, and returns the number of the others.
   */
  int addRequests(int shard, RequestRecord[] records, int recordCount);
}
