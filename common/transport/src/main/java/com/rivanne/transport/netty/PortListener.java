package com.rivanne.transport.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** A listening socket that closes new connections beyond a limit. */
@ChannelHandler.Sharable
final class PortListener extends ChannelInboundHandlerAdapter {
  private static final int CONNECTIONS_PER_PENDING_HANDSHAKE = 4;

  private final PeerKind peerKind;
  private final PendingHandshakes pendingHandshakes;
  private final Semaphore connectionPermits;
  private final Consumer<Channel> onAccept;

  PortListener(PeerKind peerKind, int maxConnectionCount, Consumer<Channel> onAccept) {
    this.peerKind = peerKind;
    connectionPermits = new Semaphore(maxConnectionCount);
    pendingHandshakes =
        new PendingHandshakes(maxConnectionCount / CONNECTIONS_PER_PENDING_HANDSHAKE);
    this.onAccept = onAccept;
  }

  /** Starts to accept channels onto {@code threads}, and returns the bound address. */
  InetSocketAddress bind(EventLoopGroup threads, InetSocketAddress address) throws IOException {
    ChannelFactory<ServerChannel> channelFactory = Sockets::createServerChannel;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(threads)
            .channelFactory(channelFactory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(this)
            .bind(address.getHostString(), address.getPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(
                  address.getHostString(),
                  address.getPort(),
                  Sockets.describeFailure(binding.cause())),
          binding.cause());
    }
    return (InetSocketAddress) binding.channel().localAddress();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Channel channel = context.channel();
    context.pipeline().remove(this);
    if (!connectionPermits.tryAcquire()) {
      Sockets.closeChannel(channel);
      return;
    }
    channel.closeFuture().addListener(closing -> connectionPermits.release());
    Sockets.configureChannel(channel, peerKind);
    pendingHandshakes.addChannel(channel);
    onAccept.accept(channel);
  }
}
