package com.rivanne.transport.netty;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Measures whether the JVM's live heap exceeds a limit. Thread-safe.
 *
 * <p>The old generation bounds the live heap at no cost, but includes garbage. Above the limit, the
 * monitor therefore runs concurrent collections, and a full one only if those do not suffice. That
 * pauses the process, so it takes at most a twentieth of the time.
 */
final class LiveHeapMonitor {
  // What is promoted during one concurrent collection survives it.
  private static final int CONCURRENT_COLLECTION_COUNT = 2;
  private static final long MIN_COLLECTION_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final int INTERVAL_PER_PAUSE = 20;

  private final Executor worker;
  private final Heap heap;
  private final AtomicBoolean measuring = new AtomicBoolean();
  private volatile boolean exceeded;
  // Owned by the running measurement.
  private long nextCollectionNs;

  /** The collector and its clock. Each method may block. */
  interface Heap {
    long getTimeNs();

    long readTenuredBytes();

    void collectConcurrently();

    void collectFully();
  }

  LiveHeapMonitor(Executor worker, Heap heap) {
    this.worker = worker;
    this.heap = heap;
    nextCollectionNs = heap.getTimeNs();
  }

  /** Starts a measurement unless one is running, and returns the result of the latest. */
  boolean exceedsLimit(long limitBytes) {
    if (measuring.compareAndSet(false, true)) {
      worker.execute(
          () -> {
            measureHeap(limitBytes);
            measuring.set(false);
          });
    }
    return exceeded;
  }

  private void measureHeap(long limitBytes) {
    if (heap.readTenuredBytes() <= limitBytes) {
      exceeded = false;
    } else if (heap.getTimeNs() - nextCollectionNs >= 0) {
      for (int count = 0;
          count < CONCURRENT_COLLECTION_COUNT && heap.readTenuredBytes() > limitBytes;
          count++) {
        heap.collectConcurrently();
      }
      long startNs = heap.getTimeNs();
      if (heap.readTenuredBytes() > limitBytes) {
        heap.collectFully();
      }
      long endNs = heap.getTimeNs();
      exceeded = heap.readTenuredBytes() > limitBytes;
      nextCollectionNs =
          endNs + Math.max(MIN_COLLECTION_INTERVAL_NS, INTERVAL_PER_PAUSE * (endNs - startNs));
    }
  }

  /** The heap of this process. */
  static final class JvmHeap implements Heap {
    // The pools of a young generation support no threshold.
    private final List<MemoryPoolMXBean> tenuredPools =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();

    @Override
    public long getTimeNs() {
      return System.nanoTime();
    }

    @Override
    public long readTenuredBytes() {
      return tenuredPools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }

    /** A node runs with {@code -XX:+ExplicitGCInvokesConcurrent}. */
    @Override
    public void collectConcurrently() {
      System.gc();
    }

    /** Under that option, only a class histogram still forces a full collection. */
    @Override
    public void collectFully() {
      try {
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});
      } catch (JMException e) {
        // A JVM without this command has only the explicit collection.
        System.gc();
      }
    }
  }
}
