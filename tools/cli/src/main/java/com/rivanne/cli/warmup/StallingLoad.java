package com.rivanne.cli.warmup;

import com.rivanne.cli.common.AuctionOperator;
import com.rivanne.client.ClientCredential;
import com.rivanne.load.ClusterAccess;
import com.rivanne.load.LoadOptions;
import com.rivanne.load.LoadProgress;
import com.rivanne.load.LoadReport;
import com.rivanne.load.LoadRun;
import com.rivanne.load.RunObserver;
import com.rivanne.load.workload.Workload;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.NettyEventLoops;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The load of a warm-up. It stalls its own event loop and those of the venue, which causes the
 * backlogs, large frames, full buffers and timeouts of a burst at a fraction of its rate.
 */
public final class StallingLoad {
  private static final int CONNECTION_COUNT = 64;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
  private static final Duration SHORT_STALL = Duration.ofMillis(30);
  // Outlasts an election timeout, and several epochs.
  private static final Duration LONG_STALL = Duration.ofMillis(450);
  private static final int STEPS_PER_LONG_STALL = 10;

  private final RandomGenerator random = new SplittableRandom();
  private final ClientCredential credential;
  private final List<EventLoop> venueLoops;
  private final Runnable stepListener;
  private final @Nullable AuctionOperator auctions;
  private final CompletableFuture<LoadReport> failure;

  /**
   * Creates a load that can run once.
   *
   * @param stepListener runs ten times a second
   * @param auctions null if the workload has no opening auction
   * @param failure ends the run when it completes exceptionally
   */
  public StallingLoad(
      ClientCredential credential,
      List<EventLoop> venueLoops,
      Runnable stepListener,
      @Nullable AuctionOperator auctions,
      CompletableFuture<LoadReport> failure) {
    this.credential = credential;
    this.venueLoops = venueLoops;
    this.stepListener = stepListener;
    this.auctions = auctions;
    this.failure = failure;
  }

  /** Returns nothing if {@code workload} is still running after {@code maxDuration}. */
  public Optional<LoadReport> runWorkload(
      Workload workload, Duration maxDuration, boolean hasLongStalls) throws InterruptedException {
    try (var loadLoops =
        NettyEventLoops.createForClient(
            "load", 1, credential.authority(), failure::completeExceptionally)) {
      var run =
          new LoadRun(
              new ClusterAccess(credential.gateways(), credential.token()),
              workload,
              LoadOptions.DEFAULT.withConnectionCount(CONNECTION_COUNT));
      CompletableFuture<LoadReport> report =
          run.start(loadLoops.getEventLoops(), new Observer())
              .applyToEither(failure, Function.identity());
      EventLoop loadLoop = loadLoops.getEventLoops().getFirst();
      // One polling loop suffices to profile that code.
      loadLoop.execute(loadLoop::reserveCpu);
      List<EventLoop> loops = new ArrayList<>(venueLoops);
      loops.add(loadLoop);
      long deadlineNs = System.nanoTime() + maxDuration.toNanos();
      for (int step = 1; !report.isDone() && System.nanoTime() - deadlineNs < 0; step++) {
        Thread.sleep(STEP_INTERVAL);
        stepListener.run();
        stallLoop(loops, step, hasLongStalls);
      }
      return report.isDone() ? Optional.of(report.join()) : Optional.empty();
    }
  }

  /** The loops get the long stalls in turn, and the short ones at random. */
  private void stallLoop(List<EventLoop> loops, int step, boolean hasLongStalls) {
    boolean isLong = hasLongStalls && step % STEPS_PER_LONG_STALL == 0;
    int loopIndex =
        isLong ? step / STEPS_PER_LONG_STALL % loops.size() : random.nextInt(loops.size());
    long stallNs = (isLong ? LONG_STALL : SHORT_STALL).toNanos();
    loops.get(loopIndex).execute(() -> LockSupport.parkNanos(stallNs));
  }

  private final class Observer implements RunObserver {
    @Override
    public void onProgress(LoadProgress progress) {}

    @Override
    public CompletableFuture<?> startAuctions(List<Integer> instrumentIds) {
      return Objects.requireNonNull(auctions).startAuctions(instrumentIds);
    }

    @Override
    public CompletableFuture<?> endAuctions(List<Integer> instrumentIds) {
      return Objects.requireNonNull(auctions).endAuctions(instrumentIds);
    }
  }
}
