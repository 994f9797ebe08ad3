package com.rivanne.transport;

import com.rivanne.codec.ByteReader;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to an endpoint open, reconnecting with exponential backoff. The handler sees
 * {@code onClose} only for connections that opened. Owned by its event loop.
 */
public final class ReconnectingLink {
  private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(320);

  private final EventLoop loop;
  private final Endpoint endpoint;
  private final ConnectionHandler handler;
  private Connection connection;
  private long backoffNs = MIN_BACKOFF_NS;
  private long openedAtNs;
  private boolean open;
  private boolean stopped;

  /** Starts to connect. The handler is first called after this constructor has returned. */
  public ReconnectingLink(EventLoop loop, Endpoint endpoint, ConnectionHandler handler) {
    this.loop = loop;
    this.endpoint = endpoint;
    this.handler = handler;
    this.connection = loop.connect(endpoint, new Attempt());
  }

  /** Returns the open connection, or null while there is none. */
  public @Nullable Connection getConnection() {
    return open ? connection : null;
  }

  /** Replaces the connection, for a caller that has found the peer silent. */
  public void reconnect() {
    connection.close();
  }

  /** Leaves the current connection open, but makes it the last. */
  public void stopReconnecting() {
    stopped = true;
  }

  public void close() {
    stopReconnecting();
    connection.close();
  }

  private void connectAgain() {
    if (!stopped) {
      connection = loop.connect(endpoint, new Attempt());
    }
  }

  private final class Attempt implements ConnectionHandler {
    @Override
    public void onOpen(Connection opened) {
      open = true;
      openedAtNs = loop.getTimeNs();
      handler.onOpen(opened);
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      handler.onFrame(source, frame);
    }

    @Override
    public void onClose(Connection closed, String reason) {
      boolean wasStable = open && loop.getTimeNs() - openedAtNs > MAX_BACKOFF_NS;
      backoffNs = wasStable ? MIN_BACKOFF_NS : Math.min(2 * backoffNs, MAX_BACKOFF_NS);
      loop.schedule(backoffNs, ReconnectingLink.this::connectAgain);
      if (open) {
        open = false;
        handler.onClose(closed, reason);
      }
    }
  }
}
