package com.rivanne.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpaceRetryTest {
  private static final long TOTAL_BYTES = 1L << 30;

  @Test
  void shouldDetectAFullDiskInAnyLanguage() {
    var failure = new IOException("Kein Speicherplatz mehr");

    assertThat(SpaceRetry.isOutOfSpace(failure, createDirectory(TOTAL_BYTES, 0))).isTrue();
  }

  @Test
  void shouldDetectTheKernelsErrorAlthoughSpaceAppearsFree() throws IOException {
    try (FileChannel device = FileChannel.open(Path.of("/dev/full"), StandardOpenOption.WRITE)) {
      IOException failure = catchIOException(() -> device.write(ByteBuffer.allocate(1)));

      assertThat(SpaceRetry.isOutOfSpace(failure, createDirectory(TOTAL_BYTES, TOTAL_BYTES)))
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {28, 122})
  void shouldDetectALackOfInodesAndAnExceededQuota(int errorNumber) {
    var failure = new FileSystemException("snapshot", null, Libc.describeError(errorNumber));

    assertThat(SpaceRetry.isOutOfSpace(failure, createDirectory(TOTAL_BYTES, TOTAL_BYTES)))
        .isTrue();
  }

  @Test
  void shouldNotRetryOtherFailures() {
    var failure = new IOException("Input/output error");
    var missingFile = new NoSuchFileException("snapshot");

    assertThat(SpaceRetry.isOutOfSpace(failure, createDirectory(TOTAL_BYTES, TOTAL_BYTES)))
        .isFalse();
    assertThat(SpaceRetry.isOutOfSpace(failure, createDirectory(0, 0))).isFalse();
    assertThat(SpaceRetry.isOutOfSpace(missingFile, createDirectory(TOTAL_BYTES, 0))).isFalse();
  }

  @Test
  void shouldFailOnceTheTimeoutHasElapsedOnAFullDisk() {
    var failure = new IOException("No space left on device");
    AtomicInteger attemptCount = new AtomicInteger();
    SpaceRetry.Operation<Integer> write =
        () -> {
          if (attemptCount.incrementAndGet() < 5) {
            throw failure;
          }
          return 0;
        };

    SpaceRetry.runWithTimeout(
        Duration.ofMillis(200),
        () ->
            assertThatThrownBy(
                    () ->
                        SpaceRetry.runOperation(
                            Path.of("data/file"), createDirectory(TOTAL_BYTES, 0), write))
                .isSameAs(failure));

    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void shouldWaitOnlyOnceForAllTasksOfAnExecutor() {
    AtomicInteger attemptCount = new AtomicInteger();
    SpaceRetry.Operation<Integer> write =
        () -> {
          attemptCount.incrementAndGet();
          throw new IOException("No space left on device");
        };
    File directory = createDirectory(TOTAL_BYTES, 0);
    Executor executor = SpaceRetry.applyTimeout(Duration.ofMillis(200), Runnable::run);

    for (int taskCount = 0; taskCount < 3; taskCount++) {
      executor.execute(
          () ->
              assertThatThrownBy(
                      () -> SpaceRetry.runOperation(Path.of("data/file"), directory, write))
                  .hasMessageContaining("No space"));
    }

    assertThat(attemptCount).hasValue(2 + 1 + 1);
  }

  private static File createDirectory(long totalBytes, long usableBytes) {
    return new File("data") {
      @Override
      public long getTotalSpace() {
        return totalBytes;
      }

      @Override
      public long getUsableSpace() {
        return usableBytes;
      }
    };
  }
}
