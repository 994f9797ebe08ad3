package com.rivanne.cluster.schedule;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger tells each shard about the venue. Every cut carries it, a shard logs each change,
 * and reports its copy back, from which a restored or recovered ledger takes the steps it has lost.
 *
 * @param accessRevision that of the ledger's {@code ClientAccess}
 * @param progress null before the schedule's first step
 */
public record VenueState(long accessRevision, Stage stage, @Nullable ScheduleProgress progress) {
  public static final VenueState INITIAL = new VenueState(0, Stage.OPEN, null);

  /** Closes a restored or recovered shard, which does not know the revision of that closure. */
  public static final VenueState DATA_LOSS = new VenueState(0, Stage.CLOSED, null);

  /** The stages from a restore or recovery to the reopening, in order. The ordinal is the code. */
  public enum Stage {
    /** No step applies, no instrument change starts or completes, and no auction uncrosses. */
    CLOSED,
    /** The operator has confirmed the reopening. Only uncrosses and clients still wait. */
    CONFIRMED,
    OPEN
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
      return new VenueState(accessRevision + 1, Stage.CLOSED, progress);
    }
    if (!announced.hasReachedStageOf(this)) {
      return this;
    }
    boolean takesStep =
        announced.stage != Stage.CLOSED && announced.getStepNumber() > getStepNumber();
    return new VenueState(
        announced.accessRevision, announced.stage, takesStep ? announced.progress : progress);
  }

  public static VenueState readFrom(ByteReader reader) {
    return new VenueState(
        reader.readVarLong(),
        reader.readEnum(Stage.values()),
        ScheduleProgress.readNullable(reader));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(accessRevision);
    writer.writeByte(stage.ordinal());
    ScheduleProgress.writeNullable(writer, progress);
  }
}
