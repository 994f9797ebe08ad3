package com.rivanne.matching;

import com.rivanne.replicationtestkit.FollowerReplica;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/** A follower without a log, which supplies the workers that the history needs. */
final class StubReplica extends FollowerReplica {
  private final Host host;
  private final Executor writer;
  private final Map<String, Integer> taskCountsByWorkerName = new HashMap<>();
  private boolean resumeRequested;

  StubReplica(Host host, int groupId) {
    super(groupId);
    this.host = host;
    this.writer = host.createWorker("writer", WorkerKind.BACKGROUND);
  }

  int getTaskCount(String workerName) {
    return taskCountsByWorkerName.getOrDefault(workerName, 0);
  }

  boolean takeResumeRequest() {
    boolean requested = resumeRequested;
    resumeRequested = false;
    return requested;
  }

  @Override
  public long getTerm() {
    return 1;
  }

  @Override
  public void resumeApply() {
    resumeRequested = true;
  }

  @Override
  public Executor getWriter() {
    return writer;
  }

  @Override
  public Executor createWorker(String name, WorkerKind kind) {
    Executor worker = host.createWorker(name, kind);
    return task -> {
      taskCountsByWorkerName.merge(name, 1, Integer::sum);
      worker.execute(task);
    };
  }
}
