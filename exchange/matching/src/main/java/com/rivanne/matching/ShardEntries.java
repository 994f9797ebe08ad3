package com.rivanne.matching;

import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.history.VerdictWriter;
import com.rivanne.history.index.HashKey;
import com.rivanne.matching.auction.OrderRefusal;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.Timestamps;
import java.util.List;

/**
 * Encodes the entries of a shard's log.
 *
 * <pre>
 * entry = 0 config
 *       | 1 flags:u8 fillEpoch:varint requestRecord*
 *       | 2 throughEpoch:varint settledEpoch:varint daySchedule [orderRefusal:u8]
 *       | 3
 *       | 4 expectedRevision:signed-varint command
 *       | 5 checkpointRequest
 *       | 6 clusterVersion:varint
 *       | 7 byteCount:varint verdicts entry, which has requests
 *       | 8 timeUs:varint entry
 *       | 9 clusterVersion:varint hashKey [openDay:varint openTimeUs:varint, from version 5 on]
 *       | 10 throughEpoch:varint
 *       | 11 timeUs:varint
 *       | 12 count:varint gracePeriod*
 *       | 13 settledEpoch:varint daySchedule
 *       | 14 minLedgerTerm:varint
 *       | 15 confirmedTimeUs:varint entry
 *       | 16 day:varint shiftUs:i64
 *       | 17 timeUs:varint lastSequence:varint openDay:varint
 *       | 18 referenceRejection
 *       | 19 flags:u8 fillEpoch:varint rows
 *       | 20 bustTrade bustedFill
 *       | 21 creditCount of cluster version 5
 *       | 22 venueState
 *       | 23 creditCount
 *       | 24 streamId:i64
 * </pre>
 *
 * <p>The first byte is both type and version: a changed layout takes a new value.
 */
public final class ShardEntries {
  /** The expected revision of a command that neither depends on the revision nor raises it. */
  public static final long ANY_REVISION = -1;

  /**
   * A flag of a batch: refuse the requests that could rest or trade. The other bits are free,
   * except in the stored batches that {@link ShardRules} describes.
   */
  static final int DISK_FULL = 1;

  private static final Type[] TYPES = Type.values();
  private static final int MAX_HEADER_BYTES = 24;

  enum Type {
    CONFIGURE,
    REQUESTS,
    SEAL_EPOCH,
    SKIP_SEQUENCES,
    COMMAND,
    SWAP_CHECKPOINT,
    RAISE_VERSION,
    VERDICTS,
    TIME,
    RAISE_VERSION_WITH_KEY,
    REQUIRE_SEAL,
    RESET_TIME,
    SET_GRACE_PERIODS,
    CATCH_UP,
    FENCE_CUTS,
    // Equals TIME. Only earlier builds write it.
    CONFIRMED_TIME,
    // Has no effect. Only release 0.3.0 writes it.
    SET_OPEN_SHIFT,
    RESET_UNUSED_TIME,
    REJECTION,
    REQUEST_ROWS,
    BUST,
    LEGACY_CREDIT_COUNT,
    VENUE_STATE,
    CREDIT_COUNT,
    CLOSE_STREAM
  }

  private ShardEntries() {}

  /** Encodes the entry that must precede all requests. Only the first one has an effect. */
  public static byte[] encodeConfigure(ShardConfig config) {
    ByteWriter entry = beginEntry(Type.CONFIGURE, 0);
    config.writeTo(entry);
    return entry.toByteArray();
  }

  /**
   * Encodes a batch of requests.
   *
   * @param records well-formed {@code RequestRecord}s
   * @param fillEpoch the highest epoch of a fill that a sender may have seen, or 0
   * @param diskFull whether to refuse the requests that could rest or trade
   */
  public static byte[] encodeRequests(ByteWriter records, long fillEpoch, boolean diskFull) {
    ByteWriter entry = new ByteWriter(MAX_HEADER_BYTES + records.getLength());
    beginRequests(entry, Type.REQUESTS, fillEpoch, diskFull);
    entry.writeBytes(records);
    return entry.toByteArray();
  }

  /** As {@link #encodeRequests}, for the open entry of {@code verdicts}. Its rows must follow. */
  static void beginResolvedRequests(
      ByteWriter entry, VerdictWriter verdicts, long fillEpoch, boolean diskFull, long timeUs) {
    entry.writeByte(Type.TIME.ordinal());
    entry.writeVarLong(timeUs);
    entry.writeByte(Type.VERDICTS.ordinal());
    verdicts.finishEntry(entry);
    beginRequests(entry, Type.REQUEST_ROWS, fillEpoch, diskFull);
  }

  private static void beginRequests(ByteWriter entry, Type type, long fillEpoch, boolean diskFull) {
    entry.writeByte(type.ordinal());
    entry.writeByte(diskFull ? DISK_FULL : 0);
    entry.writeVarLong(fillEpoch);
  }

  /** Encodes a seal that leaves the shard's schedule of trading days as it is. */
  public static byte[] encodeSealEpoch(long throughEpoch, long settledEpoch) {
    return encodeSealEpoch(throughEpoch, settledEpoch, DaySchedule.NONE);
  }

  /** Encodes a seal. {@code schedule} must be at least as recent as {@code settledEpoch}. */
  public static byte[] encodeSealEpoch(long throughEpoch, long settledEpoch, DaySchedule schedule) {
    return encodeSealEpoch(throughEpoch, settledEpoch, schedule, OrderRefusal.NONE);
  }

  /** As above. A {@code refusal} postpones the uncrosses, and needs cluster version 6. */
  public static byte[] encodeSealEpoch(
      long throughEpoch, long settledEpoch, DaySchedule schedule, OrderRefusal refusal) {
    ByteWriter entry = beginEntry(Type.SEAL_EPOCH, 0);
    entry.writeVarLong(throughEpoch);
    entry.writeVarLong(settledEpoch);
    schedule.writeTo(entry);
    if (refusal != OrderRefusal.NONE) {
      entry.writeByte(refusal.ordinal());
    }
    return entry.toByteArray();
  }

  /** Encodes a call of {@link VenueState#applyAnnouncement}. */
  public static byte[] encodeVenueState(VenueState announced) {
    ByteWriter entry = beginEntry(Type.VENUE_STATE, 0);
    announced.writeTo(entry);
    return entry.toByteArray();
  }

  /** Encodes the entry that keeps a forced recovery from reusing order IDs and report sequences. */
  public static byte[] encodeSkipSequences(long recoveryRound) {
    ByteWriter entry = beginEntry(Type.SKIP_SEQUENCES, 0);
    entry.writeVarLong(recoveryRound);
    return entry.toByteArray();
  }

  /** Encodes a command that has an effect only while the controls have {@code expectedRevision}. */
  public static byte[] encodeCommand(long expectedRevision, ShardCommand command) {
    ByteWriter entry = beginEntry(Type.COMMAND, 0);
    entry.writeSignedVarLong(expectedRevision);
    command.writeTo(entry);
    return entry.toByteArray();
  }

  /** Encodes the reversal of {@code fill}, which {@code command} names. Needs cluster version 5. */
  public static byte[] encodeBust(BustTrade command, BustedFill fill) {
    ByteWriter entry = beginEntry(Type.BUST, 0);
    command.writeTo(entry);
    fill.writeTo(entry);
    return entry.toByteArray();
  }

  public static byte[] encodeSwapCheckpoint(CheckpointRequest request) {
    ByteWriter entry = beginEntry(Type.SWAP_CHECKPOINT, 0);
    request.writeTo(entry);
    return entry.toByteArray();
  }

  /** Encodes the entry after which no request of the streams executes. Needs cluster version 6. */
  public static byte[] encodeCloseStreams(List<Long> streamIds) {
    ByteWriter entry = beginEntry(Type.CLOSE_STREAM, 0);
    ListCodec.writeList(entry, streamIds, (streamId, writer) -> writer.writeLong(streamId));
    return entry.toByteArray();
  }

  /** Encodes the entry that stores {@code rejection}, unless its instrument is listed by then. */
  public static byte[] encodeRejection(ReferenceRejection rejection) {
    ByteWriter entry = beginEntry(Type.REJECTION, 0);
    rejection.writeTo(entry);
    return entry.toByteArray();
  }

  /** Encodes the entry after which {@code clusterVersion} holds, unless a higher one does. */
  public static byte[] encodeRaiseVersion(int clusterVersion) {
    ByteWriter entry = beginEntry(Type.RAISE_VERSION, 0);
    entry.writeVarInt(clusterVersion);
    return entry.toByteArray();
  }

  /**
   * As above, and gives the shard's index {@code hashKey}, unless it has one. Adds the time of the
   * open in the leader's {@code days}, because replicas that restored an old snapshot differ in it.
   */
  public static byte[] encodeRaiseVersion(int clusterVersion, HashKey hashKey, TradingDays days) {
    ByteWriter entry = beginEntry(Type.RAISE_VERSION_WITH_KEY, 0);
    entry.writeVarInt(clusterVersion);
    hashKey.writeTo(entry);
    entry.writeVarInt(days.getOpenDay());
    entry.writeVarLong(days.getOpenTimeUs());
    return entry.toByteArray();
  }

  /** Encodes a call of {@link TradingDays#requireSeal}. Needs cluster version 4. */
  public static byte[] encodeRequireSeal(long throughEpoch) {
    ByteWriter entry = beginEntry(Type.REQUIRE_SEAL, 0);
    entry.writeVarLong(throughEpoch);
    return entry.toByteArray();
  }

  /** Encodes the entry that sets the time back, if {@link ShardState#isFarAheadOf} holds. */
  public static byte[] encodeResetTime(long timeUs) {
    ByteWriter entry = beginEntry(Type.RESET_TIME, 0);
    entry.writeVarLong(timeUs);
    return entry.toByteArray();
  }

  /**
   * As {@link #encodeResetTime}, but the entry has no effect if the shard records an event or opens
   * a day before it. {@code timeUs} must be at least {@link ShardState#getLastUsedTimeUs}.
   */
  public static byte[] encodeResetUnusedTime(long timeUs, ShardState state) {
    ByteWriter entry = beginEntry(Type.RESET_UNUSED_TIME, 0);
    entry.writeVarLong(timeUs);
    entry.writeVarLong(state.getLastEventSequence());
    entry.writeVarInt(state.getDays().getOpenDay());
    return entry.toByteArray();
  }

  /** Encodes what remains of the grace periods of sessions in the {@link SessionTable}. */
  public static byte[] encodeSetGracePeriods(List<GracePeriod> periods) {
    ByteWriter entry = beginEntry(Type.SET_GRACE_PERIODS, 0);
    ListCodec.writeList(entry, periods, GracePeriod::writeTo);
    return entry.toByteArray();
  }

  /** Encodes a call of {@link TradingDays#catchUp}. Needs cluster version 4. */
  public static byte[] encodeCatchUp(long settledEpoch, DaySchedule schedule) {
    ByteWriter entry = beginEntry(Type.CATCH_UP, 0);
    entry.writeVarLong(settledEpoch);
    schedule.writeTo(entry);
    return entry.toByteArray();
  }

  /** Encodes the entry after which leaders ignore the cuts of terms below {@code minLedgerTerm}. */
  public static byte[] encodeFenceCuts(long minLedgerTerm) {
    ByteWriter entry = beginEntry(Type.FENCE_CUTS, 0);
    entry.writeVarLong(minLedgerTerm);
    return entry.toByteArray();
  }

  /** Encodes a count that has no other shard's receipt. Needs cluster version 6. */
  public static byte[] encodeCreditCount(CreditCount count) {
    ByteWriter entry = beginEntry(Type.CREDIT_COUNT, count.caps().length);
    count.writeTo(entry);
    return entry.toByteArray();
  }

  /** Stamps an entry that can cause reports with the leader's wall time. */
  public static byte[] addTime(byte[] payload, long timeUs) {
    ByteWriter entry = beginEntry(Type.TIME, payload.length);
    entry.writeVarLong(timeUs);
    entry.writeBytes(payload);
    return entry.toByteArray();
  }

  /** Moves past the time with which {@code entry} may start, and returns it or else none. */
  public static long readTime(ByteReader entry) {
    Type type = peekType(entry);
    if (type != Type.TIME && type != Type.CONFIRMED_TIME) {
      return Timestamps.NONE;
    }
    entry.skipBytes(1);
    return entry.readVarLong();
  }

  /** Returns the type with which {@code entry} starts, without moving past it. */
  private static Type peekType(ByteReader entry) {
    int offset = entry.getPosition();
    Type type = readType(entry);
    entry.setPosition(offset);
    return type;
  }

  /** Moves past the verdicts with which {@code entry} may start, and wraps them. */
  static void readVerdicts(ByteReader entry, ByteReader verdicts) {
    int offset = entry.getPosition();
    if (readType(entry) == Type.VERDICTS) {
      int byteCount = entry.readVarInt();
      verdicts.wrap(entry.getArray(), entry.skipBytes(byteCount), byteCount);
    } else {
      entry.setPosition(offset);
      verdicts.wrap(entry.getArray(), offset, 0);
    }
  }

  static Type readType(ByteReader entry) {
    return entry.readEnum(TYPES);
  }

  private static ByteWriter beginEntry(Type type, int bodyBytes) {
    ByteWriter entry = new ByteWriter(MAX_HEADER_BYTES + bodyBytes);
    entry.writeByte(type.ordinal());
    return entry;
  }
}
