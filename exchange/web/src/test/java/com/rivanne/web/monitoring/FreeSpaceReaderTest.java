package com.rivanne.web.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FreeSpaceReaderTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void shouldReturnNoValueAndStartNoSecondReadDuringAStall() {
    var freeBytes = new CompletableFuture<Long>();
    var readCount = new AtomicInteger();
    var reader =
        new FreeSpaceReader(
            () -> {
              readCount.incrementAndGet();
              return freeBytes.join();
            });

    assertThat(reader.readFreeBytes()).isEmpty();
    assertThat(reader.readFreeBytes()).isEmpty();
    assertThat(readCount).hasValueLessThanOrEqualTo(1);

    freeBytes.complete(7L);
    OptionalLong result = reader.readFreeBytes();
    while (result.isEmpty()) {
      result = reader.readFreeBytes();
    }
    assertThat(result).hasValue(7);
  }
}
