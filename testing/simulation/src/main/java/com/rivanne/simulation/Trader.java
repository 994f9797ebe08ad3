package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.client.MassCancel;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.Query;
import com.rivanne.simulation.history.BulkCancel;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Lookup;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.RequestDays;
import com.rivanne.simulation.history.Submission;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Sends requests and queries through one client, and records them with their answers. */
final class Trader {
  private final int traderIndex;
  private final RunContext run;
  private final History history;
  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final PendingRequests pendingRequests;
  private final Map<Request.Key, Integer> earliestDayByKey = new HashMap<>();
  private boolean resending;
  private long submissionCount;
  private int unansweredCount;

  Trader(int traderIndex, RunContext run, SimulatedCluster cluster, SimulatedClient client) {
    this.traderIndex = traderIndex;
    this.run = run;
    this.history = run.history();
    this.cluster = cluster;
    this.client = client;
    pendingRequests = new PendingRequests(run, client);
  }

  SimulatedClient getClient() {
    return client;
  }

  boolean isIdle() {
    return unansweredCount == 0 && (!resending || pendingRequests.isEmpty());
  }

  /** From now on, the trader is idle only once its {@link PendingRequests} are final. */
  void startResending(Duration timeout) {
    resending = true;
    pendingRequests.startResending(timeout);
  }

  void submitRequest(Request request) {
    var session =
        new Submission.Session(traderIndex, client.getRestartCount(), client.cancelsOnDisconnect());
    long number = ++submissionCount;
    long startTimeNs = run.getTimeNs();
    long seenFillEpoch = client.getSeenFillEpoch();
    listIds(request).forEach(id -> recordSentId(request.key().firm(), getShard(request.key()), id));
    DaySource source = selectSource(request.key());
    int firstDay = assignTradingDay(request);
    // The client gives a request without a day the day of its session.
    int attemptDay = source == DaySource.UNKNOWN ? getCurrentDay() : firstDay;
    history.getTradingDays().addAttempt(request, attemptDay);
    // It keeps the day of its own earlier attempt if that result is unknown.
    int earliestDay = earliestDayByKey.merge(request.key(), attemptDay, Math::min);
    recordSource(request.key().firm(), getShard(request.key()), source);

    unansweredCount++;
    client.submitRequest(
        stampDay(request.toOrderRequest(), firstDay, source),
        number,
        (reason, orderId, day) -> {
          unansweredCount--;
          checkDayRefusal(request, earliestDay, reason);
          pendingRequests.addResult(
              request, getShard(request.key()), reason, () -> submitRequest(request));
          if (reason.endsRetries()) {
            history.getTradingDays().addResult(request, reason, day, cluster.getHighestOpenEpoch());
          }
          run.coverage().countEvent("result " + reason.getStatus() + " " + reason);
          history.addSubmission(
              new Submission(
                  session,
                  number,
                  request,
                  seenFillEpoch,
                  startTimeNs,
                  run.getTimeNs(),
                  reason,
                  orderId,
                  cluster.getSettledEpoch()));
        });
  }

  void cancelOrders(MassCancel massCancel) {
    for (OrderRequest request : massCancel.toShardRequests(getReferenceData())) {
      int shard = getReferenceData().findShard(request);
      String key = massCancel.clientOrderId() + " on shard " + shard;
      recordSentId(massCancel.firm(), shard, massCancel.clientOrderId());
      DaySource source = RequestDays.selectSource(key);
      recordSource(massCancel.firm(), shard, source);
      if (source == DaySource.CALLER && history.getTradingDays().reuseKey(key, getCurrentDay())) {
        run.coverage().countEvent("ID of an earlier day used again");
      }
      boolean premature = source == DaySource.CALLER && isMisdated(key);
      int firstDay = history.getTradingDays().assignDay(key, getCurrentDay() + (premature ? 1 : 0));
      BulkCancel cancel =
          history.startBulkCancel(
              massCancel + " of day " + firstDay + " on shard " + shard,
              CancelCause.MASS_CANCEL,
              order ->
                  order.firm() == massCancel.firm()
                      && OrderIds.getShard(order.orderId()) == shard
                      && (massCancel.instrument() == null
                          || order.instrumentId() == request.getInstrumentId())
                      && order.side().getOpposite() != massCancel.side(),
              run.getTimeNs());
      submitMassCancel(stampDay(request, firstDay, source), key, firstDay, cancel);
    }
  }

  private void submitMassCancel(OrderRequest request, String key, int firstDay, BulkCancel cancel) {
    unansweredCount++;
    client.submitRequest(
        request,
        ++submissionCount,
        (reason, cancelledCount, day) -> {
          unansweredCount--;
          pendingRequests.addResult(
              List.of(key, firstDay),
              getReferenceData().findShard(request),
              reason,
              () -> submitMassCancel(request, key, firstDay, cancel));
          if (reason.getStatus().isFinal()) {
            Reason firstReason = history.getTradingDays().recordFirstReason(key, firstDay, reason);
            checkRule(
                reason == firstReason,
                "P1: a retry gets the first result",
                key,
                firstReason,
                reason);
          }
          if (reason == Reason.NONE) {
            cancel.addCompletion(run.getTimeNs(), cancelledCount);
            history.getTradingDays().finishKey(key, firstDay, day);
          }
        });
  }

  /** A probe must execute although its ID may be below an archived one. */
  private static DaySource selectSource(Request.Key key) {
    return key.clientOrderId().equals(RequestGenerator.PROBE_ID)
        ? DaySource.CALLER
        : RequestDays.selectSource(key);
  }

  private static OrderRequest stampDay(OrderRequest request, int firstDay, DaySource source) {
    return request.setTradingDay(source == DaySource.UNKNOWN ? 0 : firstDay, source);
  }

  private int getCurrentDay() {
    return client.getSession().getLogon().tradingDay();
  }

  private int assignTradingDay(Request request) {
    Request.Key key = request.key();
    if (request.action() == Action.CANCEL) {
      // A cancel can use its original ID up.
      assignTradingDay(
          new Request.Key(key.firm(), key.instrumentId(), request.originalClientOrderId()));
    }
    // Some cancels and replaces of the previous day arrive after an order with their original ID.
    boolean late =
        request.action() != Action.NEW && selectSource(key) == DaySource.CALLER && isMisdated(key);
    return history.getTradingDays().assignDay(key, Math.max(1, getCurrentDay() - (late ? 1 : 0)));
  }

  private static boolean isMisdated(Object key) {
    return key.hashCode() % 4 == 0;
  }

  private int assignTradingDay(Object key) {
    return history.getTradingDays().assignDay(key, getCurrentDay());
  }

  private void checkDayRefusal(Request request, int earliestDay, Reason reason) {
    Request.Key key = request.key();
    RequestDays days = history.getTradingDays();
    checkRule(
        reason != Reason.TRADING_DAY_NOT_OPEN, "every shard has opened the day of a logon", key);
    boolean needsArchivedDay =
        reason == Reason.TRADING_DAY_REQUIRED
            && (selectSource(key) == DaySource.CALLER
                || !days.mayNameLaterOrder(request, getShard(key), earliestDay));
    checkRule(
        !needsArchivedDay || (selectSource(key) != DaySource.CALLER && days.mayHaveArchivedDay(1)),
        "only a request that names no day is asked for it, and only after an archiving",
        request,
        selectSource(key),
        "first sent on day " + earliestDay,
        history.getSubmissions(key),
        history.getSubmissions(RequestDays.getOriginalKey(request)));
    checkRule(
        !needsArchivedDay
            || listIds(request)
                .anyMatch(id -> days.mayBeAtMostArchivedId(key.firm(), getShard(key), id)),
        "an ID above all archived ones needs no day",
        request);
    checkRule(
        reason != Reason.TRADING_DAY_ARCHIVED
            || (selectSource(key) != DaySource.UNKNOWN && days.mayBeArchived(key)),
        "only a request of an archived day is refused as such",
        request);
  }

  private static Stream<String> listIds(Request request) {
    return Stream.of(request.key().clientOrderId(), request.originalClientOrderId())
        .filter(id -> !id.isEmpty());
  }

  private void recordSentId(int firm, int shard, String id) {
    history.getTradingDays().getSentIds().addId(firm, shard, id, getCurrentDay());
  }

  private void recordSource(int firm, int shard, DaySource source) {
    if (source == DaySource.CALLER) {
      history.getTradingDays().allowIdReuse(firm, shard);
    }
  }

  /** Also holds for an instrument that is yet to be added. */
  private int getShard(Request.Key key) {
    return key.instrumentId() % cluster.getConfig().getShardCount();
  }

  ReferenceData getReferenceData() {
    return client.getSession().getLogon().referenceData();
  }

  /** Asks by order ID, by client order ID and instrument, or by client order ID on all shards. */
  void queryRequest(Request.Key key, Choices choices) {
    long orderId = choices.drawPercent(30) ? history.findOrderId(key) : OrderIds.NONE;
    long startTimeNs = run.getTimeNs();
    long seenSequence = history.getSeenSequence(getShard(key));
    unansweredCount++;
    client
        .getSession()
        .queryOrder(
            key.firm(),
            choices.drawPercent(20) ? Query.ANY_INSTRUMENT : key.instrumentId(),
            orderId,
            orderId == OrderIds.NONE ? ClientOrderId.of(key.clientOrderId()) : new ClientOrderId(),
            result -> {
              unansweredCount--;
              run.coverage().countEvent("query " + result.reason());
              // A cancel can use a forgotten ID up again.
              boolean forgotten =
                  result.matches().stream()
                          .allMatch(match -> match.reason() == Reason.CANCELLED_BEFORE_ARRIVAL)
                      && history.getTradingDays().mayBeArchived(key);
              if (result.reason() == Reason.NONE && !forgotten) {
                history.addLookup(
                    new Lookup(key, seenSequence, startTimeNs, run.getTimeNs(), result.matches()));
              }
            });
  }
}
