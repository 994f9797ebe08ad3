package com.rivanne.load;

import com.rivanne.client.ClientSession;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.load.traffic.TrafficPlan;
import com.rivanne.load.workload.Workload;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Sends a workload to a cluster, measures the answers and verifies them. Never blocks. */
public record LoadRun(ClusterAccess cluster, Workload workload, LoadOptions options) {

  /**
   * Starts the run on {@code loops}, which must share one clock. Callable from any thread.
   *
   * @return the report, or a {@link LoadException} if the phases could not start
   */
  public CompletableFuture<LoadReport> start(List<EventLoop> loops, RunObserver observer) {
    EventLoop firstLoop = loops.getFirst();
    LogonProbe probe = new LogonProbe();
    firstLoop.execute(() -> connectProbe(probe, firstLoop));
    return probe.logon.thenComposeAsync(logon -> startWorkers(logon, loops, observer), firstLoop);
  }

  /** Logs on once to learn the venue's firms and instruments. */
  private void connectProbe(LogonProbe probe, EventLoop loop) {
    ClientSession session = cluster.openSession(new SessionGroup(loop), probe);
    EventLoop.Timer timer = loop.schedule(options.timeout().toNanos(), probe::onTimeout);
    var _ =
        probe.logon.whenCompleteAsync(
            (_, _) -> {
              timer.cancel();
              session.close();
            },
            loop);
  }

  private CompletableFuture<LoadReport> startWorkers(
      LogonAccepted logon, List<EventLoop> loops, RunObserver observer) {
    SplittableRandom random = new SplittableRandom(options.seed());
    TrafficPlan plan = createPlan(logon, random);
    List<LoadWorker> workers = new ArrayList<>();
    for (List<FirmSet> firms : plan.assignFirms(options.connectionCount(), loops.size())) {
      EventLoop loop = loops.get(workers.size());
      LoadWorker worker =
          new LoadWorker(loop, plan, firms, options.sendInterval().toNanos(), random.split());
      workers.add(worker);
      loop.execute(() -> worker.openConnections(cluster));
    }
    return new RunCoordinator(workers, plan, options, observer).start();
  }

  private TrafficPlan createPlan(LogonAccepted logon, SplittableRandom random) {
    ReferenceData venue = logon.referenceData();
    int firmCount = logon.permittedFirms().getFirmCount() - options.reservedCount();
    int instrumentCount = venue.getInstruments().size() - options.reservedCount();
    if (Math.min(firmCount, instrumentCount) < 1) {
      throw new LoadException(
          "reserving " + options.reservedCount() + " leaves no firm or no instrument");
    }
    return new TrafficPlan(
        workload,
        FirmSet.of(logon.permittedFirms().streamFirms().limit(firmCount).toArray()),
        new ReferenceData(
            venue.getShardCount(), venue.getInstruments().subList(0, instrumentCount)),
        random);
  }

  private static final class LogonProbe implements SessionListener {
    final CompletableFuture<LogonAccepted> logon = new CompletableFuture<>();
    private String lastDisconnectReason = "no answer";

    @Override
    public void onLogon(LogonAccepted accepted) {
      logon.complete(accepted);
    }

    @Override
    public void onDisconnect(String reason) {
      lastDisconnectReason = reason;
    }

    @Override
    public void onFailure(SessionError error) {
      logon.completeExceptionally(new LoadException("logon refused: " + error.message()));
    }

    void onTimeout() {
      logon.completeExceptionally(
          new LoadException("no gateway is reachable: " + lastDisconnectReason));
    }
  }
}
