package com.rivanne.testkit;

import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Runs any number of hosts and their network on the calling thread, in virtual time. The seed
 * decides every delay and therefore every interleaving, so it reproduces a run exactly.
 *
 * <p>Between runs, a test may call the objects of any event loop directly.
 */
public final class Simulator {
  private static final int FIRST_DUPLICATE_HOST_ID = 500_000;
  private static final int FIRST_CLIENT_HOST_ID = 1_000_000;

  private final long seed;
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long timeNs;
  private long eventCount;
  private boolean oversubscribed;
  private int nextClientHostId = FIRST_CLIENT_HOST_ID;

  public Simulator(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this, random.split());
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the virtual time since the start. Each host's clock has its own offset from it. */
  public long getTimeNs() {
    return timeNs;
  }

  /** Returns the number of events scheduled so far, which is equal in two runs of one seed. */
  public long getEventCount() {
    return eventCount;
  }

  /** Returns a new generator that is independent of all others. */
  public RandomGenerator createRandom() {
    return random.split();
  }

  /** Sets what {@link SimulatedHost#isOversubscribed} returns, which a node reads at its start. */
  public void setOversubscribed(boolean oversubscribed) {
    this.oversubscribed = oversubscribed;
  }

  boolean isOversubscribed() {
    return oversubscribed;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Starts or restarts the process of {@code nodeId}, which is also its host ID. */
  public SimulatedHost startNode(int nodeId, int loopCount) {
    return network.attachHost(new SimulatedHost(this, nodeId, nodeId, loopCount));
  }

  /**
   * Starts a second process of {@code nodeId} on another host, which accepts only the connections
   * that {@link SimulatedNetwork#redirectConnections} sends to it.
   */
  public SimulatedHost startDuplicateNode(int nodeId, int loopCount) {
    return network.attachHost(
        new SimulatedHost(this, getDuplicateHostId(nodeId), nodeId, loopCount));
  }

  public static int getDuplicateHostId(int nodeId) {
    return FIRST_DUPLICATE_HOST_ID + nodeId;
  }

  /** Starts the process of a client or an operator on a new host. */
  public SimulatedHost startClient(int loopCount) {
    return network.attachHost(
        new SimulatedHost(this, nextClientHostId++, Connection.NO_NODE, loopCount));
  }

  /** Returns the address at which clients reach the gateway {@code nodeId}. */
  public Endpoint.ClientPort getClientPort(int nodeId) {
    return SimulatedNetwork.getClientPort(nodeId);
  }

  /** Runs {@code action} after {@code delay}, outside any host. */
  public void schedule(Duration delay, Runnable action) {
    schedule(delay.toNanos(), action);
  }

  public void schedule(long delayNs, Runnable action) {
    long dueNs = timeNs + Math.clamp(delayNs, 0, Long.MAX_VALUE - timeNs);
    events.add(new Event(dueNs, eventCount++, action));
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds, or throws {@link AssertionError} after {@code timeout}. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("condition is still false after " + timeout + " with seed " + seed);
    }
  }

  /** Checks {@code condition} after each event; returns whether it held within {@code timeout}. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNs = timeNs + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().dueNs() > deadlineNs) {
        timeNs = deadlineNs;
        return false;
      }
      Event event = events.remove();
      timeNs = event.dueNs();
      event.action().run();
    }
    return true;
  }

  private record Event(long dueNs, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return dueNs != other.dueNs
          ? Long.compare(dueNs, other.dueNs)
          : Long.compare(sequence, other.sequence);
    }
  }
}
