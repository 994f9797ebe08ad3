package com.rivanne.history;

import com.rivanne.cluster.history.BlocksRequest;
import com.rivanne.cluster.history.DigestPage;
import com.rivanne.cluster.history.DigestRequest;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.cluster.history.HistoryResponse;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.DuplicateDetector.Caller;
import com.rivanne.history.Verdict.OriginalUse;
import com.rivanne.history.Verdict.OwnUse;
import com.rivanne.history.index.HashKey;
import com.rivanne.history.layout.HistoryLayout;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Trade;
import com.rivanne.protocol.wire.OrderDetails;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replication.Replica;
import com.rivanne.storage.Directory;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.RetainedFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one shard replica has decided: each request with its result, and each fill. It
 * assigns report sequences, detects duplicates, and serves reports, queries and the operator.
 *
 * <p>Owned by the shard's event loop, which it never blocks. Callbacks run on that loop, possibly
 * during the call that takes them and never after {@link #stop}. The caller bounds the number of
 * queries and pages in flight.
 */
public final class ShardHistory {
  /** What {@link #queryNamedOrder} gives in place of an order ID if its lookups do not suffice. */
  public static final long CHAIN_TOO_LONG = -1;

  private static final int STATE_VERSION = 3;
  // The format until enableVersion2.
  private static final int FIRST_STATE_VERSION = 2;

  private final int shard;
  private final HistoryConfig config;
  private final HistoryLayout layout;
  private final Workers workers;
  private final EventLog log;
  private final KeyIndex index;
  private final SpanLog spans;
  private final RisingIds risingIds;
  private final IdSearches searches;
  private final DuplicateDetector duplicates;
  private final LookupPreloader preloader;
  private final EventRecorder recorder;
  private final HistoryReader reader;
  private final HistoryDays days;
  private final VerdictReader loggedVerdicts = new VerdictReader();
  private final Verdict searchedVerdict = new Verdict();
  // Where the answer of the last findResult is.
  private boolean ownUseLogged;

  private ShardHistory(
      Replica replica,
      Executor loop,
      RetryCache retryCache,
      Directory directory,
      HistoryConfig config) {
    shard = replica.getGroupId();
    this.config = config;
    layout = config.layout();
    workers = new Workers(replica, loop);
    log = new EventLog(config, workers, directory);
    index = new KeyIndex(layout, workers, directory);
    spans = new SpanLog(layout, workers, directory);
    risingIds = new RisingIds(log, spans);

    searches = new IdSearches(workers, log, index, risingIds, retryCache);
    duplicates = new DuplicateDetector(shard, config, log, index, risingIds, searches);
    preloader = new LookupPreloader(risingIds.getHighestIds(), index);
    recorder = new EventRecorder(layout, log, index, duplicates);
    reader = new HistoryReader(shard, config, workers, log, index, risingIds, recorder);
    days = new HistoryDays(workers, log, index, spans, risingIds, duplicates, recorder);
  }

  /** Switches to the cache of the event loop to which the shard has moved. */
  public void setRetryCache(RetryCache retryCache) {
    searches.setCache(retryCache);
  }

  /**
   * Opens a history. Blocks, so call it on a worker.
   *
   * @param retryCache the cache that the histories of {@code loop} share
   * @param directory holds exactly the retained files of the snapshot
   * @param state what {@link #captureSnapshot} wrote, or null for an empty shard
   */
  public static ShardHistory restore(
      Replica replica,
      Executor loop,
      RetryCache retryCache,
      Directory directory,
      HistoryConfig config,
      @Nullable ByteReader state) {
    ShardHistory history = new ShardHistory(replica, loop, retryCache, directory, config);
    try {
      if (state != null) {
        history.restoreState(state);
      }
      history.recorder.verifyBlockCount();
      return history;
    } catch (RuntimeException e) {
      history.closeFiles();
      throw e;
    }
  }

  /** Resumes the merges and deletions that a restart interrupted. */
  public void start() {
    days.dropArchivedFiles();
    index.scheduleMerge();
  }

  public void stop() {
    workers.stop();
  }

  /** Call on a worker after {@link #stop}, once the replica's workers are idle. */
  public void closeFiles() {
    log.closeFiles();
    index.closeFiles();
    spans.closeFiles();
  }

  /** Captures a state whose bytes are a pure function of the applied log. */
  public CapturedSnapshot captureSnapshot() {
    log.submitCompleteBlocks();
    Consumer<ByteWriter> counters = recorder.captureState();
    byte[] openBlock = log.copyOpenBlock();
    Consumer<ByteWriter> highestIds = risingIds.captureState();
    CapturedSnapshot indexSnapshot = index.captureSnapshot();
    Consumer<ByteWriter> dayEnds = days.captureState();
    int version = days.isIdReuseEnabled() ? STATE_VERSION : FIRST_STATE_VERSION;
    long timeUs = recorder.getTimeUs();
    List<String> obsolete = new ArrayList<>(days.takeObsoleteFileNames());
    return state -> {
      state.writeByte(version);
      layout.writeTo(state);
      counters.accept(state);
      if (version == STATE_VERSION) {
        state.writeVarLong(timeUs);
      }
      dayEnds.accept(state);
      state.writeByteArray(openBlock);
      highestIds.accept(state);
      CapturedSnapshot.Files indexFiles = indexSnapshot.writeTo(state);
      List<RetainedFile> retained = new ArrayList<>(log.syncFiles());
      retained.addAll(spans.syncFiles());
      retained.addAll(indexFiles.retained());
      obsolete.addAll(indexFiles.obsolete());
      return new CapturedSnapshot.Files(retained, obsolete);
    };
  }

  /** Starts to record as cluster version 2 does. Idempotent. */
  public void enableVersion2() {
    log.enablePacking();
    if (!days.isIdReuseEnabled()) {
      days.enableIdReuse();
      risingIds.enableOmission();
      index.enableOmission();
    }
  }

  /** Starts to follow the rules of cluster version 4, which no snapshot records. Idempotent. */
  public void enableVersion4() {
    duplicates.enableSendDayCheck();
  }

  /** Gives the index its secret, unless it has one. Cluster version 4. */
  public void setHashKey(HashKey key) {
    if (index.getHasher().getKey() == null) {
      index.setHashKey(key, getLastSequence() == 0 ? 0 : log.getOpenBlockNumber() + 1);
      // Discards the searches and cached uses under the earlier hashes.
      duplicates.setDayEnds(days.getDayEnds());
    }
  }

  /** Writes the effect of {@link #setHashKey}, which {@link #captureSnapshot} omits. */
  public void writeHashKey(ByteWriter state) {
    index.writeHashKey(state);
  }

  public void restoreHashKey(ByteReader state) {
    index.restoreHashKey(state);
  }

  public HistoryDays getDays() {
    return days;
  }

  /** Returns the highest sequence assigned, or 0. A rejection takes one but has no report. */
  public long getLastSequence() {
    return recorder.getLastSequence();
  }

  public int getShard() {
    return shard;
  }

  public long getFillCount() {
    return recorder.getFillCount();
  }

  public long getEpoch() {
    return recorder.getEpoch();
  }

  /**
   * Skips every report sequence that lost log entries could have been given. That takes one gap for
   * each round of recovery, since the lost entries may include the gaps of earlier rounds.
   */
  public void skipSequences(long recoveryRound) {
    recorder.skipSequences(recoveryRound);
  }

  /** Sets the epoch of later events. It starts at 1 and never falls. */
  public void setEpoch(long openEpoch) {
    recorder.setEpoch(openEpoch);
  }

  /** Returns the time of the next event, in microseconds since 1970 UTC, or 0 if none is set. */
  public long getTimeUs() {
    return recorder.getTimeUs();
  }

  /** Sets the time of later events, unless it is later already. Needs {@link #enableVersion2}. */
  public void advanceTime(long timeUs) {
    recorder.advanceTime(timeUs);
  }

  public void resetTime(long timeUs) {
    recorder.resetTime(timeUs);
  }

  /**
   * Returns the duplicate detection of a new leader, which replaces that of any earlier one.
   *
   * @param searchListener runs whenever a search has finished
   * @param originalLive tests whether the applied state has a live order with the original ID
   */
  public VerdictWriter createVerdictWriter(
      Runnable searchListener, Predicate<OrderRequest> originalLive) {
    searches.setListener(searchListener);
    return new VerdictWriter(duplicates, days, config, originalLive);
  }

  /**
   * Lets the output of {@link VerdictWriter#finishEntry} answer the lookups of an entry's requests,
   * until {@link #finishEntry}.
   */
  public void startVerdicts(ByteReader verdicts) {
    loggedVerdicts.start(verdicts, days.getDayEnds());
  }

  /** Ends the lookups of a request that the state machine has answered. */
  public void finishRequest(OrderRequest request) {
    if (loggedVerdicts.getVerdict().needsLookup()) {
      duplicates.releaseSearches(request);
    }
    duplicates.getRecentResults().finishRequest();
    loggedVerdicts.readNextVerdict();
  }

  /** Keeps the result of the request that has just been recorded, for verdicts that refer to it. */
  public void cacheResult(Reason reason, long resultValue) {
    duplicates.getRecentResults().setResult(reason, resultValue);
  }

  /** Call after the last request of an entry. */
  public void finishEntry() {
    loggedVerdicts.stop();
  }

  /** Warms the CPU cache for looking up the first {@code requestCount} requests' own IDs. */
  public void preloadLookups(OrderRequest[] requests, int requestCount) {
    preloader.preloadLookups(requests, requestCount);
  }

  /** Warms the CPU cache for applying the current entry's next {@code requestCount} requests. */
  public void preloadRequests(OrderRequest[] requests, int requestCount) {
    if (loggedVerdicts.isActive()) {
      preloader.preloadHighestIds(requests, requestCount);
    } else {
      preloader.preloadLookups(requests, requestCount);
    }
  }

  /**
   * Looks up the request's own ID. After {@link Lookup#FOUND}, the answer is {@link
   * #getFoundReason} with {@link #getFoundOrderId}, and nothing may be recorded. The result is also
   * {@link Lookup#PENDING} while background writes are too far behind.
   */
  public Lookup findResult(OrderRequest request) {
    if (suspendIfBacklogged()) {
      return Lookup.PENDING;
    }
    Verdict logged = loggedVerdicts.getVerdict();
    if (!logged.isDefault()) {
      logged.resolveReference(request, duplicates.getRecentResults(), days.getDayEnds());
    }
    ownUseLogged = logged.ownUse != OwnUse.UNRESOLVED;
    if (!ownUseLogged && !duplicates.resolveOwnId(request, Caller.APPLY, searchedVerdict)) {
      workers.suspendApply();
      return Lookup.PENDING;
    }
    return getOwnVerdict().getOwnLookup();
  }

  /** As {@link #findResult}, for a leader's request that is not in the log. Suspends nothing. */
  public Lookup findResultOutsideLog(OrderRequest request) {
    ownUseLogged = false;
    boolean resolved = duplicates.resolveOwnId(request, Caller.ADMISSION, searchedVerdict);
    return resolved ? searchedVerdict.getOwnLookup() : Lookup.PENDING;
  }

  /** Returns the heap of the index's filters, with that of their next merge. */
  public long estimateFilterBytes() {
    return index.estimateFilterBytes();
  }

  /** Returns whether the entry must be suspended until background writes have caught up. */
  public boolean suspendIfBacklogged() {
    boolean backlogged = log.isBacklogged() || index.isBacklogged();
    if (backlogged) {
      workers.suspendApply();
    }
    return backlogged;
  }

  /** Has an entry that the caller now suspends offered again in the loop's next iteration. */
  public void yieldApply() {
    workers.yieldApply();
  }

  public Reason getFoundReason() {
    return getOwnVerdict().reason;
  }

  public long getFoundOrderId() {
    return getOwnVerdict().resultValue;
  }

  /** Returns the day that recorded the use that {@link #findResult} has just found. */
  public int getFoundDay() {
    return getOwnVerdict().day;
  }

  /** Returns the day on which the request behind {@link #getFoundDay} was first sent. */
  public int getFoundSendDay() {
    return getOwnVerdict().sendDay;
  }

  /**
   * Finds whether a cancel or a replace that was sent on a closed day names an ID of a closed day.
   * A live order with that ID is then another order.
   */
  public Lookup findClosedOriginal(OrderRequest request) {
    return days.getDayEnds().isOfOpenDay(request)
        ? Lookup.ABSENT
        : findOriginalUse(request, OriginalUse.CLOSED_DAY, OriginalUse.CLOSED_DAY);
  }

  /** Looks up the ID that a cancel or a replace names. */
  public Lookup findOriginal(OrderRequest request) {
    return findOriginalUse(request, OriginalUse.USED, OriginalUse.CLOSED_DAY);
  }

  /** As {@link #findOriginal}, in the days before a named one, which that method leaves out. */
  public Lookup findEarlierOriginal(OrderRequest request) {
    return findOriginalUse(request, OriginalUse.EARLIER_DAY, OriginalUse.EARLIER_DAY);
  }

  /** Records a rejection. A cancel with {@link Reason#UNKNOWN_ORDER} uses its original ID up. */
  public void appendRejected(OrderRequest request, Reason reason) {
    recorder.appendRejected(request, reason, false);
  }

  /**
   * Records {@link Reason#ORDER_NOT_LIVE} after {@link #findEarlierOriginal}. A cancel uses its
   * original ID up for the open day, whose own order with that ID may be in transit.
   */
  public void appendEarlierOriginal(OrderRequest request) {
    recorder.appendRejected(request, Reason.ORDER_NOT_LIVE, true);
  }

  /** Records an accepted mass cancel, after the cancellations that it caused. */
  public void appendMassCancelled(OrderRequest request, int cancelledOrderCount) {
    recorder.appendMassCancelled(request, cancelledOrderCount);
  }

  /**
   * Records the cancellation of a resting order, with that order's state.
   *
   * @param request a cancel, whose own ID is empty unless {@code cause} is {@code REQUESTED}
   */
  public void appendCancelled(
      OrderRequest request,
      CancelCause cause,
      long orderId,
      Side side,
      long price,
      long filledQuantity,
      long remainingQuantity) {
    recorder.appendCancelled(
        request,
        cause,
        OrderIds.getReportSequence(orderId),
        side,
        price,
        filledQuantity,
        remainingQuantity);
  }

  /** Records an accepted order and returns its ID. Its fills and {@link #finishOrder} follow. */
  public long beginOrder(OrderRequest request) {
    return OrderIds.createOrderId(shard, recorder.beginOrder(request));
  }

  /** Records an accepted replace. Its fills and {@link #finishOrder} follow. */
  public void beginReplace(OrderRequest request, long orderId, Side side, long filledQuantity) {
    recorder.beginReplace(request, OrderIds.getReportSequence(orderId), side, filledQuantity);
  }

  /** Records a trade whose aggressor is the order in progress. */
  public void appendTrade(Trade trade) {
    recorder.appendTrade(trade);
  }

  /** Ends the order in progress. A remainder that is not {@code resting} is reported cancelled. */
  public void finishOrder(boolean resting) {
    recorder.finishOrder(resting ? CancelCause.NONE : CancelCause.UNFILLED);
  }

  /** Ends the order in progress. Its remainder rests if {@code cause} is {@code NONE}. */
  public void finishOrder(CancelCause cause) {
    recorder.finishOrder(cause);
  }

  /** Sets the sink that gets each later report while its event is recorded. */
  public void setLiveSink(@Nullable ReportSink sink) {
    recorder.setLiveReports(
        sink == null ? null : new ReportGenerator(shard, sink, getLastSequence()));
  }

  /**
   * Passes reports after {@code afterSequence} to {@code page}, on a worker or the loop but never
   * concurrently, until it is full, a scan limit is reached, the next report is archived or none is
   * left.
   *
   * @param callback gets the sequence through which the page is complete; the page has reached the
   *     head if that is at least {@link #getLastSequence} during the callback
   */
  public void readReports(long afterSequence, ReportSink page, LongConsumer callback) {
    reader.readReports(afterSequence, page, days, callback);
  }

  /** Runs {@code task} in a later iteration of the loop, unless the history has stopped. */
  public void runOnLoop(Runnable task) {
    workers.runOnLoop(task);
  }

  /** Finds an ID's first result from {@code day} on, else its latest unarchived one, or null. */
  public void queryRequest(
      int firm,
      int instrumentId,
      ClientOrderId id,
      int day,
      Consumer<@Nullable DecidedRequest> callback) {
    reader.queryRequest(firm, instrumentId, id, day, days.getDayEnds(), callback);
  }

  /** Finds the order behind {@code id}, through up to {@code maxLookups} rejections, or 0. */
  public void queryNamedOrder(
      int firm, int instrumentId, ClientOrderId id, int maxLookups, LongConsumer callback) {
    reader.queryNamedOrder(
        firm, instrumentId, id, days.getDayEnds(), maxLookups, new HashSet<>(), callback);
  }

  /**
   * Finds the final state of an order, or null if there never was one. For a live order, this is
   * the state in which passive fills would end it.
   */
  public void queryEndedOrder(long orderId, Consumer<@Nullable EndedOrder> callback) {
    reader.queryEndedOrder(orderId, callback);
  }

  /** Finds an order's details just before {@code beforeSequence}, or null if it did not exist. */
  public void queryOrderDetails(
      long orderId, long beforeSequence, Consumer<@Nullable OrderDetails> callback) {
    reader.queryOrderDetails(orderId, beforeSequence, callback);
  }

  /** Finds when some of this shard's orders were accepted, as a function of the order ID. */
  public void queryOrderTimes(LongStream orderIds, Consumer<LongUnaryOperator> callback) {
    reader.queryOrderTimes(orderIds, callback);
  }

  /** Reads one page of two-sided fills. */
  public void readFills(FillsRequest request, Consumer<FillsPage> callback) {
    reader.readFills(request, days.getArchivedEpoch(), callback);
  }

  /** Finds the position before the first event of {@code epoch} or later. */
  public void findEpochStart(long epoch, Consumer<HistoryResponse> callback) {
    reader.findEpochStart(epoch, callback);
  }

  /** Reads one page of stored blocks. */
  public void readBlocks(BlocksRequest request, Consumer<HistoryResponse> callback) {
    reader.readBlocks(request, callback);
  }

  /** Digests one page of the event log. */
  public void computeDigest(DigestRequest request, Consumer<DigestPage> callback) {
    reader.computeDigest(request, callback);
  }

  private Verdict getOwnVerdict() {
    return ownUseLogged ? loggedVerdicts.getVerdict() : searchedVerdict;
  }

  /** Finds whether the request's original ID has one of two uses. */
  private Lookup findOriginalUse(OrderRequest request, OriginalUse first, OriginalUse second) {
    OriginalUse use = loggedVerdicts.getVerdict().originalUse;
    if (use == OriginalUse.UNRESOLVED) {
      use = duplicates.findOriginalUse(request, Caller.APPLY);
    }
    if (use == OriginalUse.UNRESOLVED) {
      workers.suspendApply();
      return Lookup.PENDING;
    }
    return use == first || use == second ? Lookup.FOUND : Lookup.ABSENT;
  }

  private void restoreState(ByteReader state) {
    int version = state.readByte();
    if (version != FIRST_STATE_VERSION) {
      FileFormat.verifyVersion("snapshot", version, STATE_VERSION);
    }
    HistoryLayout storedLayout = HistoryLayout.readFrom(state);
    if (!storedLayout.equals(layout)) {
      throw new IllegalStateException(
          "snapshot has " + storedLayout + ", but the node is configured with " + layout);
    }
    recorder.restoreState(state);
    if (version == STATE_VERSION) {
      recorder.resetTime(state.readVarLong());
    }
    days.restoreState(state, version == STATE_VERSION);
    log.restoreOpenBlock(state.readByteArray());
    risingIds.restoreState(state, version == STATE_VERSION);
    if (version == STATE_VERSION) {
      index.enableOmission();
      log.enablePacking();
    }
    index.restoreState(state);
  }
}
