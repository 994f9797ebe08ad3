package com.rivanne.load;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The workers of one process. Calls from one thread take effect in order. */
interface WorkerGroup {
  void runCommand(ControlMessage.Command command);

  CompletableFuture<List<WorkerStatus>> takeStatuses();

  /** Closes the connections to the gateways, and returns the workers' merged result. */
  CompletableFuture<WorkerResult> finishRun();
}
