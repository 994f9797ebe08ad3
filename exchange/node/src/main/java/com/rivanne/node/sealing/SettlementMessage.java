package com.rivanne.node.sealing;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.credit.OpenCounts;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.settlement.SealHistory;
import com.rivanne.transport.Connection;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One frame of {@link ServiceId#SETTLEMENT}: a version byte, a type byte and the fields. */
public sealed interface SettlementMessage {
  int VERSION = 5;

  /** A connection with more unsent bytes has a peer that stopped reading, and is closed. */
  long MAX_QUEUED_BYTES = 256L << 20;

  /** Writes the type byte and the fields. */
  void writeTo(ByteWriter writer);

  default void send(Connection connection) {
    if (connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
      connection.close();
      return;
    }
    ByteWriter frame = connection.beginFrame();
    frame.writeByte(VERSION);
    writeTo(frame);
    connection.endFrame();
  }

  static SettlementMessage readFrom(ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "settlement protocol");
    int type = frame.readByte();
    return switch (type) {
      case Cut.TYPE ->
          new Cut(
              frame.readVarLong(),
              frame.readVarLong(),
              frame.readBoolean(),
              DaySchedule.readFrom(frame),
              frame.readVarLong(),
              VenueState.readFrom(frame),
              OpenCounts.readNullable(frame));
      case LoopStatus.TYPE -> new LoopStatus(ListCodec.readList(frame, ShardStatus::readFrom));
      case CutRefusal.TYPE -> new CutRefusal(frame.readVarLong());
      case Probe.TYPE -> new Probe();
      case SealReport.TYPE -> SealReport.readFields(frame);
      case RelayedReport.TYPE ->
          new RelayedReport(frame.readVarInt(), SealReport.readFields(frame));
      case ShardDeparture.TYPE -> new ShardDeparture(frame.readVarInt());
      case DeltaRequest.TYPE -> new DeltaRequest(frame.readVarInt(), frame.readVarLong());
      case DeltaPart.TYPE ->
          new DeltaPart(
              frame.readVarInt(), frame.readVarLong(), frame.readBoolean(), frame.readByteArray());
      case ExposureRequest.TYPE -> new ExposureRequest(frame.readVarInt(), frame.readVarLong());
      case ExposurePart.TYPE ->
          new ExposurePart(frame.readVarInt(), frame.readBoolean(), frame.readByteArray());
      default -> throw new MalformedDataException("unknown settlement message type " + type);
    };
  }

  /** Returns the exception for a message that arrived at the wrong end of a connection. */
  default MalformedDataException createUnexpectedException() {
    return new MalformedDataException("unexpected " + getClass().getSimpleName() + " message");
  }

  /**
   * Tells shards to seal through {@code throughEpoch}. The first cut on a connection from a ledger
   * node also subscribes it to seal reports.
   *
   * @param settledEpoch an epoch that the ledger has committed
   * @param ledgerSpaceLow whether shards must refuse new orders, whose nets would not fit
   * @param schedule the ledger's as of {@code settledEpoch}; the two always travel together
   * @param ledgerTerm the sender's Raft term
   * @param venue with the trading schedule's latest committed step
   * @param creditCounts the counts whose reports the sender collects, or null
   */
  record Cut(
      long throughEpoch,
      long settledEpoch,
      boolean ledgerSpaceLow,
      DaySchedule schedule,
      long ledgerTerm,
      VenueState venue,
      @Nullable OpenCounts creditCounts)
      implements SettlementMessage {
    private static final int TYPE = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(throughEpoch);
      writer.writeVarLong(settledEpoch);
      writer.writeBoolean(ledgerSpaceLow);
      schedule.writeTo(writer);
      writer.writeVarLong(ledgerTerm);
      venue.writeTo(writer);
      OpenCounts.writeNullable(writer, creditCounts);
    }
  }

  /**
   * A matching loop's answer to each cut or probe from a ledger node, which it sends even if its
   * shards cannot seal.
   *
   * @param shards the replicas whose state machines run on the loop
   */
  record LoopStatus(List<ShardStatus> shards) implements SettlementMessage {
    private static final int TYPE = 2;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      ListCodec.writeList(writer, shards, ShardStatus::writeTo);
    }
  }

  /**
   * The last epoch that a replica has sealed, and the voters of its latest membership.
   *
   * @param venue what it has applied of the ledger's announcements
   * @param endingAuctions whether a scheduled day close must wait for an auction
   * @param overdueAuctions whether such an auction has no end, or has passed it
   */
  record ShardStatus(
      int shard,
      long sealedEpoch,
      List<Integer> voterIds,
      VenueState venue,
      boolean endingAuctions,
      boolean overdueAuctions,
      boolean hasCreditLimits) {
    private static ShardStatus readFrom(ByteReader reader) {
      return new ShardStatus(
          reader.readVarInt(),
          reader.readVarLong(),
          ListCodec.readList(reader, ByteReader::readVarInt),
          VenueState.readFrom(reader),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readBoolean());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarInt(shard);
      writer.writeVarLong(sealedEpoch);
      ListCodec.writeList(writer, voterIds, (nodeId, output) -> output.writeVarInt(nodeId));
      venue.writeTo(writer);
      writer.writeBoolean(endingAuctions);
      writer.writeBoolean(overdueAuctions);
      writer.writeBoolean(hasCreditLimits);
    }
  }

  /** The answer to a cut that a shard ignores, because its term is below {@code minLedgerTerm}. */
  record CutRefusal(long minLedgerTerm) implements SettlementMessage {
    private static final int TYPE = 8;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(minLedgerTerm);
    }
  }

  /** A ledger follower's request for a {@link LoopStatus}. */
  record Probe() implements SettlementMessage {
    private static final int TYPE = 7;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
    }
  }

  /**
   * The seals that a replica has applied since its last report on this connection. A report in
   * answer to a relayed cut has all seals from {@code settledEpoch}.
   *
   * @param status as of this report, so that no seal counts under voters from before it
   * @param settledEpoch the replica has discarded its deltas through this epoch
   */
  record SealReport(ShardStatus status, long settledEpoch, SealHistory history)
      implements SettlementMessage {
    private static final int TYPE = 3;

    private static SealReport readFields(ByteReader reader) {
      return new SealReport(
          ShardStatus.readFrom(reader), reader.readVarLong(), SealHistory.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writeFields(writer);
    }

    private void writeFields(ByteWriter writer) {
      status.writeTo(writer);
      writer.writeVarLong(settledEpoch);
      history.writeTo(writer);
    }
  }

  /** The report with which {@code nodeId} has answered a cut that the sender relayed to it. */
  record RelayedReport(int nodeId, SealReport report) implements SettlementMessage {
    private static final int TYPE = 9;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarInt(nodeId);
      report.writeFields(writer);
    }
  }

  /** The sending loop no longer serves the deltas of {@code shard} that it has reported. */
  record ShardDeparture(int shard) implements SettlementMessage {
    private static final int TYPE = 6;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarInt(shard);
    }
  }

  /**
   * Asks for the netted rows of a reported delta. A replica that cannot serve it does not respond.
   */
  record DeltaRequest(int shard, long epoch) implements SettlementMessage {
    private static final int TYPE = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarInt(shard);
      writer.writeVarLong(epoch);
    }
  }

  /** The next bytes of a delta's rows. The parts of one delta are consecutive frames. */
  record DeltaPart(int shard, long epoch, boolean last, byte[] bytes) implements SettlementMessage {
    private static final int TYPE = 5;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarInt(shard);
      writer.writeVarLong(epoch);
      writer.writeBoolean(last);
      writer.writeByteArray(bytes);
    }
  }

  /** Asks again for a shard's answer to a count. A replica that lacks it does not respond. */
  record ExposureRequest(int shard, long countId) implements SettlementMessage {
    private static final int TYPE = 20;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarInt(shard);
      writer.writeVarLong(countId);
    }
  }

  /** The next bytes of an {@link ExposureReport}. Its parts are consecutive frames. */
  record ExposurePart(int shard, boolean last, byte[] bytes) implements SettlementMessage {
    private static final int TYPE = 21;
    private static final int PART_BYTES = 256 << 10;

    static void sendReport(int shard, ExposureReport report, Connection connection) {
      ByteWriter encoded = new ByteWriter();
      report.writeTo(encoded);
      for (int offset = 0; offset < encoded.getLength(); offset += PART_BYTES) {
        int endOffset = Math.min(encoded.getLength(), offset + PART_BYTES);
        byte[] bytes = Arrays.copyOfRange(encoded.getArray(), offset, endOffset);
        new ExposurePart(shard, endOffset == encoded.getLength(), bytes).send(connection);
      }
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarInt(shard);
      writer.writeBoolean(last);
      writer.writeByteArray(bytes);
    }
  }
}
