package com.rivanne.cluster.recovery;

import com.rivanne.cluster.FormatVersions;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * One step of the recovery from a lost majority, answered with a {@link RecoveryResponse}.
 *
 * @param term for {@link Step#FORCE_LEADERSHIP}, the term in which the replica was examined
 * @param settledEpoch for {@link Step#FORCE_LEADERSHIP}, the settled epoch of the plan
 * @param keptIndex for {@link Step#FORCE_LEADERSHIP}, an index through which the log is kept
 * @param settledFillCount for {@link Step#FORCE_LEADERSHIP}, how many fills must be kept too
 */
public record RecoveryRequest(
    Step step, int groupId, long term, long settledEpoch, long keptIndex, long settledFillCount) {
  private static final int VERSION = 2;

  /** The ordinal is the code on the wire. */
  public enum Step {
    /** Has no effect. */
    DESCRIBE_LOG,
    /** Reads a leader's applied position. */
    READ_POSITION,
    /** Makes a leader resign, and so forget what it has not proposed. */
    RESIGN,
    /** Computes the position after a leaderless replica's whole log. Repeat until it is done. */
    DRY_RUN,
    /** Lets a leaderless replica follow a forced leader without becoming trusted. */
    SKIP_HANDSHAKE,
    /** Makes a leaderless replica the leader, so that its log becomes the group's history. */
    FORCE_LEADERSHIP
  }

  public static RecoveryRequest readFrom(ByteReader reader) {
    FormatVersions.checkVersion(reader, VERSION, "recovery protocol");
    return new RecoveryRequest(
        reader.readEnum(Step.values()),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeByte(VERSION);
    writer.writeByte(step.ordinal());
    writer.writeVarInt(groupId);
    writer.writeVarLong(term);
    writer.writeVarLong(settledEpoch);
    writer.writeVarLong(keptIndex);
    writer.writeVarLong(settledFillCount);
  }
}
