package com.rivanne.cluster.schedule;

import com.rivanne.cluster.control.ScheduleAction;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A schedule's next steps by the time zone rules of one process. Only those of the ledger's leader
 * decide when a step runs, so every other process shows the leader's result.
 *
 * @param zoneRulesVersion as {@link #findZoneRulesVersion} returns it
 * @param steps empty without a schedule, or if the rules lack its time zone
 */
public record UpcomingSteps(String zoneRulesVersion, List<Step> steps) {
  private static final int STEP_COUNT = 8;

  /** {@code time} has the offset of the schedule's time zone at that instant. */
  public record Step(ScheduleAction action, OffsetDateTime time) {
    static Step readFrom(ByteReader reader) {
      ScheduleAction action = reader.readEnum(ScheduleAction.values());
      Instant time = Instant.ofEpochMilli(reader.readVarLong());
      int offsetSeconds = Math.toIntExact(reader.readSignedVarLong());
      return new Step(action, time.atOffset(ZoneOffset.ofTotalSeconds(offsetSeconds)));
    }

    void writeTo(ByteWriter writer) {
      writer.writeByte(action.ordinal());
      writer.writeVarLong(time.toInstant().toEpochMilli());
      writer.writeSignedVarLong(time.getOffset().getTotalSeconds());
    }
  }

  /** Applies the rules of this JDK. */
  public static UpcomingSteps computeSteps(@Nullable TradingSchedule schedule, Instant time) {
    return new UpcomingSteps(
        findZoneRulesVersion(schedule), schedule == null ? List.of() : listSteps(schedule, time));
  }

  /**
   * Returns the version of this JDK's time zone database, such as {@code 2026a}. It is empty
   * without a schedule, and for a time zone whose offset no version can change.
   */
  public static String findZoneRulesVersion(@Nullable TradingSchedule schedule) {
    return schedule == null || hasFixedOffset(schedule)
        ? ""
        : ZoneRulesProvider.getVersions("UTC").lastKey();
  }

  public static UpcomingSteps readFrom(ByteReader reader) {
    return new UpcomingSteps(reader.readString(), ListCodec.readList(reader, Step::readFrom));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(zoneRulesVersion);
    ListCodec.writeList(writer, steps, Step::writeTo);
  }

  private static boolean hasFixedOffset(TradingSchedule schedule) {
    try {
      return schedule.resolveZone().getRules().isFixedOffset();
    } catch (DateTimeException _) {
      // A region of a later version.
      return false;
    }
  }

  private static List<Step> listSteps(TradingSchedule schedule, Instant time) {
    try {
      return schedule
          .streamTransitionsAfter(time)
          .limit(STEP_COUNT)
          .map(
              next ->
                  new Step(
                      next.action(), OffsetDateTime.ofInstant(next.time(), schedule.resolveZone())))
          .toList();
    } catch (DateTimeException _) {
      // The leader's status reports the unknown time zone.
      return List.of();
    }
  }
}
