package com.rivanne.web.api;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.gateway.Gateway;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.FillPager;
import com.rivanne.operator.statement.FillLeg;
import com.rivanne.operator.statement.Statement;
import com.rivanne.operator.statement.StatementReader;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Timestamps;
import com.rivanne.web.server.SharedResult;
import com.rivanne.web.server.WebException;
import com.rivanne.web.server.WebResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One firm's fills and statements. No response names a counterparty. Thread-safe. */
final class HistoryRoutes {
  static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final long MAX_EPOCH = 1L << 53;

  private final ClusterHistory history;
  private final Gateway gateway;
  private final ReadQueue fillReads = new ReadQueue();
  private final ReadQueue statementReads = new ReadQueue();
  private final List<SharedResult<ShardHead>> shardProbes;
  private final SharedResult<List<ShardHead>> allShardsProbe;

  private record FillBody(
      long epoch,
      String instrument,
      long sequence,
      String clientOrderId,
      String side,
      String price,
      long quantity,
      @Nullable String time) {}

  private record SplitBody(long epoch, String instrument, long change) {}

  private record FillsBody(
      int firm,
      List<FillBody> fills,
      List<FillBody> busts,
      List<SplitBody> splits,
      String nextCursor,
      boolean hasMore) {}

  private record LineBody(String asset, String opening, String change, String closing) {}

  private record StatementBody(int firm, long fromEpoch, long toEpoch, List<LineBody> lines) {}

  HistoryRoutes(OperatorSession peers, Gateway gateway) {
    this.gateway = gateway;
    history = new ClusterHistory(peers, READ_TIMEOUT);
    shardProbes =
        IntStream.range(0, history.getShardCount())
            .mapToObj(history::getShard)
            .map(shard -> SharedResult.createSerial(shard::readHead))
            .toList();
    allShardsProbe =
        SharedResult.createSerial(
            () -> AsyncLoop.collectAll(shardProbes.stream().map(SharedResult::getResult).toList()));
  }

  CompletableFuture<WebResponse> readFills(Caller caller, Fields fields) {
    fields.allowFields(List.of("firm", "instrument", "from_epoch", "to_epoch", "cursor"));
    return caller.resolveScope(fields).thenCompose(scope -> readFills(caller, fields, scope));
  }

  private CompletableFuture<WebResponse> readFills(
      Caller caller, Fields fields, Caller.Scope scope) {
    int firm = scope.firm();
    int instrumentId = scope.instrument().map(Instrument::id).orElse(FillSelection.ANY);
    FillSelection selection = new FillSelection(instrumentId, firm, true);
    FillPager pager = new FillPager(history, selection);
    FillCursors cursors =
        new FillCursors(
            history.getSession().getConfig(),
            firm,
            gateway.getAuthenticator().getAccess().historyId());
    List<FillLeg> legs = new ArrayList<>();
    Supplier<CompletableFuture<?>> seek = prepareSeek(pager, cursors, fields);
    Consumer<Fill> collector = fill -> FillLeg.extractLegs(fill, firm, history, legs::add);
    return waitForShards(caller, selection)
        .thenCompose(
            _ ->
                fillReads.submitRead(
                    caller.credential(),
                    caller.requestScope(),
                    () -> seek.get().thenCompose(_ -> pager.readPage(collector))))
        .thenApply(
            _ ->
                WebResponse.ofJson(
                    new FillsBody(
                        firm,
                        describeLegs(legs.stream().filter(leg -> !leg.isBust() && !leg.isSplit())),
                        describeLegs(legs.stream().filter(FillLeg::isBust)),
                        describeSplits(legs),
                        cursors.formatCursor(pager.getPosition()),
                        pager.hasMore())));
  }

  CompletableFuture<WebResponse> readStatement(Caller caller, Fields fields) {
    fields.allowFields(
        fields.hasField("day")
            ? List.of("firm", "day")
            : List.of("firm", "from_epoch", "to_epoch", "day"));
    return caller
        .resolveScope(fields)
        .thenCompose(scope -> readStatement(caller, fields, scope.firm()));
  }

  private CompletableFuture<WebResponse> readStatement(Caller caller, Fields fields, int firm) {
    return statementReads
        .submitRead(
            caller.credential(),
            caller.requestScope(),
            () ->
                readStatementRange(fields)
                    .thenCompose(range -> new StatementReader(history).readStatement(firm, range)))
        .thenApply(statement -> WebResponse.ofJson(describeStatement(statement)));
  }

  /** Precedes the queue, so that reads of an unavailable shard hold no permits. */
  private CompletableFuture<?> waitForShards(Caller caller, FillSelection selection) {
    int[] shards = history.selectShards(selection).toArray();
    SharedResult<?> probe = shards.length == 1 ? shardProbes.get(shards[0]) : allShardsProbe;
    return probe.awaitResult(caller.requestScope());
  }

  /**
   * A cursor takes the place of {@code from_epoch}, so a client may repeat its first parameters.
   */
  private Supplier<CompletableFuture<?>> prepareSeek(
      FillPager pager, FillCursors cursors, Fields fields) {
    EpochRange range = parseRange(fields, new EpochRange(1, EpochRange.UNBOUNDED));
    if (fields.hasField("cursor")) {
      FillPager.Position position = cursors.parseCursor(fields.getString("cursor"));
      return () -> pager.seekToPosition(position, range.lastEpoch());
    }
    if (fields.hasField("from_epoch")) {
      return () -> pager.seekToRange(range);
    }
    return () ->
        history
            .readSettledRange()
            .thenApply(retained -> new EpochRange(retained.firstEpoch(), EpochRange.UNBOUNDED))
            .thenCompose(defaults -> pager.seekToRange(parseRange(fields, defaults)));
  }

  private static List<SplitBody> describeSplits(List<FillLeg> legs) {
    return legs.stream()
        .filter(FillLeg::isSplit)
        .map(leg -> new SplitBody(leg.epoch(), leg.instrument(), leg.getPositionChange()))
        .toList();
  }

  private List<FillBody> describeLegs(Stream<FillLeg> unsorted) {
    List<FillLeg> legs = unsorted.sorted(Comparator.comparingLong(FillLeg::epoch)).toList();
    if (!legs.isEmpty()) {
      gateway.recordFillEpoch(legs.getLast().epoch());
    }
    return legs.stream()
        .map(
            leg ->
                new FillBody(
                    leg.epoch(),
                    leg.instrument(),
                    leg.sequence(),
                    leg.clientOrderId(),
                    leg.side().getLabel(),
                    leg.price().toPlainString(),
                    Math.abs(leg.quantity()),
                    Timestamps.formatTime(leg.time())))
        .toList();
  }

  private CompletableFuture<EpochRange> readStatementRange(Fields fields) {
    if (fields.hasField("day")) {
      int day = (int) fields.getLong("day", 1, Integer.MAX_VALUE);
      return history
          .readDayRange(day)
          .thenApply(
              range -> range.orElseThrow(() -> fields.createError("day", day + " has not begun")));
    }
    return history
        .readSettledRange()
        .thenApply(
            settled -> {
              for (String name : List.of("from_epoch", "to_epoch")) {
                if (getEpoch(fields, name, 0) > settled.lastEpoch()) {
                  throw new WebException(
                      HttpResponseStatus.CONFLICT,
                      name + " exceeds the last settled epoch, " + settled.lastEpoch());
                }
              }
              return parseRange(fields, settled);
            });
  }

  private static EpochRange parseRange(Fields fields, EpochRange defaults) {
    long firstEpoch = parseFirstEpoch(fields, defaults.firstEpoch());
    long lastEpoch = getEpoch(fields, "to_epoch", defaults.lastEpoch());
    checkRange(fields, firstEpoch, lastEpoch);
    return new EpochRange(firstEpoch, lastEpoch);
  }

  static long parseFirstEpoch(Fields fields, long defaultEpoch) {
    return Math.max(1, getEpoch(fields, "from_epoch", defaultEpoch));
  }

  static void checkRange(Fields fields, long firstEpoch, long lastEpoch) {
    if (fields.hasField("to_epoch") && lastEpoch < firstEpoch) {
      throw fields.createError("to_epoch", lastEpoch + " is below the first epoch, " + firstEpoch);
    }
  }

  static long getEpoch(Fields fields, String name, long defaultEpoch) {
    return fields.hasField(name) ? fields.getLong(name, 0, MAX_EPOCH) : defaultEpoch;
  }

  private static StatementBody describeStatement(Statement statement) {
    return new StatementBody(
        statement.firm(),
        statement.range().firstEpoch(),
        statement.range().lastEpoch(),
        statement.lines().stream()
            .map(
                line ->
                    new LineBody(
                        line.asset(),
                        line.opening().toPlainString(),
                        line.getChange().toPlainString(),
                        line.closing().toPlainString()))
            .toList());
  }
}
