package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The position in a shard's history at which a trading day ended.
 *
 * @param lastReportSequence no later event of the day has a report
 * @param endBlock the first block of the next day
 */
record DayEnd(int day, long closeEpoch, long lastReportSequence, long endBlock) {
  static final DayEnd NONE = new DayEnd(0, 0, 0, 0);

  static DayEnd readFrom(ByteReader state) {
    return new DayEnd(
        state.readVarInt(), state.readVarLong(), state.readVarLong(), state.readVarLong());
  }

  void writeTo(ByteWriter state) {
    state.writeVarInt(day);
    state.writeVarLong(closeEpoch);
    state.writeVarLong(lastReportSequence);
    state.writeVarLong(endBlock);
  }
}
