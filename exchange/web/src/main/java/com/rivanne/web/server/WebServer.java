package com.rivanne.web.server;

import com.rivanne.gateway.limits.SharedPool;
import com.rivanne.transport.netty.NodeCredential;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server with bounded connections and buffers. */
public final class WebServer {
  // Holds a fill cursor of 1,024 shards.
  private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;
  private static final int MAX_HEADER_BYTES = 16 << 10;

  private final Router router;
  private final ServerLimits limits;
  private final ConnectionTable connections;
  private final SharedPool<String> requestBuffers;
  private final SharedPool<String> responseBuffers;
  private final Map<EventExecutor, FairScheduler> schedulers = new ConcurrentHashMap<>();
  private OwnerResolver ownerResolver = _ -> null;
  private @Nullable ServerTls tls;

  /** Identifies the credentials that share the server's limits. */
  @FunctionalInterface
  public interface OwnerResolver {
    /**
     * Returns a nonempty key of the credential, or null if {@code authorization} is not valid now.
     */
    @Nullable String findOwner(String authorization);
  }

  public WebServer(Router router, ServerLimits limits) {
    this.router = router;
    this.limits = limits;
    connections = new ConnectionTable(limits);
    requestBuffers = new SharedPool<>(limits.maxBufferedBytes());
    responseBuffers = new SharedPool<>(limits.maxBufferedBytes());
  }

  /** Call before {@link #bind}. */
  public void enableTls(Supplier<NodeCredential> certificate) {
    tls = new ServerTls(certificate);
  }

  /** Call before {@link #bind}. */
  public void setOwnerResolver(OwnerResolver resolver) {
    ownerResolver = resolver;
  }

  /** Serves on the threads of {@code bootstrap} until they stop, and returns the bound address. */
  public InetSocketAddress bind(ServerBootstrap bootstrap, InetSocketAddress address)
      throws IOException {
    InetAddress host = InetAddress.getAllByName(address.getHostString())[0];
    ChannelFuture binding =
        bootstrap
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptChannel(channel, host);
                  }
                })
            .bind(host, address.getPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on "
              + address.getHostString()
              + ":"
              + address.getPort()
              + ": "
              + binding.cause().getMessage(),
          binding.cause());
    }
    return (InetSocketAddress) binding.channel().localAddress();
  }

  void acceptChannel(Channel channel, InetAddress bindAddress) {
    if (!connections.tryAddChannel(channel)) {
      var _ = channel.close();
      return;
    }
    // A client that closes its output still expects its responses.
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    var owner = new ConnectionOwner(channel, connections, ownerResolver);
    FairScheduler scheduler = schedulers.computeIfAbsent(channel.eventLoop(), FairScheduler::new);
    var assembler = new RequestAssembler(limits.maxBodyBytes(), requestBuffers, owner, scheduler);
    var decoding =
        new HttpDecoderConfig()
            .setHeadersFactory(
                assembler.limitHeaderCount(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(
                assembler.limitHeaderCount(DefaultHttpHeadersFactory.trailersFactory()))
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES);
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(decoding),
            new HttpServerExpectContinueHandler(),
            assembler,
            new ResponseSequencer(router, responseBuffers, owner, limits.idleTimeout()));
    if (tls != null) {
      channel.pipeline().addFirst(tls.createHandler(channel, bindAddress));
    }
  }
}
