package com.rivanne.operator;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one service, each with one request at a time. Owned by its event loop.
 *
 * <p>Only one connection opens at a time, and a request takes whichever is free first. With a
 * handshake for each request, all of them could time out together on a busy machine, at every
 * retry.
 */
final class ConnectionPool {
  private final EventLoop loop;
  private final Endpoint.Service endpoint;
  private final Supplier<String> nodeName;
  private final Deque<PooledConnection> idleConnections = new ArrayDeque<>();
  private final Deque<PendingRequest> unsentRequests = new ArrayDeque<>();
  private @Nullable PooledConnection opening;

  record Exchange<T>(
      Consumer<ByteWriter> encoder, Function<ByteReader, T> decoder, CompletableFuture<T> result) {
    void decodeResponse(ByteReader frame) {
      try {
        result.complete(decoder.apply(frame));
      } catch (MalformedDataException exception) {
        result.completeExceptionally(
            new OperatorException("malformed response: " + exception.getMessage(), exception));
      } catch (RuntimeException exception) {
        result.completeExceptionally(exception);
      }
    }
  }

  ConnectionPool(EventLoop loop, Endpoint.Service endpoint, Supplier<String> nodeName) {
    this.loop = loop;
    this.endpoint = endpoint;
    this.nodeName = nodeName;
  }

  void startExchange(Exchange<?> exchange, Duration timeout) {
    unsentRequests.add(new PendingRequest(exchange, timeout));
    dispatchRequests();
  }

  private void dispatchRequests() {
    while (!unsentRequests.isEmpty() && !idleConnections.isEmpty()) {
      idleConnections.pop().sendRequest(unsentRequests.remove());
    }
    if (!unsentRequests.isEmpty() && opening == null) {
      opening = new PooledConnection();
    }
  }

  private final class PendingRequest {
    private final Exchange<?> exchange;
    private final EventLoop.Timer timer;
    private @Nullable Connection connection;

    PendingRequest(Exchange<?> exchange, Duration timeout) {
      this.exchange = exchange;
      timer = loop.schedule(timeout.toNanos(), () -> onTimeout(timeout));
    }

    void failExchange(String reason) {
      timer.cancel();
      exchange
          .result()
          .completeExceptionally(new OperatorException(nodeName.get() + ": " + reason));
    }

    private void onTimeout(Duration timeout) {
      unsentRequests.remove(this);
      PooledConnection unneeded = unsentRequests.isEmpty() ? opening : null;
      if (connection != null) {
        connection.close();
      } else if (unneeded != null) {
        opening = null;
        unneeded.connection.close();
      }
      failExchange("no response within " + timeout.toMillis() + " ms");
    }
  }

  private final class PooledConnection implements ConnectionHandler {
    private final Connection connection = loop.connect(endpoint, this);
    private @Nullable PendingRequest pending;

    void sendRequest(PendingRequest request) {
      pending = request;
      request.connection = connection;
      request.exchange.encoder().accept(connection.beginFrame());
      connection.endFrame();
    }

    @Override
    public void onOpen(Connection opened) {
      if (equals(opening)) {
        opening = null;
        returnToPool();
      }
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      PendingRequest request = pending;
      if (request == null) {
        throw new MalformedDataException("a response arrived without a request");
      }
      pending = null;
      request.timer.cancel();
      request.exchange.decodeResponse(frame);
      returnToPool();
    }

    @Override
    public void onClose(Connection closed, String reason) {
      idleConnections.remove(this);
      if (pending != null) {
        pending.failExchange(reason);
      } else if (equals(opening)) {
        opening = null;
        while (!unsentRequests.isEmpty()) {
          unsentRequests.remove().failExchange(reason);
        }
      }
    }

    private void returnToPool() {
      idleConnections.push(this);
      dispatchRequests();
    }
  }
}
