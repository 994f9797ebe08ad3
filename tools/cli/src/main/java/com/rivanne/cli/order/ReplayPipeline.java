package com.rivanne.cli.order;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.MassCancel;
import com.rivanne.client.MassCancelResult;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.console.output.RowWriter;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps a bounded number of rows in flight, and prints their results in file order. Used by one
 * thread, which it blocks.
 */
final class ReplayPipeline {
  static final ClientOptions CLIENT_OPTIONS =
      ClientOptions.DEFAULT
          .withRetryRefusals(true)
          .withStrictOrder(true)
          .withMaxPendingPerShard(8_192);

  private static final int MAX_UNPRINTED_ROWS = 100_000;
  // After a stall, at most this much of the schedule is made up in a burst.
  private static final long MAX_CATCH_UP_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final RivanneClient client;
  private final CompletableFuture<?> termination;
  private final TradingDayOption dayOption;
  private final int tradingDay;
  private final RowWriter writer;
  private final long sendIntervalNs;
  private final Deque<UnprintedRow> unprintedRows = new ArrayDeque<>();
  // The element at index allShards counts the mass cancels, and the rows of unlisted symbols.
  private final int[] unprintedCountByShard;
  private final int allShards;
  private final Map<ResultStatus, Long> resultCounts = new EnumMap<>(ResultStatus.class);
  private final CachingSymbolResolver symbolResolver = new CachingSymbolResolver();
  private long nextSendNs = System.nanoTime();

  private record UnprintedRow(int shard, CompletableFuture<Answer> result) {}

  private record Answer(Reason reason, int tradingDay, ResultRow row) {}

  ReplayPipeline(
      RivanneClient client, TradingDayOption dayOption, double rowsPerSecond, RowWriter writer) {
    this.client = client;
    termination = client.getTermination();
    this.dayOption = dayOption;
    tradingDay = dayOption.selectDay(client);
    this.writer = writer;
    sendIntervalNs = Math.round(TimeUnit.SECONDS.toNanos(1) / rowsPerSecond);
    allShards = client.getReferenceData().getShardCount();
    unprintedCountByShard = new int[allShards + 1];
  }

  void sendRequest(Request request) {
    String symbol = resolveSymbol(request.instrument());
    Instrument instrument = client.getReferenceData().findInstrument(symbol);
    sendRow(
        instrument == null ? allShards : instrument.shard(),
        () ->
            submitRow(
                    () -> client.submitRequest(request.withInstrument(symbol), tradingDay),
                    reason -> new Result(request, reason, OrderIds.NONE))
                .thenApply(
                    result ->
                        new Answer(result.reason(), result.tradingDay(), ResultRow.of(result))));
  }

  void sendMassCancel(MassCancel request) {
    String symbol = request.instrument() == null ? null : resolveSymbol(request.instrument());
    sendRow(
        allShards,
        () ->
            submitRow(
                    () -> client.cancelOrders(request.withInstrument(symbol), tradingDay),
                    reason -> new MassCancelResult(request, reason, 0))
                .thenApply(
                    result ->
                        new Answer(result.reason(), result.tradingDay(), ResultRow.of(result))));
  }

  private String resolveSymbol(String text) {
    return symbolResolver.resolveSymbol(client.getReferenceData(), text);
  }

  /** Gives a row its result even if the client terminates, as it does after a revocation. */
  private <T> CompletableFuture<T> submitRow(
      Supplier<CompletableFuture<T>> call, Function<Reason, T> resultFactory) {
    return termination.isDone()
        ? CompletableFuture.completedFuture(resultFactory.apply(Reason.NO_GATEWAY))
        : call.get().exceptionally(_ -> resultFactory.apply(Reason.TIMEOUT));
  }

  private void sendRow(int shard, Supplier<CompletableFuture<Answer>> sender) {
    while (isOldestRowDone()
        || unprintedRows.size() == MAX_UNPRINTED_ROWS
        || countUnprintedRows(shard) >= CLIENT_OPTIONS.maxPendingPerShard()) {
      printOldestRow();
    }
    if (!termination.isDone()) {
      waitForSendTime();
    }
    unprintedCountByShard[shard]++;
    unprintedRows.addLast(new UnprintedRow(shard, sender.get()));
  }

  /** Prints the remaining results, and returns the number of rows with each status. */
  Map<ResultStatus, Long> awaitResults() {
    while (!unprintedRows.isEmpty()) {
      printOldestRow();
    }
    return resultCounts;
  }

  /** For {@link #allShards}, returns the count of the shard with the most. */
  private int countUnprintedRows(int shard) {
    int ownCount =
        shard == allShards
            ? Arrays.stream(unprintedCountByShard, 0, allShards).max().orElseThrow()
            : unprintedCountByShard[shard];
    return ownCount + unprintedCountByShard[allShards];
  }

  private boolean isOldestRowDone() {
    return !unprintedRows.isEmpty() && unprintedRows.getFirst().result().isDone();
  }

  private void printOldestRow() {
    if (!isOldestRowDone()) {
      writer.flush();
    }
    UnprintedRow row = unprintedRows.removeFirst();
    unprintedCountByShard[row.shard()]--;
    Answer answer = row.result().join();
    dayOption.addResult(answer.reason(), answer.tradingDay());
    resultCounts.merge(answer.reason().getStatus(), 1L, Long::sum);
    ResultRow result = answer.row();
    if (row.shard() == allShards) {
      result = result.withInstrument(resolveSymbol(result.instrument()));
    }
    result.writeTo(writer);
  }

  private void waitForSendTime() {
    long nowNs = System.nanoTime();
    for (; nextSendNs - nowNs > 0; nowNs = System.nanoTime()) {
      writer.flush();
      LockSupport.parkNanos(nextSendNs - nowNs);
    }
    nextSendNs = nowNs - Math.min(nowNs - nextSendNs, MAX_CATCH_UP_NS) + sendIntervalNs;
  }
}
