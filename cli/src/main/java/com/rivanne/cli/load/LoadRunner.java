package com.rivanne.cli.load;

import com.rivanne.cli.CommandException;
import com.rivanne.client.ClientCredential;
import com.rivanne.load.ClusterAccess;
import com.rivanne.load.LoadException;
import com.rivanne.load.LoadOptions;
import com.rivanne.load.LoadProgress;
import com.rivanne.load.LoadReport;
import com.rivanne.load.LoadRun;
import com.rivanne.load.RunObserver;
import com.rivanne.load.workload.Phase;
import com.rivanne.load.workload.Workload;
import com.rivanne.transport.netty.NettyEventLoops;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a workload over real connections, on threads of its own. */
public record LoadRunner(ClientCredential credential, int threadCount) {
  // At low rates nearly every message takes a system call of its own.
  private static final double RATE_PER_THREAD = 20_000;
  // The other cores are left to a cluster on the same machine.
  private static final int CORES_PER_THREAD = 4;

  /** Returns a thread count that suits the peak rate of {@code workload} and this machine. */
  public static int chooseThreadCount(Workload workload) {
    double peakFactor = workload.phases().stream().mapToDouble(Phase::rateFactor).max().orElse(1);
    int maxCount = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD);
    return Math.clamp(
        (long) Math.ceil(workload.rate() * peakFactor / RATE_PER_THREAD), 1, maxCount);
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
    ClusterAccess cluster = new ClusterAccess(credential.gateways(), credential.token());
    CompletableFuture<LoadReport> loopFailure = new CompletableFuture<>();
    try (NettyEventLoops loops =
        NettyEventLoops.createForClient(
            "load", threadCount, credential.authority(), loopFailure::completeExceptionally)) {
      return new LoadRun(cluster, workload, options)
          .start(loops.getEventLoops(), new Observer(progressListener, stopCondition))
          .applyToEither(loopFailure, Function.identity())
          .join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof LoadException cause) {
        throw new CommandException("cannot start the load: " + cause.getMessage(), exception);
      }
      throw exception;
    }
  }

  private record Observer(Consumer<LoadProgress> progressListener, BooleanSupplier stopCondition)
      implements RunObserver {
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
    public boolean shouldStop() {
      return stopCondition.getAsBoolean();
    }
  }
}
