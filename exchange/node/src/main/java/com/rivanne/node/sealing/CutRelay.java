package com.rivanne.node.sealing;

import com.rivanne.codec.ByteReader;
import com.rivanne.node.sealing.SettlementMessage.Cut;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.ReconnectingLink;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Passes cuts between the loops of matching nodes that share a shard, so that a shard leader cut
 * off from only the ledger keeps its window open. Owned by its event loop.
 *
 * <p>A loop connects to its peers only while it gets no cuts from the ledger, and forwards only the
 * cuts that it gets from the ledger, so none can circulate.
 */
final class CutRelay {
  private static final long RECONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;
  private final Supplier<List<Endpoint.Service>> peers;
  private final Consumer<Cut> cutConsumer;
  private final List<Connection> subscribers = new ArrayList<>();
  private final List<ReconnectingLink> peerLinks = new ArrayList<>();
  private long lastDirectCutAtNs;
  private long lastPeerActivityAtNs;

  CutRelay(EventLoop loop, Supplier<List<Endpoint.Service>> peers, Consumer<Cut> cutConsumer) {
    this.loop = loop;
    this.peers = peers;
    this.cutConsumer = cutConsumer;
    this.lastDirectCutAtNs = loop.getTimeNs();
  }

  /** Returns the handler of a connection from a peer, which asks for cuts merely by connecting. */
  ConnectionHandler addSubscriber(Connection subscriber) {
    subscribers.add(subscriber);
    return new ConnectionHandler() {
      @Override
      public void onFrame(Connection connection, ByteReader frame) {
        throw SettlementMessage.readFrom(frame).createUnexpectedException();
      }

      @Override
      public void onClose(Connection connection, String reason) {
        subscribers.remove(subscriber);
      }
    };
  }

  void onDirectCut(Cut cut) {
    lastDirectCutAtNs = loop.getTimeNs();
    closePeerLinks();
    subscribers.forEach(cut::send);
    cutConsumer.accept(cut);
  }

  boolean hasRecentDirectCut() {
    return getDirectCutAgeNs() < SealPacer.GRACE_PERIOD_NS;
  }

  long getDirectCutAgeNs() {
    return loop.getTimeNs() - lastDirectCutAtNs;
  }

  void onTimer() {
    if (hasRecentDirectCut()) {
      return;
    }
    long nowNs = loop.getTimeNs();
    // Nothing is sent on these links, so only reconnecting reveals a peer that lost power.
    if (peerLinks.isEmpty() || nowNs - lastPeerActivityAtNs > RECONNECT_TIMEOUT_NS) {
      closePeerLinks();
      lastPeerActivityAtNs = nowNs;
      for (Endpoint.Service peer : peers.get()) {
        peerLinks.add(new ReconnectingLink(loop, peer, (connection, frame) -> onPeerFrame(frame)));
      }
    }
  }

  private void onPeerFrame(ByteReader frame) {
    SettlementMessage message = SettlementMessage.readFrom(frame);
    if (!(message instanceof Cut cut)) {
      throw message.createUnexpectedException();
    }
    lastPeerActivityAtNs = loop.getTimeNs();
    cutConsumer.accept(cut);
  }

  private void closePeerLinks() {
    peerLinks.forEach(ReconnectingLink::close);
    peerLinks.clear();
  }
}
