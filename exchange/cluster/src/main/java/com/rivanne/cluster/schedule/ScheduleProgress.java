package com.rivanne.cluster.schedule;

import com.rivanne.cluster.control.AuctionCommand.RunScheduleStep;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import java.time.LocalDate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The latest step that the ledger has taken in the schedule.
 *
 * @param step what every shard must apply
 * @param timeMs the Unix time of the decision. No step follows while the clock is before it.
 * @param sessionDate the local date of the latest session, or null if the step follows none
 * @param day the trading day in which the session runs, or in which it has ended
 */
public record ScheduleProgress(
    RunScheduleStep step, long timeMs, @Nullable LocalDate sessionDate, int day) {
  /** A step is identified by its action and its session's date, whatever its number. */
  public boolean isSameStep(@Nullable ScheduleProgress other) {
    return other != null
        && step.action() == other.step.action()
        && Objects.equals(sessionDate, other.sessionDate);
  }

  public static @Nullable ScheduleProgress readNullable(ByteReader reader) {
    RunScheduleStep step = readNullableStep(reader);
    return step == null
        ? null
        : new ScheduleProgress(
            step,
            reader.readVarLong(),
            reader.readBoolean() ? TradingSchedule.readDate(reader) : null,
            reader.readVarInt());
  }

  public static void writeNullable(ByteWriter writer, @Nullable ScheduleProgress progress) {
    writeNullableStep(writer, progress == null ? null : progress.step);
    if (progress != null) {
      writer.writeVarLong(progress.timeMs);
      writer.writeBoolean(progress.sessionDate != null);
      if (progress.sessionDate != null) {
        TradingSchedule.writeDate(progress.sessionDate, writer);
      }
      writer.writeVarInt(progress.day);
    }
  }

  private static @Nullable RunScheduleStep readNullableStep(ByteReader reader) {
    if (!reader.readBoolean()) {
      return null;
    }
    ShardCommand command = ShardCommand.readFrom(reader);
    if (command instanceof RunScheduleStep step) {
      return step;
    }
    throw new MalformedDataException("expected a step of the schedule, found " + command);
  }

  private static void writeNullableStep(ByteWriter writer, @Nullable RunScheduleStep step) {
    writer.writeBoolean(step != null);
    if (step != null) {
      step.writeTo(writer);
    }
  }
}
