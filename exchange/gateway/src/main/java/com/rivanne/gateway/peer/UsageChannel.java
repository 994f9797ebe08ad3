package com.rivanne.gateway.peer;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries usage reports in both directions of a connection. Each is acknowledged, so that a sender
 * notices a silent peer, and a paused peer finds no backlog of outdated reports. Loop-owned.
 */
class UsageChannel implements ConnectionHandler {
  private static final int VERSION = 2;
  private static final int MAX_UNACKNOWLEDGED_COUNT = 4;

  private final Consumer<ByteReader> receiver;
  private @Nullable Connection connection;
  private int unacknowledgedCount;

  UsageChannel(Consumer<ByteReader> receiver) {
    this.receiver = receiver;
  }

  /** Returns false if the connection is closed or the peer is silent. */
  boolean trySendReport(byte[] report) {
    if (connection == null || unacknowledgedCount >= MAX_UNACKNOWLEDGED_COUNT) {
      return false;
    }
    unacknowledgedCount++;
    sendFrame(connection, report);
    return true;
  }

  @Override
  public void onOpen(Connection opened) {
    connection = opened;
    unacknowledgedCount = 0;
  }

  @Override
  public void onFrame(Connection source, ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "rate usage");
    // An acknowledgement has no body.
    if (frame.hasRemaining()) {
      sendFrame(source, new byte[0]);
      receiver.accept(frame);
    } else {
      unacknowledgedCount--;
    }
  }

  @Override
  public void onClose(Connection closed, String reason) {
    connection = null;
  }

  private static void sendFrame(Connection target, byte[] body) {
    ByteWriter frame = target.beginFrame();
    frame.writeByte(VERSION);
    frame.writeBytes(body);
    target.endFrame();
  }
}
