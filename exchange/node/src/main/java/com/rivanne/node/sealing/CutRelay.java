package com.rivanne.node.sealing;

import com.rivanne.codec.ByteReader;
import com.rivanne.node.sealing.SettlementMessage.Cut;
import com.rivanne.node.sealing.SettlementMessage.SealReport;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.ReconnectingLink;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Passes cuts between the loops of matching nodes that share a shard, so that a shard leader cut
 * off from only the ledger keeps its window open. Seal reports return the same way, so one replica
 * that the ledger reaches suffices for a majority's reports. Owned by its event loop.
 *
 * <p>A loop connects to its peers only while it gets no cuts from the ledger, and forwards only the
 * cuts that it gets from the ledger, so none can circulate.
 */
final class CutRelay {
  private static final long RECONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;
  private final Supplier<List<Endpoint.Service>> peers;
  private final Listener listener;
  private final List<Connection> subscribers = new ArrayList<>();
  private final List<ReconnectingLink> peerLinks = new ArrayList<>();
  private long lastDirectCutAtNs;
  private long lastPeerActivityAtNs;

  /** The sealer of the loop. */
  interface Listener {
    void onCut(Cut cut);

    /** Returns the complete reports of the loop's shards of which {@code peerId} is a voter. */
    List<SealReport> createReports(int peerId);

    void onPeerReport(int peerId, SealReport report);
  }

  CutRelay(EventLoop loop, Supplier<List<Endpoint.Service>> peers, Listener listener) {
    this.loop = loop;
    this.peers = peers;
    this.listener = listener;
    this.lastDirectCutAtNs = loop.getTimeNs();
  }

  /** Returns the handler of a connection from a peer, which asks for cuts merely by connecting. */
  ConnectionHandler addSubscriber(Connection subscriber) {
    subscribers.add(subscriber);
    return new ConnectionHandler() {
      @Override
      public void onFrame(Connection connection, ByteReader frame) {
        SettlementMessage message = SettlementMessage.readFrom(frame);
        if (!(message instanceof SealReport report)) {
          throw message.createUnexpectedException();
        }
        listener.onPeerReport(connection.getPeerNodeId(), report);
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
    listener.onCut(cut);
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
    // Nothing is sent here without a cut, so only reconnecting reveals a peer that lost power.
    if (peerLinks.isEmpty() || nowNs - lastPeerActivityAtNs > RECONNECT_TIMEOUT_NS) {
      closePeerLinks();
      lastPeerActivityAtNs = nowNs;
      for (Endpoint.Service peer : peers.get()) {
        peerLinks.add(new ReconnectingLink(loop, peer, this::onPeerFrame));
      }
    }
  }

  private void onPeerFrame(Connection connection, ByteReader frame) {
    SettlementMessage message = SettlementMessage.readFrom(frame);
    if (!(message instanceof Cut cut)) {
      throw message.createUnexpectedException();
    }
    lastPeerActivityAtNs = loop.getTimeNs();
    listener.onCut(cut);
    listener.createReports(connection.getPeerNodeId()).forEach(report -> report.send(connection));
  }

  private void closePeerLinks() {
    peerLinks.forEach(ReconnectingLink::close);
    peerLinks.clear();
  }
}
