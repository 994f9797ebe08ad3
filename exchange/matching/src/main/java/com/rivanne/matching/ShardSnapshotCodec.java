package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.ShardHistory;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.settlement.ShardEpochs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Writes and reads a shard's snapshot. New state needs one line in {@link #listSections}.
 *
 * <pre>
 * snapshot = history version:u8 clusterVersion:varint digest:i64 epochs count:varint section*
 * section  = tag:string byteCount:i32 bytes
 * </pre>
 *
 * <p>Sections are restored in the order in which they were written. A part whose section is absent
 * keeps its initial state. Stored tags never change.
 */
final class ShardSnapshotCodec {
  private static final int VERSION = LegacyShardSnapshotReader.LAST_VERSION + 1;

  /**
   * @param capture returns an encoder of the current state that any thread may run
   */
  private record Section(
      String tag, Supplier<Consumer<ByteWriter>> capture, Consumer<ByteReader> restore) {}

  private ShardSnapshotCodec() {}

  private static List<Section> listSections(ShardComponents shard) {
    TradingDays days = shard.days;
    var sessions = shard.commands.getSessions();
    var bands = shard.commands.getBands();
    var closingPrices = shard.auctions.getClosingPrices();
    var changes = shard.commands.getChanges();
    var overrides = changes.getOverrides();
    var references = shard.referenceRejections;
    var scanLimiter = shard.engine.getScanLimiter();
    var idBounds = shard.history.getDays().getInstrumentIdBounds();
    var transactTimes = shard.history.getDays().getTransactTimes();
    var idReuseDays = days.getIdReuseDays();
    var busts = shard.history.getRecorder().getBusts();
    var premature = days.getPrematureRequests();
    var usedIds = days.getUsedIdRejections();
    var unconfirmed = shard.unconfirmedRequests;
    var unnumbered = shard.unnumberedRequests;
    var idRejections = days.getIdRejections();
    var historyDays = shard.history.getDays();
    var exposures = shard.engine.getExposures();
    var tradedValues = exposures.getTradedValues();
    var credit = exposures.getCredit();
    return List.of(
        new Section("markets", shard.markets::captureState, shard.markets::restoreState),
        new Section("streams", shard.streams::captureState, shard.streams::restoreState),
        new Section("aliases", shard.aliases::captureState, shard.aliases::restoreState),
        new Section(
            "checkpoints", shard.checkpoints::captureState, shard.checkpoints::restoreState),
        new Section("controls", shard.commands::captureState, shard.commands::restoreState),
        new Section("grace-periods", sessions::capturePeriods, sessions::restorePeriods),
        new Section("days", days::captureState, days::restoreState),
        new Section("bands", bands::captureState, bands::restoreState),
        // Needs the last prices, which are in the section before.
        new Section("auctions", shard.auctions::captureState, shard.auctions::restoreState),
        new Section("instrument-changes", changes::captureState, changes::restoreState),
        new Section("price-overrides", overrides::captureState, overrides::restoreState),
        new Section("venue-state", shard.auctions::captureVenueState, shard::restoreVenueState),
        new Section("closing-prices", closingPrices::captureState, closingPrices::restoreState),
        new Section(
            "revocations", shard.revocations::captureState, shard.revocations::restoreState),
        new Section("premature-requests", premature::captureState, premature::restoreState),
        new Section("used-id-rejections", usedIds::captureState, usedIds::restoreState),
        new Section("reference-rejections", references::captureState, references::restoreState),
        new Section("unconfirmed-requests", unconfirmed::captureState, unconfirmed::restoreState),
        new Section("unnumbered-requests", unnumbered::captureState, unnumbered::restoreState),
        new Section("id-rejections", idRejections::captureState, idRejections::restoreState),
        new Section("upgrade-day", historyDays::captureUpgradeDay, historyDays::restoreUpgradeDay),
        new Section("scan-limiter", scanLimiter::captureState, scanLimiter::restoreState),
        new Section("id-bounds", idBounds::captureState, idBounds::restoreState),
        new Section("id-reuse-days", idReuseDays::captureState, idReuseDays::restoreState),
        new Section("transact-times", transactTimes::captureState, transactTimes::restoreState),
        new Section(
            "fill-samples", shard.fillLocator::captureState, shard.fillLocator::restoreState),
        new Section("busts", busts::captureState, busts::restoreState),
        new Section("traded-values", tradedValues::captureState, tradedValues::restoreState),
        new Section("credit", credit::captureState, credit::restoreState),
        new Section("exposures", exposures::captureState, exposures::restoreState),
        new Section("clock", shard.clock::captureState, shard.clock::restoreState),
        createEagerSection("hash-key", shard.history::writeHashKey, shard.history::restoreHashKey),
        createEagerSection(
            "required-seal",
            writer -> writer.writeVarLong(days.getRequiredSealEpoch()),
            reader -> days.setRequiredSealEpoch(reader.readVarLong())));
  }

  /** Captures the state between two entries, without copying the orders. */
  static CapturedSnapshot captureSnapshot(ShardComponents shard) {
    CapturedSnapshot history = shard.history.captureSnapshot();
    int clusterVersion = shard.getRules().clusterVersion();
    long digest = shard.digest.getValue();
    ShardEpochs.Snapshot epochs = shard.epochs.captureSnapshot();
    List<Consumer<ByteWriter>> sections = new ArrayList<>();
    for (Section section : listSections(shard)) {
      Consumer<ByteWriter> body = section.capture().get();
      sections.add(writer -> writeSection(writer, section.tag(), body));
    }
    return writer -> {
      CapturedSnapshot.Files files = history.writeTo(writer);
      writer.writeByte(VERSION);
      writer.writeVarInt(clusterVersion);
      writer.writeLong(digest);
      epochs.writeTo(writer);
      writer.writeVarInt(sections.size());
      sections.forEach(section -> section.accept(writer));
      return files;
    };
  }

  /** Reads a snapshot of any release, whose first part {@code history} has consumed. */
  static ShardComponents restoreSnapshot(ShardHistory history, ByteReader snapshot, long hashSeed) {
    int version = FormatVersions.readVersion(snapshot, 1, VERSION, "shard snapshot");
    if (version < VERSION) {
      return LegacyShardSnapshotReader.restoreSnapshot(history, snapshot, version, hashSeed);
    }
    int clusterVersion = snapshot.readVarInt();
    long digest = snapshot.readLong();
    ShardComponents shard = new ShardComponents(history, ShardEpochs.readFrom(snapshot), hashSeed);
    shard.setClusterVersion(clusterVersion);
    shard.digest.setValue(digest);
    List<Section> unreadSections = new ArrayList<>(listSections(shard));
    for (int remainingCount = snapshot.readCount(); remainingCount > 0; remainingCount--) {
      restoreSection(snapshot, unreadSections);
    }
    return shard;
  }

  /** Consumes what precedes the markets, which are the first part of every version. */
  static void skipToMarkets(ByteReader snapshot) {
    int version = FormatVersions.readVersion(snapshot, 1, VERSION, "shard snapshot");
    if (version >= 2) {
      snapshot.readVarInt();
      snapshot.readLong();
    }
    ShardEpochs.readFrom(snapshot);
    if (version == VERSION) {
      snapshot.readCount();
      snapshot.readString();
      snapshot.readInt();
    }
  }

  /** Returns a section of a few bytes, which {@code encoder} writes during the capture. */
  private static Section createEagerSection(
      String tag, Consumer<ByteWriter> encoder, Consumer<ByteReader> restore) {
    return new Section(
        tag,
        () -> {
          ByteWriter state = new ByteWriter();
          encoder.accept(state);
          return writer -> writer.writeBytes(state);
        },
        restore);
  }

  private static void writeSection(ByteWriter writer, String tag, Consumer<ByteWriter> body) {
    writer.writeString(tag);
    int lengthOffset = writer.reserveBytes(Integer.BYTES);
    body.accept(writer);
    writer.setInt(lengthOffset, writer.getLength() - lengthOffset - Integer.BYTES);
  }

  private static void restoreSection(ByteReader snapshot, List<Section> unreadSections) {
    String tag = snapshot.readString();
    Section section =
        unreadSections.stream()
            .filter(candidate -> candidate.tag().equals(tag))
            .findFirst()
            .orElseThrow(() -> createSectionException(tag, "is unknown or repeated"));
    unreadSections.remove(section);
    int byteCount = snapshot.readInt();
    ByteReader body = new ByteReader(snapshot.getArray(), snapshot.skipBytes(byteCount), byteCount);
    section.restore().accept(body);
    if (body.hasRemaining()) {
      throw createSectionException(tag, "has " + body.getRemaining() + " unread bytes");
    }
  }

  private static MalformedDataException createSectionException(String tag, String problem) {
    return new MalformedDataException("shard snapshot section \"" + tag + "\" " + problem);
  }
}
