package com.rivanne.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.server.WarmUpPolicy.ClusterState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;

class WarmUpSupervisorTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

  private final Path directory;
  private final AtomicBoolean started = new AtomicBoolean();
  private final AtomicBoolean interrupted = new AtomicBoolean();

  WarmUpSupervisorTest(@TempDir Path nodeDirectory) {
    directory = nodeDirectory.resolve("warm-up");
  }

  @Test
  void shouldRunOnceTheNodeHasStarted() throws InterruptedException {
    var pollCount = new AtomicInteger();
    var pollCountAtStart = new AtomicInteger();
    runSupervisor(
        LONG_TIMEOUT,
        (_, _) -> pollCountAtStart.set(pollCount.get()),
        () -> pollCount.incrementAndGet() < 4 ? ClusterState.STARTING : ClusterState.IDLE);

    assertThat(pollCountAtStart).hasValueGreaterThanOrEqualTo(4);
  }

  @Test
  void shouldSkipTheWarmUpWhileTheVenueTradesOrTheNodeNeverStarts() throws InterruptedException {
    runSupervisor(LONG_TIMEOUT, this::blockUntilInterrupted, () -> ClusterState.TRADING);
    runSupervisor(Duration.ZERO, this::blockUntilInterrupted, () -> ClusterState.STARTING);

    assertThat(started).isFalse();
  }

  @Test
  void shouldStopWhenRequestsArrive() throws InterruptedException {
    runSupervisor(
        LONG_TIMEOUT,
        this::blockUntilInterrupted,
        () -> started.get() ? ClusterState.TRADING : ClusterState.IDLE);

    assertThat(interrupted).isTrue();
  }

  @Test
  void shouldSkipTheWarmUpWithoutFreeHeap() throws InterruptedException {
    var supervisor = new WarmUpSupervisor(directory, Duration.ZERO, Long.MAX_VALUE);
    supervisor.superviseWarmUp((_, _) -> started.set(true), Role.GATEWAY, () -> ClusterState.IDLE);

    assertThat(started).isFalse();
  }

  @Test
  void shouldStopWhenTheProcessExits() throws InterruptedException {
    var supervisor = new WarmUpSupervisor(directory, LONG_TIMEOUT, 0);
    Thread shutdownHook = Thread.ofPlatform().unstarted(supervisor::stopWarmUp);
    assertThat(supervisor.tryCreateDirectory()).isTrue();
    supervisor.superviseWarmUp(
        (role, path) -> {
          shutdownHook.start();
          blockUntilInterrupted(role, path);
        },
        Role.GATEWAY,
        () -> ClusterState.IDLE);
    shutdownHook.join();

    assertThat(interrupted).isTrue();
    assertThat(directory).doesNotExist();
  }

  @Test
  void shouldStopAtTheTimeout() throws InterruptedException {
    runSupervisor(Duration.ZERO, this::blockUntilInterrupted, () -> ClusterState.IDLE);

    assertThat(interrupted).isTrue();
  }

  @Test
  void shouldReturnAfterAFailureOnAnyThreadOfTheWarmUp() throws InterruptedException {
    runSupervisor(
        LONG_TIMEOUT,
        (role, path) -> {
          Thread.ofPlatform()
              .start(
                  () -> {
                    throw new IllegalStateException("injected failure");
                  });
          blockUntilInterrupted(role, path);
        },
        () -> ClusterState.IDLE);

    assertThat(interrupted).isTrue();
  }

  @Test
  @ResourceLock(Resources.SYSTEM_ERR)
  void shouldLogAFailureOnlyIfItPrecedesTheStop() throws InterruptedException {
    var output = new ByteArrayOutputStream();
    PrintStream original = System.err;
    System.setErr(new PrintStream(output, true, original.charset()));
    try {
      runSupervisor(
          Duration.ZERO,
          (role, path) -> {
            blockUntilInterrupted(role, path);
            throw new ClosedByInterruptException();
          },
          () -> ClusterState.IDLE);
      assertThat(output.toString(original.charset()))
          .contains("was stopped")
          .doesNotContain("failed");

      runSupervisor(
          LONG_TIMEOUT,
          (_, _) -> {
            throw new IOException("injected failure");
          },
          () -> ClusterState.IDLE);
      assertThat(output.toString(original.charset())).contains("The warm-up failed");
    } finally {
      System.setErr(original);
    }
  }

  @Test
  void shouldDropTheOutputOfTheWarmUpOnly() throws InterruptedException {
    var output = new ByteArrayOutputStream();
    PrintStream log = WarmUpThreads.filterOutput(new PrintStream(output));
    runSupervisor(
        LONG_TIMEOUT,
        (_, _) -> Thread.ofPlatform().start(() -> log.print("private")).join(),
        () -> ClusterState.IDLE);
    log.print("real");

    assertThat(output.toString(log.charset())).isEqualTo("real");
  }

  private void runSupervisor(Duration timeout, WarmUp warmUp, Supplier<ClusterState> statePoller)
      throws InterruptedException {
    var supervisor = new WarmUpSupervisor(directory, timeout, 0);
    assertThat(supervisor.tryCreateDirectory()).isTrue();
    supervisor.superviseWarmUp(warmUp, Role.MATCHING, statePoller);
    assertThat(directory).doesNotExist();
  }

  /** Returns before {@link #LONG_TIMEOUT}, so that this timeout cannot cause the interrupt. */
  private void blockUntilInterrupted(Role role, Path path) throws IOException {
    Files.createDirectory(path.resolve(role.getLabel()));
    started.set(true);
    try {
      Thread.sleep(LONG_TIMEOUT.dividedBy(2));
    } catch (InterruptedException _) {
      interrupted.set(true);
    }
  }
}
