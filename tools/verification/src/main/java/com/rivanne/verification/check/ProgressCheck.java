package com.rivanne.verification.check;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.Instrument;
import com.rivanne.verification.event.Event;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Checks that every call returns, and that trading and settlement resume after each healing. */
record ProgressCheck(RecordIndex index, Findings findings) {
  // The client's default timeouts of 10 s and 6 s, and a margin for an overloaded machine.
  private static final Duration RESULT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(30);

  // The recorder retries within 2 s. A longer gap means that it had dropped a refused request.
  private static final Duration MAX_RETRY_GAP = Duration.ofSeconds(3);

  void checkProgress() {
    findings.checkThat(
        Promise.PROGRESS,
        index.isFinished(),
        () -> "the record ends with unresolved requests or incomplete streams");
    for (Event.Terminated termination : index.findEvents(Event.Terminated.class)) {
      findings.checkThat(Promise.PROGRESS, false, () -> "a client failed: " + termination);
    }
    long endNs = index.getEvents().getLast().timeNs();
    for (Attempt attempt : index.getAttempts()) {
      findings.checkThat(
          Promise.PROGRESS,
          Math.min(attempt.getAnsweredNs(), endNs) - attempt.sent().timeNs()
              <= RESULT_TIMEOUT.toNanos(),
          () -> "no result within " + RESULT_TIMEOUT.toSeconds() + " s for " + attempt);
    }
    List<Event.Healed> healings = index.findEvents(Event.Healed.class);
    index.getInstruments().forEach(instrument -> checkTrading(instrument, healings));
    checkSettling(healings);
    healings.forEach(healed -> checkPendingRequests(healed, endNs));
  }

  /** A later fault excuses a request until the next healing. */
  private void checkPendingRequests(Event.Healed healed, long endNs) {
    long deadlineNs = healed.timeNs() + RESUME_TIMEOUT.toNanos();
    if (deadlineNs > endNs
        || index.findEvents(Event.FaultInjected.class).stream()
            .anyMatch(fault -> fault.timeNs() > healed.timeNs() && fault.timeNs() < deadlineNs)) {
      return;
    }
    for (RequestHistory history : index.getRequests()) {
      findings.checkThat(
          Promise.PROGRESS,
          history.getDecision().timeNs() <= deadlineNs
              || !isRetriedThroughout(history, healed.timeNs(), deadlineNs),
          () ->
              "no final result within %d s of %s for %s"
                  .formatted(RESUME_TIMEOUT.toSeconds(), healed, history));
    }
  }

  private static boolean isRetriedThroughout(RequestHistory history, long startNs, long endNs) {
    long coveredNs = startNs;
    for (Attempt attempt : history.getAttempts()) {
      if (attempt.sent().timeNs() - coveredNs > MAX_RETRY_GAP.toNanos()) {
        break;
      }
      coveredNs = Math.max(coveredNs, attempt.getAnsweredNs());
    }
    return coveredNs >= endNs;
  }

  /** Only new orders count, because cancels pass even while a shard is busy. */
  private void checkTrading(Instrument instrument, List<Event.Healed> healings) {
    RunningMaximum decidedStartNs = new RunningMaximum();
    index.getRequests(instrument.symbol()).stream()
        .filter(history -> history.isKeyOwner() && history.getRequest().action() == Action.NEW)
        .sorted(Comparator.comparingLong(history -> history.getDecision().timeNs()))
        .forEachOrdered(
            history ->
                decidedStartNs.addValue(history.getDecision().timeNs(), history.getStartNs()));
    for (Event.Healed healed : healings) {
      checkResumed(healed, decidedStartNs, healed.timeNs(), "trading of " + instrument.symbol());
    }
  }

  private void checkSettling(List<Event.Healed> healings) {
    RunningMaximum settledEpoch = new RunningMaximum();
    index
        .findEvents(Event.EpochSettled.class)
        .forEach(notice -> settledEpoch.addValue(notice.timeNs(), notice.epoch()));
    for (Event.Healed healed : healings) {
      checkResumed(healed, settledEpoch, settledEpoch.getMaximumAt(healed.timeNs()), "settlement");
    }
  }

  private void checkResumed(
      Event.Healed healed, RunningMaximum progress, long baseline, String activity) {
    findings.checkThat(
        Promise.PROGRESS,
        progress.getMaximumAt(healed.timeNs() + RESUME_TIMEOUT.toNanos()) > baseline,
        () ->
            activity + " did not resume within " + RESUME_TIMEOUT.toSeconds() + " s of " + healed);
  }
}
