package com.rivanne.load;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.load.ControlMessage.Command;
import com.rivanne.load.ControlMessage.FinishReply;
import com.rivanne.load.ControlMessage.FinishRequest;
import com.rivanne.load.ControlMessage.Start;
import com.rivanne.load.ControlMessage.StatusReply;
import com.rivanne.load.ControlMessage.StatusRequest;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends a share of one run that another process coordinates. Owned by its control loop. */
public final class RunMember implements ConnectionHandler {
  private static final long RECONNECT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop controlLoop;
  private final ClusterAccess cluster;
  private final List<EventLoop> workerLoops;
  private final RunObserver observer;
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private Runnable connectAction = () -> {};
  private long joinDeadlineNs;
  private boolean hasConnected;
  // Completes once the workers have handled every message so far. Null until the run starts.
  private @Nullable CompletableFuture<WorkerGroup> idleWorkers;
  private boolean isFinishRequested;

  /** Only {@link RunObserver#onBooksFilled} of {@code observer} is called. */
  public RunMember(
      EventLoop controlLoop,
      ClusterAccess cluster,
      List<EventLoop> workerLoops,
      RunObserver observer) {
    this.controlLoop = controlLoop;
    this.cluster = cluster;
    this.workerLoops = workerLoops;
    this.observer = observer;
  }

  /**
   * Connects to the coordinator, retrying for {@code timeout}. Callable from any thread, once.
   *
   * @return true at the end of the run, false if the coordinator had no share for this process, or
   *     a {@link LoadException}
   */
  public CompletableFuture<Boolean> joinRun(int coordinatorNodeId, Duration timeout) {
    Endpoint endpoint = new Endpoint.Service(coordinatorNodeId, 0, JoinedProcesses.SERVICE_ID);
    joinDeadlineNs = controlLoop.getTimeNs() + timeout.toNanos();
    connectAction = () -> controlLoop.connect(endpoint, this);
    controlLoop.execute(connectAction);
    return completion;
  }

  @Override
  public void onOpen(Connection connection) {
    hasConnected = true;
    ControlCodec.sendMessage(connection, new ControlMessage.Join(workerLoops.size()));
  }

  @Override
  public void onFrame(Connection connection, ByteReader frame) {
    ControlMessage message = ControlCodec.readMessage(frame);
    if (idleWorkers != null) {
      idleWorkers =
          idleWorkers.thenComposeAsync(
              workers -> handleMessage(connection, message, workers), controlLoop);
    } else if (message instanceof Start start) {
      observer.onJoined(start.workload());
      idleWorkers =
          new LoadRun(cluster, start.workload(), start.options())
              .startWorkers(start.assignments(), workerLoops, observer);
    } else {
      throw new MalformedDataException("unexpected " + message.getClass().getSimpleName());
    }
    var _ =
        idleWorkers.whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                completion.completeExceptionally(failure);
                connection.close();
              }
            },
            controlLoop);
  }

  @Override
  public void onClose(Connection connection, String reason) {
    if (isFinishRequested) {
      completion.complete(true);
    } else if (idleWorkers != null) {
      var _ = idleWorkers.thenCompose(WorkerGroup::finishRun);
      completion.completeExceptionally(new LoadException("lost the coordinator: " + reason));
    } else if (hasConnected) {
      completion.complete(false);
    } else if (controlLoop.getTimeNs() - joinDeadlineNs < 0) {
      controlLoop.schedule(RECONNECT_DELAY_NS, connectAction);
    } else {
      completion.completeExceptionally(
          new LoadException("cannot reach the coordinator: " + reason));
    }
  }

  private CompletableFuture<WorkerGroup> handleMessage(
      Connection connection, ControlMessage message, WorkerGroup workers) {
    Function<ControlMessage, WorkerGroup> sendReply =
        reply -> {
          ControlCodec.sendMessage(connection, reply);
          return workers;
        };
    return switch (message) {
      case Command command -> {
        workers.runCommand(command);
        yield CompletableFuture.completedFuture(workers);
      }
      case StatusRequest() ->
          workers.takeStatuses().thenApply(StatusReply::new).thenApplyAsync(sendReply, controlLoop);
      case FinishRequest() -> {
        isFinishRequested = true;
        yield workers
            .finishRun()
            .thenApply(FinishReply::new)
            .thenApplyAsync(sendReply, controlLoop);
      }
      default -> throw new LoadException("unexpected " + message.getClass().getSimpleName());
    };
  }
}
