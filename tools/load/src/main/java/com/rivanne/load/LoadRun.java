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
    return start(loops, JoinedProcesses.NONE, observer);
  }

  /**
   * Also gives each loop of the {@code others} a share, and merges their results into the report.
   */
  public CompletableFuture<LoadReport> start(
      List<EventLoop> loops, JoinedProcesses others, RunObserver observer) {
    return fetchPlan(loops.getFirst())
        .thenComposeAsync(
            plan -> coordinateRun(plan, loops, others.getProcesses(), observer), loops.getFirst());
  }

  /** Starts this process's share of a run that another process coordinates. */
  CompletableFuture<WorkerGroup> startWorkers(
      List<WorkerAssignment> assignments, List<EventLoop> loops, RunObserver observer) {
    return fetchPlan(loops.getFirst())
        .thenApply(plan -> new LocalWorkers(this, plan, assignments, loops, observer));
  }

  private CompletableFuture<TrafficPlan> fetchPlan(EventLoop loop) {
    LogonProbe probe = new LogonProbe();
    loop.execute(() -> connectProbe(probe, loop));
    return probe.logon.thenApplyAsync(this::createPlan, loop);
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

  private CompletableFuture<LoadReport> coordinateRun(
      TrafficPlan plan, List<EventLoop> loops, List<RemoteWorkers> others, RunObserver observer) {
    List<Integer> loopCounts = new ArrayList<>(List.of(loops.size()));
    others.forEach(process -> loopCounts.add(process.getLoopCount()));
    List<List<WorkerAssignment>> assignments = assignWorkers(plan, loopCounts);
    List<WorkerGroup> groups = new ArrayList<>();
    groups.add(new LocalWorkers(this, plan, assignments.getFirst(), loops, observer));
    for (RemoteWorkers process : others.subList(0, assignments.size() - 1)) {
      process.sendMessage(
          new ControlMessage.Start(workload, options, assignments.get(groups.size())));
      groups.add(process);
    }
    return new RunCoordinator(loops.getFirst(), groups, plan, options, observer).start();
  }

  /**
   * Deals the workers to the processes in turn, so that the busiest firms are on different hosts.
   * With fewer connections than processes, the last processes are omitted.
   */
  private List<List<WorkerAssignment>> assignWorkers(TrafficPlan plan, List<Integer> loopCounts) {
    SplittableRandom random = new SplittableRandom(options.seed()).split();
    List<List<WorkerAssignment>> assignments = new ArrayList<>();
    loopCounts.forEach(_ -> assignments.add(new ArrayList<>()));
    int totalLoopCount = loopCounts.stream().mapToInt(Integer::intValue).sum();
    int processIndex = -1;
    for (List<FirmSet> firms : plan.assignFirms(options.connectionCount(), totalLoopCount)) {
      do {
        processIndex = (processIndex + 1) % loopCounts.size();
      } while (assignments.get(processIndex).size() == loopCounts.get(processIndex));
      assignments.get(processIndex).add(WorkerAssignment.of(random.nextLong(), firms));
    }
    assignments.removeIf(List::isEmpty);
    return assignments;
  }

  private TrafficPlan createPlan(LogonAccepted logon) {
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
        new SplittableRandom(options.seed()));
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
