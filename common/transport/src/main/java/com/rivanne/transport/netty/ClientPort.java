package com.rivanne.transport.netty;

import com.rivanne.transport.Connection;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the TLS handshakes of a gateway's client port, and then assigns each connection to an
 * event loop, round-robin. Handshakes have their own threads, so that the thousands of firms of a
 * dead gateway do not stall the sessions of this one.
 */
final class ClientPort {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientPort.class);

  private volatile SslContext tlsContext;
  private final List<LoopAcceptor> acceptors = new CopyOnWriteArrayList<>();
  private final AtomicInteger acceptedCount = new AtomicInteger();

  ClientPort(NodeCredential credential) {
    setCredential(credential);
  }

  /** Thread-safe. */
  final void setCredential(NodeCredential credential) {
    tlsContext = TlsContexts.createForListener(credential, ClientAuth.NONE);
  }

  /** Thread-safe. */
  void addAcceptor(LoopAcceptor acceptor) {
    acceptors.add(acceptor);
  }

  /** Runs on a handshake thread. */
  void acceptChannel(Channel channel) {
    if (acceptors.isEmpty()) {
      Sockets.closeChannel(channel);
      return;
    }
    new Handshake(
            0,
            empty -> moveToLoop(channel),
            reason -> LOGGER.debug("Refused client {}: {}", channel.remoteAddress(), reason))
        .start(channel, tlsContext);
  }

  private void moveToLoop(Channel channel) {
    LoopAcceptor acceptor =
        acceptors.get(Math.floorMod(acceptedCount.getAndIncrement(), acceptors.size()));
    acceptor.adoptOpenChannel(channel, PeerKind.CLIENT, Connection.NO_NODE, new byte[0]);
  }
}
