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
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A listening socket that closes new connections beyond a limit. */
@ChannelHandler.Sharable
final class PortListener extends ChannelInboundHandlerAdapter {
  private static final int CONNECTIONS_PER_PENDING_HANDSHAKE = 4;

  private final PeerKind peerKind;
  private final PendingHandshakes pendingHandshakes;
  private final int maxConnectionCount;
  private final Predicate<Channel> evictionCheck;
  // In order of arrival.
  private final Set<Channel> channels = new LinkedHashSet<>();
  private final Consumer<Channel> onAccept;

  PortListener(PeerKind peerKind, int maxConnectionCount, Consumer<Channel> onAccept) {
    this(peerKind, maxConnectionCount, onAccept, channel -> false);
  }

  /** At the limit, a new channel replaces the oldest that passes {@code evictionCheck}. */
  PortListener(
      PeerKind peerKind,
      int maxConnectionCount,
      Consumer<Channel> onAccept,
      Predicate<Channel> evictionCheck) {
    this.evictionCheck = evictionCheck;
    this.peerKind = peerKind;
    this.maxConnectionCount = maxConnectionCount;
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
    if (!tryAddChannel(channel)) {
      Sockets.closeChannel(channel);
      return;
    }
    channel.closeFuture().addListener(closing -> removeChannel(channel));
    Sockets.configureChannel(channel, peerKind);
    pendingHandshakes.addChannel(channel);
    onAccept.accept(channel);
  }

  private synchronized boolean tryAddChannel(Channel channel) {
    if (channels.size() >= maxConnectionCount) {
      Channel evicted = channels.stream().filter(evictionCheck).findFirst().orElse(null);
      if (evicted == null) {
        return false;
      }
      channels.remove(evicted);
      Sockets.closeChannel(evicted);
    }
    channels.add(channel);
    return true;
  }

  private synchronized void removeChannel(Channel channel) {
    channels.remove(channel);
  }
}
