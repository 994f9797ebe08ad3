package com.rivanne.transport.netty;

import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.netty.Preamble.Reply;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authenticates connections to the node port and routes them by their {@link Preamble}. Both happen
 * on the listener's thread, so an unauthenticated peer never uses an event loop's time.
 */
final class NodePort {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodePort.class);
  private static final long MIN_WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final HostSettings settings;
  private volatile SslContext tlsContext;
  private final PeerChannels peerChannels;
  private final NettyEventLoop linkLoop;
  private final long ownIncarnation;
  private final Map<Endpoint.Service, LoopAcceptor> acceptors = new ConcurrentHashMap<>();
  private long nextWarningNs = System.nanoTime();

  /** The answer to a new connection or stream. {@code acceptor} is null if it is refused. */
  record Route(Reply reply, @Nullable LoopAcceptor acceptor) {}

  NodePort(HostSettings settings, PeerChannels peerChannels, NettyEventLoop linkLoop) {
    this.linkLoop = linkLoop;
    this.peerChannels = peerChannels;
    ownIncarnation = settings.resolver().getIncarnation(settings.nodeId());
    this.settings = settings;
    setCredential(settings.credential());
  }

  /** Thread-safe. */
  final void setCredential(NodeCredential credential) {
    tlsContext = TlsContexts.createForListener(credential, ClientAuth.REQUIRE);
  }

  /** Thread-safe. */
  void addAcceptor(int loopIndex, int serviceId, LoopAcceptor acceptor) {
    acceptors.put(new Endpoint.Service(settings.nodeId(), loopIndex, serviceId), acceptor);
  }

  void acceptChannel(Channel channel) {
    new Handshake(
            Preamble.BYTES,
            Preamble::getLength,
            message -> routeChannel(channel, Preamble.fromBytes(message)),
            reason -> logRefusal(channel, reason))
        .start(channel, tlsContext);
  }

  private void routeChannel(Channel channel, Preamble preamble) {
    int loopIndex = preamble.target().loopIndex();
    Route route =
        loopIndex == Preamble.ALL_LOOPS
            ? checkRoute(channel, preamble, createLinkAcceptor(channel, preamble))
            : findRoute(channel, preamble, loopIndex);
    LoopAcceptor acceptor = route.acceptor();
    if (acceptor == null) {
      refuseChannel(channel, route.reply());
      return;
    }
    // The dialer waits for the reply, so no bytes are in the pipeline while the channel moves.
    acceptor.adoptChannel(
        channel,
        () -> {
          sendReply(channel, Reply.ACCEPTED).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
          acceptor.openConnection(channel, PeerKind.NODE, preamble.sourceNodeId());
        });
  }

  private LoopAcceptor createLinkAcceptor(Channel channel, Preamble preamble) {
    return new LoopAcceptor(
        linkLoop,
        connection ->
            new InboundLink(linkLoop, connection, index -> findRoute(channel, preamble, index)));
  }

  /** Also runs on the link loop, so that each stream passes the checks of a new connection. */
  private Route findRoute(Channel channel, Preamble preamble, int loopIndex) {
    var service = new Endpoint.Service(settings.nodeId(), loopIndex, preamble.target().serviceId());
    return checkRoute(channel, preamble, acceptors.get(service));
  }

  private Route checkRoute(Channel channel, Preamble preamble, @Nullable LoopAcceptor acceptor) {
    if (preamble.version() != Preamble.VERSION) {
      return new Route(Reply.UNSUPPORTED_VERSION, null);
    }
    if (preamble.target().nodeId() != settings.nodeId()
        || !Preamble.isCertifiedAs(
            channel, preamble.sourceNodeId(), settings.resolver().getNodeNames())) {
      return new Route(Reply.WRONG_IDENTITY, null);
    }
    if (preamble.restoreId() != settings.resolver().getRestoreId()
        && !settings.resolver().acceptsOtherRestores(preamble.target())) {
      return new Route(Reply.WRONG_RESTORE, null);
    }
    if (!admitIncarnations(channel, preamble)) {
      return new Route(Reply.WRONG_INCARNATION, null);
    }
    return new Route(acceptor == null ? Reply.NO_SERVICE : Reply.ACCEPTED, acceptor);
  }

  private boolean admitIncarnations(Channel channel, Preamble preamble) {
    int peerNodeId = preamble.sourceNodeId();
    long peerIncarnation =
        peerNodeId == Connection.NO_NODE
            ? 0
            : peerChannels.addChannel(channel, peerNodeId, settings.resolver());
    return preamble.targetIncarnation() == ownIncarnation
        && preamble.sourceIncarnation() == peerIncarnation;
  }

  private void refuseChannel(Channel channel, Reply reply) {
    // A missing service is normal while this node starts.
    if (reply != Reply.NO_SERVICE) {
      logRefusal(channel, Reply.describeCode(reply.ordinal()));
    }
    sendReply(channel, reply).addListener(ChannelFutureListener.CLOSE);
  }

  private static ChannelFuture sendReply(Channel channel, Reply reply) {
    return channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {(byte) reply.ordinal()}));
  }

  private void logRefusal(Channel channel, String reason) {
    long nowNs = System.nanoTime();
    if (nowNs - nextWarningNs >= 0) {
      nextWarningNs = nowNs + MIN_WARNING_INTERVAL_NS;
      LOGGER.warn("Refused a connection from {}: {}", channel.remoteAddress(), reason);
    }
  }
}
