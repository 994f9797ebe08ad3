package com.rivanne.server;

import com.rivanne.cluster.Role;
import com.rivanne.server.WarmUpPolicy.ClusterState;
import com.rivanne.storage.local.FileCreation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.commons.io.file.PathUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link WarmUp} beside a node that already serves, so that it prolongs no outage. It ends
 * as soon as the venue trades. See journal/decisions/performance/deoptimization.md.
 */
final class WarmUpSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpSupervisor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final Path directory;
  private final Duration timeout;
  private final long minFreeHeapBytes;
  private volatile boolean stopRequested;

  /**
   * Creates a supervisor that can run once.
   *
   * @param timeout applies both to the wait for an idle cluster and to the warm-up
   * @param minFreeHeapBytes what must remain beside the recovered state, since running out of heap
   *     ends the process
   */
  WarmUpSupervisor(Path directory, Duration timeout, long minFreeHeapBytes) {
    this.directory = directory;
    this.timeout = timeout;
    this.minFreeHeapBytes = minFreeHeapBytes;
  }

  /** Creates the directory, which tells {@code rivanne up} to wait. Returns false on failure. */
  boolean tryCreateDirectory() {
    try {
      FileCreation.createDirectory(directory);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  synchronized void deleteDirectory() {
    try {
      if (Files.exists(directory)) {
        PathUtils.deleteDirectory(directory);
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot delete {}", directory, exception);
    }
  }

  /** Blocks until {@code warmUp} has ended and the directory is deleted. Only logs a failure. */
  synchronized void superviseWarmUp(WarmUp warmUp, Role role, Supplier<ClusterState> statePoller)
      throws InterruptedException {
    try {
      ClusterState state = waitUntilStarted(statePoller);
      Runtime runtime = Runtime.getRuntime();
      long freeHeapBytes = runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
      if (state != ClusterState.IDLE) {
        LOGGER.info("Skipping the warm-up, because the cluster's state is {}", state);
      } else if (freeHeapBytes < minFreeHeapBytes) {
        LOGGER.info(
            "Skipping the warm-up, because only {} MiB of heap are free", freeHeapBytes >> 20);
      } else {
        runWhileIdle(() -> runUntilInterrupted(warmUp, role), statePoller);
      }
    } finally {
      deleteDirectory();
    }
  }

  /** Ends {@link #superviseWarmUp} on another thread, and waits until no file is left. */
  void stopWarmUp() {
    stopRequested = true;
    deleteDirectory();
  }

  private ClusterState waitUntilStarted(Supplier<ClusterState> statePoller)
      throws InterruptedException {
    long startNs = System.nanoTime();
    // Requests show only as a difference between two polls.
    var _ = statePoller.get();
    ClusterState state;
    do {
      Thread.sleep(POLL_INTERVAL);
      state = statePoller.get();
    } while (state == ClusterState.STARTING && !shouldStop(startNs));
    return state;
  }

  private void runWhileIdle(Runnable task, Supplier<ClusterState> statePoller)
      throws InterruptedException {
    long startNs = System.nanoTime();
    var threads = new WarmUpThreads();
    Thread thread = Thread.ofPlatform().group(threads).daemon().name("warm-up").start(task);
    String outcome = "finished";
    boolean stoppedBeforeFailure = false;
    while (!thread.join(POLL_INTERVAL)) {
      boolean isTrading = statePoller.get() == ClusterState.TRADING;
      if (isTrading || shouldStop(startNs) || threads.findFailure().isPresent()) {
        outcome = isTrading ? "was stopped by requests" : "was stopped";
        stoppedBeforeFailure = threads.findFailure().isEmpty();
        thread.interrupt();
        break;
      }
    }
    threads.joinThreads(STOP_TIMEOUT);
    // Frees the private state and closes its files. A concurrent cycle keeps whatever the young
    // generation referenced at its start, so that takes two.
    System.gc();
    System.gc();
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
    Optional<Throwable> failure = threads.findFailure();
    // An interrupt closes the channels that the thread is using, which makes others fail.
    if (failure.isPresent() && !stoppedBeforeFailure) {
      LOGGER.warn("The warm-up failed after {} ms; the node continues", elapsedMs, failure.get());
    } else {
      LOGGER.info("The warm-up {} after {} ms", outcome, elapsedMs);
    }
  }

  private void runUntilInterrupted(WarmUp warmUp, Role role) {
    try {
      warmUp.runWarmUp(role, directory);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private boolean shouldStop(long startNs) {
    return stopRequested || System.nanoTime() - startNs > timeout.toNanos();
  }
}
