package com.rivanne.transport.netty;

import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/** Opens the outbound connections of one process. Thread-safe. */
final class Dialer implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MS = 2000;
  private static final int RESOLVER_THREAD_COUNT = 4;

  private volatile SslContext tlsContext;
  private final int ownNodeId;
  private final long ownIncarnation;
  private final @Nullable NodeResolver resolver;
  private final PeerChannels peerChannels = new PeerChannels();
  private final PathStatistics pathStatistics = new PathStatistics();
  private volatile @Nullable LinkPool linkPool;
  private final Map<NettyEventLoop, NettyEventLoop> handshakeLoops = new ConcurrentHashMap<>();
  private final ExecutorService resolverPool =
      ThreadPools.createPool("rivanne-resolver", RESOLVER_THREAD_COUNT);

  /** Without a {@code resolver}, only client ports can be reached. */
  Dialer(SslContext tlsContext, int ownNodeId, @Nullable NodeResolver resolver) {
    this.tlsContext = tlsContext;
    this.ownNodeId = ownNodeId;
    this.resolver = resolver;
    ownIncarnation = ownNodeId == Connection.NO_NODE ? 0 : getResolver().getIncarnation(ownNodeId);
  }

  void setCredential(NodeCredential credential) {
    tlsContext = TlsContexts.createForNodeDialer(credential);
  }

  PeerChannels getPeerChannels() {
    return peerChannels;
  }

  PathStatistics getPathStatistics() {
    return pathStatistics;
  }

  void setLinkPool(LinkPool pool) {
    linkPool = pool;
  }

  /** Has {@code handshakeLoop} open the connections of {@code loop} to client ports. */
  void setHandshakeLoop(NettyEventLoop loop, NettyEventLoop handshakeLoop) {
    handshakeLoops.put(loop, handshakeLoop);
  }

  Connection dial(NettyEventLoop loop, Endpoint endpoint, ConnectionHandler handler) {
    LinkPool pool = linkPool;
    if (pool != null
        && endpoint instanceof Endpoint.Service service
        && pool.carriesService(service)) {
      return pool.openStream(loop, service, handler);
    }
    Attempt attempt = new Attempt(loop, endpoint);
    attempt.connection.setHandler(handler);
    attempt
        .handshakeLoop
        .getIoLoop()
        .register(attempt.channel)
        .addListener(registration -> resolverPool.execute(attempt::resolveAddress));
    return attempt.connection;
  }

  @Override
  public void close() {
    resolverPool.shutdownNow();
  }

  private NodeResolver getResolver() {
    return Objects.requireNonNull(resolver, "a client cannot connect to a node port");
  }

  private final class Attempt {
    private final NettyEventLoop loop;
    private final Endpoint endpoint;
    private final Channel channel = Sockets.createChannel();
    private final NettyConnection connection;
    // Owns the channel until it is handed over. Equals loop for a node port.
    private final NettyEventLoop handshakeLoop;
    private boolean handedOver;

    Attempt(NettyEventLoop loop, Endpoint endpoint) {
      this.loop = loop;
      this.endpoint = endpoint;
      int peerNodeId =
          endpoint instanceof Endpoint.Service service ? service.nodeId() : Connection.NO_NODE;
      PeerKind peerKind = peerNodeId == Connection.NO_NODE ? PeerKind.GATEWAY : PeerKind.NODE;
      Sockets.configureChannel(channel, peerKind);
      channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MS);
      connection = new NettyConnection(loop, channel, peerKind, peerNodeId);
      handshakeLoop = peerKind == PeerKind.GATEWAY ? handshakeLoops.getOrDefault(loop, loop) : loop;
      if (peerKind == PeerKind.GATEWAY) {
        connection.setConnectCanceller(() -> handshakeLoop.execute(this::cancelHandshake));
      }
    }

    /** Runs on a resolver thread. Every other method runs on {@code handshakeLoop}. */
    void resolveAddress() {
      try {
        InetSocketAddress named =
            endpoint instanceof Endpoint.ClientPort port
                ? InetSocketAddress.createUnresolved(port.host(), port.port())
                : getResolver().findAddress(connection.getPeerNodeId());
        InetSocketAddress address =
            new InetSocketAddress(
                InetAddress.getAllByName(named.getHostString())[0], named.getPort());
        handshakeLoop.execute(() -> connectSocket(address));
      } catch (IOException | RuntimeException exception) {
        failAttempt("cannot resolve the address: " + Sockets.describeFailure(exception));
      }
    }

    private void connectSocket(InetSocketAddress address) {
      channel
          .connect(address)
          .addListener(
              connect -> {
                if (connect.isSuccess()) {
                  startHandshake();
                } else {
                  failAttempt(Sockets.describeFailure(connect.cause()));
                }
              });
    }

    private void startHandshake() {
      if (endpoint instanceof Endpoint.Service service) {
        new Handshake(1, reply -> checkReply(reply[0]), connection::closeWithReason)
            .start(channel, tlsContext);
        long incarnation = peerChannels.addChannel(channel, service.nodeId(), getResolver());
        Preamble preamble =
            new Preamble(
                Preamble.VERSION,
                ownNodeId,
                service,
                ownIncarnation,
                incarnation,
                getResolver().getRestoreId());
        channel
            .writeAndFlush(Unpooled.wrappedBuffer(preamble.toBytes()))
            .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
      } else {
        new Handshake(0, empty -> handOverChannel(), this::failAttempt).start(channel, tlsContext);
      }
    }

    /** A gateway waits for the logon, so no frame is in the pipeline while the channel moves. */
    private void handOverChannel() {
      handedOver = true;
      channel.closeFuture().addListener(closing -> failAttempt("closed by peer"));
      LoopAcceptor.moveChannel(channel, loop, connection::completeConnect);
    }

    private void cancelHandshake() {
      if (!handedOver) {
        Sockets.closeChannel(channel);
      }
    }

    private void failAttempt(String reason) {
      loop.execute(() -> connection.closeWithReason(reason));
    }

    private void checkReply(int code) {
      int nodeId = connection.getPeerNodeId();
      if (!Preamble.isCertifiedAs(channel, nodeId, getResolver().getNodeNames())) {
        connection.closeWithReason(
            "the certificate at " + channel.remoteAddress() + " is not that of node " + nodeId);
      } else if (code == Preamble.Reply.ACCEPTED.ordinal()) {
        connection.completeConnect();
      } else {
        connection.closeWithReason("refused: " + Preamble.Reply.describeCode(code));
      }
    }
  }
}
