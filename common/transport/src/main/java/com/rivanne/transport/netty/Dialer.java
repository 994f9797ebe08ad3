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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens the outbound connections of one process. Thread-safe. */
final class Dialer implements AutoCloseable {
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
    resolverPool.execute(attempt::resolveAddresses);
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
    private final NettyConnection connection;
    // Owns the channel until it is handed over. Equals loop for a node port.
    private final NettyEventLoop handshakeLoop;
    private final SocketConnector connector;
    // The connected channel, until it is handed over.
    private @Nullable Channel handshakeChannel;

    Attempt(NettyEventLoop loop, Endpoint endpoint) {
      this.loop = loop;
      this.endpoint = endpoint;
      int peerNodeId =
          endpoint instanceof Endpoint.Service service ? service.nodeId() : Connection.NO_NODE;
      PeerKind peerKind = peerNodeId == Connection.NO_NODE ? PeerKind.GATEWAY : PeerKind.NODE;
      connection = new NettyConnection(loop, peerKind, peerNodeId);
      handshakeLoop = peerKind == PeerKind.GATEWAY ? handshakeLoops.getOrDefault(loop, loop) : loop;
      connector =
          new SocketConnector(handshakeLoop, peerKind, this::startHandshake, this::failAttempt);
      connection.setConnectCanceller(
          peerKind == PeerKind.GATEWAY
              ? () -> handshakeLoop.execute(this::cancelAttempt)
              : this::cancelAttempt);
    }

    /** Runs on a resolver thread. The other methods run on {@code handshakeLoop} by default. */
    void resolveAddresses() {
      try {
        InetSocketAddress named =
            endpoint instanceof Endpoint.ClientPort port
                ? InetSocketAddress.createUnresolved(port.host(), port.port())
                : getResolver().findAddress(connection.getPeerNodeId());
        List<InetSocketAddress> addresses =
            Stream.of(InetAddress.getAllByName(named.getHostString()))
                .map(address -> new InetSocketAddress(address, named.getPort()))
                .toList();
        handshakeLoop.execute(() -> connector.connectToAny(addresses));
      } catch (IOException | RuntimeException exception) {
        failAttempt("cannot resolve the address: " + Sockets.describeFailure(exception));
      }
    }

    private void startHandshake(Channel channel) {
      handshakeChannel = channel;
      if (endpoint instanceof Endpoint.Service service) {
        new Handshake(1, reply -> checkReply(channel, reply[0]), connection::closeWithReason)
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
        new Handshake(0, empty -> handOverChannel(channel), this::failAttempt)
            .start(channel, tlsContext);
      }
    }

    /** A gateway waits for the logon, so no frame is in the pipeline while the channel moves. */
    private void handOverChannel(Channel channel) {
      handshakeChannel = null;
      channel.closeFuture().addListener(closing -> failAttempt("closed by peer"));
      LoopAcceptor.moveChannel(channel, loop, () -> openConnection(channel));
    }

    /** Runs on {@code loop}. */
    private void openConnection(Channel channel) {
      connection.setChannel(channel);
      connection.completeConnect();
    }

    private void cancelAttempt() {
      connector.close();
      if (handshakeChannel != null) {
        Sockets.closeChannel(handshakeChannel);
      }
    }

    private void failAttempt(String reason) {
      loop.execute(() -> connection.closeWithReason(reason));
    }

    private void checkReply(Channel channel, int code) {
      int nodeId = connection.getPeerNodeId();
      if (!Preamble.isCertifiedAs(channel, nodeId, getResolver().getNodeNames())) {
        connection.closeWithReason(
            "the certificate at " + channel.remoteAddress() + " is not that of node " + nodeId);
      } else if (code == Preamble.Reply.ACCEPTED.ordinal()) {
        openConnection(channel);
      } else {
        connection.closeWithReason("refused: " + Preamble.Reply.describeCode(code));
      }
    }
  }
}
