package com.rivanne.cli.load;

import com.rivanne.cli.common.AuctionOperator;
import com.rivanne.client.ClientCredential;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.load.ClusterAccess;
import com.rivanne.load.JoinedProcesses;
import com.rivanne.load.LoadException;
import com.rivanne.load.LoadOptions;
import com.rivanne.load.LoadProgress;
import com.rivanne.load.LoadReport;
import com.rivanne.load.LoadRun;
import com.rivanne.load.RunMember;
import com.rivanne.load.RunObserver;
import com.rivanne.load.workload.Workload;
import com.rivanne.server.LoopPinning;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.NettyEventLoops;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a workload over real connections, on threads of its own. */
public record LoadRunner(
    ClientCredential credential,
    int threadCount,
    boolean pinsLoops,
    @Nullable AuctionOperator auctions) {
  // At low rates nearly every message takes a system call of its own.
  private static final double RATE_PER_THREAD = 20_000;
  // The other cores are left to a cluster on the same machine.
  private static final double CORES_PER_THREAD = 6.4;
  private static final int MAX_THREAD_COUNT = 256;

  /** Creates a runner for a temporary cluster. Its loops are unpinned, like those of the nodes. */
  public LoadRunner(ClientCredential credential, int threadCount) {
    this(credential, threadCount, /* pinsLoops= */ false, null);
  }

  static LoadRunner createForOperator(ClusterDirectory directory, int threadCount)
      throws IOException {
    InputException.checkRange("--threads", threadCount, 1, MAX_THREAD_COUNT);
    return new LoadRunner(
        ClientCredential.load(directory.requireCluster().getOperatorCredentialFile()),
        threadCount,
        /* pinsLoops= */ true,
        null);
  }

  LoadRunner withAuctions(AuctionOperator operator) {
    return new LoadRunner(credential, threadCount, pinsLoops, operator);
  }

  /** Returns a thread count that leaves a quarter of the cores to the kernel's network stack. */
  static int chooseThreadCountForOwnHost() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, MAX_THREAD_COUNT);
  }

  /** Returns a thread count that suits the peak rate of {@code workload} and this machine. */
  public static int chooseThreadCount(Workload workload) {
    int maxCount =
        Math.max(1, (int) (Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD));
    return Math.clamp((long) Math.ceil(workload.computePeakRate() / RATE_PER_THREAD), 1, maxCount);
  }

  /** Blocks until the run ends. Throws {@link CommandException} if it cannot start. */
  public LoadReport runWorkload(
      Workload workload, LoadOptions options, Consumer<LoadProgress> progressListener) {
    return runWorkload(workload, options, progressListener, () -> false);
  }

  /** Also skips the rest of the phases once {@code stopCondition} holds; see {@link LoadRun}. */
  public LoadReport runWorkload(
      Workload workload,
      LoadOptions options,
      Consumer<LoadProgress> progressListener,
      BooleanSupplier stopCondition) {
    LoadRun run = new LoadRun(getClusterAccess(), workload, options);
    return runOnLoops(
        loops ->
            run.start(loops, new Observer(progressListener, stopCondition, _ -> {}, auctions)));
  }

  /** Waits for {@code otherCount} processes to join at {@code address}, and runs with them. */
  LoadReport coordinateRun(
      Workload workload,
      LoadOptions options,
      Consumer<LoadProgress> progressListener,
      CoordinatorAddress address,
      int otherCount)
      throws IOException {
    LoadRun run = new LoadRun(getClusterAccess(), workload, options);
    Observer observer = new Observer(progressListener, () -> false, _ -> {}, auctions);
    try (var host = address.openListener()) {
      var joining = JoinedProcesses.acceptProcesses(host, otherCount, options.timeout());
      return runOnLoops(loops -> joining.thenCompose(others -> run.start(loops, others, observer)));
    }
  }

  /** Sends a share of the run at {@code address}. Returns false if that run had none to give. */
  boolean joinRun(CoordinatorAddress address, Duration timeout) {
    Observer observer =
        new Observer(
            _ -> {},
            () -> false,
            workload -> LoadWarmUp.warmUp(workload, address.operator()),
            null);
    try (NettyEventLoops control = address.openDialer()) {
      EventLoop controlLoop = control.getEventLoops().getFirst();
      return runOnLoops(
          loops ->
              new RunMember(controlLoop, getClusterAccess(), loops, observer)
                  .joinRun(CoordinatorAddress.NODE_ID, timeout));
    }
  }

  private ClusterAccess getClusterAccess() {
    return new ClusterAccess(credential.gateways(), credential.token());
  }

  private <T> T runOnLoops(Function<List<EventLoop>, CompletableFuture<T>> task) {
    CompletableFuture<T> loopFailure = new CompletableFuture<>();
    try (NettyEventLoops loops =
        NettyEventLoops.createForClient(
            "load", threadCount, credential.authority(), loopFailure::completeExceptionally)) {
      if (pinsLoops) {
        LoopPinning.pinLoops(loops.getEventLoops());
      }
      return task.apply(loops.getEventLoops())
          .applyToEither(loopFailure, Function.identity())
          .join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof LoadException cause) {
        throw new CommandException("cannot run the load: " + cause.getMessage(), exception);
      }
      throw exception;
    }
  }

  private record Observer(
      Consumer<LoadProgress> progressListener,
      BooleanSupplier stopCondition,
      Consumer<Workload> joinListener,
      @Nullable AuctionOperator auctions)
      implements RunObserver {
    @Override
    public void onJoined(Workload workload) {
      joinListener.accept(workload);
    }

    @Override
    public void onProgress(LoadProgress progress) {
      progressListener.accept(progress);
    }

    /** Promotes the records of the resting orders now, so that no measured pause copies them. */
    @Override
    public void onBooksFilled() {
      System.gc();
    }

    @Override
    public CompletableFuture<?> startAuctions(List<Integer> instrumentIds) {
      return auctions == null
          ? RunObserver.super.startAuctions(instrumentIds)
          : auctions.startAuctions(instrumentIds);
    }

    @Override
    public CompletableFuture<?> endAuctions(List<Integer> instrumentIds) {
      return Objects.requireNonNull(auctions).endAuctions(instrumentIds);
    }

    @Override
    public boolean shouldStop() {
      return stopCondition.getAsBoolean();
    }
  }
}
