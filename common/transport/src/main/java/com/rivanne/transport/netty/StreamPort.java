package com.rivanne.transport.netty;

import com.rivanne.transport.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TLS port for a protocol with its own framing, until the process ends. Its connections run on
 * client event loops, which are created for the first connection, so an unused port costs one
 * sleeping thread.
 */
public final class StreamPort {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamPort.class);
  private static final AttributeKey<Boolean> AUTHENTICATED =
      AttributeKey.valueOf(StreamPort.class, "authenticated");

  private final String name;
  private final int loopCount;
  private final Supplier<NodeCredential> credentialSource;
  private final ListenerTls tls;
  private final BiConsumer<EventLoop, Channel> initializer;
  // Owned by the listener's thread.
  private @Nullable NettyEventLoops loops;
  private int acceptedCount;

  /** {@code initializer} runs on a new channel's loop, and adds its handlers behind TLS. */
  public StreamPort(
      String name,
      int loopCount,
      Supplier<NodeCredential> credentialSource,
      BiConsumer<EventLoop, Channel> initializer) {
    this.name = name;
    this.loopCount = loopCount;
    this.credentialSource = credentialSource;
    this.initializer = initializer;
    tls = new ListenerTls(credentialSource);
  }

  /** Until this call, a full port may close {@code channel} to accept another. */
  public static void markAuthenticated(Channel channel) {
    channel.attr(AUTHENTICATED).set(true);
  }

  /** As {@code Sockets.getPeerIdleTimeNs}, for a {@code channel} whose output is backed up. */
  public static long getPeerIdleTimeNs(Channel channel) {
    return Sockets.getPeerIdleTimeNs(channel);
  }

  public void bind(InetSocketAddress address, int maxConnectionCount) throws IOException {
    var listenerThread =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory(name + "-listener", true),
            Sockets.createIoHandlerFactory());
    new PortListener(
            PeerKind.CLIENT,
            maxConnectionCount,
            this::acceptChannel,
            channel -> !channel.hasAttr(AUTHENTICATED))
        .bind(listenerThread, address);
  }

  private void acceptChannel(Channel channel) {
    if (loops == null) {
      loops =
          NettyEventLoops.createForClient(
              name,
              loopCount,
              credentialSource.get().authority(),
              failure -> LOGGER.error("Task failed", failure));
    }
    NettyEventLoop loop = loops.getLoop(Math.floorMod(acceptedCount++, loopCount));
    SslContext tlsContext = tls.getContext();
    channel.config().setAutoRead(false);
    LoopAcceptor.moveChannel(
        channel,
        loop,
        () -> {
          SslHandler handler = TlsContexts.createHandler(tlsContext, channel);
          TlsContexts.disableSessionTickets(handler);
          channel.pipeline().addFirst(handler);
          channel.config().setAutoRead(true);
          initializer.accept(loop, channel);
        });
  }
}
