package com.rivanne.fix;

import com.rivanne.transport.EventLoop;

/**
 * Lets a session process its held input after the connection has closed. The output is then lost,
 * as on a connection whose failure is not yet known, and the next Logon recovers it. Loop-owned.
 */
final class DetachableLink implements FixLink {
  // Limits the work of one iteration of the loop, as the output buffer of a socket does.
  private static final int MAX_DISCARDED_BYTES = 256 << 10;

  private final EventLoop loop;
  private final FixLink connection;
  private final Runnable writableHandler;
  private boolean detached;
  private int discardedBytes;

  DetachableLink(EventLoop loop, FixLink connection, Runnable writableHandler) {
    this.loop = loop;
    this.connection = connection;
    this.writableHandler = writableHandler;
  }

  void detachConnection() {
    detached = true;
    connection.close();
  }

  boolean isDetached() {
    return detached;
  }

  @Override
  public void sendMessage(String message) {
    if (!detached) {
      connection.sendMessage(message);
    } else if (isWritable()) {
      discardedBytes += message.length();
      if (!isWritable()) {
        loop.schedule(1, this::resumeOutput);
      }
    }
  }

  @Override
  public boolean isWritable() {
    return detached ? discardedBytes < MAX_DISCARDED_BYTES : connection.isWritable();
  }

  @Override
  public String describeAddress() {
    return connection.describeAddress();
  }

  @Override
  public long getPeerIdleTimeNs() {
    return connection.getPeerIdleTimeNs();
  }

  @Override
  public void setReadingEnabled(boolean enabled) {
    if (!detached) {
      connection.setReadingEnabled(enabled);
    }
  }

  @Override
  public void close() {
    connection.close();
  }

  private void resumeOutput() {
    discardedBytes = 0;
    writableHandler.run();
  }
}
