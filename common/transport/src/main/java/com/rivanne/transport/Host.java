package com.rivanne.transport;

import java.util.List;
import java.util.concurrent.Executor;

/**
 * The threads and listening ports of one node process. Thread-safe. An exception that escapes a
 * task on an event loop or a worker stops the whole host.
 */
public interface Host {
  /**
   * Sets {@link #isOversubscribed}. It saves CPU time while idle, but damage on disk and slow peers
   * are found later, so only {@code up} sets it, for at least 24 matching nodes and one for each
   * core. See journal/bugs/deployment/idle-nodes-saturated-cpus.md.
   */
  String OVERSUBSCRIBED_PROPERTY = "rivanne.oversubscribed";

  /** Returns {@link #OVERSUBSCRIBED_PROPERTY}, for code that the simulator does not run. */
  static boolean isProcessOversubscribed() {
    return Boolean.getBoolean(OVERSUBSCRIBED_PROPERTY);
  }

  List<EventLoop> getEventLoops();

  /** Serves {@code serviceId} on one loop. Until then, connections to it are closed. */
  void listen(int loopIndex, int serviceId, Acceptor acceptor);

  /** Gives one loop a share of the connections to the client port. */
  void listenForClients(int loopIndex, Acceptor acceptor);

  /**
   * Creates an executor for blocking or long tasks, which it runs one at a time in submission
   * order. Pooled workers are cheap and need no closing.
   */
  Executor createWorker(String name, WorkerKind kind);

  long getProcessId();

  long getMaxHeapBytes();

  /**
   * Returns whether the latest measurement found more than {@code limitBytes} of live heap, which
   * leaves out garbage. Never blocks, so poll it.
   */
  default boolean exceedsLiveHeap(long limitBytes) {
    return false;
  }

  /** Returns whether so many nodes share the cores and the disk that periodic work must be rare. */
  default boolean isOversubscribed() {
    return false;
  }
}
