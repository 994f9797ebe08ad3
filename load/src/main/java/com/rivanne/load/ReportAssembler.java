package com.rivanne.load;

import com.rivanne.load.traffic.TrafficPlan;
import com.rivanne.load.verification.FillSequenceCheck;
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

  LoadReport createReport(List<WorkerContext> workers) {
    workers.forEach(worker -> violations.addAll(worker.violations().getMessages()));
    if (areAnswersComplete) {
      finishChecks(workers);
    }
    List<PhaseReport> phases =
        IntStream.range(0, plan.getPhases().size())
            .mapToObj(phaseIndex -> createPhaseReport(workers, phaseIndex))
            .toList();
    return new LoadReport(
        phases.get(plan.getBurstIndex()),
        violations.isEmpty(),
        violations.stream().distinct().toList(),
        isScheduleCompleted,
        seed,
        workers.stream().mapToLong(worker -> worker.tracker().getRestingCount()).sum(),
        workers.stream().mapToLong(worker -> worker.tracker().getPeakTrackedCount()).sum(),
        phases.subList(1, phases.size()));
  }

  private void finishChecks(List<WorkerContext> workers) {
    FillSequenceCheck fillSequences = new FillSequenceCheck(plan.getReferenceData());
    Violations netViolations = new Violations();
    Violations sequenceViolations = new Violations();
    for (WorkerContext worker : workers) {

      fillSequences.mergeFrom(worker.verifier().finishChecks(netViolations));
    }
    fillSequences.reportViolations(sequenceViolations);
    violations.addAll(sequenceViolations.getMessages());
    violations.addAll(netViolations.getMessages());
  }

  private PhaseReport createPhaseReport(List<WorkerContext> workers, int phaseIndex) {
    PhaseStatistics total = new PhaseStatistics(plan.getReferenceData().getShardCount());
    workers.forEach(worker -> total.mergeFrom(worker.measurements().getPhase(phaseIndex)));
    return total.createReport(plan.getPhases().get(phaseIndex));
  }
}
