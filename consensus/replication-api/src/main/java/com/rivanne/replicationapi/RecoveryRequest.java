package com.rivanne.replicationapi;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * One step of the recovery from a lost majority, answered with a {@link RecoveryResponse}.
 *
 * @param round from {@link Step#FENCE} to {@link Step#FORCE_LEADERSHIP}, a number above that of
 *     every earlier recovery of the group
 * @param lastLogTerm for {@link Step#FORCE_LEADERSHIP}, the end of the log that was examined, with
 *     {@code lastLogIndex}
 * @param encodedTarget for {@link Step#FORCE_LEADERSHIP}, how far the state machine must advance
 * @param keptIndex for {@link Step#FORCE_LEADERSHIP}, an index through which the log is kept
 * @param keptOutputCount for {@link Step#FORCE_LEADERSHIP}, how many outputs must be kept too,
 *     which are a shard's settled fills
 * @param voterIds for {@link Step#FORCE_LEADERSHIP}, the fenced replicas that become the voters
 */
public record RecoveryRequest(
    Step step,
    int groupId,
    long round,
    long lastLogTerm,
    long lastLogIndex,
    byte[] encodedTarget,
    long keptIndex,
    long keptOutputCount,
    List<Integer> voterIds) {
  private static final int VERSION = 6;
  // More elections than the lost replicas can have held without the others noticing.
  private static final long TERMS_PER_ROUND = 1_000_000;

  /** The ordinal is the code on the wire. */
  public enum Step {
    /** Has no effect. */
    DESCRIBE_LOG,
    /** Reads a leader's applied position; that of its whole log if it takes {@link #APPEND}. */
    READ_POSITION,
    /** Makes a leader resign, and so forget what it has not proposed. */
    RESIGN,
    /** Computes the position after a leaderless replica's whole log. Repeat until it is done. */
    DRY_RUN,
    /**
     * Has a leaderless replica store the round, as its term, and lets it follow a forced leader.
     * Repeat until it is done.
     */
    FENCE,
    /**
     * Has a leader ignore the cuts of another group's terms before the round, and then reads its
     * position. Repeat until it is done.
     */
    FENCE_CUTS,
    /** Makes a leaderless replica the leader, so that its log becomes the group's history. */
    FORCE_LEADERSHIP,
    /**
     * Has a leader that needs them propose the entries that {@code encodedTarget} lists, if its log
     * ends at {@code lastLogTerm} and {@code lastLogIndex}.
     */
    APPEND
  }

  public static RecoveryRequest forAppend(
      int groupId, long lastLogTerm, long lastLogIndex, byte[] encodedEntries) {
    return new RecoveryRequest(
        Step.APPEND, groupId, 0, lastLogTerm, lastLogIndex, encodedEntries, 0, 0, List.of());
  }

  /** Creates the request for a step before {@link Step#FORCE_LEADERSHIP}. */
  public RecoveryRequest(Step step, int groupId, long round) {
    this(step, groupId, round, 0, 0, new byte[0], 0, 0, List.of());
  }

  /** Returns the last round of recovery, or 0, of a group that is in {@code term}. */
  public static long getRound(long term) {
    return term / TERMS_PER_ROUND;
  }

  public static long computeNextRound(long highestTerm) {
    return getRound(highestTerm) + 1;
  }

  public long getFenceTerm() {
    return round * TERMS_PER_ROUND;
  }

  public static RecoveryRequest readFrom(ByteReader reader) {
    FormatVersions.checkVersion(reader, VERSION, "recovery protocol");
    return new RecoveryRequest(
        reader.readEnum(Step.values()),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readByteArray(),
        reader.readVarLong(),
        reader.readVarLong(),
        ListCodec.readList(reader, ByteReader::readVarInt));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeByte(VERSION);
    writer.writeByte(step.ordinal());
    writer.writeVarInt(groupId);
    writer.writeVarLong(round);
    writer.writeVarLong(lastLogTerm);
    writer.writeVarLong(lastLogIndex);
    writer.writeByteArray(encodedTarget);
    writer.writeVarLong(keptIndex);
    writer.writeVarLong(keptOutputCount);
    ListCodec.writeList(writer, voterIds, (nodeId, target) -> target.writeVarInt(nodeId));
  }
}
