package com.rivanne.load;

import com.rivanne.load.verification.FillSequenceCheck;
import com.rivanne.load.verification.Violations;
import java.util.List;
import java.util.stream.Stream;

/**
 * The final measurements and digests of one or more workers.
 *
 * @param netViolations valid only if all fills and nets had arrived
 */
record WorkerResult(
    List<String> violations,
    List<String> netViolations,
    FillSequenceCheck fillSequences,
    List<PhaseStatistics> phases,
    long restingCount,
    long peakTrackedCount,
    List<AuctionTracker.Result> auctions) {
  static WorkerResult of(WorkerContext worker) {
    Violations netViolations = new Violations();
    FillSequenceCheck fillSequences = worker.verifier().finishChecks(netViolations);
    return new WorkerResult(
        worker.violations().getMessages(),
        netViolations.getMessages(),
        fillSequences,
        worker.measurements().collectPhases(),
        worker.tracker().getRestingCount(),
        worker.tracker().getPeakTrackedCount(),
        Stream.ofNullable(worker.auction()).map(AuctionTracker::createResult).toList());
  }

  /** Returns the sum of both results, which takes over this one's histograms and digests. */
  WorkerResult mergeWith(WorkerResult other) {
    fillSequences.mergeFrom(other.fillSequences);
    for (int phaseIndex = 0; phaseIndex < phases.size(); phaseIndex++) {
      phases.get(phaseIndex).mergeFrom(other.phases.get(phaseIndex));
    }
    return new WorkerResult(
        mergeMessages(violations, other.violations),
        mergeMessages(netViolations, other.netViolations),
        fillSequences,
        phases,
        restingCount + other.restingCount,
        peakTrackedCount + other.peakTrackedCount,
        Stream.concat(auctions.stream(), other.auctions.stream()).toList());
  }

  private static List<String> mergeMessages(List<String> first, List<String> second) {
    Violations merged = new Violations();
    Stream.concat(first.stream(), second.stream()).distinct().forEach(merged::addViolation);
    return merged.getMessages();
  }
}
