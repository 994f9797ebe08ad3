package com.rivanne.matching;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.Lookup;
import com.rivanne.history.RetryCache;
import com.rivanne.history.ShardHistory;
import com.rivanne.history.index.HashKey;
import com.rivanne.matching.book.BookPreloader;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.settlement.ShardEpochs;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of one shard. Its results, history, epochs and snapshot bytes are
 * a pure function of the {@link ShardEntries} applied. Owned by the shard's event loop.
 */
public final class ShardState {
  private static final int SNAPSHOT_VERSION = 7;
  // More than one wrong clock can add to the time.
  private static final long MAX_TIME_LEAD_US = TimeUnit.SECONDS.toMicros(10);

  private final ShardHistory history;
  private final ShardEpochs epochs;
  private final Markets markets;
  private final StreamTable streams;
  private final RevocationTable revocations = new RevocationTable();
  private final CheckpointTable checkpoints =
      new CheckpointTable(revocations, this::getClusterVersion);
  private final MatchingEngine engine;
  private final OrderQueries queries;
  private final CommandProcessor commands;
  private final SessionTable sessions;
  private final TradingDays days;
  private final BookPreloader bookPreloader;
  // Empty unless the current entry has verdicts.
  private final ByteReader verdicts = new ByteReader();
  private final ShardDigest digest = new ShardDigest();
  private RecordWindow window;
  private int clusterVersion = ClusterVersions.V1;
  // The offset of the request at which the current entry is suspended, or 0.
  private int resumeOffset;
  // As of the last complete entry. After a snapshot below version 7, the time is an upper bound
  // that differs between replicas, so no entry's effect may depend on it.
  private long lastEventTimeUs;
  private long lastEventSequence;
  // The time when version 4 started.
  private long inheritedTimeUs;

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
    this.history = history;
    markets = new Markets(hashSeed);
    streams = new StreamTable(hashSeed);
    int snapshotVersion =
        snapshot == null
            ? SNAPSHOT_VERSION
            : FormatVersions.readVersion(snapshot, 1, SNAPSHOT_VERSION, "shard snapshot");
    if (snapshot == null) {
      epochs = new ShardEpochs();
    } else {
      if (snapshotVersion >= 2) {
        clusterVersion = snapshot.readVarInt();
        digest.setValue(snapshot.readLong());
      }
      epochs = ShardEpochs.readFrom(snapshot);
      markets.restoreState(snapshot);
      streams.restoreState(snapshot);
      checkpoints.restoreState(snapshot);
    }
    queries = new OrderQueries(markets, history);
    engine = new MatchingEngine(markets, history, epochs, queries);
    commands = new CommandProcessor(history.getShard(), markets, engine, revocations);
    sessions = commands.getSessions();
    days = new TradingDays(epochs, history, engine.getBulkCanceller());
    if (snapshot != null) {
      commands.restoreState(snapshot);
      days.restoreState(snapshot);
      if (clusterVersion >= ClusterVersions.V2) {
        commands.getBands().restoreState(snapshot);
      }
      if (clusterVersion >= ClusterVersions.V4) {
        revocations.restoreState(snapshot);
      }
      if (clusterVersion >= ClusterVersions.V4) {
        enableVersion4();
        days.getPrematureRequests().restoreState(snapshot);
        engine.getScanLimiter().restoreState(snapshot);
        history.restoreHashKey(snapshot);
        days.setRequiredSealEpoch(snapshot.readVarLong());
      }
      if (snapshotVersion >= 3) {
        history.getDays().getInstrumentIdBounds().restoreState(snapshot);
      }
      // Versions 4 to 6 have another time in this field.
      long storedTimeUs = snapshotVersion >= 4 ? snapshot.readVarLong() : 0;
      lastEventTimeUs = snapshotVersion >= 7 ? storedTimeUs : history.getTimeUs();
      lastEventSequence = history.getLastSequence();
      if (snapshotVersion >= 5) {
        days.getIdReuseDays().restoreState(snapshot);
      }
      if (snapshotVersion >= 6) {
        days.setOpenShift(days.getOpenDay(), snapshot.readLong());
      }
      if (snapshotVersion >= 7) {
        days.getUsedIdRejections().restoreState(snapshot);
        inheritedTimeUs = snapshot.readVarLong();
      }
    }
    bookPreloader =
        new BookPreloader(markets.getOrders(), markets::getBooks, RecordWindow.CAPACITY);
  }

  /** Switches to the scratch space and cache of the event loop to which the shard has moved. */
  public void setLoopResources(RecordWindow newWindow, RetryCache retryCache) {
    window = newWindow;
    history.setRetryCache(retryCache);
  }

  /** Returns the {@link ClusterVersions cluster version} whose rules apply to the next entry. */
  public int getClusterVersion() {
    return clusterVersion;
  }

  /** Returns the rolling digest by which replicas compare their states between two entries. */
  public long getDigest() {
    return digest.getValue();
  }

  /** Returns whether the shard's time exceeds {@code timeUs} by enough to be set back. */
  public boolean isFarAheadOf(long timeUs) {
    return timeUs > 0 && history.getTimeUs() - timeUs > MAX_TIME_LEAD_US;
  }

  /** Returns a time that is at least that of every event and of the open of the day. */
  public long getLastUsedTimeUs() {
    return Math.max(lastEventTimeUs, Math.max(days.getOpenTimeUs(), days.getVenueOpenTimeUs()));
  }

  /** Returns whether the time is still that of an earlier version, which trusted any one clock. */
  public boolean hasInheritedTime() {
    return history.getTimeUs() == inheritedTimeUs;
  }

  long getLastEventSequence() {
    return lastEventSequence;
  }

  public boolean isConfigured() {
    return markets.isConfigured();
  }

  public ShardHistory getHistory() {
    return history;
  }

  public ShardEpochs getEpochs() {
    return epochs;
  }

  /** Returns a book to read or observe, or null if the shard does not list the instrument. */
  public @Nullable OrderBook findBook(int instrumentId) {
    return markets.findBook(instrumentId);
  }

  /** Returns the resting orders, only to read or compact. */
  public OrderStore getOrders() {
    return markets.getOrders();
  }

  public CommandProcessor getCommands() {
    return commands;
  }

  public RevocationTable getRevocations() {
    return revocations;
  }

  public CheckpointTable getCheckpoints() {
    return checkpoints;
  }

  public TradingDays getDays() {
    return days;
  }

  public OrderQueries getQueries() {
    return queries;
  }

  /**
   * Returns the builder of a new leader's entries, which replaces any earlier one.
   *
   * @param searchListener runs whenever a search has finished
   */
  public EntryBuilder createEntryBuilder(Runnable searchListener) {
    return new EntryBuilder(
        history, markets, bookPreloader, window, this::getClusterVersion, searchListener);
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
    history.advanceTime(ShardEntries.readTime(entry));
    ShardEntries.readVerdicts(entry, verdicts);
    switch (ShardEntries.readType(entry)) {
      case VERDICTS, TIME, CONFIRMED_TIME ->
          throw new MalformedDataException("entry repeats its time or verdicts");
      case CONFIGURE -> markets.applyConfig(ShardConfig.readFrom(entry));
      case RAISE_VERSION -> raiseVersion(entry.readVarInt());
      case RAISE_VERSION_WITH_KEY -> {
        raiseVersion(entry.readVarInt());
        history.setHashKey(HashKey.readFrom(entry));
      }
      case REQUIRE_SEAL -> {
        if (!days.requireSeal(entry.readVarLong())) {
          return false;
        }
      }
      case RESET_TIME -> resetTime(entry.readVarLong());
      case RESET_UNUSED_TIME ->
          resetUnusedTime(entry.readVarLong(), entry.readVarLong(), entry.readVarInt());
      case SET_OPEN_SHIFT -> days.setOpenShift(entry.readVarInt(), entry.readLong());
      case SET_GRACE_PERIODS ->
          ListCodec.readList(entry, GracePeriod::readFrom).forEach(sessions::updateSession);
      case CATCH_UP -> {
        if (!days.catchUp(entry.readVarLong(), DaySchedule.readFrom(entry))) {
          return false;
        }
      }
      case FENCE_CUTS -> epochs.raiseMinLedgerTerm(entry.readVarLong());
      case SKIP_SEQUENCES -> history.skipSequences(entry.readVarLong());
      case SWAP_CHECKPOINT -> checkpoints.applySwap(CheckpointRequest.readFrom(entry));
      case SEAL_EPOCH -> {
        if (!days.applySeal(
            entry.readVarLong(), entry.readVarLong(), DaySchedule.readFrom(entry))) {
          return false;
        }
      }
      case COMMAND -> {
        if (!commands.applyCommand(entry)) {
          return false;
        }
      }
      case REQUESTS -> {
        if (!applyRequests(entry, digest.wrapListener(results))) {
          return false;
        }
      }
    }
    if (history.getLastSequence() != lastEventSequence) {
      lastEventSequence = history.getLastSequence();
      lastEventTimeUs = history.getTimeUs();
    }
    extendDigest();
    return true;
  }

  /**
   * Answers a request that is not in the log, if the applied state has decided it.
   *
   * @return {@link Lookup#FOUND} if {@code results} has received the answer
   */
  public Lookup reportRecordedResult(OrderRequest request, ResultListener results) {
    Lookup lookup =
        markets.validateReferences(request, history.getShard()) == Reason.NONE
            ? history.findResultOutsideLog(request)
            : Lookup.ABSENT;
    if (lookup == Lookup.PENDING) {
      return lookup;
    }
    return reportDecision(request, lookup, ShardEntries.HISTORY_FIRST, results)
        ? Lookup.FOUND
        : Lookup.ABSENT;
  }

  /** Captures the state between two entries, without copying the orders. */
  public CapturedSnapshot captureSnapshot() {
    if (resumeOffset != 0) {
      throw new IllegalStateException("an entry is suspended at offset " + resumeOffset);
    }
    CapturedSnapshot capturedHistory = history.captureSnapshot();
    ShardEpochs.Snapshot capturedEpochs = epochs.captureSnapshot();
    Consumer<ByteWriter> capturedMarkets = markets.captureState();
    Consumer<ByteWriter> capturedStreams = streams.captureState();
    Consumer<ByteWriter> capturedControls = commands.captureState();
    Consumer<ByteWriter> capturedCheckpoints = checkpoints.captureState();
    Consumer<ByteWriter> capturedDays = days.captureState();
    Consumer<ByteWriter> capturedBands = commands.getBands().captureState();
    Consumer<ByteWriter> capturedPrematureRequests = days.getPrematureRequests().captureState();
    Consumer<ByteWriter> capturedScanLimiter = engine.getScanLimiter().captureState();
    ByteWriter capturedHashKey = new ByteWriter();
    history.writeHashKey(capturedHashKey);
    long requiredSealEpoch = days.getRequiredSealEpoch();
    Consumer<ByteWriter> capturedIdBounds =
        history.getDays().getInstrumentIdBounds().captureState();
    Consumer<ByteWriter> capturedRevocations = revocations.captureState();
    Consumer<ByteWriter> capturedIdReuseDays = days.getIdReuseDays().captureState();
    Consumer<ByteWriter> capturedUsedIdRejections = days.getUsedIdRejections().captureState();
    int capturedClusterVersion = clusterVersion;
    long capturedDigest = digest.getValue();
    long capturedOpenShiftUs = days.getOpenShiftUs();
    long capturedEventTimeUs = lastEventTimeUs;
    long capturedInheritedTimeUs = inheritedTimeUs;
    return writer -> {
      CapturedSnapshot.Files files = capturedHistory.writeTo(writer);
      writer.writeByte(SNAPSHOT_VERSION);
      writer.writeVarInt(capturedClusterVersion);
      writer.writeLong(capturedDigest);
      capturedEpochs.writeTo(writer);
      capturedMarkets.accept(writer);
      capturedStreams.accept(writer);
      capturedCheckpoints.accept(writer);
      capturedControls.accept(writer);
      capturedDays.accept(writer);
      if (capturedClusterVersion >= ClusterVersions.V2) {
        capturedBands.accept(writer);
      }
      if (capturedClusterVersion >= ClusterVersions.V4) {
        capturedRevocations.accept(writer);
      }
      if (capturedClusterVersion >= ClusterVersions.V4) {
        capturedPrematureRequests.accept(writer);
        capturedScanLimiter.accept(writer);
        writer.writeBytes(capturedHashKey);
        writer.writeVarLong(requiredSealEpoch);
      }
      capturedIdBounds.accept(writer);
      writer.writeVarLong(capturedEventTimeUs);
      capturedIdReuseDays.accept(writer);
      writer.writeLong(capturedOpenShiftUs);
      capturedUsedIdRejections.accept(writer);
      writer.writeVarLong(capturedInheritedTimeUs);
      return files;
    };
  }

  private void extendDigest() {
    if (clusterVersion == ClusterVersions.V1) {
      // A snapshot of that version has no digest, and each replica starts from another one.
      digest.setValue(0);
      return;
    }
    digest.addTotal(history.getLastSequence());
    digest.addTotal(markets.getOrders().getOrderCount());
    digest.addTotal(epochs.getFillDigest());
    digest.addTotal(epochs.getOpenEpoch());
    digest.addTotal(commands.getControls().revision());
  }

  private void resetUnusedTime(long timeUs, long expectedSequence, int expectedDay) {
    if (history.getLastSequence() == expectedSequence
        && days.getOpenDay() == expectedDay
        && isFarAheadOf(timeUs)) {
      history.resetTime(timeUs);
      days.invalidateOpenAge();
    }
  }

  private void resetTime(long timeUs) {
    if (isFarAheadOf(timeUs)) {
      lastEventTimeUs = Math.min(lastEventTimeUs, timeUs);
      history.resetTime(timeUs);
      days.limitOpenTimes(timeUs);
    }
  }

  private void raiseVersion(int version) {
    if (clusterVersion == ClusterVersions.V1) {
      commands.getBands().clearLastPrices();
    }
    if (clusterVersion < ClusterVersions.V4 && version >= ClusterVersions.V4) {
      inheritedTimeUs = history.getTimeUs();
    }
    clusterVersion = Math.max(clusterVersion, version);
    if (clusterVersion >= ClusterVersions.V2) {
      history.enableVersion2();
    }
    if (clusterVersion >= ClusterVersions.V4) {
      enableVersion4();
    }
  }

  private void enableVersion4() {
    history.enableVersion4();
    engine.enableVersion4();
  }

  private boolean applyRequests(ByteReader entry, ResultListener results) {
    int flags = entry.readByte();
    history
        .getDays()
        .getInstrumentIdBounds()
        .setEnabled((flags & ShardEntries.SEPARATE_ID_BOUNDS) != 0);
    boolean tracksReuse =
        (flags & ShardEntries.TRACK_ID_REUSE) != 0 && clusterVersion >= ClusterVersions.V4;
    days.getIdReuseDays().startBatch(tracksReuse, days.getOpenDay());
    long fillEpoch = entry.readVarLong();
    // The causal cut: an order sent in response to a fill must not settle before that fill. If the
    // window stops the seal short, the window is full and the order is refused.
    if (fillEpoch > epochs.getOpenEpoch() && !days.sealEpochs(fillEpoch - 1, 0)) {
      return false;
    }
    if (resumeOffset != 0) {
      entry.skipBytes(resumeOffset - entry.getPosition());
    } else if (verdicts.hasRemaining()) {
      history.startVerdicts(verdicts);
    }
    while (window.readRecords(entry)) {
      streams.preloadStreams(window);
      history.preloadRequests(window.getRequests(), window.getCount());
      bookPreloader.preloadRequests(window.getRequests(), window.getCount());
      for (int position = 0; position < window.getCount(); position++) {
        if (!applyRequest(window.getRecord(position), flags, results)) {
          resumeOffset = window.getOffset(position);
          return false;
        }
        history.finishRequest(window.getRequests()[position]);
      }
    }
    history.finishEntry();
    resumeOffset = 0;
    return true;
  }

  /** Duplicate detection precedes every refusal, because "busy" claims that nothing was done. */
  private boolean applyRequest(RequestRecord record, int flags, ResultListener results) {
    OrderRequest request = record.getRequest();
    boolean inOrder = streams.isInOrder(record);
    Reason referenceError = markets.validateReferences(request, history.getShard());
    Lookup lookup = referenceError == Reason.NONE ? history.findResult(request) : Lookup.ABSENT;
    if (lookup == Lookup.PENDING) {
      return false;
    }
    Reason refusal = findRefusal(request, inOrder, (flags & ShardEntries.DISK_FULL) != 0);
    if (reportDecision(request, lookup, flags, results)) {
      boolean decidable = days.checkArchivedDays(request, lookup, clusterVersion) == Reason.NONE;
      if ((flags & ShardEntries.HOLD_UNDECIDABLE) == 0 || decidable) {
        advanceStream(record, inOrder);
      }
      if (hasLastingRejections(flags) && decidable) {
        days.recordUsedIdRejection(request, lookup);
      }
      return true;
    }
    if (referenceError == Reason.NONE && refusal == Reason.NONE) {
      days.trackIdReuse(request);
    }
    if (referenceError != Reason.NONE) {
      if ((flags & ShardEntries.REFUSE_UNOPENED) != 0
          && mustAwaitAddition(request, referenceError, inOrder)) {
        // Not final, because another attempt may arrive after the addition has finished.
        results.onResult(Reason.NO_LEADER, OrderIds.NONE, 0);
        return true;
      }
      // Only the send order keeps a delayed attempt from executing after the addition.
      boolean mayExecute = hasLastingRejections(flags) && !inOrder && !streams.hasPassed(record);
      results.onResult(mayExecute ? Reason.OUT_OF_ORDER : referenceError, OrderIds.NONE, 0);
    } else if (refusal != Reason.NONE) {
      // Not final, so the stream does not advance and the same sequence may be sent again.
      results.onResult(refusal, OrderIds.NONE, 0);
      return true;
    } else if (days.isFuture(request.getTradingDay())) {
      rejectFutureRequest(request, lookup, results);
    } else if ((flags & ShardEntries.USE_UP_OWN_ID) != 0 && isSelfNamingCancel(request)) {
      engine.useUpOwnId(request, results);
    } else if (!engine.decideRequest(request, sessions.registerSession(record), results)) {
      return false;
    }
    advanceStream(record, inOrder);
    return true;
  }

  /**
   * Reports the result that earlier entries imply for {@code request}, or returns false. Changes
   * nothing.
   */
  private boolean reportDecision(
      OrderRequest request, Lookup lookup, int flags, ResultListener results) {
    Reason archiveError = days.checkArchivedDays(request, lookup, clusterVersion);
    int rejectionDay =
        days.getPrematureRequests().findRecordedDay(request, request.getTradingDay());
    if (rejectionDay != RejectionTable.NOT_REJECTED
        && !((flags & ShardEntries.HISTORY_FIRST) != 0
            && days.mayRepeatEarlierDay(request, lookup, archiveError))) {
      results.onResult(Reason.TRADING_DAY_NOT_OPEN, OrderIds.NONE, rejectionDay);
    } else if (archiveError != Reason.NONE) {
      results.onResult(archiveError, OrderIds.NONE, 0);
    } else if (lookup == Lookup.FOUND
        && !(isPremature(request) && request.getDaySource() == DaySource.CALLER)) {
      results.onResult(history.getFoundReason(), history.getFoundOrderId(), history.getFoundDay());
    } else {
      return false;
    }
    return true;
  }

  private boolean hasLastingRejections(int flags) {
    return (flags & ShardEntries.LASTING_REJECTIONS) != 0 && clusterVersion >= ClusterVersions.V4;
  }

  private void advanceStream(RequestRecord record, boolean inOrder) {
    if (inOrder) {
      streams.advanceStream(record, markets.getConfig().limits().maxStreams());
    }
  }

  private void rejectFutureRequest(OrderRequest request, Lookup lookup, ResultListener results) {
    int openDay = history.getDays().getOpenDay();
    if (lookup == Lookup.ABSENT) {
      history.appendRejected(request, Reason.TRADING_DAY_NOT_OPEN);
    }
    if (isPremature(request)) {
      days.getPrematureRequests().addRequest(request, request.getTradingDay(), openDay);
    }
    results.onResult(Reason.TRADING_DAY_NOT_OPEN, OrderIds.NONE, openDay);
  }

  /**
   * Returns whether the rejection of {@code request} belongs in the table of premature requests.
   */
  private boolean isPremature(OrderRequest request) {
    return days.isFuture(request.getTradingDay()) && clusterVersion >= ClusterVersions.V4;
  }

  private boolean isSelfNamingCancel(OrderRequest request) {
    return request.getAction() == Action.CANCEL
        && clusterVersion >= ClusterVersions.V4
        && request.getOriginalClientOrderId().equals(request.getClientOrderId());
  }

  /** A gateway forwards a request only for an instrument that some shard has listed. */
  private boolean mustAwaitAddition(OrderRequest request, Reason referenceError, boolean inOrder) {
    // A FIX session's reports wait for a cancel's result. Only a refused predecessor can be its
    // order.
    if (request.getAction() == Action.CANCEL && inOrder) {
      return false;
    }
    return referenceError == Reason.UNKNOWN_INSTRUMENT
        ? request.getInstrumentId() < ReferenceData.MAX_INSTRUMENT_COUNT
        : request.getFirm() >= 1
            && request.getFirm() <= commands.getControls().listing().firmCount();
  }

  private Reason findRefusal(OrderRequest request, boolean inOrder, boolean diskFull) {
    if (request.hasTerms()) {
      if (epochs.isWindowFull()) {
        return Reason.SETTLEMENT_LAG;
      }
      if (diskFull) {
        return Reason.DISK_FULL;
      }
      if (engine.exceedsScanLimit(request)) {
        return Reason.RATE_LIMITED;
      }
    }
    if (isPremature(request) && !days.getPrematureRequests().hasCapacity(request.getFirm())) {
      return Reason.RATE_LIMITED;
    }
    return inOrder ? Reason.NONE : Reason.OUT_OF_ORDER;
  }
}
