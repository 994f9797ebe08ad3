package com.rivanne.testkit;

import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** An event loop that wakes after a random delay. An iteration takes no virtual time. */
final class SimulatedEventLoop implements EventLoop {
  static final long MAX_WAKEUP_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(50);

  private static final long NEVER = Long.MAX_VALUE;

  private final Simulator simulator;
  private final SimulatedHost host;
  private final RandomGenerator random;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<SimulatedConnection> unflushedConnections = new ArrayDeque<>();
  private final Queue<ScheduledTask> timers =
      new PriorityQueue<>(
          Comparator.<ScheduledTask>comparingLong(timer -> timer.dueNs)
              .thenComparingLong(timer -> timer.sequence));
  private long timerCount;
  // The host's time at which the simulator next wakes this loop for a timer.
  private long alarmNs = NEVER;
  private boolean awake;
  private int stallCount;

  SimulatedEventLoop(Simulator simulator, SimulatedHost host) {
    this.simulator = simulator;
    this.host = host;
    random = simulator.createRandom();
  }

  @Override
  public long getTimeNs() {
    return host.getTimeNs();
  }

  @Override
  public long getWallTimeUs() {
    return host.getWallTimeUs();
  }

  @Override
  public RandomGenerator getSecureRandom() {
    return getRandom();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wakeUp();
  }

  @Override
  public void defer(Runnable task) {
    host.checkLoopOwner(this);
    deferredTasks.add(task);
    wakeUp();
  }

  @Override
  public Timer schedule(long delayNs, Runnable task) {
    return addTimer(new ScheduledTask(delayNs, false, task));
  }

  @Override
  public Timer scheduleRepeating(long delayNs, Runnable task) {
    return addTimer(new ScheduledTask(delayNs, true, task));
  }

  @Override
  public Connection connect(Endpoint endpoint, ConnectionHandler handler) {
    return SimulatedConnection.dial(simulator, this, endpoint, handler);
  }

  SimulatedHost getHost() {
    return host;
  }

  void requestFlush(SimulatedConnection connection) {
    unflushedConnections.add(connection);
    wakeUp();
  }

  private Timer addTimer(ScheduledTask timer) {
    long nowNs = getTimeNs();
    timer.dueNs = nowNs + Math.clamp(timer.delayNs, 1, NEVER - nowNs);
    timer.sequence = timerCount++;
    timers.add(timer);
    setAlarm();
    return timer;
  }

  void addStallCount(int change) {
    stallCount += change;
  }

  void onClockJump() {
    alarmNs = NEVER;
    wakeUp();
  }

  private void setAlarm() {
    while (!timers.isEmpty() && timers.element().cancelled) {
      timers.remove();
    }
    if (awake || timers.isEmpty() || timers.element().dueNs >= alarmNs) {
      return;
    }
    alarmNs = timers.element().dueNs;
    simulator.schedule(
        alarmNs - getTimeNs(),
        () -> {
          if (getTimeNs() >= alarmNs) {
            alarmNs = NEVER;
            wakeUp();
          }
        });
  }

  private void wakeUp() {
    if (!awake && host.isAlive()) {
      awake = true;
      simulator.schedule(random.nextLong(1, MAX_WAKEUP_DELAY_NS), this::runIteration);
    }
  }

  private void runIteration() {
    if (host.isPaused() || stallCount > 0) {
      host.suspendThread(this::runIteration);
      return;
    }
    while (!timers.isEmpty() && timers.element().dueNs <= getTimeNs()) {
      tasks.add(timers.remove());
    }
    host.setRunningLoop(this);
    for (int remaining = tasks.size(); remaining > 0; remaining--) {
      host.runTask(tasks.remove());
    }
    while (!deferredTasks.isEmpty()) {
      host.runTask(deferredTasks.remove());
    }
    while (host.isAlive() && !unflushedConnections.isEmpty()) {
      unflushedConnections.remove().flushFrames();
    }
    host.setRunningLoop(null);
    awake = false;
    if (!tasks.isEmpty()) {
      wakeUp();
    }
    setAlarm();
  }

  private final class ScheduledTask implements Timer, Runnable {
    private final long delayNs;
    private final boolean repeating;
    private final Runnable task;
    private long dueNs;
    private long sequence;
    private boolean cancelled;

    ScheduledTask(long delayNs, boolean repeating, Runnable task) {
      this.delayNs = delayNs;
      this.repeating = repeating;
      this.task = task;
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
      if (repeating && !cancelled) {
        addTimer(this);
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }
}
