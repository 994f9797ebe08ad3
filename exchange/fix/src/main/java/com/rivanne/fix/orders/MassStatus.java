package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.client.LiveOrder;
import com.rivanne.client.OrderLister;
import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.fix.message.RequestKey;
import com.rivanne.fix.reports.ExecutionReports;
import com.rivanne.fix.reports.FoundOrder;
import com.rivanne.fix.reports.OrderCache;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.fix.reports.TrackedOrder;
import com.rivanne.fix.session.StreamFence;
import com.rivanne.fix.venue.FairPermits;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.wire.Query;
import com.rivanne.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.BusinessRejectReason;
import quickfix.field.LastRptRequested;
import quickfix.field.MassStatusReqID;
import quickfix.field.Symbol;
import quickfix.field.TotNumReports;

/**
 * Answers a session's OrderMassStatusRequests, one at a time and at the pace of its connection.
 * Each order's status leaves like the answer to an OrderStatusRequest. Owned by the event loop.
 */
final class MassStatus {
  private static final int MAX_ORDERS = 100_000;
  private static final int MAX_PENDING_STATUSES = 512;
  // A longer list needs a permit of the gateway.
  private static final int GUARANTEED_ORDERS = 1024;
  private static final long START_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  /** {@code instrumentId} may be {@code Query.ANY_INSTRUMENT}, and {@code side} null for both. */
  record Scope(int firm, int instrumentId, @Nullable Side side) {}

  private final EventLoop loop;
  private final FairPermits longListPermits;
  private final String token;
  private final ClientSession client;
  private final DirectAnswers answers;
  private final AnswerSequencer sequencer;
  private final OrderLookup lookup;
  private final ReportRelay relay;
  private final StreamFence fence;
  private @Nullable Job job;

  MassStatus(
      OrderContext context,
      String token,
      DirectAnswers answers,
      AnswerSequencer sequencer,
      OrderLookup lookup) {
    loop = context.loop();
    client = context.client();
    relay = context.relay();
    fence = context.submitter().getFence();
    this.token = token;
    longListPermits = context.venue().limits().getLongListPermits();
    this.answers = answers;
    this.sequencer = sequencer;
    this.lookup = lookup;
  }

  void startRequest(FixRequest request, Scope scope) {
    if (job != null) {
      answers.sendNow(
          request,
          Answers.createBusinessRejection(
              request,
              BusinessRejectReason.APPLICATION_NOT_AVAILABLE,
              "an earlier OrderMassStatusRequest is being answered"));
      return;
    }
    answers.addRequest(request, request.getWeight());
    job = new Job(request, scope);
    job.awaitEarlierRequests();
  }

  /** Call while the connection takes output. */
  void continueRequest() {
    if (job != null) {
      job.continueJob();
    }
  }

  /** Abandons the current request, and returns its permit. */
  void close() {
    if (job != null) {
      job.releaseResources();
    }
  }

  private final class Job {
    private final FixRequest request;
    private final Scope scope;
    private List<LiveOrder> orders = List.of();
    private long[] reportSequences = {};
    // One position for each shard whose earlier requests are not all answered.
    private final Set<ShardQueues.Entry> barriers = new LinkedHashSet<>();
    private final long startedAtNs = loop.getTimeNs();
    private long receivedCountAtListing;
    // Whether the order cache has held every order that changed between the listing and the
    // watches.
    private boolean changesKnown;
    private boolean awaitsPermit;
    private boolean hasPermit;
    private int startedCount;
    private int sentCount;
    private boolean finished;

    Job(FixRequest request, Scope scope) {
      this.request = request;
      this.scope = scope;
    }

    /** A query can overtake a request, so the listing waits for the results of the earlier ones. */
    void awaitEarlierRequests() {
      ReferenceData referenceData = client.getLogon().referenceData();
      IntStream shards =
          scope.instrumentId() == Query.ANY_INSTRUMENT
              ? IntStream.range(0, referenceData.getShardCount())
              : IntStream.of(referenceData.getShard(scope.instrumentId()));
      Map<Integer, ShardQueues.Entry> barriersByShard = new LinkedHashMap<>();
      shards.forEach(shard -> barriersByShard.put(shard, sequencer.reserveAnswer(shard)));
      barriers.addAll(barriersByShard.values());
      barriersByShard.forEach(
          (shard, barrier) -> fence.runAfterFence(shard, reason -> passBarrier(barrier, reason)));
    }

    private void passBarrier(ShardQueues.Entry barrier, Reason fenceReason) {
      if (finished) {
        return;
      }
      if (fenceReason != Reason.NONE) {
        refuseRequest(fenceReason);
        return;
      }
      sequencer.sendInOrder(
          barrier,
          () -> {
            if (barriers.remove(barrier) && barriers.isEmpty()) {
              listOrders(GUARANTEED_ORDERS);
            }
          });
    }

    private void refuseRequest(Reason reason) {
      finishRequest(Answers.createBusinessRefusal(request, reason));
      barriers.forEach(sequencer::releaseAnswer);
    }

    void continueJob() {
      if (awaitsPermit && longListPermits.tryAcquirePermit(token)) {
        awaitsPermit = false;
        hasPermit = true;
        listOrders(MAX_ORDERS);
      } else if (!awaitsPermit && barriers.isEmpty()) {
        startStatuses();
      } else if (loop.getTimeNs() - startedAtNs >= START_TIMEOUT_NS) {
        refuseRequest(awaitsPermit ? Reason.GATEWAY_QUEUE_FULL : Reason.NO_LEADER);
      }
    }

    void releaseResources() {
      finished = true;
      job = null;
      orders.forEach(order -> sequencer.getWatchedOrders().removeWatch(order.orderId()));
      orders = List.of();
      if (hasPermit) {
        longListPermits.releasePermit(token);
      }
    }

    private void listOrders(int maxOrderCount) {
      receivedCountAtListing = relay.getReceivedCount();
      OrderLister.listOrders(
          client, scope.firm(), scope.instrumentId(), maxOrderCount, this::onListing);
    }

    void onListing(OrderLister.Outcome outcome) {
      if (finished) {
        return;
      }
      reportSequences = outcome.reportSequences();
      orders =
          outcome.orders().stream()
              .filter(order -> scope.side() == null || order.side() == scope.side())
              .toList();
      orders.forEach(order -> sequencer.getWatchedOrders().addWatch(order.orderId()));
      changesKnown =
          relay.getReceivedCount() - receivedCountAtListing < OrderCache.MAX_ENDED_ORDERS;
      if (outcome.reason() == OrderLister.TOO_MANY_ORDERS && !hasPermit) {
        awaitsPermit = true;
      } else if (outcome.reason() == OrderLister.TOO_MANY_ORDERS) {
        finishRequest(
            Answers.createBusinessRejection(
                request,
                BusinessRejectReason.OTHER,
                "the firm has more than " + MAX_ORDERS + " live orders in this scope"));
      } else if (outcome.reason() != Reason.NONE) {
        finishRequest(Answers.createBusinessRefusal(request, outcome.reason()));
      } else if (orders.isEmpty()) {
        Message answer =
            Answers.createRejection(request, Reason.UNKNOWN_ORDER, "no live orders", null);
        // An ExecutionReport requires both fields.
        answer.setString(Symbol.FIELD, Fields.getText(request.message(), Symbol.FIELD, "[N/A]"));
        answer.setString(
            quickfix.field.Side.FIELD,
            Fields.getText(request.message(), quickfix.field.Side.FIELD, "7"));
        finishRequest(addCounts(answer));
      } else {
        startStatuses();
      }
    }

    void startStatuses() {
      int endIndex = Math.min(orders.size(), sentCount + MAX_PENDING_STATUSES);
      while (startedCount < endIndex && !finished) {
        startStatus(orders.get(startedCount++));
      }
    }

    private void startStatus(LiveOrder order) {
      int shard = OrderIds.getShard(order.orderId());
      ShardQueues.Entry position = sequencer.reserveAnswer(shard);
      RequestKey key = new RequestKey(scope.firm(), order.instrument(), order.clientOrderId());
      if (changesKnown && order.remainingQuantity() == order.quantity()) {
        sequencer.sendAfterReports(
            position,
            new FoundOrder(TrackedOrder.fromUnfilled(order, key), reportSequences[shard], 0),
            this::sendStatus,
            this::refuseAsBusy);
        return;
      }
      // Only the history has the average price, and the changes that the cache has evicted.
      int instrumentId =
          Objects.requireNonNull(
                  client.getLogon().referenceData().findInstrument(order.instrument()))
              .id();
      lookup.findOrderById(
          new OrderReference(key, instrumentId, shard, order.orderId()),
          order.orderId(),
          result -> {
            if (result.found() == null) {
              finishRequest(Answers.createBusinessRefusal(request, result.reason()));
              sequencer.releaseAnswer(position);
            } else {
              sequencer.sendAfterReports(
                  position, result.found(), this::sendStatus, this::refuseAsBusy);
            }
          });
    }

    private void sendStatus(TrackedOrder order) {
      sentCount++;
      Message status = addCounts(ExecutionReports.describeStatus(request, order));
      if (sentCount == orders.size()) {
        finishRequest(status);
      } else if (!finished) {
        answers.sendPart(request, status);
      }
    }

    private void refuseAsBusy() {
      finishRequest(Answers.createBusinessRefusal(request, Reason.GATEWAY_QUEUE_FULL));
    }

    private Message addCounts(Message status) {
      Fields.copyFields(request.message(), status, MassStatusReqID.FIELD);
      status.setInt(TotNumReports.FIELD, orders.size());
      status.setBoolean(LastRptRequested.FIELD, sentCount == orders.size());
      return status;
    }

    private void finishRequest(Message lastAnswer) {
      if (!finished) {
        releaseResources();
        answers.sendNow(request, lastAnswer);
      }
    }
  }
}
