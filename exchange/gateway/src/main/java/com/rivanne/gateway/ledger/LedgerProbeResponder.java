package com.rivanne.gateway.ledger;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.ledger.GatewayProbes;
import com.rivanne.codec.ByteReader;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.ReconnectingLink;

/**
 * Keeps a link to one ledger replica and echoes its {@link GatewayProbes}. The polls of the ledger
 * cannot replace this, because they stay with one replica. Owned by the first event loop.
 */
public final class LedgerProbeResponder implements ConnectionHandler {
  private static final int MAX_SILENT_TICKS = 30;

  private final ReconnectingLink link;
  private int silentTicks;

  private LedgerProbeResponder(EventLoop loop, Endpoint endpoint) {
    link = new ReconnectingLink(loop, endpoint, this);
  }

  /** Connects to every ledger replica. Call on {@code loop}. */
  public static void startResponders(EventLoop loop, ClusterConfig cluster) {
    int groupId = ClusterConfig.LEDGER_GROUP_ID;
    for (int nodeId : cluster.getReplicaNodeIds(groupId)) {
      var responder =
          new LedgerProbeResponder(
              loop, cluster.getEndpoint(nodeId, groupId, ServiceId.GATEWAY_PROBE));
      loop.scheduleRepeating(LoopContext.TICK_NS, responder::onTick);
    }
  }

  @Override
  public void onFrame(Connection connection, ByteReader frame) {
    GatewayProbes.checkProbe(frame);
    GatewayProbes.sendProbe(connection);
    silentTicks = 0;
  }

  private void onTick() {
    if (link.getConnection() != null && ++silentTicks > MAX_SILENT_TICKS) {
      silentTicks = 0;
      link.reconnect();
    }
  }
}
