package com.rivanne.benchmarks;

import com.rivanne.codec.ByteReader;
import java.util.List;

/** The log entries that the shards of an event loop append during one sync of the WAL. */
record Round(List<Entry> entries) {
  /**
   * One log entry.
   *
   * @param batch the request records as a gateway sends them
   */
  record Entry(int shard, byte[] payload, byte[] batch, int requestCount) {
    void wrapRecords(ByteReader reader) {
      reader.wrap(batch);
    }
  }
}
