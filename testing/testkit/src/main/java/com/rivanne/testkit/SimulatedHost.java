package com.rivanne.testkit;

import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.Acceptor;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One simulated process, from its start until it is killed. A restart is a new instance. */
public final class SimulatedHost implements Host {
  private static final long WALL_TIME_ORIGIN_US = 1_800_000_000_000_000L;
  private static final long MAX_WALL_CLOCK_SKEW_NS = 4_999_999_937L;
  private static final long MAX_CLOCK_OFFSET_NS = Duration.ofDays(100).toNanos();
  private static final Duration THROTTLED_PERIOD = Duration.ofMillis(100);
  private static final Duration THROTTLED_PAUSE = Duration.ofMillis(90);

  private final Simulator simulator;
  private final int hostId;
  private final int nodeId;
  private final RandomGenerator random;
  private final long processId;
  private long liveHeapBytes;
  private long maxHeapBytes = Long.MAX_VALUE;
  private final List<SimulatedEventLoop> loops = new ArrayList<>();
  private final Map<Endpoint.Service, Listener> serviceListeners = new HashMap<>();
  private final List<Listener> clientListeners = new ArrayList<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final Set<WorkerKind> stalledWorkerKinds = EnumSet.noneOf(WorkerKind.class);
  private final List<Runnable> suspendedThreads = new ArrayList<>();
  private @Nullable Consumer<Throwable> failureHandler;
  private @Nullable SimulatedEventLoop runningLoop;
  private @Nullable MemoryDisk disk;
  private long clockOffsetNs;
  private long wallClockErrorNs;
  private long syncDelayNs;
  private boolean alive = true;
  private boolean powered = true;
  private boolean paused;

  SimulatedHost(Simulator simulator, int hostId, int nodeId, int loopCount) {
    this.simulator = simulator;
    this.hostId = hostId;
    this.nodeId = nodeId;
    random = simulator.createRandom();
    processId = random.nextInt(1, Integer.MAX_VALUE);
    clockOffsetNs = random.nextLong(MAX_CLOCK_OFFSET_NS);
    for (int index = 0; index < loopCount; index++) {
      loops.add(new SimulatedEventLoop(simulator, this));
    }
  }

  /** Returns the ID by which {@link SimulatedNetwork} names this host. */
  public int getHostId() {
    return hostId;
  }

  @Override
  public List<EventLoop> getEventLoops() {
    return List.copyOf(loops);
  }

  public EventLoop getEventLoop(int loopIndex) {
    return loops.get(loopIndex);
  }

  @Override
  public void listen(int loopIndex, int serviceId, Acceptor acceptor) {
    serviceListeners.put(
        new Endpoint.Service(nodeId, loopIndex, serviceId),
        new Listener(loops.get(loopIndex), acceptor));
  }

  @Override
  public void listenForClients(int loopIndex, Acceptor acceptor) {
    clientListeners.add(new Listener(loops.get(loopIndex), acceptor));
  }

  @Override
  public Executor createWorker(String name, WorkerKind kind) {
    return new SimulatedWorker(simulator, this, kind, () -> name.equals("wal") ? syncDelayNs : 0);
  }

  @Override
  public long getMaxHeapBytes() {
    return maxHeapBytes;
  }

  @Override
  public boolean exceedsLiveHeap(long limitBytes) {
    return liveHeapBytes > limitBytes;
  }

  /** Sets what the JVM would measure, which is 0 at first. */
  public void setLiveHeapBytes(long liveHeapBytes) {
    this.liveHeapBytes = liveHeapBytes;
  }

  public void setMaxHeapBytes(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  @Override
  public boolean isOversubscribed() {
    return simulator.isOversubscribed();
  }

  @Override
  public long getProcessId() {
    return processId;
  }

  /**
   * Passes an exception that escapes a task to {@code handler}, after killing this host. Without a
   * handler, the exception fails the run.
   */
  public void setFailureHandler(Consumer<Throwable> handler) {
    failureHandler = handler;
  }

  /** Lets this process's workers block while a write to {@code disk} lacks space. */
  public void attachDisk(MemoryDisk disk) {
    this.disk = disk;
    disk.setSpaceRetryDelay(SuspendableTask::suspendCurrentTask);
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Ends the process like SIGKILL. Peers get a prefix of the frames in transit, then a close. */
  public void killProcess() {
    alive = false;
    getConnections().forEach(SimulatedConnection::onProcessExit);
  }

  /** Ends the process without closing its connections. The host is silent until it restarts. */
  public void cutPower() {
    powered = false;
    killProcess();
  }

  /** Freezes every thread like SIGSTOP. The clock keeps running and the sockets stay open. */
  public void pauseProcess() {
    paused = true;
  }

  public void resumeProcess() {
    paused = false;
    wakeSuspendedThreads();
  }

  /** Stops one event loop, as a long task would, until the returned task runs. */
  public Runnable stallLoop(int loopIndex) {
    loops.get(loopIndex).addStallCount(1);
    return () -> {
      loops.get(loopIndex).addStallCount(-1);
      wakeSuspendedThreads();
    };
  }

  /** Moves the clock forward, as after a suspended virtual machine. Overdue timers fire at once. */
  public void advanceClock(Duration jump) {
    if (jump.isNegative()) {
      throw new IllegalArgumentException("jump " + jump + " is negative; the clock is monotonic");
    }
    clockOffsetNs += jump.toNanos();
    loops.forEach(SimulatedEventLoop::onClockJump);
  }

  /** Makes the wall clock wrong by {@code error}, and leaves the monotonic clock as it is. */
  public void setWallClockError(Duration error) {
    wallClockErrorNs = error.toNanos();
  }

  /** Stops the workers of {@code kinds}, or of every kind if none is given, like a hung disk. */
  public void stallWorkers(WorkerKind... kinds) {
    stalledWorkerKinds.addAll(List.of(kinds.length == 0 ? WorkerKind.values() : kinds));
  }

  /** Adds {@code delay} to each write of the write-ahead log. */
  public void setSyncDelay(Duration delay) {
    syncDelayNs = delay.toNanos();
  }

  /** Pauses the process for 90 ms of each 100, until the returned task runs. */
  public Runnable throttleCpu() {
    var isThrottled = new AtomicBoolean(true);
    startThrottledPeriod(isThrottled);
    return () -> isThrottled.set(false);
  }

  private void startThrottledPeriod(AtomicBoolean isThrottled) {
    if (isThrottled.get()) {
      pauseProcess();
      simulator.schedule(THROTTLED_PAUSE.toNanos(), this::resumeProcess);
      simulator.schedule(THROTTLED_PERIOD.toNanos(), () -> startThrottledPeriod(isThrottled));
    }
  }

  public void resumeWorkers() {
    stalledWorkerKinds.clear();
    wakeSuspendedThreads();
  }

  int getNodeId() {
    return nodeId;
  }

  /** Hosts disagree by up to {@link #MAX_WALL_CLOCK_SKEW_NS}, and a jump can set one back. */
  long getWallTimeUs() {
    long skewNs = clockOffsetNs % MAX_WALL_CLOCK_SKEW_NS + wallClockErrorNs;
    return WALL_TIME_ORIGIN_US + TimeUnit.NANOSECONDS.toMicros(simulator.getTimeNs() + skewNs);
  }

  long getTimeNs() {
    return simulator.getTimeNs() + clockOffsetNs;
  }

  void setRunningLoop(@Nullable SimulatedEventLoop loop) {
    runningLoop = loop;
  }

  /** Fails if another loop uses an object of {@code owner}, which would be a data race. */
  void checkLoopOwner(SimulatedEventLoop owner) {
    if (runningLoop != null && !runningLoop.equals(owner)) {
      throw new IllegalStateException(
          "loop %d uses an object of loop %d"
              .formatted(loops.indexOf(runningLoop), loops.indexOf(owner)));
    }
  }

  boolean canBlockOnDisk() {
    return alive && disk != null && disk.isCapacityLimited();
  }

  boolean isPowered() {
    return powered;
  }

  boolean isStalled(WorkerKind kind) {
    return paused || stalledWorkerKinds.contains(kind);
  }

  /** Runs {@code continuation} when a pause or stall ends. It must check its condition again. */
  void suspendThread(Runnable continuation) {
    suspendedThreads.add(continuation);
  }

  /** Runs {@code task} as a part of this process, unless the process has ended. */
  void runTask(Runnable task) {
    if (!alive) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException failure) {
      killProcess();
      if (failureHandler == null) {
        throw new AssertionError(
            "host %d failed at %d ns with seed %d: %s"
                .formatted(hostId, simulator.getTimeNs(), simulator.getSeed(), failure),
            failure);
      }
      failureHandler.accept(failure);
    }
  }

  @Nullable Listener findListener(Endpoint endpoint) {
    if (endpoint instanceof Endpoint.Service service) {
      return serviceListeners.get(service);
    }
    return clientListeners.isEmpty()
        ? null
        : clientListeners.get(random.nextInt(clientListeners.size()));
  }

  List<SimulatedConnection> getConnections() {
    return List.copyOf(connections);
  }

  void addConnection(SimulatedConnection connection) {
    connections.add(connection);
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  private void wakeSuspendedThreads() {
    for (Runnable continuation : suspendedThreads) {
      simulator.schedule(random.nextLong(SimulatedEventLoop.MAX_WAKEUP_DELAY_NS), continuation);
    }
    suspendedThreads.clear();
  }

  record Listener(SimulatedEventLoop loop, Acceptor acceptor) {}
}
