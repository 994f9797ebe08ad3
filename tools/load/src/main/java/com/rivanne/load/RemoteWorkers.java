package com.rivanne.load;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.load.ControlMessage.FinishReply;
import com.rivanne.load.ControlMessage.FinishRequest;
import com.rivanne.load.ControlMessage.StatusReply;
import com.rivanne.load.ControlMessage.StatusRequest;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The coordinator's connection to a process that joined its run. */
final class RemoteWorkers implements WorkerGroup, ConnectionHandler {
  private final EventLoop loop;
  private final Connection connection;
  private final Duration replyTimeout;
  private final Consumer<RemoteWorkers> joinListener;
  private final Queue<CompletableFuture<ControlMessage>> pendingReplies = new ArrayDeque<>();
  private int loopCount;
  private @Nullable LoadException failure;

  RemoteWorkers(
      EventLoop loop,
      Connection connection,
      Duration replyTimeout,
      Consumer<RemoteWorkers> joinListener) {
    this.loop = loop;
    this.connection = connection;
    this.replyTimeout = replyTimeout;
    this.joinListener = joinListener;
  }

  int getLoopCount() {
    return loopCount;
  }

  void sendMessage(ControlMessage message) {
    loop.execute(() -> ControlCodec.sendMessage(connection, message));
  }

  @Override
  public void runCommand(ControlMessage.Command command) {
    sendMessage(command);
  }

  @Override
  public CompletableFuture<List<WorkerStatus>> takeStatuses() {
    return sendRequest(new StatusRequest()).thenApply(reply -> ((StatusReply) reply).statuses());
  }

  @Override
  public CompletableFuture<WorkerResult> finishRun() {
    return sendRequest(new FinishRequest()).thenApply(reply -> ((FinishReply) reply).result());
  }

  @Override
  public void onFrame(Connection source, ByteReader frame) {
    ControlMessage message = ControlCodec.readMessage(frame);
    if (!pendingReplies.isEmpty()) {
      pendingReplies.remove().complete(message);
    } else if (message instanceof ControlMessage.Join join && loopCount == 0) {
      loopCount = join.loopCount();
      joinListener.accept(this);
    } else {
      throw new MalformedDataException("unexpected " + message.getClass().getSimpleName());
    }
  }

  @Override
  public void onClose(Connection source, String reason) {
    closeConnection(reason);
  }

  /** Fails all pending and future requests. Must be called on the connection's loop. */
  void closeConnection(String reason) {
    connection.close();
    if (failure == null) {
      failure = new LoadException("lost a process that had joined the run: " + reason);
    }
    while (!pendingReplies.isEmpty()) {
      pendingReplies.remove().completeExceptionally(failure);
    }
  }

  private CompletableFuture<ControlMessage> sendRequest(ControlMessage request) {
    CompletableFuture<ControlMessage> reply = new CompletableFuture<>();
    loop.execute(
        () -> {
          if (failure != null) {
            reply.completeExceptionally(failure);
            return;
          }
          pendingReplies.add(reply);
          ControlCodec.sendMessage(connection, request);
          EventLoop.Timer timer =
              loop.schedule(
                  replyTimeout.toNanos(),
                  () -> closeConnection("no reply within " + replyTimeout.toSeconds() + " s"));
          var _ = reply.whenComplete((_, _) -> timer.cancel());
        });
    return reply;
  }
}
