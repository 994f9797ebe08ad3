package com.rivanne.transport.netty;

import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Acceptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;

/** An acceptor and the event loop that owns its connections. */
record LoopAcceptor(NettyEventLoop loop, Acceptor acceptor) {
  /** Moves {@code channel} from the listener's thread to the loop, and continues there. */
  void adoptChannel(Channel channel, Runnable continuation) {
    moveChannel(channel, loop, continuation);
  }

  /**
   * Moves a channel whose peer may be sending, and opens a connection whose input starts with
   * {@code receivedBytes}. Call on the channel's current thread.
   */
  void adoptOpenChannel(Channel channel, PeerKind peerKind, int peerNodeId, byte[] receivedBytes) {
    channel.config().setAutoRead(false);
    EarlyBytes earlyBytes = new EarlyBytes(receivedBytes);
    channel.pipeline().addLast(earlyBytes);
    adoptChannel(
        channel,
        () -> {
          openConnection(channel, peerKind, peerNodeId);
          earlyBytes.passOnBytes(channel);
        });
  }

  static void moveChannel(Channel channel, NettyEventLoop loop, Runnable continuation) {
    // A listener that is added later can run after a close has emptied the channel's pipeline.
    ChannelPromise registration = new DefaultChannelPromise(channel, loop.getIoLoop());
    registration.addListener(
        result -> {
          if (result.isSuccess()) {
            loop.runTask(continuation);
          }
        });
    channel.deregister().addListener(deregistration -> registerChannel(loop, registration));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The returned future is the promise.
  private static void registerChannel(NettyEventLoop loop, ChannelPromise registration) {
    loop.getIoLoop().register(registration);
  }

  /** Hands an authenticated channel to the application. Runs on the loop. */
  void openConnection(Channel channel, PeerKind peerKind, int peerNodeId) {
    NettyConnection connection = new NettyConnection(loop, peerKind, peerNodeId);
    connection.setChannel(channel);
    loop.runTask(() -> connection.setHandler(acceptor.accept(connection)));
    connection.completeConnect();
  }

  /** Holds the bytes that are read before the new connection is open. */
  private static final class EarlyBytes extends SimpleChannelInboundHandler<ByteBuf> {
    private final ByteWriter bytes = new ByteWriter();

    EarlyBytes(byte[] receivedBytes) {
      bytes.writeBytes(receivedBytes);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf received) {
      bytes.writeBytes(ByteBufUtil.getBytes(received));
    }

    void passOnBytes(Channel channel) {
      ChannelHandlerContext context = channel.pipeline().context(this);
      channel.pipeline().remove(this);
      context.fireChannelRead(Unpooled.wrappedBuffer(bytes.toByteArray()));
    }
  }
}
