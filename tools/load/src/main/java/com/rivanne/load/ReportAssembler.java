package com.rivanne.load;

import com.rivanne.load.traffic.TrafficPlan;
import com.rivanne.load.verification.UncrossCheck;
import com.rivanne.load.verification.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Merges the final state of the workers into a {@link LoadReport}. Not thread-safe. */
final class ReportAssembler {
  private final TrafficPlan plan;
  private final long seed;
  private final List<String> violations = new ArrayList<>();
  private boolean isScheduleCompleted = true;
  private boolean areAnswersComplete = true;
  private long auctionAckDelayNs;

  ReportAssembler(TrafficPlan plan, long seed) {
    this.plan = plan;
    this.seed = seed;
  }

  /** Skips the digest checks, which would misreport fills and nets that are still in transit. */
  void markAnswersIncomplete(String reason) {
    areAnswersComplete = false;
    violations.add(reason);
  }

  void markScheduleIncomplete() {
    isScheduleCompleted = false;
  }

  void setAuctionAckDelay(long delayNs) {
    auctionAckDelayNs = delayNs;
  }

  LoadReport createReport(List<WorkerResult> results) {
    WorkerResult total = results.stream().reduce(WorkerResult::mergeWith).orElseThrow();
    violations.addAll(total.violations());
    if (areAnswersComplete) {
      Violations sequenceViolations = new Violations();
      total.fillSequences().reportViolations(plan.getReferenceData(), sequenceViolations);
      violations.addAll(sequenceViolations.getMessages());
      violations.addAll(total.netViolations());
    }
    List<PhaseReport> phases =
        IntStream.range(0, plan.getPhases().size())
            .mapToObj(
                index ->
                    total
                        .phases()
                        .get(index)
                        .createReport(plan.getPhases().get(index), plan.getHotShard()))
            .toList();
    AuctionReport auction =
        plan.hasOpeningAuction() ? checkAuction(phases.getFirst(), total.auctions()) : null;
    return new LoadReport(
        phases.get(plan.getBurstIndex()),
        auction,
        violations.isEmpty(),
        violations.stream().distinct().toList(),
        isScheduleCompleted,
        seed,
        total.restingCount(),
        total.peakTrackedCount(),
        phases.subList(1, phases.size()));
  }

  private AuctionReport checkAuction(PhaseReport filling, List<AuctionTracker.Result> results) {
    if (filling.rejectedCount() > 0) {
      violations.add(filling.rejectedCount() + " orders of the opening auction were rejected");
    } else if (areAnswersComplete) {
      Violations uncrossViolations = new Violations();
      UncrossCheck.reportViolations(
          results.stream().map(AuctionTracker.Result::outcomes).toList(),
          plan.getReferenceData(),
          uncrossViolations);
      violations.addAll(uncrossViolations.getMessages());
    }
    return AuctionReport.of(filling.requestCount(), auctionAckDelayNs, results);
  }
}
