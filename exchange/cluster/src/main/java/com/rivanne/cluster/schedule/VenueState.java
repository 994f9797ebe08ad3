package com.rivanne.cluster.schedule;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger tells each shard about the venue. Every cut carries it, a shard logs each change,
 * and reports its copy back, from which a restored or recovered ledger takes the steps it has lost.
 *
 * @param accessRevision that of the ledger's {@code ClientAccess}
 * @param progress null before the schedule's first step
 * @param tradingEndMs the Unix time at which the continuous trading of that step ends, or {@link
 *     #NO_END}
 */
public record VenueState(
    long accessRevision, Stage stage, @Nullable ScheduleProgress progress, long tradingEndMs) {
  public static final long NO_END = 0;
  public static final VenueState INITIAL = new VenueState(0, Stage.OPEN, null);

  /** Closes a restored or recovered shard, which does not know the revision of that closure. */
  public static final VenueState DATA_LOSS = new VenueState(0, Stage.CLOSED, null);

  // Above the usual delay of a step.
  private static final long MAX_STEP_DELAY_MS = 1_000;

  /** The stages from a restore or recovery to the reopening, in order. The ordinal is the code. */
  public enum Stage {
    /**
     * No order is accepted, no step applies, no instrument change starts or completes, and no
     * auction uncrosses.
     */
    CLOSED,
    /** The operator has confirmed the reopening. Only uncrosses and clients still wait. */
    CONFIRMED,
    OPEN
  }

  /** Creates a state whose phase has no scheduled end. */
  public VenueState(long accessRevision, Stage stage, @Nullable ScheduleProgress progress) {
    this(accessRevision, stage, progress, NO_END);
  }

  /**
   * Returns whether a shard in this state refuses orders: the venue is closed, or continuous
   * trading has ended and the shard lacks that step.
   */
  public boolean refusesOrders(long timeUs) {
    return stage == Stage.CLOSED
        || (tradingEndMs != NO_END
            && timeUs > TimeUnit.MILLISECONDS.toMicros(tradingEndMs + MAX_STEP_DELAY_MS));
  }

  /** Returns the number of the schedule's latest step, or 0. */
  public long getStepNumber() {
    return progress == null ? 0 : progress.step().step();
  }

  /** Returns whether this state is in the same stage as {@code other}, or in a later one. */
  public boolean hasReachedStageOf(VenueState other) {
    return accessRevision == other.accessRevision
        ? stage.compareTo(other.stage) >= 0
        : accessRevision > other.accessRevision;
  }

  /** Returns a shard's state after {@code announced}, which may be a delayed or repeated one. */
  public VenueState applyAnnouncement(VenueState announced) {
    if (announced.equals(DATA_LOSS)) {
      return new VenueState(accessRevision + 1, Stage.CLOSED, progress, tradingEndMs);
    }
    if (!announced.hasReachedStageOf(this)) {
      return this;
    }
    // A new schedule can move the end of a step that the shard has.
    return announced.stage != Stage.CLOSED && announced.getStepNumber() >= getStepNumber()
        ? announced
        : new VenueState(announced.accessRevision, announced.stage, progress, tradingEndMs);
  }

  public static VenueState readFrom(ByteReader reader) {
    return new VenueState(
        reader.readVarLong(),
        reader.readEnum(Stage.values()),
        ScheduleProgress.readNullable(reader),
        reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(accessRevision);
    writer.writeByte(stage.ordinal());
    ScheduleProgress.writeNullable(writer, progress);
    writer.writeVarLong(tradingEndMs);
  }
}
