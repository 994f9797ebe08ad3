package com.rivanne.node.matching;

import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.Hop;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.ResultListener;
import com.rivanne.matching.ShardState;
import com.rivanne.protocol.Reason;
import com.rivanne.replication.Replica;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins the batches of all gateways into log entries for one leader's term, and splits the results
 * back into batches. Owned by the shard's event loop.
 *
 * <p>No timer delays a batch. An idle shard proposes at the end of the loop iteration; a busy one
 * accumulates batches until an earlier entry is applied, so entries grow with the load. Batches,
 * entries and results are all FIFO, so the next result always belongs to the oldest batch.
 */
final class RequestPipeline implements ResultListener {
  // Gateways limit their own requests in flight. This also bounds what closed links leave behind.
  private static final int MAX_PENDING_REQUESTS = 64 * RequestBatch.MAX_IN_FLIGHT_REQUESTS;
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long COMMIT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final Activity activity;
  private final Replica replica;
  private final MatchingConfig config;
  private final BooleanSupplier ledgerSpaceLow;
  private final long term;
  private final DeferredTask proposeTask;
  private final BatchAdmission admission;

  // The entry under construction.
  private final EntryBuilder openEntry;
  private long openFillEpoch;

  private final ArrayDeque<byte[]> unproposedEntries = new ArrayDeque<>();
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private final FlowControl flowControl;
  private final ArrayDeque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private int pendingRequestCount;
  // When the oldest of proposals became the oldest.
  private long progressTimeNs;

  // The results so far of the oldest pending batch.
  private final ByteWriter results = new ByteWriter();
  private int resultCount;

  // Of the oldest proposal.
  private boolean applyStarted;
  private long applyStartTimeNs;
  private int appliedRequestCount;

  private boolean configurationPending;
  private boolean retryScheduled;
  private boolean stopped;

  private record Proposal(long index, long timeNs) {}

  /** The requests of a batch that one entry holds. */
  private record PendingBatch(
      GatewayChannel channel,
      long batchNumber,
      int requestCount,
      boolean endsBatch,
      long arrivalTimeNs) {}

  RequestPipeline(
      EventLoop loop,
      Activity activity,
      Replica replica,
      BooleanSupplier ledgerSpaceLow,
      ShardState state,
      MatchingConfig config) {
    this.loop = loop;
    this.activity = activity;
    this.replica = replica;
    this.config = config;
    this.ledgerSpaceLow = ledgerSpaceLow;
    this.admission = new BatchAdmission(loop, state, this::onRequestsAdded);
    this.openEntry = admission.getBuilder();
    this.term = replica.getTerm();
    this.proposeTask = new DeferredTask(loop, this::proposeEntries);
    this.flowControl = new FlowControl(loop.getTimeNs());
  }

  boolean isFull() {
    return pendingRequestCount >= MAX_PENDING_REQUESTS;
  }

  /** Returns whether a proposal is overdue while every quorum lacks disk space. */
  boolean isBlockedByFullDisk() {
    return !proposals.isEmpty()
        && loop.getTimeNs() - progressTimeNs > COMMIT_TIMEOUT_NS
        && replica.isDiskSpaceLow();
  }

  BatchAdmission getAdmission() {
    return admission;
  }

  /** Queues what must precede all batches. {@code configuration} is null if the shard has one. */
  void start(byte @Nullable [] configuration) {
    if (configuration != null) {
      configurationPending = true;
      addEntry(configuration);
    }
    // After a move to another loop, the log can hold requests that duplicate detection has not
    // seen. They are applied once an empty entry behind them is.
    if (replica.hasUnappliedEntries()) {
      admission.pause();
      addEntry(takeOpenEntry().toByteArray());
    }
  }

  private void onRequestsAdded(GatewayChannel channel, HeldBatches.Batch batch, int requestCount) {
    openFillEpoch = Math.max(openFillEpoch, batch.fillEpoch);
    pendingBatches.add(
        new PendingBatch(
            channel, batch.number, requestCount, batch.requestCount == 0, batch.arrivalTimeNs));
    pendingRequestCount += requestCount;
    if (openEntry.getLength() >= config.targetEntryBytes()) {
      addEntry(takeOpenEntry().toByteArray());
    } else if (proposals.size() < config.maxEntriesInFlight()) {
      proposeTask.requestRun();
    }
  }

  /** Queues a complete entry, to be proposed before any batch that is added later. */
  private void addEntry(byte[] payload) {
    unproposedEntries.add(payload);
    proposeTask.requestRun();
  }

  boolean isOldestProposal(long index) {
    return !proposals.isEmpty() && proposals.getFirst().index() == index;
  }

  /** Call whenever the oldest proposal is offered to the state machine. */
  void onApplyAttempt() {
    if (!applyStarted) {
      applyStarted = true;
      applyStartTimeNs = loop.getTimeNs();
    }
  }

  @Override
  public void onResult(Reason reason, long orderId, int tradingDay) {
    BatchReply.writeResult(results, reason, orderId, tradingDay);
    resultCount++;
    if (resultCount == pendingBatches.getFirst().requestCount()) {
      PendingBatch batch = pendingBatches.removeFirst();
      if (batch.endsBatch()) {
        batch.channel().sendResults(batch.batchNumber(), results);
      } else {
        batch.channel().addEarlierResults(results);
      }
      long proposalWaitNs = proposals.getFirst().timeNs() - batch.arrivalTimeNs();
      activity.recordHop(Hop.PROPOSAL_WAIT, proposalWaitNs, resultCount);
      appliedRequestCount += resultCount;
      pendingRequestCount -= resultCount;
      results.clear();
      resultCount = 0;
    }
  }

  void onProposalApplied() {
    Proposal proposal = proposals.removeFirst();
    progressTimeNs = loop.getTimeNs();
    activity.recordHop(Hop.COMMIT, applyStartTimeNs - proposal.timeNs(), appliedRequestCount);
    activity.recordHop(Hop.APPLY, progressTimeNs - applyStartTimeNs, appliedRequestCount);
    applyStarted = false;
    appliedRequestCount = 0;
    flowControl.recordApplied(progressTimeNs);
    if (configurationPending) {
      configurationPending = false;
    } else {
      admission.onEntryApplied();
    }
    if (resultCount != 0) {
      throw new IllegalStateException(
          "entry " + proposal.index() + " ended " + resultCount + " results into a batch");
    }
    if (!openEntry.isEmpty() || !unproposedEntries.isEmpty()) {
      proposeTask.requestRun();
    }
  }

  void stop() {
    stopped = true;
  }

  private ByteWriter takeOpenEntry() {
    boolean diskFull = ledgerSpaceLow.getAsBoolean() || replica.isDiskSpaceLow();
    ByteWriter payload = openEntry.takeEntry(openFillEpoch, diskFull, loop.getWallTimeUs());
    openFillEpoch = 0;
    return payload;
  }

  private void proposeEntries() {
    if (stopped || replica.getTerm() != term) {
      return;
    }
    if (!openEntry.isEmpty()
        && proposals.size() + unproposedEntries.size() < config.maxEntriesInFlight()) {
      ByteWriter entry = takeOpenEntry();
      if (!unproposedEntries.isEmpty() || !tryPropose(entry.getArray(), entry.getLength())) {
        unproposedEntries.add(entry.toByteArray());
      }
    }
    while (!unproposedEntries.isEmpty()) {
      byte[] payload = unproposedEntries.getFirst();
      if (!tryPropose(payload, payload.length)) {
        scheduleRetry();
        return;
      }
      unproposedEntries.removeFirst();
    }
  }

  private boolean tryPropose(byte[] payload, int length) {
    long index =
        flowControl.canPropose() ? replica.proposeEntry(payload, length) : Replica.NOT_PROPOSED;
    if (index == Replica.NOT_PROPOSED) {
      return false;
    }
    flowControl.recordProposal(length);
    long nowNs = loop.getTimeNs();
    if (proposals.isEmpty()) {
      progressTimeNs = nowNs;
    }
    proposals.add(new Proposal(index, nowNs));
    return true;
  }

  /** Polls during a leadership transfer, whose failure no callback reports. */
  private void scheduleRetry() {
    if (!retryScheduled) {
      retryScheduled = true;
      loop.schedule(
          RETRY_DELAY_NS,
          () -> {
            retryScheduled = false;
            proposeEntries();
          });
    }
  }
}
