package com.rivanne.node.matching;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.Hop;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.ResultListener;
import com.rivanne.matching.ShardState;
import com.rivanne.node.matching.BatchAdmission.Space;
import com.rivanne.node.matching.DraftOffloader.Step;
import com.rivanne.replication.Replica;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Joins the batches of all gateways into log entries for one leader's term, and splits the results
 * back into batches. Owned by the shard's event loop.
 *
 * <p>No timer delays a batch. An idle shard proposes at the end of the loop iteration; a busy one
 * accumulates batches until an earlier entry is applied, so entries grow with the load. A request
 * is admitted only when its entry can be proposed, so the requests in flight stay bounded.
 */
final class RequestPipeline implements BatchAdmission.Listener {
  // Gateways limit their own requests in flight. This also bounds what closed links leave behind.
  private static final int MAX_PENDING_REQUESTS = 64 * RequestBatch.MAX_IN_FLIGHT_REQUESTS;
  // Bounds the time for which a backlog keeps the loop from its other work.
  private static final int MAX_ENTRIES_PER_TURN = 4;
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long SPACE_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long COMMIT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final LongSupplier stampClock;
  private final Activity activity;
  private final Replica replica;
  private final MatchingConfig config;
  private final BooleanSupplier ledgerSpaceLow;
  private final long term;
  private final DeferredTask proposeTask;
  private final BatchAdmission admission;
  private final DraftOffloader drafts;
  private final ClosureProposer closures;

  // The entry under construction.
  private final EntryBuilder openEntry;
  private long openFillEpoch;
  // A copy of its length, which saves each arriving batch several cache misses.
  private int openEntryBytes;

  private final ArrayDeque<QueuedEntry> unproposedEntries = new ArrayDeque<>();
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private final FlowControl flowControl;
  // The unanswered requests in log order, as runs of one channel each.
  private final ArrayDeque<GatewayChannel> runChannels = new ArrayDeque<>();
  private final IntArrayQueue runLengths = new IntArrayQueue();
  private int pendingRequestCount;
  private long answeredRequestCount;
  private long receivedRequestCount;
  private long totalApplyNs;
  private LeaderLoad takenLoad = LeaderLoad.NONE;
  // When the oldest of proposals became the oldest.
  private long progressTimeNs;

  private final ResultBuffer results = new ResultBuffer();
  // The sent results of the oldest run.
  private int resultCount;

  // Of the oldest proposal.
  private boolean applyStarted;
  private long applyProposalTimeNs;
  private long applyStartTimeNs;
  private int appliedRequestCount;

  private Space space = Space.AVAILABLE;
  private long spaceExpiryNs;
  private boolean configurationPending;
  private boolean retryScheduled;
  private boolean stopped;

  private record Proposal(long index, long timeNs) {}

  private record QueuedEntry(byte[] payload, int unpackedBytes) {}

  RequestPipeline(
      EventLoop loop,
      List<EventLoop> otherLoops,
      LongSupplier stampClock,
      Activity activity,
      Replica replica,
      BooleanSupplier ledgerSpaceLow,
      ShardState state,
      MatchingConfig config) {
    this.loop = loop;
    this.stampClock = stampClock;
    this.activity = activity;
    this.replica = replica;
    this.config = config;
    this.ledgerSpaceLow = ledgerSpaceLow;
    this.admission = new BatchAdmission(loop, replica, state, this);
    this.openEntry = admission.getBuilder();
    this.drafts =
        new DraftOffloader(loop, otherLoops, config, admission, this, this::proposeEntries);
    this.closures = new ClosureProposer(replica, state);
    this.term = replica.getTerm();
    this.proposeTask = new DeferredTask(loop, this::proposeEntries);
    this.spaceExpiryNs = loop.getStepTimeNs();
    this.flowControl = new FlowControl(loop.getTimeNs());
  }

  boolean isFull() {
    return getAdmittedCount() + admission.getQueuedRequestCount() >= MAX_PENDING_REQUESTS;
  }

  /** Call periodically. Notices a full disk and the end of a slow majority, which have no event. */
  void pollReplica() {
    scheduleDueEntry();
  }

  /** Call periodically. Tables shrink only as entries are applied, which an idle leader lacks. */
  void releaseIdleBuffers() {
    if (getAdmittedCount() == 0
        && !drafts.hasDraft()
        && loop.getTimeNs() - progressTimeNs > IDLE_TIMEOUT_NS) {
      drafts.releaseSpareDrafts();
      admission.releaseBuffers();
    }
  }

  /** Returns the heap of the queued requests, and of the tables of those in flight. */
  long estimateHeapBytes() {
    // A queue's buffer grows by doubling.
    return 2L * admission.getQueuedByteCount() + openEntry.estimateHeapBytes();
  }

  /** Returns a condition that holds once every request admitted so far is answered. */
  BooleanSupplier captureBacklog() {
    long admittedRequestCount = answeredRequestCount + getAdmittedCount();
    // The malformed records of a draft are never answered.
    return () -> answeredRequestCount >= admittedRequestCount || getAdmittedCount() == 0;
  }

  /** Returns the number of requests that are admitted and unanswered. */
  private int getAdmittedCount() {
    return pendingRequestCount + drafts.getDraftedRequestCount();
  }

  ClosureProposer getClosures() {
    return closures;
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

  long getTimeNs() {
    return loop.getTimeNs();
  }

  void addBatch(RecordQueue queue, RequestBatch batch, ByteReader records) {
    receivedRequestCount += batch.getRequestCount();
    admission.addBatch(queue, batch, records, loop.getStepTimeNs());
    drafts.sampleLoad(receivedRequestCount, totalApplyNs);
    scheduleDueEntry();
  }

  /** Returns the load since the previous call. */
  LeaderLoad takeLoad() {
    LeaderLoad earlier = takenLoad;
    takenLoad = new LeaderLoad(receivedRequestCount, totalApplyNs);
    return takenLoad.subtractLoad(earlier);
  }

  @Override
  public void onRequestsAdded(GatewayChannel channel, int requestCount) {
    openFillEpoch = Math.max(openFillEpoch, channel.getFillEpoch());
    runChannels.add(channel);
    runLengths.addInt(requestCount);
    pendingRequestCount += requestCount;
  }

  @Override
  public void onResumeRequested() {
    scheduleDueEntry();
  }

  /** Queues a complete entry, to be proposed before any batch that is added later. */
  private void addEntry(byte[] payload) {
    unproposedEntries.add(new QueuedEntry(payload, payload.length));
    proposeTask.requestRun();
  }

  boolean isOldestProposal(long index) {
    return !proposals.isEmpty() && proposals.getFirst().index() == index;
  }

  /** Call whenever the oldest proposal is offered to the state machine. */
  void onApplyAttempt() {
    if (!applyStarted) {
      applyStarted = true;
      applyProposalTimeNs = proposals.getFirst().timeNs();
      applyStartTimeNs = loop.getTimeNs();
    }
  }

  /** Sends the results that the state machine has stored in {@link #getResults}. */
  void sendResults() {
    while (results.getCount() > 0) {
      ResultSender sender = runChannels.getFirst().getResults();
      int count = Math.min(results.getCount(), runLengths.elementInt() - resultCount);
      sender.addLoggedResults(results, count, applyProposalTimeNs);
      resultCount += count;
      if (resultCount == runLengths.elementInt()) {
        sender.flushSplitBatch();
        runChannels.removeFirst();
        runLengths.removeInt();
        appliedRequestCount += resultCount;
        pendingRequestCount -= resultCount;
        answeredRequestCount += resultCount;
        resultCount = 0;
      }
    }
  }

  ResultListener getResults() {
    return results;
  }

  void onProposalApplied() {
    Proposal proposal = proposals.removeFirst();
    progressTimeNs = loop.getTimeNs();
    activity.recordHop(Hop.COMMIT, applyStartTimeNs - proposal.timeNs(), appliedRequestCount);
    activity.recordHop(Hop.APPLY, progressTimeNs - applyStartTimeNs, appliedRequestCount);
    totalApplyNs += progressTimeNs - applyStartTimeNs;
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
          "entry " + proposal.index() + " ended " + resultCount + " results into a run");
    }
    scheduleDueEntry();
  }

  void stop() {
    stopped = true;
    admission.stop();
    drafts.stop();
  }

  /** Returns whether a proposal is overdue while every quorum lacks disk space. */
  private boolean isBlockedByFullDisk() {
    return !proposals.isEmpty()
        && loop.getStepTimeNs() - progressTimeNs > COMMIT_TIMEOUT_NS
        && replica.isDiskSpaceLow();
  }

  /** The conditions change only with polls that are far rarer than this one. */
  private Space getSpace() {
    long nowNs = loop.getStepTimeNs();
    if (nowNs - spaceExpiryNs >= 0) {
      spaceExpiryNs = nowNs + SPACE_POLL_INTERVAL_NS;
      space = pollSpace();
    }
    return space;
  }

  private Space pollSpace() {
    if (ledgerSpaceLow.getAsBoolean() || replica.isDiskSpaceLow() || replica.isMemoryLow()) {
      return Space.LOW;
    }
    return replica.isStateNearHeapLimit() ? Space.RESERVED : Space.AVAILABLE;
  }

  private ByteWriter takeOpenEntry() {
    ByteWriter payload =
        openEntry.takeEntry(openFillEpoch, getSpace() == Space.LOW, stampClock.getAsLong());
    openFillEpoch = 0;
    openEntryBytes = 0;
    return payload;
  }

  /** Returns whether an entry of {@code byteCount} bytes should be proposed now. */
  private boolean isEntryDue(int byteCount) {
    return (proposals.size() < config.maxEntriesInFlight()
            || byteCount >= config.targetEntryBytes())
        && flowControl.canPropose()
        && !replica.isMajoritySlow();
  }

  private boolean isAdmissionDue() {
    return !drafts.hasDraft()
        && (admission.getQueuedRequestCount() > 0 || !openEntry.isEmpty())
        && isEntryDue(admission.getQueuedByteCount() + openEntryBytes);
  }

  private void scheduleDueEntry() {
    // A search can finish after the shard has moved to another event loop.
    if (!stopped
        && (isAdmissionDue()
            || drafts.hasPreparedDraft()
            || !unproposedEntries.isEmpty()
            || isBlockedByFullDisk())) {
      proposeTask.requestRun();
    }
  }

  private void proposeEntries() {
    if (stopped || replica.getTerm() != term) {
      return;
    }
    if (drafts.isSecondDraftDue()
        && unproposedEntries.isEmpty()
        && getSpace() == Space.AVAILABLE
        && isEntryDue(admission.getQueuedByteCount())) {
      drafts.startDraft();
    }
    while (drafts.tryOpenEntry()) {
      proposeOpenEntry(openEntry.getLength());
    }
    if (isBlockedByFullDisk() && !drafts.hasDraft()) {
      runChannels.forEach(channel -> channel.getResults().abandonLoggedRequests(loop.getTimeNs()));
      admission.fillEntry(config.targetEntryBytes(), Space.EXHAUSTED);
      return;
    }
    for (int entryCount = 0; proposeQueuedEntries() && isAdmissionDue(); entryCount++) {
      if (entryCount == MAX_ENTRIES_PER_TURN) {
        loop.execute(this::scheduleDueEntry);
        return;
      }
      if (!runAdmissionStep()) {
        return;
      }
    }
  }

  /** Returns whether it has proposed an entry, so that another step may follow. */
  private boolean runAdmissionStep() {
    Step step = getSpace() == Space.AVAILABLE ? drafts.chooseStep() : Step.ADMIT;
    switch (step) {
      case ADMIT -> admission.fillEntry(config.targetEntryBytes(), getSpace());
      case DRAIN -> admission.drainHeldStreams(config.targetEntryBytes());
      case DRAFT -> {
        if (openEntry.isEmpty()) {
          drafts.startDraft();
          return false;
        }
      }
    }
    openEntryBytes = openEntry.getLength();
    if (openEntry.isEmpty() || (step == Step.ADMIT && !isEntryDue(openEntryBytes))) {
      return false;
    }
    proposeOpenEntry(openEntryBytes);
    return true;
  }

  private void proposeOpenEntry(int unpackedBytes) {
    ByteWriter entry = takeOpenEntry();
    if (!unproposedEntries.isEmpty()
        || !tryPropose(entry.getArray(), entry.getLength(), unpackedBytes)) {
      unproposedEntries.add(new QueuedEntry(entry.toByteArray(), unpackedBytes));
    }
  }

  /** Returns whether no entry is left to propose. */
  private boolean proposeQueuedEntries() {
    while (!unproposedEntries.isEmpty()) {
      QueuedEntry entry = unproposedEntries.getFirst();
      if (!tryPropose(entry.payload(), entry.payload().length, entry.unpackedBytes())) {
        scheduleRetry();
        return false;
      }
      unproposedEntries.removeFirst();
    }
    return true;
  }

  /** Flow control counts {@code unpackedBytes}, which follows the work of applying the entry. */
  private boolean tryPropose(byte[] payload, int length, int unpackedBytes) {
    long index =
        closures.tryProposeClosures()
            ? replica.proposeBatch(payload, length)
            : Replica.NOT_PROPOSED;
    if (index == Replica.NOT_PROPOSED) {
      return false;
    }
    flowControl.recordProposal(unpackedBytes);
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
