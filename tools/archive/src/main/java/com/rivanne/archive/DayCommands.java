package com.rivanne.archive;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Changes the ledger's trading calendar. A command is repeated until the calendar shows its effect,
 * however long settlement takes, and fails only if the ledger has no reachable leader.
 */
public final class DayCommands {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(3);

  private final OperatorSession session;
  private final LedgerClient ledger;
  private final EventLoop loop;

  public DayCommands(ClusterHistory cluster) {
    ledger = cluster.getLedger();
    session = cluster.getSession();
    loop = session.getEventLoop();
  }

  /** Returns the epochs of {@code day}, which must be open or closed, once the last is settled. */
  public CompletableFuture<EpochRange> closeDay(int day, long requestTimeMs) {
    return repeatCommand(
            new DayCommand(DayCommand.Type.CLOSE, day, requestTimeMs),
            calendar -> calendar.getOpenDay() > day)
        .thenCompose(_ -> ledger.readCalendar())
        .thenApply(response -> EpochRange.ofDay(response.calendar(), day));
  }

  /**
   * Waits until the gateways give new requests a day after {@code closedDay}. Returns the names of
   * those that have not confirmed it after a few seconds, silent ones included.
   */
  public CompletableFuture<List<String>> awaitGateways(int closedDay) {
    return pollGateways(
        session.getConfig().getNodes(Role.GATEWAY),
        closedDay,
        AsyncLoop.waitFor(loop, GATEWAY_TIMEOUT));
  }

  /** Lets the cluster delete {@code day}. Only {@link Archiver} may assert that this is safe. */
  CompletableFuture<Void> releaseDay(int day) {
    return repeatCommand(
        new DayCommand(DayCommand.Type.ARCHIVE, day, 0),
        calendar -> calendar.schedule().archivedDay() >= day);
  }

  private CompletableFuture<List<String>> pollGateways(
      List<NodeConfig> gateways, int closedDay, CompletableFuture<Void> deadline) {
    return new StatusCollector(session, GATEWAY_TIMEOUT)
        .sendRequests(gateways, StatusRequest.GET_STATUS)
        .thenCompose(
            reports -> {
              List<NodeConfig> lagging =
                  reports.stream()
                      .filter(
                          report ->
                              report.status() == null || report.status().tradingDay() <= closedDay)
                      .map(NodeReport::node)
                      .toList();
              return lagging.isEmpty() || deadline.isDone()
                  ? CompletableFuture.completedFuture(
                      lagging.stream().map(NodeConfig::name).toList())
                  : AsyncLoop.waitFor(loop, POLL_INTERVAL)
                      .thenCompose(_ -> pollGateways(lagging, closedDay, deadline));
            });
  }

  private CompletableFuture<Void> repeatCommand(
      DayCommand command, Predicate<TradingCalendar> isDone) {
    return AsyncLoop.repeatStep(
        loop,
        () ->
            ledger
                .proposeCommand(command)
                .thenCompose(
                    response ->
                        isDone.test(response.calendar())
                            ? CompletableFuture.completedFuture(false)
                            : AsyncLoop.waitFor(loop, POLL_INTERVAL).thenApply(_ -> true)));
  }
}
