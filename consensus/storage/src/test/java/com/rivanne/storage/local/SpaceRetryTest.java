package com.rivanne.storage.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.junit.jupiter.api.Test;

class SpaceRetryTest {
  private static final long TOTAL_BYTES = 1L << 30;

  @Test
  void shouldDetectAFullDiskInAnyLanguage() {
    var failure = new IOException("Kein Speicherplatz mehr");

    assertThat(SpaceRetry.isOutOfSpace(failure, createDirectory(TOTAL_BYTES, 0))).isTrue();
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
