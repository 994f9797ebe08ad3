package com.rivanne.settlement;

import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.cluster.schedule.ScheduleChange;
import com.rivanne.cluster.schedule.ScheduleProgress;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import java.util.List;

/** An entry of the ledger's log. An epoch takes zero or more chunks and then a closing record. */
public sealed interface LedgerEntry {
  int VERSION = 1;

  /** Writes the type byte and the fields. */
  void writeTo(ByteWriter writer);

  default byte[] toPayload() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(VERSION);
    writeTo(writer);
    return writer.toByteArray();
  }

  /** Returns an entry that shares no bytes with {@code reader}. */
  static LedgerEntry readFrom(ByteReader reader) {
    FormatVersions.checkVersion(reader, VERSION, "ledger entry");
    int type = reader.readByte();
    return switch (type) {
      case Chunk.TYPE -> new Chunk(reader.readVarLong(), reader.readByteArray());
      case Close.TYPE ->
          new Close(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarInt(),
              ListCodec.readList(reader, FillRange::readFrom));
      case ChangeDay.TYPE -> new ChangeDay(DayCommand.readFrom(reader));
      case ChangeCredentials.TYPE ->
          new ChangeCredentials(ListCodec.readList(reader, CredentialChange::readFrom));
      case ChangeAccess.TYPE -> new ChangeAccess(ClientAccess.readFrom(reader));
      case RaiseVersion.TYPE -> new RaiseVersion(reader.readVarInt());
      case Rebuild.TYPE -> new Rebuild(reader.readVarLong(), reader.readVarLong());
      case ChangeSchedule.TYPE ->
          new ChangeSchedule(ScheduleChange.readFrom(reader), reader.readVarLong());
      case TakeScheduleStep.TYPE -> TakeScheduleStep.readFields(reader);
      case SwapCheckpoint.TYPE -> new SwapCheckpoint(CheckpointRequest.readFrom(reader));
      default -> throw new MalformedDataException("unknown ledger entry type " + type);
    };
  }

  /**
   * The {@link PackedRows} of the next firms of {@code epoch}, which take effect only with its
   * {@link Close}.
   */
  record Chunk(long epoch, byte[] rows) implements LedgerEntry {
    private static final int TYPE = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(epoch);
      writer.writeByteArray(rows);
    }
  }

  /**
   * Settles all epochs after {@code previousEpoch} through {@code epoch}. Only the last of them can
   * have fills.
   *
   * @param fillRanges one for each shard with fills, by shard
   */
  record Close(long previousEpoch, long epoch, int chunkCount, List<FillRange> fillRanges)
      implements LedgerEntry {
    private static final int TYPE = 2;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(previousEpoch);
      writer.writeVarLong(epoch);
      writer.writeVarInt(chunkCount);
      ListCodec.writeList(writer, fillRanges, FillRange::writeTo);
    }
  }

  /** An operator's command, which may lie between the entries of an epoch. */
  record ChangeDay(DayCommand command) implements LedgerEntry {
    private static final int TYPE = 3;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      command.writeTo(writer);
    }
  }

  /** Starts {@code clusterVersion}, unless a higher one holds. */
  record RaiseVersion(int clusterVersion) implements LedgerEntry {
    private static final int TYPE = 5;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarInt(clusterVersion);
    }
  }

  /**
   * Has the ledger take the epochs through {@code lastEpoch} from the operator's forced recovery,
   * and discards the chunks of an unfinished epoch.
   *
   * @param maxSettledEpoch the last epoch that the lost replicas may have reported as settled
   */
  record Rebuild(long lastEpoch, long maxSettledEpoch) implements LedgerEntry {
    private static final int TYPE = 7;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(lastEpoch);
      writer.writeVarLong(maxSettledEpoch);
    }
  }

  /** Closes the venue to clients, or reopens it. */
  record ChangeAccess(ClientAccess change) implements LedgerEntry {
    private static final int TYPE = 6;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      change.writeTo(writer);
    }
  }

  /** Issues or revokes credentials. It too may lie between the entries of an epoch. */
  record ChangeCredentials(List<CredentialChange> changes) implements LedgerEntry {
    private static final int TYPE = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      ListCodec.writeList(writer, changes, CredentialChange::writeTo);
    }
  }

  /**
   * Sets or clears the trading schedule.
   *
   * @param timeMs the leader's Unix time
   */
  record ChangeSchedule(ScheduleChange change, long timeMs) implements LedgerEntry {
    private static final int TYPE = 8;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      change.writeTo(writer);
      writer.writeVarLong(timeMs);
    }
  }

  /** A swap of a checkpoint in the ledger, from cluster version 6 on. */
  record SwapCheckpoint(CheckpointRequest request) implements LedgerEntry {
    private static final int TYPE = 10;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      request.writeTo(writer);
    }
  }

  /** Takes the next step, unless the schedule's revision or its latest step has changed. */
  record TakeScheduleStep(long revision, long previousStepNumber, ScheduleProgress next)
      implements LedgerEntry {
    private static final int TYPE = 9;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(revision);
      writer.writeVarLong(previousStepNumber);
      ScheduleProgress.writeNullable(writer, next);
    }

    private static TakeScheduleStep readFields(ByteReader reader) {
      long revision = reader.readVarLong();
      long previousStepNumber = reader.readVarLong();
      ScheduleProgress next = ScheduleProgress.readNullable(reader);
      if (next == null) {
        throw new MalformedDataException(
            "no step follows previousStepNumber " + previousStepNumber);
      }
      return new TakeScheduleStep(revision, previousStepNumber, next);
    }
  }
}
