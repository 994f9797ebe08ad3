package com.rivanne.audit;

import com.rivanne.audit.Finding.Kind;
import com.rivanne.operator.ReadFailures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Collects the counts and findings of a running audit in bounded memory. Thread-safe. */
final class AuditResults {
  private static final int MAX_FINDINGS_PER_KIND = 50;

  private final List<Finding> findings = new ArrayList<>();
  private final long[] countByKind = new long[Kind.values().length];
  private long firstEpoch = 1;
  private long settledEpoch;
  private long settledFillCount;
  private long settledBustCount;
  private long settledTransferCount;
  private long unsettledFillCount;
  private long rowCount;
  private int replicaCount;

  void addDifference(String description) {
    addFinding(Kind.DIFFERENCE, description);
  }

  /** Turns a failure of {@code check} to read from the cluster into a finding. */
  CompletableFuture<Void> reportIfUnreadable(String checkName, CompletableFuture<Void> check) {
    return check.exceptionally(
        ReadFailures.handleWith(cause -> addFinding(Kind.UNCHECKED, checkName + ": " + cause)));
  }

  synchronized void setEpochs(long firstAuditedEpoch, long lastAuditedEpoch) {
    firstEpoch = firstAuditedEpoch;
    settledEpoch = lastAuditedEpoch;
  }

  synchronized void countEpoch(long epochFillCount, long epochRowCount) {
    settledFillCount += epochFillCount;
    rowCount += epochRowCount;
  }

  /** {@link #countEpoch} counts the bust as a fill too. */
  synchronized void countSettledBust() {
    settledBustCount++;
  }

  /** {@link #countEpoch} counts a split's transfer as a fill too. */
  synchronized void countSettledTransfer() {
    settledTransferCount++;
  }

  synchronized void countUnsettledFills(long fillCount) {
    unsettledFillCount += fillCount;
  }

  synchronized void countReplica() {
    replicaCount++;
  }

  synchronized AuditReport createReport() {
    return new AuditReport(
        firstEpoch,
        settledEpoch,
        settledFillCount - settledBustCount - settledTransferCount,
        settledBustCount,
        unsettledFillCount,
        rowCount,
        replicaCount,
        countByKind[Kind.DIFFERENCE.ordinal()],
        countByKind[Kind.UNCHECKED.ordinal()],
        findings.stream().sorted(Comparator.comparing(Finding::kind)).toList());
  }

  private synchronized void addFinding(Kind kind, String description) {
    if (countByKind[kind.ordinal()]++ < MAX_FINDINGS_PER_KIND) {
      findings.add(new Finding(kind, description));
    }
  }
}
