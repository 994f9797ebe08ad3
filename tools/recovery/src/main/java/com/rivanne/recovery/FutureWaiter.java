package com.rivanne.recovery;

import java.util.concurrent.CompletableFuture;

/** Waits for a future: by blocking, or by running a simulator. */
public interface FutureWaiter {
  <T> T awaitResult(CompletableFuture<T> future);
}
