package com.rivanne.replication.host;

import com.rivanne.replication.loop.LoopContext;
import com.rivanne.storage.wal.WriteAheadLog;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.WorkerKind;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Paces the verification of a node's write-ahead log, whose damage would cost it at its next start.
 */
final class LogScrubber {
  private static final long STEP_BYTES = 1 << 20;
  private static final long PASS_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final WriteAheadLog log;
  private final NodeReplicas replicas;
  private final Executor worker;
  private final ScrubPacer pacer;
  private final long minStepDelayNs;

  LogScrubber(LoopContext context, WriteAheadLog log, NodeReplicas replicas) {
    this.log = log;
    this.replicas = replicas;
    loop = context.loop();
    worker = context.host().createWorker("log-scrubber", WorkerKind.BACKGROUND);
    pacer = new ScrubPacer(loop.getTimeNs());
    minStepDelayNs = ScrubPacer.getMinStepDelayNs(context.host());
  }

  void startScrubbing() {
    loop.schedule(PASS_DELAY_NS, this::startStep);
  }

  private void startStep() {
    long logBytes = replicas.getLoads().stream().mapToLong(ReplicaLoad::appendedBytes).sum();
    if (!pacer.admitStep(loop.getTimeNs(), logBytes)) {
      loop.schedule(minStepDelayNs, this::startStep);
      return;
    }
    worker.execute(
        () -> {
          long delayNs = log.scrubNextBatches(STEP_BYTES) ? PASS_DELAY_NS : minStepDelayNs;
          loop.execute(() -> loop.schedule(delayNs, this::startStep));
        });
  }
}
