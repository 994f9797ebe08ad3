package com.rivanne.client;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.PackedRequests;
import com.rivanne.protocol.wire.PackedResults;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes a session's requests and answers by shard, and their results to the listener. Owned by the
 * session's event loop.
 *
 * <p>While a shard's requests get final results in send order, they wait in a queue of {@link
 * InFlightRequests}. A refusal, a timeout or a disconnect moves them to a {@link ShardSender},
 * until that is steady again.
 */
final class RequestRouter implements PackedResults.Handler {
  // The words of a shard, valid while it has no sender.
  private static final int LAST_SEQUENCE = 0;
  private static final int QUEUE = 1;
  private static final int SHARD_WORDS = 2;
  private static final int MAX_PREFETCHED_SHARDS_PER_REQUEST = 8;

  private final LoopResources resources;
  private final InFlightRequests inFlight;
  private final GatewayLink link;
  private final ClientOptions options;
  private final SessionListener listener;
  private final long requestTimeoutNs;
  private final int maxInFlightCount;
  private final UnknownRequests unknownRequests = new UnknownRequests();
  private long[] shardWords = {};
  private @Nullable ShardSender[] sendersByShard = new ShardSender[0];
  private int senderCount;
  private int pendingCount;
  // No request of a queue has an earlier deadline.
  private long earliestDeadlineNs;
  private long lastDecisionNs;

  RequestRouter(
      LoopResources resources, GatewayLink link, ClientOptions options, SessionListener listener) {
    this.resources = resources;
    this.link = link;
    this.options = options;
    this.listener = listener;
    inFlight = resources.inFlightRequests;
    maxInFlightCount = Math.min(options.maxPendingPerShard(), Limits.MAX_IN_FLIGHT_PER_SHARD);
    requestTimeoutNs = options.requestTimeout().toNanos();
    earliestDeadlineNs = resources.loop.getTimeNs();
    lastDecisionNs = earliestDeadlineNs;
  }

  int getPendingCount() {
    return pendingCount;
  }

  boolean isWritable(int shard) {
    ShardSender sender = findSender(shard);
    return link.canSendRequests()
        && (sender == null
            ? shardWords.length == 0 || InFlightRequests.getSize(getQueue(shard)) < maxInFlightCount
            : sender.isWritable());
  }

  /** Returns null if the request is now pending, or else its result. */
  @Nullable Reason submitRequest(
      OrderRequest request, int shard, long correlationId, LogonAccepted logon) {
    if (link.isClosed()) {
      return recordRefusal(request, Reason.NO_GATEWAY);
    }
    allocateShards(logon);
    long deadlineNs = resources.getIterationTimeNs() + requestTimeoutNs;
    int tradingDay = unknownRequests.selectTradingDay(request, logon.tradingDay());
    long queue = getQueue(shard);
    if (link.canSendRequests()
        && findSender(shard) == null
        && InFlightRequests.getSize(queue) < maxInFlightCount
        && inFlight.hasSpaceFor(1)) {
      setQueue(shard, inFlight.addLast(queue, request, tradingDay, correlationId, deadlineNs));
      pendingCount++;
      writeRequest(
          request,
          tradingDay,
          ++shardWords[SHARD_WORDS * shard + LAST_SEQUENCE],
          options.retryRefusals() && InFlightRequests.getSize(queue) > 0);
      return null;
    }
    PendingRequest pending = new PendingRequest(correlationId, deadlineNs);
    pending.request.copyFrom(request).setTradingDay(tradingDay, request.getDaySource());
    return submitToSender(getSender(shard), pending);
  }

  /** Refuses {@code request} and, as strict order does, all later requests for its instruments. */
  Reason blockRequest(OrderRequest request, int shard, LogonAccepted logon) {
    allocateShards(logon);
    getSender(shard).blockInstruments(request);
    return recordRefusal(request, Reason.OUT_OF_ORDER);
  }

  /** Returns the result to report for {@code request}, which was not sent. */
  Reason recordRefusal(OrderRequest request, Reason reason) {
    return unknownRequests.recordResult(request, reason);
  }

  @Override
  public void onAnswer(int shard, long sequence, Reason reason, long orderId, int recordedDay) {
    if (SHARD_WORDS * shard >= shardWords.length) {
      return;
    }
    prefetchQueues();
    long queue = getQueue(shard);
    if (InFlightRequests.getSize(queue) == 0
        || sequence != getFirstSequence(shard)
        || !(options.strictOrder() ? reason.getStatus().isFinal() : reason.endsRetries())) {
      ShardSender sender = getSender(shard);
      sender.onAnswer(sequence, reason, orderId, recordedDay);
      removeSenderIfSteady(shard, sender);
      return;
    }
    if (!unknownRequests.isEmpty() || reason.isUndecidable()) {
      unknownRequests.recordResult(inFlight.copyFirst(queue).request, reason);
    }
    int tradingDay =
        recordedDay != 0
            ? recordedDay
            : getUnrecordedDay(inFlight.copyFirst(queue).request, reason);
    long correlationId = inFlight.getFirstCorrelationId(queue);
    setQueue(shard, inFlight.removeFirst(queue));
    pendingCount--;
    resources.recordEvent();
    listener.onResult(correlationId, reason, orderId, tradingDay);
  }

  void checkTimeouts(long nowNs) {
    if (pendingCount == 0 || (senderCount == 0 && nowNs - earliestDeadlineNs < 0)) {
      return;
    }
    long remainingNs = requestTimeoutNs;
    for (int shard = 0; shard < sendersByShard.length; shard++) {
      long queue = getQueue(shard);
      long queueRemainingNs =
          InFlightRequests.getSize(queue) == 0
              ? requestTimeoutNs
              : inFlight.getFirstDeadlineNs(queue) - nowNs;
      if (findSender(shard) != null || queueRemainingNs <= 0) {
        getSender(shard).checkTimeouts(nowNs);
        // The sender may return its requests to the queue before the next call.
        queueRemainingNs = 0;
      }
      remainingNs = Math.min(remainingNs, queueRemainingNs);
    }
    earliestDeadlineNs = nowNs + remainingNs;
  }

  /** Moves all pending requests to senders, and runs {@code action} on each sender. */
  void forEachSender(Consumer<ShardSender> action) {
    for (int shard = 0; shard < sendersByShard.length; shard++) {
      if (findSender(shard) != null || InFlightRequests.getSize(getQueue(shard)) > 0) {
        action.accept(getSender(shard));
      }
    }
  }

  boolean hasAttemptInFlight() {
    for (int shard = 0; shard < sendersByShard.length; shard++) {
      ShardSender sender = findSender(shard);
      if (sender == null
          ? InFlightRequests.getSize(getQueue(shard)) > 0
          : sender.hasAttemptInFlight()) {
        return true;
      }
    }
    return false;
  }

  ClientOptions getOptions() {
    return options;
  }

  /** Returns how many attempts a shard may have in flight. A gateway would refuse more. */
  int getMaxInFlightCount() {
    return maxInFlightCount;
  }

  /** Returns when any sender last got a final result. */
  long getLastDecisionNs() {
    return lastDecisionNs;
  }

  void setLastDecisionNs(long timeNs) {
    lastDecisionNs = timeNs;
  }

  EventLoop getLoop() {
    return resources.loop;
  }

  boolean canSendRequests() {
    return link.canSendRequests();
  }

  boolean isSwitching() {
    return link.isSwitching();
  }

  void writeRequest(
      OrderRequest request, int tradingDay, long sequence, boolean requiresPredecessor) {
    Connection connection = link.getConnection();
    if (PackedRequests.canPack(request, sequence)) {
      ByteWriter frame = connection.beginOrExtendFrame(PackedRequests.MESSAGE_HEADER);
      PackedRequests.writeRequest(frame, request, tradingDay, sequence, requiresPredecessor);
    } else {
      OrderRequest dated =
          resources.request.copyFrom(request).setTradingDay(tradingDay, request.getDaySource());
      resources.encoder.writeRequest(connection.beginFrame(), dated, sequence, requiresPredecessor);
    }
    connection.endFrame();
  }

  void reportRetry(PendingRequest pending, Reason reason) {
    resources.recordEvent();
    listener.onRetry(pending.correlationId, reason);
  }

  void deliverResult(PendingRequest pending, Reason reason, long orderId, int recordedDay) {
    pendingCount--;
    Reason reportedReason = unknownRequests.recordResult(pending.request, reason);
    int tradingDay = recordedDay != 0 ? recordedDay : getUnrecordedDay(pending.request, reason);
    resources.recordEvent();
    listener.onResult(pending.correlationId, reportedReason, orderId, tradingDay);
  }

  /** Returns the day of a result that no day recorded. */
  private static int getUnrecordedDay(OrderRequest request, Reason reason) {
    // A caller that copied the session's day into a retry would execute the repeat that was
    // refused.
    return reason == Reason.TRADING_DAY_REQUIRED ? 0 : request.getTradingDay();
  }

  private void allocateShards(LogonAccepted logon) {
    if (shardWords.length == 0) {
      sendersByShard = new ShardSender[logon.referenceData().getShardCount()];
      shardWords = new long[SHARD_WORDS * sendersByShard.length];
    }
  }

  private @Nullable Reason submitToSender(ShardSender sender, PendingRequest pending) {
    Reason refusal = sender.refuseIfBlocked(pending.request);
    if (refusal != null) {
      return recordRefusal(pending.request, refusal);
    }
    if (!sender.hasSpaceFor(pending.request)) {
      return recordRefusal(pending.request, Reason.CLIENT_QUEUE_FULL);
    }
    pendingCount++;
    sender.submitRequest(pending);
    return null;
  }

  private @Nullable ShardSender findSender(int shard) {
    return senderCount == 0 ? null : sendersByShard[shard];
  }

  /** Returns the shard's sender. A new one takes over the requests of the shard's queue. */
  private ShardSender getSender(int shard) {
    ShardSender sender = findSender(shard);
    if (sender == null) {
      sender = new ShardSender(this, shard, getFirstSequence(shard));
      for (long queue = getQueue(shard);
          InFlightRequests.getSize(queue) > 0;
          queue = inFlight.removeFirst(queue)) {
        sender.adoptInFlightRequest(inFlight.copyFirst(queue));
      }
      setQueue(shard, InFlightRequests.EMPTY_QUEUE);
      sendersByShard[shard] = sender;
      senderCount++;
    }
    return sender;
  }

  private void removeSenderIfSteady(int shard, ShardSender sender) {
    RequestWindow window = sender.getWindow();
    if (!sender.isSteady() || !inFlight.hasSpaceFor(window.getSpan())) {
      return;
    }
    long queue = InFlightRequests.EMPTY_QUEUE;
    while (window.getSpan() > 0) {
      PendingRequest pending = window.removeRequest(window.getFirstSequence());
      queue =
          inFlight.addLast(
              queue,
              pending.request,
              pending.request.getTradingDay(),
              pending.correlationId,
              pending.deadlineNs);
    }
    setQueue(shard, queue);
    shardWords[SHARD_WORDS * shard + LAST_SEQUENCE] = window.getEndSequence() - 1;
    sendersByShard[shard] = null;
    senderCount--;
  }

  /** Overlaps the cache misses of a busy session's queues when the loop turns to its results. */
  @SuppressWarnings("ReferenceEquality")
  private void prefetchQueues() {
    if (resources.activeRouter == this) {
      return;
    }
    resources.activeRouter = this;
    int shardCount = shardWords.length / SHARD_WORDS;
    if (pendingCount >= shardCount / MAX_PREFETCHED_SHARDS_PER_REQUEST) {
      for (int shard = 0; shard < shardCount; shard++) {
        inFlight.prefetchHead(getQueue(shard));
      }
    }
  }

  private long getQueue(int shard) {
    return shardWords[SHARD_WORDS * shard + QUEUE];
  }

  private void setQueue(int shard, long queue) {
    shardWords[SHARD_WORDS * shard + QUEUE] = queue;
  }

  private long getFirstSequence(int shard) {
    long lastSequence = shardWords[SHARD_WORDS * shard + LAST_SEQUENCE];
    return lastSequence + 1 - InFlightRequests.getSize(getQueue(shard));
  }
}
