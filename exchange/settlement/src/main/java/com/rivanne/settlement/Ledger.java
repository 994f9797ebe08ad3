package com.rivanne.settlement;

import com.rivanne.cluster.EpochHash;
import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.cluster.credential.CredentialTable;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.ledger.EpochSummary;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.cluster.schedule.ScheduleState;
import com.rivanne.cluster.shard.CheckpointTable;
import com.rivanne.codec.BitMixer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.ListCodec;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the settlement ledger, without I/O. Owned by the ledger's event loop;
 * changed only by log entries.
 *
 * <p>Every replica checks each epoch itself and applies all of it or nothing. So a leader with a
 * faulty accumulator can delay settlement, but cannot commit an epoch that skips or repeats a fill
 * range, or whose rows differ from the shards' digests.
 */
public final class Ledger {
  private static final int SNAPSHOT_VERSION = 7;

  private final Consumer<SettledEpoch> epochConsumer;
  private final NavigableMap<Integer, FillTotals> totalsByShard = new TreeMap<>();
  private final LedgerCalendar calendar = new LedgerCalendar();
  private final CredentialTable credentials = new CredentialTable();
  private final SequencedSet<String> revokedOwners = new LinkedHashSet<>();
  // Versions start higher after each recovery, so that no earlier swap matches a later entry.
  private final CheckpointTable checkpoints =
      new CheckpointTable(revokedOwners, () -> true, () -> getAccess().getForcedRevision());
  private int clusterVersion = ClusterVersions.V1;
  // Covers the state after each entry since the start of cluster version 2.
  private long digest;
  private ClientAccess access = ClientAccess.INITIAL;
  private ScheduleState tradingSchedule = ScheduleState.INITIAL;
  private long settledEpoch;
  private long rebuildEpoch;
  private long minReadableEpoch;
  private EpochHash hash = EpochHash.INITIAL;
  private StagedEpoch staged = new StagedEpoch(0, 0);

  /** Creates an empty ledger that passes each epoch with fills to {@code epochConsumer}. */
  public Ledger(Consumer<SettledEpoch> epochConsumer) {
    this.epochConsumer = epochConsumer;
  }

  /** Returns the {@link ClusterVersions cluster version} whose rules apply to the next entry. */
  public int getClusterVersion() {
    return clusterVersion;
  }

  /** Returns the rolling digest by which replicas compare their states. */
  public long getDigest() {
    return digest;
  }

  public long getSettledEpoch() {
    return settledEpoch;
  }

  /** Returns whether the ledger lacks epochs that have settled; see {@link LedgerEntry.Rebuild}. */
  public boolean isRebuilding() {
    return settledEpoch < rebuildEpoch;
  }

  /** Returns whether no lost replica can have reported a later settled epoch than this one's. */
  public boolean isReadable() {
    return settledEpoch >= minReadableEpoch;
  }

  /** Returns the hash of the last settled epoch with fills. */
  public EpochHash getHash() {
    return hash;
  }

  /** Returns the live table, which the caller must not change. */
  public CredentialTable getCredentials() {
    return credentials;
  }

  /** Returns the live table, which the caller must not change. */
  public CheckpointTable getCheckpoints() {
    return checkpoints;
  }

  public ClientAccess getAccess() {
    return access;
  }

  public ScheduleState getTradingSchedule() {
    return tradingSchedule;
  }

  public TradingCalendar getCalendar() {
    return calendar.getCalendar();
  }

  /** Includes a committed close that no settled epoch has published. Shards must not get it. */
  public TradingCalendar getCalendarWithPendingClose() {
    return calendar.getCalendarWithPendingClose();
  }

  /** Returns whether applying {@code command} now would have an effect. */
  public boolean isApplicable(DayCommand command) {
    return calendar.isApplicable(command);
  }

  public SettlementPosition getPosition() {
    List<SettlementPosition.Totals> listed = new ArrayList<>();
    totalsByShard.forEach(
        (shard, totals) -> listed.add(totals.toPositionTotals(shard, settledEpoch)));
    return new SettlementPosition(
        settledEpoch,
        settledEpoch,
        listed,
        getCalendar(),
        calendar.getNextSchedule(),
        List.of(),
        List.of(),
        rebuildEpoch);
  }

  /** Returns the totals of the settled fills of {@code shard}. */
  public FillTotals getFillTotals(int shard) {
    return totalsByShard.getOrDefault(shard, FillTotals.NONE);
  }

  /**
   * Applies an entry that was proposed in {@code term}.
   *
   * @return null, or the check that a closing record failed; its chunks are then discarded
   */
  public @Nullable String applyEntry(long term, LedgerEntry entry) {
    String violation = changeState(term, entry);
    if (clusterVersion >= ClusterVersions.V2) {
      extendDigest();
    }
    return violation;
  }

  /** Checks the applied chunks now, so that closing a large epoch does not stall the event loop. */
  public void checkStagedChunks() {
    staged.checkChunks();
  }

  /**
   * Uses {@code check} for the next closing record, if it covers exactly the bytes of the applied
   * chunks. The state after that record is the same either way.
   */
  public void offerCheck(RowCheck check) {
    staged.offerCheck(check);
  }

  private void extendDigest() {
    DaySchedule schedule = getCalendar().schedule();
    digest = BitMixer.extendDigest(digest, settledEpoch);
    digest = BitMixer.extendDigest(digest, hash.word0());
    digest = BitMixer.extendDigest(digest, credentials.getChangeCount());
    digest = BitMixer.extendDigest(digest, getCalendar().getOpenDay());
    digest = BitMixer.extendDigest(digest, schedule.closeEpoch());
    digest = BitMixer.extendDigest(digest, schedule.archivedDay());
    if (tradingSchedule.choice().revision() > 0) {
      digest = BitMixer.extendDigest(digest, tradingSchedule.choice().revision());
      digest = BitMixer.extendDigest(digest, tradingSchedule.getStepNumber());
    }
  }

  private @Nullable String changeState(long term, LedgerEntry entry) {
    return switch (entry) {
      case LedgerEntry.Chunk chunk -> {
        staged = getStagedEpoch(term, chunk.epoch());
        staged.addChunk(chunk.rows());
        yield null;
      }
      case LedgerEntry.Close close ->
          closeEpoch(getStagedEpoch(term, close.epoch()).checkChunks(), close);
      case LedgerEntry.ChangeCredentials change -> {
        change.changes().forEach(this::applyCredentialChange);
        yield null;
      }
      case LedgerEntry.RaiseVersion raise -> {
        clusterVersion = Math.max(clusterVersion, raise.clusterVersion());
        yield null;
      }
      case LedgerEntry.ChangeAccess change -> {
        access = access.applyChange(change.change());
        yield null;
      }
      case LedgerEntry.Rebuild rebuild -> {
        rebuildEpoch = rebuild.lastEpoch();
        minReadableEpoch = Math.max(minReadableEpoch, rebuild.maxSettledEpoch());
        // Their last swaps may be lost, and an unused name is no vote; see CheckpointCopy.
        checkpoints.clearEntries();
        revokedOwners.clear();
        staged = new StagedEpoch(0, 0);
        yield null;
      }
      case LedgerEntry.ChangeSchedule(var change, long timeMs) -> {
        tradingSchedule = tradingSchedule.applyChange(change, timeMs);
        yield null;
      }
      case LedgerEntry.TakeScheduleStep(long revision, long previousStepNumber, var next) -> {
        tradingSchedule = tradingSchedule.applyStep(revision, previousStepNumber, next);
        yield null;
      }
      case LedgerEntry.SwapCheckpoint swap -> {
        // A repeated Rebuild would delete the entry without raising the initial version.
        if (!isRebuilding()) {
          checkpoints.applySwap(swap.request());
        }
        yield null;
      }
      case LedgerEntry.ChangeDay change -> {
        calendar.applyCommand(change.command(), settledEpoch);
        yield null;
      }
    };
  }

  private void applyCredentialChange(CredentialChange change) {
    if (change.revokes() && credentials.isApplicable(change)) {
      String owner = credentials.getCheckpointOwner(change.credential());
      if (checkpoints.hasEntries(owner)) {
        revokedOwners.add(owner);
      }
    }
    credentials.applyChange(change);
  }

  /** Copies the state, and returns a function that encodes the copy on any thread. */
  public Consumer<ByteWriter> captureSnapshot() {
    ByteWriter header = new ByteWriter();
    header.writeByte(SNAPSHOT_VERSION);
    header.writeVarInt(clusterVersion);
    header.writeLong(digest);
    access.writeTo(header);
    header.writeVarLong(rebuildEpoch);
    header.writeVarLong(minReadableEpoch);
    tradingSchedule.writeTo(header);
    header.writeVarLong(settledEpoch);
    hash.writeTo(header);
    header.writeVarInt(totalsByShard.size());
    totalsByShard.forEach(
        (shard, totals) -> {
          header.writeVarInt(shard);
          totals.writeTo(header);
        });
    calendar.writeTo(header);
    header.writeVarLong(staged.getTerm());
    header.writeVarLong(staged.getEpoch());
    List<byte[]> stagedChunks = staged.getChunks();
    List<CredentialChange> credentialChanges = credentials.getChangesFrom(0);
    List<String> capturedOwners = List.copyOf(revokedOwners);
    Consumer<ByteWriter> capturedCheckpoints = checkpoints.captureState();
    return writer -> {
      writer.writeBytes(header);
      ListCodec.writeList(writer, credentialChanges, CredentialChange::writeTo);
      ListCodec.writeList(writer, stagedChunks, (rows, target) -> target.writeByteArray(rows));
      ListCodec.writeList(writer, capturedOwners, (owner, target) -> target.writeString(owner));
      capturedCheckpoints.accept(writer);
    };
  }

  /** Restores the output of {@link #captureSnapshot}. */
  public static Ledger readFrom(ByteReader reader, Consumer<SettledEpoch> epochConsumer) {
    int snapshotVersion =
        FormatVersions.readVersion(reader, 3, SNAPSHOT_VERSION, "ledger snapshot");
    Ledger ledger = new Ledger(epochConsumer);
    if (snapshotVersion >= 4) {
      ledger.clusterVersion = reader.readVarInt();
      ledger.digest = reader.readLong();
      ledger.access = ClientAccess.readFrom(reader);
    }
    if (snapshotVersion >= 5) {
      ledger.rebuildEpoch = reader.readVarLong();
      ledger.minReadableEpoch = reader.readVarLong();
    }
    if (snapshotVersion >= 6) {
      ledger.tradingSchedule = ScheduleState.readFrom(reader);
    }
    ledger.settledEpoch = reader.readVarLong();
    ledger.hash = EpochHash.readFrom(reader);
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      ledger.totalsByShard.put(reader.readVarInt(), FillTotals.readFrom(reader));
    }
    ledger.calendar.restoreState(reader);
    ledger.staged = new StagedEpoch(reader.readVarLong(), reader.readVarLong());
    ListCodec.readList(reader, CredentialChange::readFrom).forEach(ledger.credentials::applyChange);
    ListCodec.readList(reader, ByteReader::readByteArray).forEach(ledger.staged::addChunk);
    if (snapshotVersion >= 7) {
      ledger.revokedOwners.addAll(ListCodec.readList(reader, ByteReader::readString));
      ledger.checkpoints.restoreState(reader);
    }
    return ledger;
  }

  /** Chunks of another term belong to a deposed leader's unfinished epoch, and are dropped. */
  private StagedEpoch getStagedEpoch(long term, long epoch) {
    return staged.getTerm() == term && staged.getEpoch() == epoch
        ? staged
        : new StagedEpoch(term, epoch);
  }

  private @Nullable String closeEpoch(RowCheck rows, LedgerEntry.Close close) {
    staged = new StagedEpoch(0, 0);
    String violation = findDiscontinuity(close);
    if (violation == null) {
      violation = rows.findViolation(close);
    }
    if (violation != null) {
      return "epoch " + close.epoch() + " was refused: " + violation;
    }
    settledEpoch = close.epoch();
    calendar.settleThrough(settledEpoch - 1, hash);
    if (!close.fillRanges().isEmpty()) {
      for (FillRange range : close.fillRanges()) {
        FillTotals totals = getFillTotals(range.shard());
        totalsByShard.put(
            range.shard(),
            totals.addFills(range.fillCount(), range.digest(), range.lastFillTerm()));
      }
      hash = rows.computeHash(hash, settledEpoch, close.fillRanges());
      EpochSummary summary = new EpochSummary(hash, close.fillRanges());
      epochConsumer.accept(
          new SettledEpoch(settledEpoch, rows.getUnpackedChunks(), rows.getChunks(), summary));
    }
    calendar.settleThrough(settledEpoch, hash);
    return null;
  }

  private @Nullable String findDiscontinuity(LedgerEntry.Close close) {
    if (close.previousEpoch() != settledEpoch || close.epoch() <= settledEpoch) {
      return "it follows epoch %d, but the settled epoch is %d"
          .formatted(close.previousEpoch(), settledEpoch);
    }
    int previousShard = -1;
    for (FillRange range : close.fillRanges()) {
      if (range.shard() <= previousShard) {
        return "shard " + range.shard() + " follows shard " + previousShard;
      }
      previousShard = range.shard();
      long expectedFillNumber = getFillTotals(range.shard()).fillCount() + 1;
      if (range.firstFillNumber() != expectedFillNumber) {
        return "shard %d starts at fill %d, expected %d"
            .formatted(range.shard(), range.firstFillNumber(), expectedFillNumber);
      }
    }
    return null;
  }
}
