package com.rivanne.archive;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.history.HistoryResponse;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.settlement.LedgerCopy;
import com.rivanne.storage.Directory;
import com.rivanne.storage.FileFormat;
import java.util.List;
import java.util.UUID;

/**
 * What an archive holds.
 *
 * @param ledgerState the result of {@link LedgerCopy#finishFiles}
 * @param closingPrices empty for a day that closed before cluster version 5
 */
record ArchiveManifest(
    UUID clusterId,
    ClosedDay previousDay,
    ClosedDay day,
    int firmCount,
    List<InstrumentConfig> instruments,
    List<ShardExtent> shards,
    byte[] ledgerState,
    List<InstrumentClose> closingPrices) {
  static final String FILE_NAME = "manifest";
  static final String TEMPORARY_FILE_NAME = FILE_NAME + ".tmp";
  private static final FileFormat FORMAT = new FileFormat("RVAR", 1);

  /**
   * The events of one shard on the day.
   *
   * @param digest as computed by a replica
   */
  record ShardExtent(ShardHead start, ShardHead end, long digest) {
    void writeTo(ByteWriter writer) {
      start.writeTo(writer);
      end.writeTo(writer);
      writer.writeLong(digest);
    }

    static ShardExtent readFrom(ByteReader reader) {
      return new ShardExtent(
          (ShardHead) HistoryResponse.readFrom(reader),
          (ShardHead) HistoryResponse.readFrom(reader),
          reader.readLong());
    }
  }

  static ArchiveManifest readFile(Directory directory) {
    ByteReader reader = FORMAT.readFile(directory, FILE_NAME);
    return new ArchiveManifest(
        UUID.fromString(reader.readString()),
        ClosedDay.readFrom(reader),
        ClosedDay.readFrom(reader),
        reader.readVarInt(),
        ListCodec.readList(reader, InstrumentConfig::readFrom),
        ListCodec.readList(reader, ShardExtent::readFrom),
        reader.readByteArray(),
        // The manifests of earlier releases end here.
        reader.hasRemaining() ? ListCodec.readList(reader, InstrumentClose::readFrom) : List.of());
  }

  ArchiveManifest withListing(int newFirmCount, List<InstrumentConfig> newInstruments) {
    return new ArchiveManifest(
        clusterId,
        previousDay,
        day,
        newFirmCount,
        newInstruments,
        shards,
        ledgerState,
        closingPrices);
  }

  void writeFile(Directory directory) {
    ByteWriter writer = new ByteWriter();
    writer.writeString(clusterId.toString());
    previousDay.writeTo(writer);
    day.writeTo(writer);
    writer.writeVarInt(firmCount);
    ListCodec.writeList(writer, instruments, InstrumentConfig::writeTo);
    ListCodec.writeList(writer, shards, ShardExtent::writeTo);
    writer.writeByteArray(ledgerState);
    ListCodec.writeList(writer, closingPrices, InstrumentClose::writeTo);
    if (directory.hasFile(TEMPORARY_FILE_NAME)) {
      directory.deleteFile(TEMPORARY_FILE_NAME);
    }
    FORMAT.writeFile(directory, TEMPORARY_FILE_NAME, writer);
    directory.renameFile(TEMPORARY_FILE_NAME, FILE_NAME);
    directory.sync();
  }
}
