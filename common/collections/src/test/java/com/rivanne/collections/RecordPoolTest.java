package com.rivanne.collections;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordPoolTest {
  private final RecordPool pool = new RecordPool(2);

  @Test
  void shouldReuseReleasedRecordsBeforeGrowing() {
    int first = pool.allocateRecord();
    int second = pool.allocateRecord();
    pool.releaseRecord(first);
    pool.releaseRecord(second);

    assertThat(new int[] {pool.allocateRecord(), pool.allocateRecord()})
        .containsOnly(first, second);
    assertThat(pool.getIndexLimit()).isEqualTo(3);
  }

  @Test
  void shouldIsolateACopyFromWritesDuringIt() {
    int recordCount = 50_000;
    for (int index = 1; index <= recordCount; index++) {
      pool.setWord(pool.allocateRecord(), 1, 0);
    }
    for (long round = 0; round < 100; round++) {
      CompletableFuture<RecordPool> pending = CompletableFuture.supplyAsync(pool.captureCopy());
      for (int index = 1; index <= recordCount; index++) {
        pool.setWord(index, 1, round + 1);
      }

      RecordPool copy = pending.join();
      assertThat(
              IntStream.rangeClosed(1, recordCount)
                  .mapToLong(index -> copy.getWord(index, 1))
                  .distinct())
          .containsExactly(round);
    }
  }

  @Test
  void shouldKeepNothingForCapturesThatAreDropped() {
    int recordCount = 100_000;
    int captureCount = 100;
    for (int index = 1; index <= recordCount; index++) {
      pool.setWord(pool.allocateRecord(), 1, 0);
    }
    long initialBytes = measureLiveBytes();

    for (int capture = 0; capture < captureCount; capture++) {
      var _ = pool.captureCopy();
      for (int index = 1; index <= recordCount; index++) {
        pool.setWord(index, 1, capture);
      }
    }

    assertThat(measureLiveBytes() - initialBytes)
        .isLessThan(pool.estimateHeapBytes(0) * captureCount / 10);
  }

  private static long measureLiveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** The larger counts grow the first page, and add pages, while a copy is pending. */
  @ParameterizedTest
  @ValueSource(ints = {14, 4000, 100_000, 200_000})
  void shouldIsolateEachCopyFromLaterWritesAndGrowth(int recordCount) {
    for (int index = 1; index <= recordCount; index++) {
      pool.setWord(pool.allocateRecord(), 1, index);
    }
    var firstCapture = pool.captureCopy();
    for (int index = 1; index <= recordCount; index++) {
      pool.setWord(index, 1, -index);
    }
    RecordPool secondCopy = pool.captureCopy().get();
    for (int index = 1; index <= recordCount; index++) {
      pool.setWord(index, 1, 7);
      pool.setWord(pool.allocateRecord(), 1, 7);
    }

    RecordPool firstCopy = firstCapture.get();
    assertThat(firstCopy.getIndexLimit()).isEqualTo(recordCount + 1);
    for (int index = 1; index <= recordCount; index++) {
      assertThat(firstCopy.getWord(index, 1)).isEqualTo(index);
      assertThat(secondCopy.getWord(index, 1)).isEqualTo(-index);
      assertThat(pool.getWord(index, 1)).isEqualTo(7);
    }
  }
}
