package com.rivanne.web.monitoring;

import com.rivanne.web.server.SharedResult;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/** Reads free space with a timeout. A stalled file system blocks only one thread. Thread-safe. */
final class FreeSpaceReader {
  private static final long TIMEOUT_MS = 1000;

  private final SharedResult<Long> freeBytes;

  FreeSpaceReader(LongSupplier blockingRead) {
    Executor executor = task -> Thread.ofPlatform().daemon().name("free-space").start(task);
    freeBytes =
        SharedResult.createSerial(
            () -> CompletableFuture.supplyAsync(blockingRead::getAsLong, executor));
  }

  /** Returns no value if the read fails or exceeds {@code TIMEOUT_MS}. */
  OptionalLong readFreeBytes() {
    try {
      return OptionalLong.of(freeBytes.getResult().get(TIMEOUT_MS, TimeUnit.MILLISECONDS));
    } catch (ExecutionException | TimeoutException exception) {
      return OptionalLong.empty();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      return OptionalLong.empty();
    }
  }
}
