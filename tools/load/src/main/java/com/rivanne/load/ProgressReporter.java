package com.rivanne.load;

import com.rivanne.protocol.Reason;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Sums the workers' statuses into one {@link LoadProgress} a second. Not thread-safe. */
final class ProgressReporter {
  private final Consumer<LoadProgress> listener;
  private final long runStartNs;
  private long intervalStartNs;
  private long reportedElapsedS;
  private LatencyHistogram ackLatency = new LatencyHistogram();
  private long lagEpochs;
  private final Set<Reason> retryReasons = EnumSet.noneOf(Reason.class);

  ProgressReporter(Consumer<LoadProgress> listener, long runStartNs) {
    this.listener = listener;
    this.runStartNs = runStartNs;
    this.intervalStartNs = runStartNs;
  }

  void addStatuses(List<WorkerStatus> statuses, String activity, long nowNs) {
    for (WorkerStatus status : statuses) {
      ackLatency.mergeFrom(status.interval().ackLatency());
      retryReasons.addAll(status.interval().retryReasons());
      lagEpochs = Math.max(lagEpochs, status.interval().lagEpochs());
    }
    long elapsedS = TimeUnit.NANOSECONDS.toSeconds(nowNs - runStartNs);
    if (elapsedS == reportedElapsedS) {
      return;
    }
    listener.accept(
        new LoadProgress(
            elapsedS,
            activity,
            Math.round(ackLatency.getCount() * 1e9 / (nowNs - intervalStartNs)),
            ackLatency.getPercentileMs(50),
            ackLatency.getPercentileMs(99),
            lagEpochs,
            statuses.stream().mapToLong(WorkerStatus::pendingCount).sum(),
            statuses.stream().mapToLong(status -> status.interval().retriedCount()).sum(),
            List.copyOf(retryReasons)));
    retryReasons.clear();
    reportedElapsedS = elapsedS;
    intervalStartNs = nowNs;
    ackLatency = new LatencyHistogram();
    lagEpochs = 0;
  }
}
