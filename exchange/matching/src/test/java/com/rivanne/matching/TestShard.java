package com.rivanne.matching;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ControlResponse;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.HistoryConfig;
import com.rivanne.history.PrefetchedRequests;
import com.rivanne.history.ReportSink;
import com.rivanne.history.RetryCache;
import com.rivanne.history.ShardHistory;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult.Match;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A shard state with its real history on a simulated host, driven by blocking calls. */
final class TestShard implements ReportSink {
  static final int DEFAULT_GRACE_PERIOD_MS = 1000;
  static final int SHARD = 3;
  static final int FIRM_COUNT = 5;
  static final int ALL_INSTRUMENTS = ReferenceData.getWildcardId(SHARD);
  static final List<InstrumentConfig> INSTRUMENTS =
      List.of(
          new InstrumentConfig(0, "FINE", 1, SHARD), new InstrumentConfig(2, "COARSE", 5, SHARD));

  private static final Duration SEARCH_DURATION = Duration.ofMillis(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulator simulator;
  private final SimulatedHost host;
  private final MemoryDisk disk;
  private final SnapshotStore store;
  private final List<ExecutionReport> reports = new ArrayList<>();
  private final PrefetchedRequests prefetched = new PrefetchedRequests();
  private StubReplica replica;
  private ShardState state;
  private EntryBuilder builder;
  private boolean searchFinished;
  private int submissionCount;
  private long lastSequence;
  private int suspensionCount;
  private int lastResultDay;
  private DaySchedule daySchedule = DaySchedule.NONE;
  private long sessionId;
  private int gracePeriodMs = DEFAULT_GRACE_PERIOD_MS;
  private Runnable suspensionListener = () -> {};
  private Consumer<byte[]> entryListener = _ -> {};

  record Result(Reason reason, long orderId) {}

  record Snapshot(ByteWriter state, CapturedSnapshot.Files files) {}

  TestShard() {
    this(1, ShardLimits.DEFAULT);
  }

  TestShard(long seed, ShardLimits limits) {
    this(seed, limits, ClusterVersions.LATEST);
  }

  TestShard(long seed, ShardLimits limits, int clusterVersion) {
    this(seed, new ShardConfig(FIRM_COUNT, INSTRUMENTS, limits), clusterVersion);
  }

  TestShard(long seed, ShardConfig config, int clusterVersion) {
    simulator = new Simulator(seed);
    host = simulator.startNode(0, 1);
    disk = new MemoryDisk(seed);
    store = new SnapshotStore(disk.getRoot());
    startState(null);
    applyEntry(ShardEntries.encodeRaiseVersion(clusterVersion));
    applyEntry(ShardEntries.encodeConfigure(config));
  }

  static RequestRecord createRecord(
      OrderRequest request, long streamId, long sequence, boolean predecessorRequired) {
    RequestRecord record = new RequestRecord();
    record.getRequest().copyFrom(request);
    return record.setStreamPosition(streamId, sequence, predecessorRequired);
  }

  ShardState getState() {
    return state;
  }

  EntryBuilder getBuilder() {
    return builder;
  }

  int getLastResultDay() {
    return lastResultDay;
  }

  int getQueryTaskCount() {
    return replica.getTaskCount("history-query");
  }

  int getLookupTaskCount() {
    return replica.getTaskCount("history-lookup");
  }

  int getSuspensionCount() {
    return suspensionCount;
  }

  void setSuspensionListener(Runnable listener) {
    suspensionListener = listener;
  }

  /** {@code listener} gets each later entry, as a follower would. */
  void setEntryListener(Consumer<byte[]> listener) {
    entryListener = listener;
  }

  void setCacheHitProbability(double probability) {
    disk.setCacheHitProbability(probability);
  }

  void setGracePeriodMs(int value) {
    gracePeriodMs = value;
  }

  /** Sets the cancel-on-disconnect session of later requests; 0 for none. */
  void setSessionId(long value) {
    sessionId = value;
  }

  ControlResponse.Outcome applyCommand(ShardCommand command) {
    applyEntry(ShardEntries.encodeCommand(state.getCommands().getControls().revision(), command));
    return state.getCommands().getLastOutcome();
  }

  InstrumentStatus getStatus(int instrumentId) {
    return state.getAuctions().describeMarkets().instruments().stream()
        .filter(status -> status.instrumentId() == instrumentId)
        .findAny()
        .orElseThrow();
  }

  /** Encodes {@code requests} as the next ones of the default stream. */
  ByteWriter encodeRecords(List<OrderRequest> requests) {
    ByteWriter records = new ByteWriter();
    for (OrderRequest request : requests) {
      createRecord(request, 0, ++lastSequence, false)
          .setSession(sessionId, sessionId == 0 ? 0 : gracePeriodMs)
          .writeTo(records);
    }
    return records;
  }

  Result submitRequest(OrderRequest request) {
    return submitRequests(List.of(request)).getFirst();
  }

  /** Lets the leader resolve two submissions of three, and leaves the rest to the state machine. */
  List<Result> submitRequests(List<OrderRequest> requests) {
    return ++submissionCount % 3 == 0 || state.getClusterVersion() == ClusterVersions.V1
        ? applyEntry(ShardEntries.encodeRequests(encodeRecords(requests), 0, false))
        : submitAsLeader(requests);
  }

  /** Builds entries of up to three requests, and applies none until a request has to wait. */
  List<Result> submitAsLeader(List<OrderRequest> requests) {
    List<Result> results = new ArrayList<>();
    List<byte[]> entries = new ArrayList<>();
    List<byte[]> records =
        requests.stream().map(request -> encodeRecords(List.of(request)).toByteArray()).toList();
    if (submissionCount % 2 == 0) {
      records.forEach(
          record -> builder.prefetchRecords(new ByteReader(record), prefetched, records.size()));
    }
    for (int index = 0; index < requests.size(); index++) {
      ByteReader batch = new ByteReader(records.get(index));
      while (!tryAddRecord(batch)) {
        entries.add(builder.takeEntry(0, false, 0).toByteArray());
        results.addAll(applyOwnEntries(entries));
        entries.clear();
        runSearches();
      }
      if (index % 3 == 2 || index == requests.size() - 1) {
        entries.add(builder.takeEntry(0, false, 0).toByteArray());
      }
    }
    results.addAll(applyOwnEntries(entries));
    return results;
  }

  /** Returns the leader's entry for {@code request}, for {@link #applyOwnEntries}. */
  byte[] buildEntry(OrderRequest request) {
    ByteReader batch = new ByteReader(encodeRecords(List.of(request)).toByteArray());
    while (!tryAddRecord(batch)) {
      simulator.runUntil(() -> searchFinished, TIMEOUT);
    }
    return builder.takeEntry(0, false, 0).toByteArray();
  }

  List<Result> applyOwnEntries(List<byte[]> entries) {
    List<Result> results = new ArrayList<>();
    for (byte[] entry : entries) {
      results.addAll(applyEntry(entry));
      builder.onEntryApplied();
    }
    return results;
  }

  void runSearches() {
    simulator.runFor(SEARCH_DURATION);
  }

  /** Lets the workers finish their writes and merges. */
  void awaitWorkers() {
    simulator.runFor(TIMEOUT);
  }

  Result submitRecord(RequestRecord record) {
    ByteWriter records = new ByteWriter();
    record.writeTo(records);
    return applyEntry(ShardEntries.encodeRequests(records, 0, false)).getFirst();
  }

  void sealEpochs(long throughEpoch, long settledEpoch) {
    applyEntry(ShardEntries.encodeSealEpoch(throughEpoch, settledEpoch));
  }

  /** Seals the next {@code epochCount} epochs with the latest day schedule, one entry each. */
  void advanceEpochs(int epochCount) {
    for (int index = 0; index < epochCount; index++) {
      long epoch = state.getEpochs().getOpenEpoch();
      applyEntry(ShardEntries.encodeSealEpoch(epoch, epoch - 1, daySchedule));
    }
  }

  /** Announces that {@code day} closes in {@code epochCount} epochs, and seals them. */
  void closeDay(int day, int epochCount) {
    daySchedule = new DaySchedule(day, state.getEpochs().getOpenEpoch() + epochCount - 1, 0);
    advanceEpochs(epochCount);
  }

  /** Lets the seals of {@link #advanceEpochs} announce these days, with the same close epoch. */
  void setDays(int closedDay, int archivedDay) {
    daySchedule = new DaySchedule(closedDay, daySchedule.closeEpoch(), archivedDay);
  }

  /** Closes and archives days, of which each has one epoch. */
  void announceDays(int closedDay, int archivedDay, long timeUs) {
    var schedule = new DaySchedule(closedDay, closedDay, archivedDay);
    byte[] seal = ShardEntries.encodeSealEpoch(closedDay, Math.max(0, closedDay - 1), schedule);
    applyEntry(ShardEntries.addTime(seal, timeUs));
  }

  /** Applies an entry to its end. */
  List<Result> applyEntry(byte[] payload) {
    entryListener.accept(payload);
    List<Result> results = new ArrayList<>();
    while (!state.applyEntry(
        payload,
        (reason, orderId, tradingDay) -> {
          results.add(new Result(reason, orderId));
          lastResultDay = tradingDay;
        })) {
      suspensionCount++;
      suspensionListener.run();
      simulator.runUntil(replica::takeResumeRequest, TIMEOUT);
    }
    return results;
  }

  List<Match> queryOrder(int firm, int instrumentId, String clientOrderId) {
    return answerQuery(
        new Query(1, firm, instrumentId, OrderIds.NONE, ClientOrderId.of(clientOrderId)));
  }

  List<Match> queryOrder(int firm, long orderId) {
    return answerQuery(new Query(1, firm, Query.ANY_INSTRUMENT, orderId, new ClientOrderId()));
  }

  /** Returns and forgets the reports since the last call. */
  List<ExecutionReport> takeReports() {
    List<ExecutionReport> taken = List.copyOf(reports);
    reports.clear();
    return taken;
  }

  /** Captures a snapshot, which is encoded at some later point of the simulation. */
  CompletableFuture<Snapshot> beginSnapshot() {
    CapturedSnapshot captured = state.captureSnapshot();
    ByteWriter writer = new ByteWriter();
    return CompletableFuture.supplyAsync(
        () -> new Snapshot(writer, captured.writeTo(writer)), replica.getWriter());
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    simulator.runUntil(future::isDone, TIMEOUT);
    return future.join();
  }

  void restartFromSnapshot() {
    Snapshot snapshot = awaitResult(beginSnapshot());
    state.getHistory().stop();
    simulator.runFor(TIMEOUT);
    state.getHistory().closeFiles();
    store.restoreFiles(store.createManifest(snapshot.files().retained()));
    startState(new ByteReader(snapshot.state().toByteArray()));
  }

  @Override
  public boolean isSelected(int firm, ReportKind kind) {
    return true;
  }

  @Override
  public void onReport(ExecutionReport report) {
    reports.add(new ExecutionReport().copyFrom(report));
  }

  private boolean tryAddRecord(ByteReader batch) {
    searchFinished = false;
    return builder.addRecords(batch, 1, prefetched) == 1;
  }

  List<Match> answerQuery(Query query) {
    CompletableFuture<List<Match>> answer = new CompletableFuture<>();
    state.getQueries().answerQuery(query, (firm, matches) -> answer.complete(matches));
    return awaitResult(answer);
  }

  private void startState(ByteReader snapshot) {
    replica = new StubReplica(host, SHARD);
    ShardHistory history =
        ShardHistory.restore(
            replica,
            host.getEventLoop(0),
            new RetryCache(HistoryConfig.SMALL.retryCacheCapacity()),
            store.getFilesDirectory(),
            HistoryConfig.SMALL,
            snapshot);
    state =
        new ShardState(history, snapshot, simulator.createRandom().nextLong(), new RecordWindow());
    builder = state.createEntryBuilder(() -> searchFinished = true);
    history.start();
    history.setLiveSink(this);
  }
}
