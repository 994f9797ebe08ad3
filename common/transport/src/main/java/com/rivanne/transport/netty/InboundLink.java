package com.rivanne.transport.netty;

import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;
import java.util.function.IntFunction;

/** The listener's end of a {@link SharedLink}. */
final class InboundLink extends SharedLink {
  private final NettyEventLoop loop;
  private final Connection connection;
  private final IntFunction<NodePort.Route> router;

  /** {@code router} checks and routes a new stream, given the index of its target loop. */
  InboundLink(NettyEventLoop loop, Connection connection, IntFunction<NodePort.Route> router) {
    this.loop = loop;
    this.connection = connection;
    this.router = router;
  }

  @Override
  Connection getConnection() {
    return connection;
  }

  @Override
  boolean handleOpeningFrame(FrameType type, int streamId, ByteReader content) {
    if (type != FrameType.OPEN || findRelay(streamId) != null) {
      return false;
    }
    NodePort.Route route = router.apply(content.readInt());
    beginFrame(FrameType.REPLY, streamId).writeByte(route.reply().ordinal());
    connection.endFrame();
    LoopAcceptor target = route.acceptor();
    if (target != null) {
      StreamRelay relay = new StreamRelay(loop, target.loop(), connection.getPeerNodeId());
      addRelay(streamId, relay);
      target.loop().execute(() -> acceptStream(target, relay.getStream()));
    }
    return true;
  }

  private static void acceptStream(LoopAcceptor target, LinkStream stream) {
    stream.setHandler(target.acceptor().accept(stream));
    stream.onOpen();
  }
}
