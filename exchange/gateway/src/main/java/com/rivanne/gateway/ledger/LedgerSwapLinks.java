package com.rivanne.gateway.ledger;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.ledger.SwapRequest;
import com.rivanne.cluster.ledger.SwapResponse;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.CheckpointResponse;
import com.rivanne.codec.ByteReader;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.ReconnectingLink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends checkpoint swaps to every replica of the ledger, of which only the leader answers. A loop
 * without such swaps opens no connection. Loop-owned.
 */
public final class LedgerSwapLinks {
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final int CONNECT_TIMEOUT_TICKS = 2;

  private final LoopContext context;
  private final Consumer<CheckpointResponse> responseHandler;
  private final List<ReconnectingLink> links = new ArrayList<>();
  private long ticksSinceConnect;

  public LedgerSwapLinks(LoopContext context, Consumer<CheckpointResponse> responseHandler) {
    this.context = context;
    this.responseHandler = responseHandler;
  }

  /** Starts to connect if necessary. Returns false until the first attempts have had their time. */
  public boolean tryConnect() {
    if (links.isEmpty()) {
      ClusterConfig cluster = context.cluster();
      for (int nodeId : cluster.getReplicaNodeIds(ClusterConfig.LEDGER_GROUP_ID)) {
        Endpoint endpoint =
            cluster.getEndpoint(nodeId, ClusterConfig.LEDGER_GROUP_ID, ServiceId.LEDGER);
        links.add(new ReconnectingLink(context.loop(), endpoint, new ReplicaHandler()));
      }
    }
    return ticksSinceConnect >= CONNECT_TIMEOUT_TICKS
        || links.stream().allMatch(link -> link.getConnection() != null);
  }

  public void sendRequest(CheckpointRequest request) {
    for (ReconnectingLink link : links) {
      Connection connection = link.getConnection();
      if (connection != null && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
        new SwapRequest(request).send(connection);
      }
    }
  }

  public void onTick() {
    if (!links.isEmpty()) {
      ticksSinceConnect++;
    }
  }

  private final class ReplicaHandler implements ConnectionHandler {
    @Override
    public void onFrame(Connection connection, ByteReader frame) {
      if (LedgerMessage.readFrom(frame) instanceof SwapResponse(var response)) {
        responseHandler.accept(response);
      }
    }

    @Override
    public void onClose(Connection connection, String reason) {
      // The client repeats an unanswered swap.
    }
  }
}
