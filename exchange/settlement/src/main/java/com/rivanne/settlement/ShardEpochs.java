package com.rivanne.settlement;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.MatchedTrade;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The settlement state of one shard: its epoch window, the fills of the open epoch, and the sealed
 * deltas that are not known to be settled. Owned by the shard's event loop; changed only by log
 * entries.
 *
 * <p>A fill is only appended and digested here. Netting runs on a worker of the one replica that
 * exports the delta, so it costs the order path nothing.
 *
 * <p>The buffer of a settled delta is reused for a later epoch, unless a worker might still read
 * it: the delta has left this class, other than in a {@link DeltaLease} that is closed. Each seal
 * releases the empty buffers that are far larger than any unsettled epoch.
 */
public final class ShardEpochs {
  public static final long EPOCH_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(100);
  public static final int MAX_LAG_EPOCHS = Limits.MAX_LAG_EPOCHS;

  private static final int SNAPSHOT_VERSION = 3;
  private static final int MAX_SPARE_BUFFERS = 2;
  // Twice the factor by which a buffer grows, so that a steady load allocates none.
  private static final int MAX_CAPACITY_RATIO = 4;
  private static final int MIN_EXPECTED_FILL_COUNT = 64;

  private final NavigableMap<Long, ShardDelta> unsettledDeltas = new TreeMap<>();
  // The open leases of the unsettled deltas that have left this class in no other way.
  private final Map<Long, AtomicInteger> leaseCountsByEpoch = new HashMap<>();
  private final Deque<long[]> spareBuffers = new ArrayDeque<>();
  private long[] openFills = {};
  private int openFillCount;
  private long openDigest;
  private long entryTerm;
  private long lastFillTerm;
  private FillTotals sealedTotals = FillTotals.NONE;
  private long sealedEpoch;
  // Lower bound on the ledger's settled epoch, so a stale value can only cause a refusal.
  private long settledEpoch;
  private long minLedgerTerm;
  private SealArchive archive = SealArchive.EMPTY;
  private LongConsumer sealListener = _ -> {};

  /** Returns the epoch of the next fill. */
  public long getOpenEpoch() {
    return sealedEpoch + 1;
  }

  public long getSealedEpoch() {
    return sealedEpoch;
  }

  public long getSettledEpoch() {
    return settledEpoch;
  }

  /** Returns the term below which a cut may announce what a forced recovery has discarded. */
  public long getMinLedgerTerm() {
    return minLedgerTerm;
  }

  public void raiseMinLedgerTerm(long ledgerTerm) {
    minLedgerTerm = Math.max(minLedgerTerm, ledgerTerm);
  }

  /** Returns whether requests that could rest or trade must be refused. */
  public boolean isWindowFull() {
    return getOpenEpoch() - settledEpoch > MAX_LAG_EPOCHS;
  }

  /** Returns the number of fills since the shard was created. */
  public long getFillCount() {
    return sealedTotals.fillCount() + openFillCount;
  }

  /**
   * Sets what runs at the start of each {@link #sealEpochs}. It gets the number of the shard's
   * first fills that {@link #loadFills} cannot read afterwards.
   */
  public void setSealListener(LongConsumer listener) {
    sealListener = listener;
  }

  /**
   * Sets {@code target} to the fills from {@code position} to {@code endPosition}, or to the end of
   * the first one's epoch, which must be unsettled. A position counts the shard's earlier fills.
   */
  public void loadFills(long position, long endPosition, FillSlice target) {
    long[] words = openFills;
    long epochStart = sealedTotals.fillCount();
    int fillCount = openFillCount;
    for (long epoch = getOpenEpoch(); position < epochStart; ) {
      ShardDelta delta = unsettledDeltas.lowerEntry(epoch).getValue();
      epoch = delta.epoch();
      words = delta.fills();
      fillCount = delta.fillCount();
      epochStart -= fillCount;
    }
    int firstFill = (int) (position - epochStart);
    target.wrapWords(
        words, firstFill, (int) Math.min(endPosition - position, fillCount - firstFill));
  }

  /** Returns the summed digests of all fills since the shard was created. */
  public long getFillDigest() {
    return sealedTotals.digest() + openDigest;
  }

  /** Sets the Raft term of the log entry that is about to be applied. */
  public void setEntryTerm(long term) {
    entryTerm = term;
  }

  /** Adds {@code trade} to the open epoch. */
  public void addTrade(MatchedTrade trade) {
    addFill(
        trade.getInstrumentId(),
        trade.getBuyer().getFirm(),
        trade.getSeller().getFirm(),
        trade.getPrice(),
        trade.getQuantity());
  }

  /** Adds a fill to the open epoch. Its quantity and notional must be within {@link Limits}. */
  public void addFill(int instrumentId, int buyFirm, int sellFirm, long price, long quantity) {
    if (FillWords.WORD_COUNT * openFillCount == openFills.length) {
      growOpenFills();
    }
    FillWords.setFill(openFills, openFillCount, instrumentId, buyFirm, sellFirm, price, quantity);
    openFillCount++;
    lastFillTerm = entryTerm;
    openDigest +=
        NetsDigest.digestFill(instrumentId, buyFirm, sellFirm, quantity, price * quantity);
  }

  /**
   * Raises the settled epoch, and then seals through {@code throughEpoch} as far as the window
   * allows. Neither number ever falls, so any pair of arguments is valid.
   *
   * @param ledgerSettledEpoch an epoch that the ledger has committed, or 0
   */
  public void sealEpochs(long throughEpoch, long ledgerSettledEpoch) {
    long newSettledEpoch = Math.min(ledgerSettledEpoch, sealedEpoch);
    Map.Entry<Long, ShardDelta> firstKept = unsettledDeltas.higherEntry(newSettledEpoch);
    sealListener.accept(
        (firstKept == null ? sealedTotals : firstKept.getValue().previousTotals()).fillCount());
    if (newSettledEpoch > settledEpoch) {
      settledEpoch = newSettledEpoch;
      removeSettledDeltas();
    }
    long newSealedEpoch = Math.min(throughEpoch, settledEpoch + MAX_LAG_EPOCHS);
    if (newSealedEpoch <= sealedEpoch) {
      return;
    }
    if (openFillCount > 0) {
      unsettledDeltas.put(getOpenEpoch(), createOpenDelta(openFills));
      leaseCountsByEpoch.put(getOpenEpoch(), new AtomicInteger());
      sealedTotals = sealedTotals.addFills(openFillCount, openDigest, lastFillTerm);
      archive = archive.withSealedEpoch(getOpenEpoch(), lastFillTerm);
      openFills =
          spareBuffers.isEmpty()
              ? new long[FillWords.WORD_COUNT * (openFillCount + openFillCount / 8)]
              : spareBuffers.removeLast();
      openFillCount = 0;
      openDigest = 0;
    }
    sealedEpoch = newSealedEpoch;
    releaseOversizedBuffers();
  }

  /** Returns the delta of {@code epoch}, or null if it is open, settled or without fills. */
  public @Nullable ShardDelta findDelta(long epoch) {
    leaseCountsByEpoch.remove(epoch);
    return unsettledDeltas.get(epoch);
  }

  /** As {@link #findDelta}, for a caller that tells when it has finished reading. */
  public @Nullable DeltaLease leaseDelta(long epoch) {
    ShardDelta delta = unsettledDeltas.get(epoch);
    return delta == null
        ? null
        : new DeltaLease(delta, leaseCountsByEpoch.getOrDefault(epoch, new AtomicInteger()));
  }

  /**
   * Returns the history from {@code firstEpoch}, which lies from the settled to the sealed epoch.
   */
  public SealHistory getHistoryFrom(long firstEpoch) {
    if (firstEpoch < settledEpoch || firstEpoch > sealedEpoch) {
      throw new IllegalArgumentException(
          "firstEpoch " + firstEpoch + " is outside " + settledEpoch + ".." + sealedEpoch);
    }
    NavigableMap<Long, FillTotals> totalsByEpoch = new TreeMap<>();
    FillTotals totals = sealedTotals;
    for (ShardDelta delta : unsettledDeltas.tailMap(firstEpoch, false).descendingMap().values()) {
      totalsByEpoch.put(delta.epoch(), totals);
      totals = delta.previousTotals();
    }
    totalsByEpoch.put(firstEpoch, totals);
    return new SealHistory(totalsByEpoch, sealedEpoch);
  }

  /** Call once the day of {@code close} is archived. Idempotent. */
  public void archiveDay(DaySchedule close) {
    archive = archive.withArchivedDay(close);
  }

  /**
   * Returns the position of {@code shard}, with the fills of its open epoch.
   *
   * @param retainedCloses the closes that the shard's history has
   */
  public SettlementPosition getPosition(
      int shard, DaySchedule schedule, List<DaySchedule> retainedCloses) {
    List<SettlementPosition.Totals> totals =
        new ArrayList<>(getHistoryFrom(settledEpoch).listTotals(shard));
    totals.add(
        sealedTotals
            .addFills(openFillCount, openDigest, lastFillTerm)
            .toPositionTotals(shard, getOpenEpoch()));
    return SettlementPosition.ofShard(
        settledEpoch,
        sealedEpoch,
        totals,
        schedule,
        archive.mergeCloses(retainedCloses),
        archive.fillTerms());
  }

  public Snapshot captureSnapshot() {
    leaseCountsByEpoch.clear();
    long[] fills = Arrays.copyOf(openFills, FillWords.WORD_COUNT * openFillCount);
    return new Snapshot(
        minLedgerTerm,
        settledEpoch,
        lastFillTerm,
        sealedTotals,
        List.copyOf(unsettledDeltas.values()),
        createOpenDelta(fills),
        archive);
  }

  /** Restores the output of {@link Snapshot#writeTo}. */
  public static ShardEpochs readFrom(ByteReader reader) {
    int version = FormatVersions.readVersion(reader, 1, SNAPSHOT_VERSION, "shard epoch snapshot");
    ShardEpochs epochs = new ShardEpochs();
    epochs.minLedgerTerm = version >= 2 ? reader.readVarLong() : 0;
    epochs.settledEpoch = reader.readVarLong();
    epochs.lastFillTerm = reader.readVarLong();
    epochs.sealedTotals = FillTotals.readFrom(reader);
    for (ShardDelta delta : ListCodec.readList(reader, ShardDelta::readFrom)) {
      epochs.unsettledDeltas.put(delta.epoch(), delta);
    }
    ShardDelta openDelta = ShardDelta.readFrom(reader);
    epochs.sealedEpoch = openDelta.epoch() - 1;
    epochs.openFillCount = openDelta.fillCount();
    epochs.openDigest = openDelta.digest();
    epochs.openFills = openDelta.fills();
    epochs.archive = version >= 3 ? SealArchive.readFrom(reader) : SealArchive.EMPTY;
    return epochs;
  }

  /** Returns the bytes of the unsettled fills, which a snapshot or backup copies. */
  public long estimateCopyBytes() {
    return (openFillCount
            + unsettledDeltas.values().stream().mapToLong(ShardDelta::fillCount).sum())
        * FillWords.WORD_COUNT
        * Long.BYTES;
  }

  /** Returns the heap of all fill buffers, including their unused capacity. */
  public long estimateHeapBytes() {
    return (openFills.length
            + unsettledDeltas.values().stream().mapToLong(delta -> delta.fills().length).sum()
            + spareBuffers.stream().mapToLong(buffer -> buffer.length).sum())
        * Long.BYTES;
  }

  private void growOpenFills() {
    openFills = Arrays.copyOf(openFills, FillWords.WORD_COUNT * (2 * openFillCount + 1));
  }

  /** The open epoch must have no fill. */
  private void releaseOversizedBuffers() {
    int expectedFillCount = MIN_EXPECTED_FILL_COUNT;
    for (ShardDelta delta : unsettledDeltas.values()) {
      expectedFillCount = Math.max(expectedFillCount, delta.fillCount());
    }
    long maxWordCount = (long) MAX_CAPACITY_RATIO * FillWords.WORD_COUNT * expectedFillCount;
    spareBuffers.removeIf(buffer -> buffer.length > maxWordCount);
    if (openFills.length > maxWordCount) {
      openFills = new long[FillWords.WORD_COUNT * expectedFillCount];
    }
  }

  private void removeSettledDeltas() {
    while (!unsettledDeltas.isEmpty() && unsettledDeltas.firstKey() <= settledEpoch) {
      ShardDelta delta = unsettledDeltas.pollFirstEntry().getValue();
      AtomicInteger leaseCount = leaseCountsByEpoch.remove(delta.epoch());
      if (leaseCount != null && leaseCount.get() == 0 && spareBuffers.size() < MAX_SPARE_BUFFERS) {
        spareBuffers.addLast(delta.fills());
      }
    }
  }

  private ShardDelta createOpenDelta(long[] fills) {
    return new ShardDelta(getOpenEpoch(), openFillCount, openDigest, sealedTotals, fills);
  }

  /** An immutable copy of the state, which any thread may encode. */
  public record Snapshot(
      long minLedgerTerm,
      long settledEpoch,
      long lastFillTerm,
      FillTotals sealedTotals,
      List<ShardDelta> unsettledDeltas,
      ShardDelta openDelta,
      SealArchive archive) {
    public void writeTo(ByteWriter writer) {
      writer.writeByte(SNAPSHOT_VERSION);
      writer.writeVarLong(minLedgerTerm);
      writer.writeVarLong(settledEpoch);
      writer.writeVarLong(lastFillTerm);
      sealedTotals.writeTo(writer);
      ListCodec.writeList(writer, unsettledDeltas, ShardDelta::writeTo);
      openDelta.writeTo(writer);
      archive.writeTo(writer);
    }
  }
}
