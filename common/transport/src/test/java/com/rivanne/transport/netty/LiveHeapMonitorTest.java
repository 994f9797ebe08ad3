package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LiveHeapMonitorTest {
  private static final long LIMIT_BYTES = 100;
  private static final long PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

  private final FakeHeap heap = new FakeHeap();
  private final LiveHeapMonitor monitor = new LiveHeapMonitor(Runnable::run, heap);

  private static final class FakeHeap implements LiveHeapMonitor.Heap {
    long timeNs;
    long liveBytes;
    long garbageBytes;
    // Garbage that shares its regions with live objects.
    long fragmentedBytes;
    int concurrentCount;
    int fullCount;

    @Override
    public long getTimeNs() {
      return timeNs;
    }

    @Override
    public long readTenuredBytes() {
      return liveBytes + garbageBytes + fragmentedBytes;
    }

    @Override
    public void collectConcurrently() {
      concurrentCount++;
      garbageBytes = 0;
    }

    @Override
    public void collectFully() {
      fullCount++;
      fragmentedBytes = 0;
      timeNs += PAUSE_NS;
    }
  }

  @Test
  void shouldNotCollectBelowTheLimit() {
    heap.garbageBytes = LIMIT_BYTES;

    assertThat(monitor.exceedsLimit(LIMIT_BYTES)).isFalse();
    assertThat(heap.concurrentCount + heap.fullCount).isZero();
  }

  @Test
  void shouldNotPauseForGarbageThatAConcurrentCollectionFrees() {
    heap.garbageBytes = 2 * LIMIT_BYTES;

    assertThat(monitor.exceedsLimit(LIMIT_BYTES)).isFalse();
    assertThat(heap.fullCount).isZero();
  }

  @Test
  void shouldNeverCountGarbageAsLive() {
    for (int count = 0; count < 2; count++) {
      heap.fragmentedBytes = 2 * LIMIT_BYTES;

      assertThat(monitor.exceedsLimit(LIMIT_BYTES)).isFalse();
    }
  }

  @Test
  void shouldPauseRarelyAboveTheLimitAndNoticeFreedMemory() {
    heap.liveBytes = 2 * LIMIT_BYTES;
    assertThat(monitor.exceedsLimit(LIMIT_BYTES)).isTrue();
    heap.fragmentedBytes = heap.liveBytes;
    heap.liveBytes = 0;

    heap.timeNs += 19 * PAUSE_NS;
    assertThat(monitor.exceedsLimit(LIMIT_BYTES)).isTrue();
    heap.timeNs += PAUSE_NS;
    assertThat(monitor.exceedsLimit(LIMIT_BYTES)).isFalse();
    assertThat(heap.fullCount).isEqualTo(2);
  }

  @Test
  void shouldMeasureTheLiveHeapOfThisJvm() {
    int arrayBytes = 64 << 20;
    var jvmHeap = new LiveHeapMonitor.JvmHeap();
    jvmHeap.collectFully();
    long limitBytes = jvmHeap.readTenuredBytes() + arrayBytes / 2;

    byte[] array = new byte[arrayBytes];
    try {
      jvmHeap.collectFully();

      assertThat(new LiveHeapMonitor(Runnable::run, jvmHeap).exceedsLimit(limitBytes)).isTrue();
    } finally {
      Reference.reachabilityFence(array);
    }
  }
}
