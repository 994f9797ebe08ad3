package com.rivanne.cluster.credit;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A shard's answer to a {@link CreditCount}: its limited firms' exposures at that entry of its log.
 * A firm that the count gives no reason to be exact may keep its earlier exposures, within its
 * tolerance.
 *
 * @param digest identifies this report and all before it; never 0
 * @param full whether {@code changes} start from zero, and not from the previous report
 * @param limits null if they are those of the previous report
 * @param changes {@link ExposureRows}
 * @param requests {@link ReservationRow}s
 */
@SuppressWarnings("ArrayRecordComponent")
public record ExposureReport(
    long countId,
    long digest,
    int tradingDay,
    boolean full,
    @Nullable CreditLimits limits,
    byte[] changes,
    byte[] requests) {
  public static ExposureReport readFrom(ByteReader reader) {
    return new ExposureReport(
        reader.readVarLong(),
        reader.readLong(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readBoolean() ? CreditLimits.readFrom(reader) : null,
        reader.readByteArray(),
        reader.readByteArray());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(countId);
    writer.writeLong(digest);
    writer.writeVarInt(tradingDay);
    writer.writeBoolean(full);
    writer.writeBoolean(limits != null);
    if (limits != null) {
      limits.writeTo(writer);
    }
    writer.writeByteArray(changes);
    writer.writeByteArray(requests);
  }
}
