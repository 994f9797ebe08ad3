package com.rivanne.history;

import com.rivanne.cluster.history.BlocksRequest;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.cluster.history.DigestPage;
import com.rivanne.cluster.history.DigestRequest;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.cluster.history.HistoryResponse;
import com.rivanne.cluster.history.Refusal;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.wire.OrderDetails;
import com.rivanne.storage.ReadMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Serves queries and pages, reading files on workers. Owned by the shard's event loop. */
public final class HistoryReader {
  /** What {@link #queryNamedOrder} gives in place of an order ID if its lookups do not suffice. */
  public static final long CHAIN_TOO_LONG = -1;

  private final int shard;
  private final HistoryConfig config;
  private final Workers workers;
  private final EventLog log;
  private final HistoryKeys keys;
  private final EventRecorder recorder;
  private final HistoryDays days;
  private final List<Runnable> waitingReads = new ArrayList<>();

  // A query without an instrument looks one ID up on each, which one search serves.
  private @Nullable SharedSearch sharedSearch;

  /** Valid for one ID while the history has the same events. Only the query worker may run it. */
  private record SharedSearch(
      long firstBlock, long lastSequence, BlockUses uses, @Nullable RisingIdSearch unindexed) {}

  HistoryReader(
      int shard,
      HistoryConfig config,
      Workers workers,
      EventLog log,
      HistoryKeys keys,
      EventRecorder recorder,
      HistoryDays days) {
    this.shard = shard;
    this.config = config;
    this.workers = workers;
    this.log = log;
    this.keys = keys;
    this.recorder = recorder;
    this.days = days;
  }

  /**
   * Runs {@code read} at once, or after the order that is suspended between two fills. Such an
   * order is neither in its book nor ended, and its last level is not published.
   */
  public void runBetweenOrders(Runnable read) {
    if (recorder.isOrderInProgress()) {
      waitingReads.add(read);
    } else {
      read.run();
    }
  }

  /**
   * Queues the reads that have waited. Call when a suspended order has ended.
   *
   * @return whether there were any; the caller must then suspend its entry, which resumes after
   *     them
   */
  public boolean resumeReads() {
    if (waitingReads.isEmpty()) {
      return false;
    }
    waitingReads.forEach(read -> workers.runOnLoop(() -> runBetweenOrders(read)));
    waitingReads.clear();
    workers.deferApply();
    return true;
  }

  /** Finds an ID's first result from {@code day} on, else its latest unarchived one, or null. */
  public void queryRequest(
      int firm,
      int instrumentId,
      ClientOrderId id,
      int day,
      Consumer<@Nullable DecidedRequest> callback) {
    searchRequest(
        firm,
        instrumentId,
        id,
        days.getDayEnds(),
        new DayScope(day, /* named= */ true),
        use ->
            callback.accept(
                use == null
                    ? null
                    : new DecidedRequest(use.getReason(), use.getOrderId(shard), use.getDay())));
  }

  /** Finds the order behind {@code id}, through up to {@code maxLookups} rejections, or 0. */
  public void queryNamedOrder(
      int firm, int instrumentId, ClientOrderId id, int maxLookups, LongConsumer callback) {
    queryNamedOrder(
        firm, instrumentId, id, days.getDayEnds(), maxLookups, new HashSet<>(), callback);
  }

  private void queryNamedOrder(
      int firm,
      int instrumentId,
      ClientOrderId id,
      DayEnds dayEnds,
      int maxLookups,
      Set<ClientOrderId> visitedIds,
      LongConsumer callback) {
    searchNamedUse(
        firm,
        instrumentId,
        id,
        dayEnds,
        use -> {
          if (use == null || !use.isRejectedChange()) {
            callback.accept(use == null ? OrderIds.NONE : use.getOrderId(shard));
            return;
          }
          var originalId =
              new ClientOrderId().copyFrom(use.getRequest().getOriginalClientOrderId());
          if (!visitedIds.add(originalId)) {
            callback.accept(OrderIds.NONE);
          } else if (visitedIds.size() >= maxLookups) {
            callback.accept(CHAIN_TOO_LONG);
          } else {
            queryNamedOrder(
                firm, instrumentId, originalId, dayEnds, maxLookups, visitedIds, callback);
          }
        });
  }

  /**
   * Finds the latest use of {@code id}. One that a cancel has only named yields to an earlier day's
   * use, unless that cancel names itself, because it then stands for a request with that ID.
   */
  private void searchNamedUse(
      int firm,
      int instrumentId,
      ClientOrderId id,
      DayEnds dayEnds,
      Consumer<@Nullable FirstUse> callback) {
    UseSearch search =
        (scope, consumer) -> searchRequest(firm, instrumentId, id, dayEnds, scope, consumer);
    int openDay = dayEnds.getOpenDay();
    search.findUse(
        new DayScope(openDay, /* named= */ false),
        use -> {
          if (use == null) {
            callback.accept(null);
          } else {
            searchLaterOwnCancel(search, use, use.getDay() + 1, openDay, callback);
          }
        });
  }

  /** Passes {@code use} on unless a cancel from {@code day} on has the ID and names itself. */
  private static void searchLaterOwnCancel(
      UseSearch search, FirstUse use, int day, int openDay, Consumer<@Nullable FirstUse> callback) {
    if (day > openDay) {
      callback.accept(use);
      return;
    }
    search.findUse(
        new DayScope(day, /* named= */ true),
        later -> {
          if (later == null || later.getDay() < day) {
            callback.accept(use);
          } else if (later.isUsedUpByOwnCancel()) {
            callback.accept(later);
          } else {
            searchLaterOwnCancel(search, use, later.getDay() + 1, openDay, callback);
          }
        });
  }

  /** Searches the uses of one client order ID. */
  private interface UseSearch {
    void findUse(DayScope scope, Consumer<@Nullable FirstUse> callback);
  }

  private void searchRequest(
      int firm,
      int instrumentId,
      ClientOrderId id,
      DayEnds dayEnds,
      DayScope scope,
      Consumer<@Nullable FirstUse> callback) {
    RequestSearch search = new RequestSearch(firm, instrumentId, id, scope, dayEnds);
    CandidateBlocks candidates =
        CandidateBlocks.findBlocks(
            log, keys.getIndex(), hasher -> hasher.hashRequestKey(firm, instrumentId, id), 0);
    Runnable sendResult = () -> callback.accept(search.getFirstUse());
    SharedSearch shared = getSharedSearch(firm, id, dayEnds);
    search.setSharedUses(shared.uses());
    RequestLookup lookup = new RequestLookup(search, candidates, shared.unindexed());
    if (lookup.unindexed() == null && candidates.isEmpty()) {
      sendResult.run();
    } else {
      runQuery(
          () -> lookup.searchAll(ReadMode.BLOCKING),
          () -> {
            sharedSearch = null;
            sendResult.run();
          });
    }
  }

  private void runQuery(Runnable search, Runnable onDone) {
    workers.runTask(workers.queryWorker, search, () -> runBetweenOrders(onDone));
  }

  private SharedSearch getSharedSearch(int firm, ClientOrderId id, DayEnds dayEnds) {
    if (sharedSearch == null
        || !sharedSearch.uses().canServe(firm, id)
        || sharedSearch.firstBlock() != log.getFirstBlockNumber()
        || sharedSearch.lastSequence() != recorder.getLastSequence()) {
      sharedSearch =
          new SharedSearch(
              log.getFirstBlockNumber(),
              recorder.getLastSequence(),
              new BlockUses(firm, id),
              keys.getRisingIds().createSearch(firm, id, 0, dayEnds));
    }
    return sharedSearch;
  }

  /**
   * Finds the final state of an order, or null if there never was one. For a live order, this is
   * the state in which passive fills would end it.
   */
  public void queryEndedOrder(long orderId, Consumer<@Nullable EndedOrder> callback) {
    OrderSearch search = new OrderSearch(orderId);
    searchOrder(orderId, search, Long.MAX_VALUE, () -> callback.accept(search.getResult()));
  }

  /** Finds an order's details just before {@code beforeSequence}, or null if it did not exist. */
  public void queryOrderDetails(
      long orderId, long beforeSequence, Consumer<@Nullable OrderDetails> callback) {
    OrderDetailsSearch search = new OrderDetailsSearch(orderId, beforeSequence);
    searchOrder(orderId, search, Long.MAX_VALUE, () -> callback.accept(search.getResult()));
  }

  /** Finds when some of this shard's orders were accepted, as a function of the order ID. */
  public void queryOrderTimes(LongStream orderIds, Consumer<LongUnaryOperator> callback) {
    OrderTimeSearch search = new OrderTimeSearch();
    orderIds
        .map(OrderIds::getReportSequence)
        .filter(sequence -> recorder.getBlockNumber(sequence) >= log.getFirstBlockNumber())
        .sorted()
        .forEachOrdered(sequence -> search.addOrder(sequence, getBlockNumber(sequence), log));
    runQuery(
        search::searchBlocks,
        () -> callback.accept(orderId -> search.getTimeUs(OrderIds.getReportSequence(orderId))));
  }

  /** Searches the blocks below {@code endBlock}, and lets other queries run between its steps. */
  private void searchOrder(
      long orderId, CandidateBlocks.BlockSearch search, long endBlock, Runnable callback) {
    long orderSequence = OrderIds.getReportSequence(orderId);
    if (OrderIds.getShard(orderId) != shard
        || orderSequence < 1
        || recorder.getBlockNumber(orderSequence) < log.getFirstBlockNumber()
        || orderSequence > recorder.getLastSequence()
        // The second sequence of a fill can lie beyond the open block.
        || recorder.getBlockNumber(orderSequence) > log.getOpenBlockNumber()) {
      callback.run();
      return;
    }
    CandidateBlocks laterBlocks =
        CandidateBlocks.findBlocks(
            log,
            keys.getIndex(),
            hasher -> hasher.hashOrderKey(orderSequence),
            getBlockNumber(orderSequence) + KeyIndex.UNLISTED_ORDER_BLOCK_COUNT);
    BlockRange firstBlocks =
        log.captureRange(getBlockNumber(orderSequence), KeyIndex.UNLISTED_ORDER_BLOCK_COUNT);
    SearchStep step = new SearchStep(search, endBlock, config.maxWorkerScanBlockCount());
    runQuery(
        () -> {
          boolean over = laterBlocks.searchAll(step);
          for (long block = firstBlocks.getEndBlock() - 1;
              !over && block >= firstBlocks.firstBlock();
              block--) {
            over = search.searchBlock(firstBlocks.loadBlock(block));
          }
        },
        () -> {
          if (step.isSuspended()) {
            searchOrder(orderId, search, step.getNextEndBlock(), callback);
          } else {
            callback.run();
          }
        });
  }

  /**
   * Passes reports after {@code afterSequence} to {@code page}, on a worker or the loop but never
   * concurrently, until it is full, a scan limit is reached, the next report is archived or none is
   * left.
   *
   * @param callback gets the sequence through which the page is complete; the page has reached the
   *     head if that is at least the last sequence during the callback
   */
  public void readReports(long afterSequence, ReportSink page, LongConsumer callback) {
    scanReports(afterSequence, ReportTarget.adaptSink(page), callback);
  }

  /** As {@link #readReports}, without decoding the reports. */
  public void scanReports(long afterSequence, ReportTarget page, LongConsumer callback) {
    ReportGenerator generator = new ReportGenerator(shard, page, Math.max(0, afterSequence));
    Runnable finishPage =
        () -> {
          long position = generator.getThroughSequence();
          if (position < days.getArchivedSequence()) {
            callback.accept(position);
            return;
          }
          if (position < recorder.getLastSequence() && !page.isFull() && isNearHead(position)) {
            generator.emitPage(
                log.captureRange(getBlockNumber(position), config.maxLoopScanBlockCount()));
          }
          callback.accept(
              skipArchivedPadding(generator.getThroughSequence(), recorder.getLastSequence()));
        };
    if (isNearHead(generator.getThroughSequence())) {
      finishPage.run();
    } else {
      BlockRange range = captureScanRange(generator.getThroughSequence());
      workers.runTask(workers.reportWorker, () -> generator.emitPage(range), finishPage);
    }
  }

  /** Returns about how many sequences one call of {@link #scanReports} covers at most. */
  public long getSequencesPerScan() {
    return (long) config.maxWorkerScanBlockCount() << config.layout().sequencesPerBlockLog2();
  }

  /** Reads one page of two-sided fills. */
  public void readFills(FillsRequest request, Consumer<FillsPage> callback) {
    long position = skipArchivedPadding(request.afterSequence(), request.throughSequence());
    if (position > request.afterSequence()) {
      callback.accept(new FillsPage(position, days.getArchivedEpoch(), new byte[0]));
      return;
    }
    if (request.selection().bustsOnly()) {
      callback.accept(recorder.getBusts().readPage(request, recorder.getLastSequence()));
      return;
    }
    FillScan scan = new FillScan(request);
    if (request.afterSequence() >= recorder.getLastSequence()) {
      callback.accept(scan.createPage());
      return;
    }
    BlockRange range = captureScanRange(request.afterSequence());
    workers.runTask(
        workers.operatorWorker,
        () -> range.visitEvents(scan::visitEvent),
        () -> callback.accept(scan.createPage()));
  }

  /**
   * Finds a fill of the open day, without its previous price. The result is null if that day does
   * not have it between the two report sequences, or has been archived since.
   */
  public void findOpenDayFill(
      int instrumentId,
      long fillSequence,
      long afterSequence,
      long throughSequence,
      Consumer<@Nullable BustedFill> callback) {
    long firstBlock =
        Math.max(days.getDayEnds().getEnds().getLast().endBlock(), getBlockNumber(afterSequence));
    long lastBlock = Math.min(log.getOpenBlockNumber(), getBlockNumber(throughSequence));
    continueSearch(
        new FillSearch(shard, days.getOpenDay(), instrumentId, fillSequence, firstBlock, lastBlock),
        callback);
  }

  /** Lets other reads run between the steps. */
  private void continueSearch(FillSearch search, Consumer<@Nullable BustedFill> callback) {
    if (search.isOver() || search.getNextBlock() < log.getFirstBlockNumber()) {
      callback.accept(search.getResult());
      return;
    }
    BlockRange range = log.captureRange(search.getNextBlock(), config.maxWorkerScanBlockCount());
    workers.runTask(
        workers.operatorWorker,
        () -> search.searchBlocks(range),
        () -> continueSearch(search, callback));
  }

  /** Returns a scan that starts at the end of {@code lastDay}, or of the open day. */
  public BackwardFillScan createBackwardScan(int lastDay, BackwardFillScan.Visitor visitor) {
    return new BackwardFillScan(
        workers, log, days.getDayEnds(), config.maxWorkerScanBlockCount(), lastDay, visitor);
  }

  /** Digests one page of the event log. */
  public void computeDigest(DigestRequest request, Consumer<DigestPage> callback) {
    DigestScan scan = new DigestScan(request);
    if (request.throughSequence() > recorder.getLastSequence()
        || request.afterSequence() >= request.throughSequence()) {
      callback.accept(scan.createPage());
      return;
    }
    BlockRange range = captureScanRange(request.afterSequence());
    workers.runTask(
        workers.operatorWorker,
        () -> range.visitBlocks(scan::visitBlock),
        () -> callback.accept(scan.createPage()));
  }

  /** Finds the position before the first event of {@code epoch} or later. */
  public void findEpochStart(long epoch, Consumer<HistoryResponse> callback) {
    if (epoch > recorder.getEpoch()) {
      callback.accept(new Refusal("the replica has not opened epoch " + epoch));
      return;
    }
    BlockRange range = log.captureRange(log.getFirstBlockNumber(), log.getOpenBlockNumber() + 1);
    respondFromWorker(() -> EpochSearch.findEpochStart(range, epoch), callback);
  }

  /** Reads one page of stored blocks. */
  public void readBlocks(BlocksRequest request, Consumer<HistoryResponse> callback) {
    BlockScan scan = new BlockScan(request);
    if (request.throughSequence() > recorder.getLastSequence()
        || request.afterSequence() >= request.throughSequence()) {
      callback.accept(scan.createPage());
      return;
    }
    BlockRange range = captureScanRange(request.afterSequence());
    respondFromWorker(
        () -> {
          range.visitBlocks(scan::visitBlock);
          return scan.createPage();
        },
        callback);
  }

  private void respondFromWorker(
      Supplier<HistoryResponse> read, Consumer<HistoryResponse> callback) {
    List<HistoryResponse> responses = new ArrayList<>();
    workers.runTask(
        workers.operatorWorker, () -> responses.add(read.get()), () -> responses.forEach(callback));
  }

  // Starts in the block of afterSequence itself, because a fill there may hold the next sequence.
  private BlockRange captureScanRange(long afterSequence) {
    return log.captureRange(getBlockNumber(afterSequence), config.maxWorkerScanBlockCount());
  }

  /**
   * Advances a position that follows every archived report to {@code throughSequence}, if no
   * retained event lies between them. A scan advances only with the events that it visits.
   */
  private long skipArchivedPadding(long position, long throughSequence) {
    long endSequence = Math.min(throughSequence, recorder.getLastSequence());
    return position < endSequence
            && recorder.getBlockNumber(endSequence) < log.getFirstBlockNumber()
        ? endSequence
        : position;
  }

  private boolean isNearHead(long sequence) {
    long block = getBlockNumber(sequence);
    return log.getOpenBlockNumber() - block < config.maxLoopScanBlockCount() && log.isCached(block);
  }

  private long getBlockNumber(long sequence) {
    // The last sequences of an archived day remain valid as positions.
    return Math.max(log.getFirstBlockNumber(), recorder.getBlockNumber(sequence));
  }
}
