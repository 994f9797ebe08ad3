package com.rivanne.fix.reports;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.message.RequestKey;
import com.rivanne.fix.venue.Venue;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.PossResend;

/**
 * Turns a session's report stream into ExecutionReports. A report holds only one event, so the
 * totals of an order that this connection has not seen are read from the shard's history; meanwhile
 * only that shard's reports wait. The stream has its own connection to the gateway, so that pausing
 * it holds back no answer. Owned by the event loop.
 */
public final class ReportRelay {
  private static final int MAX_QUEUED_REPORTS = 1024;

  /** Takes the ExecutionReport of the report at {@code reportSequence} in {@code shard}. */
  public interface Output {
    void sendReport(Message message, int shard, long reportSequence);
  }

  /** The owner of the session. */
  public interface Listener {
    /** The number of pending requests or of queued reports may have changed. */
    void onBacklogChange();

    void onFailure(String cause);
  }

  /** Orders the reports relative to the session's other messages. */
  public interface Gate {
    /**
     * Returns whether the report of the cancel or replace {@code key} may be sent now. If not, the
     * shard's reports wait for the next {@link ReportRelay#drainQueue}.
     */
    boolean mayReport(RequestKey key);

    /** Takes an order to which the relay has just applied a report. */
    void onOrderChange(TrackedOrder order);

    void onRelayProgress(int shard);
  }

  private final Venue venue;
  private final ClientSession stream;
  private final ClientSession queries;
  private final Listener listener;
  private final boolean dropCopy;
  private final ExpiryGate expiries;
  private final OwnCancels ownCancels = new OwnCancels();
  private final List<ArrayDeque<QueuedReport>> queuesByShard;
  // An earlier connection has delivered the reports through these sequences.
  private final long[] deliveredSequences;
  // The shards whose next reports an earlier connection may have delivered.
  private final BitSet uncertainShards = new BitSet();
  // The shards whose next reports may answer the cancels of an earlier connection.
  private final BitSet recoveringShards = new BitSet();
  private OrderCache orders;
  private @Nullable Output output;
  private @Nullable Gate gate;
  private int queuedCount;
  private long receivedCount;
  private long highestFillEpoch;

  public ReportRelay(
      Venue venue,
      ClientSession stream,
      ClientSession queries,
      boolean dropCopy,
      Listener listener) {
    this.venue = venue;
    this.stream = stream;
    this.queries = queries;
    this.dropCopy = dropCopy;
    this.listener = listener;
    expiries = new ExpiryGate(venue, queries, this::drainQueue);
    int shardCount = stream.getLogon().referenceData().getShardCount();
    queuesByShard = Stream.generate(ArrayDeque<QueuedReport>::new).limit(shardCount).toList();
    orders = new OrderCache(venue.limits().getOrderPermits());
    recoveringShards.set(0, shardCount, !dropCopy);
    deliveredSequences = new long[shardCount];
    Arrays.fill(deliveredSequences, Long.MIN_VALUE);
  }

  /** Notes what the initiator has after the stream's start, which is null if that is not known. */
  public void skipReports(@Nullable List<SentReport> receivedReports) {
    if (receivedReports == null) {
      uncertainShards.set(0, deliveredSequences.length);
    } else {
      receivedReports.forEach(
          report -> deliveredSequences[report.shard()] = report.reportSequence());
    }
  }

  /** Releases the reports, which wait until this call. */
  public void startOutput(Output target) {
    output = target;
    IntStream.range(0, queuesByShard.size()).forEach(this::drainQueue);
  }

  public void setGate(Gate value) {
    gate = value;
  }

  /** Restarts the stream after {@code reportSequences}. Reports wait for {@link #startOutput}. */
  public void rewindStream(long[] reportSequences) {
    output = null;
    queuesByShard.forEach(ArrayDeque::clear);
    queuedCount = 0;
    // The cached totals include reports that will be applied again.
    orders.releasePermits();
    orders = new OrderCache(venue.limits().getOrderPermits());
    recoveringShards.set(0, queuesByShard.size(), !dropCopy);
    Arrays.fill(deliveredSequences, Long.MIN_VALUE);
    stream.rewindReports(reportSequences);
  }

  public boolean isStarted() {
    return output != null;
  }

  public boolean isFull() {
    return queuedCount >= MAX_QUEUED_REPORTS;
  }

  public boolean mayRepeatReports() {
    return output == null || !uncertainShards.isEmpty();
  }

  /** Returns whether every report that preceded the stream's start has been sent. */
  public boolean hasRecovered() {
    return output != null && recoveringShards.isEmpty();
  }

  /** Returns how many reports have entered the order cache. */
  public long getReceivedCount() {
    return receivedCount;
  }

  public long getHighestFillEpoch() {
    return highestFillEpoch;
  }

  /** Returns, for each shard, the position through which reports have been sent. */
  public long[] getRelayedSequences() {
    return IntStream.range(0, queuesByShard.size()).mapToLong(this::getRelayedSequence).toArray();
  }

  private long getRelayedSequence(int shard) {
    return Math.max(getAppliedSequence(shard), deliveredSequences[shard]);
  }

  private long getAppliedSequence(int shard) {
    QueuedReport oldest = queuesByShard.get(shard).peekFirst();
    return oldest == null ? stream.getReportSequence(shard) : oldest.report.getSequence() - 1;
  }

  /** Returns an order as the last ExecutionReport described it, or null. */
  @Nullable
  public TrackedOrder findOrder(long orderId) {
    TrackedOrder order = orders.findOrder(orderId);
    return order != null && order.hasTerms() ? order : null;
  }

  /** Returns the order that the last ExecutionReport of it gave the ID of {@code key}, or null. */
  @Nullable
  public TrackedOrder findOrder(RequestKey key) {
    return orders.findOrder(key);
  }

  /**
   * Returns whether {@link #findStateBeforeQueue} can never succeed while the queue waits: the
   * order's acceptance is still queued, or a full queue has paused the stream before its reports.
   */
  public boolean lacksStateBeforeQueue(FoundOrder queried) {
    QueuedReport queued = findOldestReport(queried.order().getOrderId());
    return queued == null
        ? isFull() && !hasReceivedReports(queried)
        : queued.report.getKind() == ReportKind.ACCEPTED;
  }

  /**
   * Returns the state before the queued reports of an order that {@link #findOrder} does not know.
   * Returns null until the stream shows whether {@code queried} reflects an unsent report.
   */
  @Nullable
  public TrackedOrder findStateBeforeQueue(FoundOrder queried) {
    QueuedReport queued = findOldestReport(queried.order().getOrderId());
    if (queued == null) {
      return hasReceivedReports(queried) ? queried.order() : null;
    }
    return queued.tryRestorePrecedingState() && queued.order.hasTerms() ? queued.order : null;
  }

  private @Nullable QueuedReport findOldestReport(long orderId) {
    return queuesByShard.get(OrderIds.getShard(orderId)).stream()
        .filter(queued -> queued.report.getOrderId() == orderId)
        .findFirst()
        .orElse(null);
  }

  private boolean hasReceivedReports(FoundOrder queried) {
    int shard = OrderIds.getShard(queried.order().getOrderId());
    return queried.reportSequence() <= stream.getReportSequence(shard);
  }

  /**
   * Returns whether the initiator and {@link #findOrder} both have the reports through this one.
   */
  public boolean hasRelayedThrough(int shard, long reportSequence) {
    return reportSequence <= getAppliedSequence(shard);
  }

  /**
   * Returns whether the order's acceptance has been sent, and no report of its shard is waiting.
   */
  public boolean hasCaughtUpWith(long orderId) {
    int shard = OrderIds.getShard(orderId);
    return !isFull()
        && queuesByShard.get(shard).isEmpty()
        && hasRelayedThrough(shard, OrderIds.getReportSequence(orderId));
  }

  /** Lets the report of {@code cancel} carry its ID. Pass its result to the returned callback. */
  public ObjLongConsumer<Reason> expectCancel(OrderRequest cancel) {
    OwnCancels.Attempts attempts = ownCancels.beginCancel(cancel);
    return (reason, orderId) -> {
      attempts.finishCancel(cancel, reason, orderId);
      drainQueue(queries.getLogon().referenceData().getShard(cancel.getInstrumentId()));
    };
  }

  public void close() {
    orders.releasePermits();
  }

  public void onReport(ExecutionReport report) {
    TrackedOrder order = orders.findOrder(report.getOrderId());
    boolean requested = report.getCancelCause() == CancelCause.REQUESTED;
    OwnCancels.Attempts cancels = requested ? ownCancels.claimAttempts(report) : null;
    int shard = OrderIds.getShard(report.getOrderId());
    boolean needsDetails =
        order == null
            ? report.getKind() != ReportKind.ACCEPTED
            : requested && cancels == null && recoveringShards.get(shard);
    if (order == null) {
      order = createOrder(report);
    }
    orders.putOrder(report.getOrderId(), order, report.getRemainingQuantity() > 0);
    receivedCount++;
    enqueueReport(
        new QueuedReport(new ExecutionReport().copyFrom(report), order, needsDetails, cancels));
  }

  /** A bust changes no order, so an unknown one does not enter the cache. */
  public void onBust(ExecutionReport bust) {
    TrackedOrder order = orders.findOrder(bust.getOrderId());
    enqueueReport(
        new QueuedReport(
            new ExecutionReport().copyFrom(bust),
            order == null ? createOrder(bust) : order,
            order == null,
            null));
  }

  private TrackedOrder createOrder(ExecutionReport report) {
    String symbol = stream.getLogon().referenceData().getSymbol(report.getInstrumentId());
    return new TrackedOrder(report.getOrderId(), report.getFirm(), symbol);
  }

  private void enqueueReport(QueuedReport queued) {
    int shard = OrderIds.getShard(queued.report.getOrderId());
    queuesByShard.get(shard).add(queued);
    queuedCount++;
    if (queued.needsDetails) {
      queryDetails(queued);
    }
    drainQueue(shard);
  }

  /** A gateway states an open epoch only once the stream has caught up with the shard. */
  public void onProgress(int shard, long openEpoch) {
    if (openEpoch > 0 && queuesByShard.get(shard).isEmpty()) {
      uncertainShards.clear(shard);
      recoveringShards.clear(shard);
    }
    if (!queuesByShard.get(shard).isEmpty()) {
      drainQueue(shard);
    } else if (gate != null) {
      gate.onRelayProgress(shard);
    }
  }

  private void queryDetails(QueuedReport queued) {
    ExecutionReport report = queued.report;
    Query query = Query.forDetails(report.getFirm(), report.getOrderId(), report.getSequence());
    queries.submitQuery(
        query,
        result -> {
          if (!result.reason().endsRetries()) {
            venue.scheduleRetry(queries, () -> queryDetails(queued));
          } else if (result.matches().stream().allMatch(match -> match.details() == null)) {
            listener.onFailure(
                "the history of order " + report.getOrderId() + " is no longer available");
          } else {
            queued.match = result.matches().getFirst();
            drainQueue(OrderIds.getShard(report.getOrderId()));
          }
        });
  }

  public void drainQueue(int shard) {
    listener.onBacklogChange();
    ArrayDeque<QueuedReport> queue = queuesByShard.get(shard);
    while (output != null && !queue.isEmpty() && prepareReport(queue.getFirst())) {
      QueuedReport queued = queue.removeFirst();
      queuedCount--;
      ExecutionReport report = queued.report;
      String previousId = queued.order.getClientOrderId();
      queued.order.applyReport(report);
      orders.updateKey(queued.order, previousId);
      if (gate != null && !report.isBust()) {
        gate.onOrderChange(queued.order);
      }
      if (report.isFill()) {
        highestFillEpoch = Math.max(highestFillEpoch, report.getEpoch());
      }
      if (report.getSequence() > deliveredSequences[shard]) {
        Message message =
            ExecutionReports.describeEvent(report, queued.order, previousId, queued.getCancelId());
        if (uncertainShards.get(shard)) {
          message.getHeader().setBoolean(PossResend.FIELD, true);
        }
        output.sendReport(message, shard, report.getSequence());
      }
    }
    if (gate != null) {
      gate.onRelayProgress(shard);
    }
  }

  /** Brings the order to its state just before the report, and returns whether that can be sent. */
  private boolean prepareReport(QueuedReport queued) {
    if (!(dropCopy || expiries.mayReport(queued.report)) || !queued.tryRestorePrecedingState()) {
      return false;
    }
    String requestId =
        queued.report.getKind() == ReportKind.REPLACED
            ? queued.report.getClientOrderId().toString()
            : queued.getCancelId();
    // The initiator may know a later state than that before a report which it may have received.
    int shard = OrderIds.getShard(queued.report.getOrderId());
    boolean repeated =
        uncertainShards.get(shard) || queued.report.getSequence() <= deliveredSequences[shard];
    return gate == null
        || repeated
        || requestId.isEmpty()
        || gate.mayReport(queued.order.getKey().withClientOrderId(requestId));
  }

  private static final class QueuedReport {
    private final ExecutionReport report;
    private final TrackedOrder order;
    private final boolean needsDetails;
    private final OwnCancels.@Nullable Attempts cancels;
    private QueryResult.@Nullable Match match;

    QueuedReport(
        ExecutionReport report,
        TrackedOrder order,
        boolean needsDetails,
        OwnCancels.@Nullable Attempts cancels) {
      this.cancels = cancels;
      this.report = report;
      this.order = order;
      this.needsDetails = needsDetails;
    }

    /** Returns false while a query or cancel is pending. Only for an order's oldest report. */
    boolean tryRestorePrecedingState() {
      if ((needsDetails && match == null)
          || (cancels != null && !cancels.isDecided(report.getOrderId()))) {
        return false;
      }
      if (match != null && report.isBust()) {
        order.applyMatch(match);
      } else if (match != null) {
        order.applyDetails(Objects.requireNonNull(match.details()));
      }
      order.addFillsBefore(report);
      return true;
    }

    String getCancelId() {
      if (match != null && !report.isBust()) {
        return Objects.requireNonNull(match.details()).cancelClientOrderId();
      }
      return cancels == null ? "" : cancels.getAcceptedId(report.getOrderId());
    }
  }
}
