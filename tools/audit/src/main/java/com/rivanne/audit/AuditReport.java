package com.rivanne.audit;

import java.util.List;

/**
 * The outcome of an audit.
 *
 * @param firstEpoch the first epoch covered; earlier ones are archived
 * @param settledEpoch the last epoch covered
 * @param settledFillCount fills from which epochs were recomputed
 * @param settledBustCount reversals of such fills in those epochs
 * @param unsettledFillCount later fills, which were checked only for gaps
 * @param rowCount ledger rows that were compared
 * @param replicaCount replicas that were read in full
 * @param findings the first findings of each kind, differences first
 */
public record AuditReport(
    long firstEpoch,
    long settledEpoch,
    long settledFillCount,
    long settledBustCount,
    long unsettledFillCount,
    long rowCount,
    int replicaCount,
    long differenceCount,
    long uncheckedCount,
    List<Finding> findings) {
  public boolean isPassed() {
    return findings.isEmpty();
  }
}
