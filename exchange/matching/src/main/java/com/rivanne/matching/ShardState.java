package com.rivanne.matching;

import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.CheckpointTable;
import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.Lookup;
import com.rivanne.history.RetryCache;
import com.rivanne.history.ShardHistory;
import com.rivanne.history.TransactTimes;
import com.rivanne.history.index.HashKey;
import com.rivanne.matching.auction.Auctions;
import com.rivanne.matching.auction.Market;
import com.rivanne.matching.auction.OrderRefusal;
import com.rivanne.matching.book.BookPreloader;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.matching.credit.ShardCredit;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replication.HeapUsage;
import com.rivanne.settlement.ShardEpochs;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of one shard. Its results, history, epochs and snapshot bytes are
 * a pure function of the {@link ShardEntries} applied. Owned by the shard's event loop.
 */
public final class ShardState {
  /** See {@link #setOrderWorkPerStep}. */
  public static final int DEFAULT_ORDER_WORK_PER_STEP = 512;

  private final ShardComponents shard;
  private final RequestAdmission admission;
  private final UnlistedInstruments unlistedInstruments;
  private final BookPreloader bookPreloader;
  private final BatchApplier batchApplier;
  private final TradeBuster buster;
  // Empty unless the current entry has verdicts.
  private final ByteReader verdicts = new ByteReader();
  private final long hashSeed;
  private RecordWindow window;

  /**
   * Creates an empty shard, or restores one.
   *
   * @param snapshot the output of {@link #captureSnapshot}, whose first part {@code history} has
   *     consumed, or null
   * @param hashSeed a secret that changes only the layout of hash tables
   * @param window the scratch space of the event loop
   */
  public ShardState(
      ShardHistory history, @Nullable ByteReader snapshot, long hashSeed, RecordWindow window) {
    this.window = window;
    this.hashSeed = hashSeed;
    shard =
        snapshot == null
            ? new ShardComponents(history, new ShardEpochs(), hashSeed)
            : ShardSnapshotCodec.restoreSnapshot(history, snapshot, hashSeed);
    admission = new RequestAdmission(shard);
    buster = new TradeBuster(shard);
    unlistedInstruments =
        new UnlistedInstruments(shard.referenceRejections, shard.commands, shard.days);
    bookPreloader =
        new BookPreloader(
            shard.markets.getOrders(), shard.markets::getBooks, RecordWindow.CAPACITY);
    batchApplier = new BatchApplier(shard, admission, bookPreloader);
  }

  /** Switches to the scratch space and cache of the event loop to which the shard has moved. */
  public void setLoopResources(RecordWindow newWindow, RetryCache retryCache) {
    window = newWindow;
    shard.history.setRetryCache(retryCache);
  }

  /**
   * Sets the number of fills and cancellations after which an incoming order yields the event loop.
   * No result depends on it.
   */
  public void setOrderWorkPerStep(int work) {
    shard.engine.getBudget().setWorkPerStep(work);
  }

  /** Returns the {@link ClusterVersions cluster version} whose rules apply to the next entry. */
  public int getClusterVersion() {
    return shard.getRules().clusterVersion();
  }

  /** Returns the rolling digest by which replicas compare their states between two entries. */
  public long getDigest() {
    return shard.digest.getValue();
  }

  /** Returns whether the shard's time exceeds {@code timeUs} by enough to be set back. */
  public boolean isFarAheadOf(long timeUs) {
    return shard.clock.isFarAheadOf(timeUs);
  }

  /** Returns a time that is at least that of every event and of the open of the day. */
  public long getLastUsedTimeUs() {
    return shard.clock.getLastUsedTimeUs();
  }

  long getLastEventSequence() {
    return shard.clock.getLastEventSequence();
  }

  public boolean isConfigured() {
    return shard.markets.isConfigured();
  }

  public ShardHistory getHistory() {
    return shard.history;
  }

  public ShardEpochs getEpochs() {
    return shard.epochs;
  }

  /** Returns a book to read or observe, or null if the shard does not list the instrument. */
  public @Nullable OrderBook findBook(int instrumentId) {
    return shard.markets.findBook(instrumentId);
  }

  /** Returns the resting orders, only to read or compact. */
  public OrderStore getOrders() {
    return shard.markets.getOrders();
  }

  public CommandProcessor getCommands() {
    return shard.commands;
  }

  /** Returns the phase and prices of an instrument, or null if the shard does not list it. */
  public @Nullable Market findMarket(int instrumentId) {
    return shard.markets.findMarket(instrumentId);
  }

  /** Returns the auctions, only to read. */
  public Auctions getAuctions() {
    return shard.auctions;
  }

  /**
   * Returns the number of trades since the shard was created. Unlike the epochs, it omits busts.
   */
  public long countTrades() {
    return Arrays.stream(shard.markets.getBooks())
        .filter(Objects::nonNull)
        .mapToLong(OrderBook::getFillCount)
        .sum();
  }

  public TradeBuster getBuster() {
    return buster;
  }

  /** Returns the firms' credit limits and exposures, only to read. */
  public ShardCredit getCredit() {
    return shard.engine.getExposures().getCredit();
  }

  public HeapUsage estimateHeapUsage() {
    return ShardHeap.estimateHeapUsage(shard);
  }

  public RevocationTable getRevocations() {
    return shard.revocations;
  }

  public ReferenceRejections getReferenceRejections() {
    return shard.referenceRejections;
  }

  public boolean isStreamClosed(long streamId) {
    return shard.streams.isClosed(streamId);
  }

  public UnlistedInstruments getUnlistedInstruments() {
    return unlistedInstruments;
  }

  public CheckpointTable getCheckpoints() {
    return shard.checkpoints;
  }

  public TradingDays getDays() {
    return shard.days;
  }

  public OrderQueries getQueries() {
    return shard.queries;
  }

  /**
   * Returns the builder of a new leader's entries, which replaces any earlier one.
   *
   * @param searchListener runs whenever a search has finished
   */
  public EntryBuilder createEntryBuilder(Runnable searchListener) {
    return new EntryBuilder(shard, bookPreloader, window, hashSeed, searchListener);
  }

  /**
   * Applies a committed entry.
   *
   * @return false if the entry waits for the history or yields the loop; the next call must pass
   *     the same entry, and continues it
   */
  public boolean applyEntry(byte[] payload, ResultListener results) {
    return applyEntry(new ByteReader(payload), results);
  }

  /** As above. A suspended entry must stay at its position in its array. */
  public boolean applyEntry(ByteReader entry, ResultListener results) {
    shard.history.advanceTime(ShardEntries.readTime(entry));
    shard.history.getDays().getTransactTimes().limitUpgradeBounds(shard.history.getTimeUs());
    ShardEntries.readVerdicts(entry, verdicts);
    ShardEntries.Type type = ShardEntries.readType(entry);
    switch (type) {
      case VERDICTS, TIME, CONFIRMED_TIME ->
          throw new MalformedDataException("entry repeats its time or verdicts");
      case CONFIGURE -> shard.markets.applyConfig(ShardConfig.readFrom(entry));
      case RAISE_VERSION, RAISE_VERSION_WITH_KEY -> {
        if (!raiseVersion(entry, type != ShardEntries.Type.RAISE_VERSION)) {
          return false;
        }
      }
      case REQUIRE_SEAL -> {
        if (!shard.days.requireSeal(entry.readVarLong())) {
          return false;
        }
      }
      case RESET_TIME -> shard.clock.resetTime(entry.readVarLong());
      case RESET_UNUSED_TIME ->
          shard.clock.resetUnusedTime(entry.readVarLong(), entry.readVarLong(), entry.readVarInt());
      case SET_OPEN_SHIFT -> skipOpenShift(entry);
      case SET_GRACE_PERIODS ->
          ListCodec.readList(entry, GracePeriod::readFrom)
              .forEach(shard.commands.getSessions()::updateSession);
      case CATCH_UP -> {
        if (!shard.days.catchUp(entry.readVarLong(), DaySchedule.readFrom(entry))) {
          return false;
        }
      }
      case FENCE_CUTS -> shard.epochs.raiseMinLedgerTerm(entry.readVarLong());
      case BUST -> {
        if (!buster.applyEntry(entry)) {
          return false;
        }
      }
      case SKIP_SEQUENCES -> shard.history.skipSequences(entry.readVarLong());
      case SWAP_CHECKPOINT -> shard.checkpoints.applySwap(CheckpointRequest.readFrom(entry));
      case CLOSE_STREAM -> shard.streams.closeStreams(entry);
      case REJECTION -> unlistedInstruments.applyRejection(ReferenceRejection.readFrom(entry));
      case SEAL_EPOCH -> {
        if (!applySeal(entry)) {
          return false;
        }
      }
      case VENUE_STATE -> {
        if (!shard.applyVenueState(VenueState.readFrom(entry))) {
          return false;
        }
      }
      case LEGACY_CREDIT_COUNT -> applyLegacyCreditCount(entry);
      case CREDIT_COUNT -> shard.applyCreditCount(CreditCount.readFrom(entry));
      case COMMAND -> {
        if (!shard.commands.applyCommand(entry)) {
          return false;
        }
      }
      case REQUESTS, REQUEST_ROWS -> {
        ResultListener listener = shard.digest.wrapListener(results);
        if (!batchApplier.applyBatch(
            entry, type == ShardEntries.Type.REQUEST_ROWS, verdicts, window, listener)) {
          return false;
        }
      }
    }
    shard.clock.finishEntry();
    extendDigest();
    return true;
  }

  /**
   * Answers a request that is not in the log, if the applied state has decided it.
   *
   * @return {@link Lookup#FOUND} if {@code results} has received the answer
   */
  public Lookup reportRecordedResult(OrderRequest request, ResultListener results) {
    return admission.reportRecordedResult(request, results);
  }

  /**
   * Returns whether {@code request} has a used ID, and yet only a log entry may answer it. Without
   * its transact time in the log, its repeat would count as new on the next day. Without its
   * record, a rejection would not outlast the archiving of an earlier day.
   */
  public boolean needsLogEntry(OrderRequest request) {
    return admission.needsLogEntry(request);
  }

  /** Captures the state between two entries, without copying the orders. */
  public CapturedSnapshot captureSnapshot() {
    batchApplier.requireNoSuspendedEntry();
    return ShardSnapshotCodec.captureSnapshot(shard);
  }

  private boolean applySeal(ByteReader entry) {
    long throughEpoch = entry.readVarLong();
    long settledEpoch = entry.readVarLong();
    DaySchedule announced = DaySchedule.readFrom(entry);
    OrderRefusal refusal =
        entry.hasRemaining() ? entry.readEnum(OrderRefusal.values()) : OrderRefusal.NONE;
    if (!shard.applySeal(throughEpoch, settledEpoch, announced, refusal)) {
      return false;
    }
    shard.fillLocator.takeSampleIfDue(shard.getRules());
    return true;
  }

  private void applyLegacyCreditCount(ByteReader entry) {
    shard.digest.addTotal(getCredit().applyLegacyCount(entry, shard.days.getOpenDay()));
  }

  private static void skipOpenShift(ByteReader entry) {
    entry.readVarInt();
    entry.skipBytes(Long.BYTES);
  }

  private boolean raiseVersion(ByteReader entry, boolean hasKey) {
    if (!shard.raiseVersion(entry.readVarInt())) {
      return false;
    }
    if (hasKey) {
      shard.history.setHashKey(HashKey.readFrom(entry));
      if (entry.hasRemaining()) {
        TransactTimes transactTimes = shard.history.getDays().getTransactTimes();
        transactTimes.limitBoundBefore(entry.readVarInt(), entry.readVarLong());
      }
    }
    return true;
  }

  private void extendDigest() {
    if (!shard.getRules().hasVersion2State()) {
      // A snapshot of cluster version 1 has no digest, and each replica starts from another one.
      shard.digest.setValue(0);
      return;
    }
    shard.digest.addTotal(shard.history.getLastSequence());
    shard.digest.addTotal(shard.markets.getOrders().getOrderCount());
    shard.digest.addTotal(shard.epochs.getFillDigest());
    shard.digest.addTotal(shard.epochs.getOpenEpoch());
    shard.digest.addTotal(shard.commands.getControls().revision());
  }
}
