package com.rivanne.benchmarks;

import com.rivanne.codec.ByteReader;
import java.util.List;

/** The log entries that the shards of an event loop append during one sync of the WAL. */
record Round(List<Entry> entries) {
  /**
   * One log entry.
   *
   * @param recordBytes the length of the request records, with which {@code payload} ends
   */
  record Entry(int shard, long index, byte[] payload, int recordBytes) {
    void wrapRecords(ByteReader reader) {
      reader.wrap(payload, payload.length - recordBytes, recordBytes);
    }
  }
}
