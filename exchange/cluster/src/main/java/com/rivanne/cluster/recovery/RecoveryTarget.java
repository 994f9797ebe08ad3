package com.rivanne.cluster.recovery;

import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * How far a recovered group must advance. A shard has no fills in the epochs that it skips.
 *
 * @param survivorEpoch the last epoch that the survivor's whole log has sealed
 * @param settledEpoch the last epoch that any group has seen settle
 * @param maxSettledEpoch the last epoch that the lost replicas may have seen settle
 * @param calendar for a shard, the ledger's as of {@code settledEpoch}
 */
public record RecoveryTarget(
    long survivorEpoch, long settledEpoch, long maxSettledEpoch, TradingCalendar calendar) {
  public static RecoveryTarget decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    return new RecoveryTarget(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        TradingCalendar.readFrom(reader));
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(survivorEpoch);
    writer.writeVarLong(settledEpoch);
    writer.writeVarLong(maxSettledEpoch);
    calendar.writeTo(writer);
    return writer.toByteArray();
  }
}
