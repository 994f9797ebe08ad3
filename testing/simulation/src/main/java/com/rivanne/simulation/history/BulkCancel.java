package com.rivanne.simulation.history;

import com.rivanne.protocol.CancelCause;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** All attempts of a mass cancel on one shard, or of a kill switch. */
public final class BulkCancel {
  private final String description;
  private final CancelCause cause;
  private final Predicate<Report> scope;
  private final long startTimeNs;
  private final Set<Long> reportedCounts = new TreeSet<>();
  private long endTimeNs = Long.MAX_VALUE;

  BulkCancel(String description, CancelCause cause, Predicate<Report> scope, long startTimeNs) {
    this.description = description;
    this.cause = cause;
    this.scope = scope;
    this.startTimeNs = startTimeNs;
  }

  public void addCompletion(long timeNs, long cancelledCount) {
    endTimeNs = Math.min(endTimeNs, timeNs);
    reportedCounts.add(cancelledCount);
  }

  public CancelCause getCause() {
    return cause;
  }

  public boolean coversOrder(Report report) {
    return scope.test(report);
  }

  public long getStartTimeNs() {
    return startTimeNs;
  }

  /** Returns when the first attempt succeeded, or {@code Long.MAX_VALUE}. */
  public long getEndTimeNs() {
    return endTimeNs;
  }

  public Set<Long> getReportedCounts() {
    return reportedCounts;
  }

  @Override
  public String toString() {
    return "%s from %s to %s ns, with counts %s"
        .formatted(description, startTimeNs, endTimeNs, reportedCounts);
  }
}
