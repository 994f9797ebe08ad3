package com.rivanne.transport.netty;

import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import java.util.concurrent.TimeUnit;

/** The dialer's end of a {@link SharedLink}. It closes with its last stream. */
final class OutboundLink extends SharedLink {
  /**
   * An application replaces a silent stream, and the new one must not wait for the old socket's
   * retransmission backoff. The peer's link loop replies, so a busy target loop expires nothing.
   */
  private static final long REPLY_TIMEOUT_MS = 1000;

  private final NettyEventLoop loop;
  private final Connection connection;
  private int nextStreamId;
  // The listener replies in the order of the IDs.
  private int nextReplyStreamId;
  private boolean connected;
  private boolean closed;

  OutboundLink(NettyEventLoop loop, int nodeId, int serviceId) {
    this.loop = loop;
    connection = loop.connect(new Endpoint.Service(nodeId, Preamble.ALL_LOOPS, serviceId), this);
  }

  boolean isClosed() {
    return closed;
  }

  void openStream(StreamRelay relay, int targetLoopIndex) {
    int streamId = nextStreamId++;
    addRelay(streamId, relay);
    beginFrame(FrameType.OPEN, streamId).writeInt(targetLoopIndex);
    connection.endFrame();
    if (connected) {
      startReplyTimer();
    }
  }

  @Override
  public void onOpen(Connection opened) {
    connected = true;
    startReplyTimer();
  }

  @Override
  public void onClose(Connection source, String reason) {
    closed = true;
    super.onClose(source, reason);
  }

  @Override
  Connection getConnection() {
    return connection;
  }

  @Override
  boolean handleOpeningFrame(FrameType type, int streamId, ByteReader content) {
    if (type != FrameType.REPLY || streamId != nextReplyStreamId) {
      return false;
    }
    nextReplyStreamId++;
    int code = content.readByte();
    StreamRelay relay = findRelay(streamId);
    if (relay != null && code == Preamble.Reply.ACCEPTED.ordinal()) {
      relay.deliverOpen();
    } else if (relay != null) {
      relay.deliverClose("refused: " + Preamble.Reply.describeCode(code));
      removeRelay(streamId);
    }
    return true;
  }

  @Override
  void removeRelay(int streamId) {
    super.removeRelay(streamId);
    if (!hasStreams()) {
      closed = true;
      connection.close();
    }
  }

  private void startReplyTimer() {
    int endStreamId = nextStreamId;
    loop.schedule(
        TimeUnit.MILLISECONDS.toNanos(REPLY_TIMEOUT_MS),
        () -> {
          if (endStreamId - nextReplyStreamId > 0) {
            onClose(connection, "no reply on the shared link within " + REPLY_TIMEOUT_MS + " ms");
            connection.close();
          }
        });
  }
}
