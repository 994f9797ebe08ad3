package com.rivanne.node.matching;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.EntryDraft;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Lets the node's other event loops prepare a hot leader's entries, one {@link EntryDraft} at a
 * time. Each draft is offered to all of them, and the first to arrive takes it. So is the flush of
 * the applied IDs after each draft. Owned by the shard's event loop. See
 * journal/decisions/performance/entry-drafts.md.
 *
 * <p>After 10 ms this loop takes the draft itself, and drafts no more until another loop has run.
 *
 * <p>A leader drafts for 300 ms after a sample of 30 ms in which it was {@linkplain LeaderLoad
 * hot}. It does so whenever 300 requests are queued, unless the storage is short of space.
 */
final class DraftOffloader {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long HOT_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(300);
  // At the offloading rate. Fewer requests are not worth two hand-overs.
  private static final int MAX_DRAFTS_PER_SECOND = 2000;
  // A search delays all of a draft's streams. After a longer one, streams can be held again for
  // a multiple of its duration, so that one firm's cold retries delay the others only rarely.
  private static final long MAX_SEARCH_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int PAUSE_PER_SEARCH_WAIT = 4;
  private static final long OFFER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  // The one that took the last draft has the tables in its CPU cache, so it is first.
  private final List<EventLoop> otherLoops;
  private final MatchingConfig config;
  private final int minDraftRequestCount;
  private final DraftSizeLimit sizeLimit;
  private final BatchAdmission admission;
  private final EntryBuilder builder;
  private final BatchAdmission.Listener listener;
  private final Runnable preparedListener;
  // In log order. All but the last are prepared.
  private final ArrayDeque<Draft> drafts = new ArrayDeque<>();
  private final ArrayDeque<Draft> spareDrafts = new ArrayDeque<>();

  private long sampleStartNs;
  private LeaderLoad sampledLoad = LeaderLoad.NONE;
  private long hotEndNs;
  private long pauseEndNs;
  // Since when the first draft, or the draining of held streams, has waited.
  private long progressTimeNs;
  private boolean draining;
  private boolean otherLoopsStalled;
  private boolean stopped;

  /** A draft with entries that were not opened. */
  private static final class Draft {
    final EntryDraft entries;
    // The sources of its batches.
    final List<GatewayChannel> channels = new ArrayList<>();
    EventLoop.Timer offerTimer = () -> {};
    boolean prepared;
    int openedBatchCount;
    int unopenedRequestCount;

    Draft(EntryDraft entries) {
      this.entries = entries;
    }
  }

  /** Work that only the first loop to arrive does. Thread-safe. */
  private static final class Offer {
    private final AtomicBoolean taken = new AtomicBoolean();

    void runIfFirst(Runnable task) {
      if (taken.compareAndSet(false, true)) {
        task.run();
      }
    }
  }

  /** How the next queued requests enter the log. */
  enum Step {
    /** The shard's own loop admits them. */
    ADMIT,
    /** It admits only those of the held streams, which must end before a draft can start. */
    DRAIN,
    DRAFT
  }

  /** {@code preparedListener} runs in a task of its own whenever a draft has been prepared. */
  DraftOffloader(
      EventLoop loop,
      List<EventLoop> otherLoops,
      MatchingConfig config,
      BatchAdmission admission,
      BatchAdmission.Listener listener,
      Runnable preparedListener) {
    this.loop = loop;
    this.otherLoops = new ArrayList<>(otherLoops);
    this.config = config;
    minDraftRequestCount =
        Math.max(2, config.minOffloadedRequestsPerSecond() / MAX_DRAFTS_PER_SECOND);
    sizeLimit = new DraftSizeLimit(config.targetEntryBytes());
    this.admission = admission;
    this.listener = listener;
    this.preparedListener = preparedListener;
    builder = admission.getBuilder();
    sampleStartNs = loop.getTimeNs();
    hotEndNs = sampleStartNs;
    pauseEndNs = sampleStartNs;
  }

  /** Returns whether a draft has requests, which must enter the log before any other. */
  boolean hasDraft() {
    return !drafts.isEmpty();
  }

  /** Returns whether a draft is back from the other loop. */
  boolean hasPreparedDraft() {
    return !drafts.isEmpty() && drafts.getFirst().prepared;
  }

  /** Returns the number of requests that have left their queues, but are in no entry yet. */
  int getDraftedRequestCount() {
    int requestCount = 0;
    for (Draft draft : drafts) {
      requestCount += draft.unopenedRequestCount;
    }
    return requestCount;
  }

  /** Call whenever requests have arrived, with the totals of the leader. */
  void sampleLoad(long requestCount, long applyNs) {
    long nowNs = loop.getStepTimeNs();
    long elapsedNs = nowNs - sampleStartNs;
    if (elapsedNs < SAMPLE_INTERVAL_NS || otherLoops.isEmpty()) {
      return;
    }
    var total = new LeaderLoad(requestCount, applyNs);
    LeaderLoad sample = total.subtractLoad(sampledLoad);
    if (sample.isHot(elapsedNs, config.minOffloadedRequestsPerSecond(), nowNs - hotEndNs < 0)) {
      hotEndNs = nowNs + HOT_DURATION_NS;
    }
    sampleStartNs = nowNs;
    sampledLoad = total;
  }

  /** Needs no draft, and available space. */
  Step chooseStep() {
    long nowNs = loop.getStepTimeNs();
    boolean wasDraining = draining;
    draining = false;
    if (nowNs - hotEndNs >= 0) {
      builder.disableDrafts();
      spareDrafts.clear();
      return Step.ADMIT;
    }
    if (!isDraftDue(nowNs)) {
      return Step.ADMIT;
    }
    if (!admission.hasWaitingRequests()) {
      return Step.DRAFT;
    }
    progressTimeNs = wasDraining ? progressTimeNs : nowNs;
    draining = !pauseIfWaitIsLong(nowNs);
    return draining ? Step.DRAIN : Step.ADMIT;
  }

  /** Returns whether a second draft should be prepared while the first one gets its verdicts. */
  boolean isSecondDraftDue() {
    long nowNs = loop.getStepTimeNs();
    return drafts.size() == 1 && hasPreparedDraft() && nowNs - hotEndNs < 0 && isDraftDue(nowNs);
  }

  /** Needs {@link Step#DRAFT} or {@link #isSecondDraftDue}, and an empty open entry. */
  void startDraft() {
    Draft draft = spareDrafts.isEmpty() ? new Draft(builder.createDraft()) : spareDrafts.pop();
    draft.entries.clear(config.targetEntryBytes());
    draft.channels.clear();
    admission.fillDraft(draft.entries, sizeLimit.getMaxBytes(), draft.channels);
    draft.prepared = false;
    draft.openedBatchCount = 0;
    draft.unopenedRequestCount = draft.entries.getRecordCount();
    drafts.add(draft);
    builder.releaseDraft(draft.entries);
    offerDraft(draft);
  }

  /**
   * Makes the next prepared entry the builder's open one. Returns false if there is none, or if it
   * waits for a search.
   */
  boolean tryOpenEntry() {
    if (!hasPreparedDraft()) {
      return false;
    }
    Draft draft = drafts.getFirst();
    int endBatch = builder.openDraftEntry(draft.entries);
    if (endBatch == EntryBuilder.NO_DRAFT_ENTRY) {
      return false;
    }
    long nowNs = loop.getStepTimeNs();
    pauseIfWaitIsLong(nowNs);
    progressTimeNs = nowNs;
    for (int batch = draft.openedBatchCount; batch < endBatch; batch++) {
      int requestCount = draft.entries.getLoggedCount(batch);
      if (requestCount > 0) {
        listener.onRequestsAdded(draft.channels.get(draft.entries.getSource(batch)), requestCount);
        draft.unopenedRequestCount -= requestCount;
      }
    }
    draft.openedBatchCount = endBatch;
    removeIfEmpty(draft);
    if (!hasPreparedDraft()) {
      // No lookup needs the tables until the next draft is back.
      Runnable flush = builder.lendKeyFlush();
      var offer = new Offer();
      otherLoops.reversed().forEach(other -> other.execute(() -> offer.runIfFirst(flush)));
    }
    return true;
  }

  void releaseSpareDrafts() {
    spareDrafts.clear();
  }

  void stop() {
    stopped = true;
  }

  private boolean pauseIfWaitIsLong(long nowNs) {
    long waitNs = nowNs - progressTimeNs;
    if (waitNs <= MAX_SEARCH_WAIT_NS) {
      return false;
    }
    pauseEndNs = nowNs + PAUSE_PER_SEARCH_WAIT * waitNs;
    return true;
  }

  private boolean isDraftDue(long nowNs) {
    // While admission is paused, the log may have requests that the builder has not seen.
    return !admission.isPaused()
        && builder.enableDrafts()
        && !otherLoopsStalled
        && nowNs - pauseEndNs >= 0
        && admission.getQueuedRequestCount() >= minDraftRequestCount;
  }

  private void offerDraft(Draft draft) {
    var offer = new Offer();
    draft.offerTimer =
        loop.schedule(OFFER_TIMEOUT_NS, () -> offer.runIfFirst(() -> reclaimDraft(draft)));
    for (EventLoop other : otherLoops) {
      other.execute(() -> offer.runIfFirst(() -> prepareDraft(draft, other)));
    }
  }

  private void reclaimDraft(Draft draft) {
    if (stopped) {
      return;
    }
    otherLoopsStalled = true;
    otherLoops.forEach(other -> other.execute(() -> loop.execute(() -> otherLoopsStalled = false)));
    prepareDraft(draft, loop);
  }

  /** Runs on {@code preparingLoop}. */
  private void prepareDraft(Draft draft, EventLoop preparingLoop) {
    long startNs = preparingLoop.getTimeNs();
    draft.entries.prepareEntries();
    long durationNs = preparingLoop.getTimeNs() - startNs;
    loop.execute(() -> onDraftPrepared(draft, preparingLoop, durationNs));
  }

  private void onDraftPrepared(Draft draft, EventLoop preparingLoop, long durationNs) {
    draft.offerTimer.cancel();
    if (stopped) {
      return;
    }
    sizeLimit.recordDraft(draft.entries.getByteCount(), durationNs);
    if (otherLoops.remove(preparingLoop)) {
      otherLoops.addFirst(preparingLoop);
    }
    builder.acquireDraft();
    if (drafts.size() == 1) {
      progressTimeNs = loop.getStepTimeNs();
    }
    draft.prepared = true;
    for (int source = 0; source < draft.channels.size(); source++) {
      MalformedDataException error = draft.entries.findError(source);
      if (error != null) {
        admission.closeChannel(draft.channels.get(source), error);
      }
    }
    removeIfEmpty(draft);
    preparedListener.run();
  }

  private void removeIfEmpty(Draft draft) {
    if (!draft.entries.hasEntries()) {
      drafts.remove(draft);
      spareDrafts.push(draft);
    }
  }
}
