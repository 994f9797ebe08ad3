package com.rivanne.load;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.rivanne.load.workload.Workload;
import java.util.List;

/** What the coordinator of a run and a process that joined it tell each other. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface ControlMessage {
  /** A step of the run, which has no reply. */
  sealed interface Command extends ControlMessage {}

  /** The first message of a joining process. */
  record Join(int loopCount) implements ControlMessage {}

  /** Gives a process its share of the run. */
  record Start(Workload workload, LoadOptions options, List<WorkerAssignment> assignments)
      implements ControlMessage {}

  record SetFirstEpoch(long epoch) implements Command {}

  record SetLastEpoch(long epoch) implements Command {}

  record BooksFilled() implements Command {}

  record AuctionsEnding() implements Command {}

  record StartPhases(int startIndex, int endIndex, int maxPendingPerWorker) implements Command {}

  record StopPhases() implements Command {}

  record StatusRequest() implements ControlMessage {}

  record StatusReply(List<WorkerStatus> statuses) implements ControlMessage {}

  record FinishRequest() implements ControlMessage {}

  record FinishReply(WorkerResult result) implements ControlMessage {}
}
