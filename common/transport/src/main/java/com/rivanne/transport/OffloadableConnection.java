package com.rivanne.transport;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An accepted connection whose socket and encryption another event loop can serve under a {@link
 * SocketLease}, which neither its handler nor its peer notices. The peer must bound what it sends,
 * because the socket is read even while the owner is busy. Owned by the loop that accepted it.
 */
public final class OffloadableConnection implements Connection {
  private final Connection socket;
  // The latest, which may be revoked.
  private @Nullable SocketLease lastLease;

  private OffloadableConnection(Connection socket) {
    this.socket = socket;
  }

  /** Returns an acceptor that wraps each connection for {@code factory}. */
  public static Acceptor createAcceptor(
      Function<OffloadableConnection, ConnectionHandler> factory) {
    return socket -> {
      var connection = new OffloadableConnection(socket);
      return connection.new SocketHandler(factory.apply(connection));
    };
  }

  public boolean isOffloaded() {
    return findLease() != null;
  }

  /**
   * Lends the socket to {@code borrower}, another loop of this host. Does nothing if it is
   * offloaded already, congested or of a kind that cannot be lent, or if its last borrower is still
   * stalled. Must not be called while a frame is delivered.
   */
  public void offloadSocket(EventLoop borrower) {
    if (lastLease == null || (lastLease.isRevoked() && !lastLease.isBorrowerStalled())) {
      lastLease = socket.tryLendSocket(borrower);
      if (lastLease != null) {
        lastLease.start();
      }
    }
  }

  /** Takes an offloaded socket back at once. Must not be called while a frame is delivered. */
  public void reclaimSocket() {
    if (lastLease != null) {
      lastLease.reclaimSocket();
    }
  }

  /**
   * Returns whether the socket has been read, and its frames delivered, since this method last
   * returned true. Call it from a timer.
   */
  public boolean checkReadProgress() {
    SocketLease lease = findLease();
    return lease == null || lease.checkReadProgress();
  }

  /**
   * Lets {@code write} encode frames on the loop that serves the socket, in order with all other
   * frames. It counts as {@code byteCount} queued bytes until then.
   */
  public void offloadWrite(int byteCount, Consumer<Connection> write) {
    SocketLease lease = findLease();
    if (lease == null) {
      write.accept(socket);
    } else {
      lease.getOutput().addTask(byteCount, write);
    }
  }

  @Override
  public int getPeerNodeId() {
    return socket.getPeerNodeId();
  }

  @Override
  public ByteWriter beginFrame() {
    SocketLease lease = findLease();
    return lease == null ? socket.beginFrame() : lease.getOutput().getEncoder().beginFrame();
  }

  @Override
  public void endFrame() {
    SocketLease lease = findLease();
    if (lease == null) {
      socket.endFrame();
    } else {
      lease.getOutput().getEncoder().endFrame(socket);
    }
  }

  @Override
  public void failFrame(RuntimeException failure) {
    socket.failFrame(failure);
  }

  @Override
  public long getQueuedBytes() {
    SocketLease lease = findLease();
    return lease == null ? socket.getQueuedBytes() : lease.getQueuedBytes();
  }

  @Override
  public boolean isClosed() {
    return socket.isClosed();
  }

  @Override
  public void setReadingEnabled(boolean enabled) {
    throw new UnsupportedOperationException("an offloadable connection is always read");
  }

  @Override
  public void close() {
    socket.close();
  }

  private @Nullable SocketLease findLease() {
    return lastLease == null || lastLease.isRevoked() ? null : lastLease;
  }

  /** Passes the socket's events on as those of this connection. */
  private final class SocketHandler implements ConnectionHandler {
    private final ConnectionHandler handler;

    SocketHandler(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onOpen(Connection opened) {
      handler.onOpen(OffloadableConnection.this);
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      handler.onFrame(OffloadableConnection.this, frame);
    }

    @Override
    public void onClose(Connection source, String reason) {
      handler.onClose(OffloadableConnection.this, reason);
    }
  }
}
