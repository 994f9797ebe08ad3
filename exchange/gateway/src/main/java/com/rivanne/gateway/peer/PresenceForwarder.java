package com.rivanne.gateway.peer;

import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.Links;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.shard.ForwardedPresence;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.ReconnectingLink;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Reports a loop's cancel-on-disconnect sessions through the other gateways to the matching nodes
 * that it has no link to. Without that, a restarted leader could not tell a gateway that connects
 * late from a dead one. Owned by the first event loop.
 *
 * <pre>
 * frame = loopIndex:varint startTimeNs:i64 nodeIds:list(varint) sessionIds:list(i64)
 * </pre>
 */
public final class PresenceForwarder {
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private final EventLoop loop;
  private final ClusterView view;
  // Empty until the first report.
  private final Map<Endpoint.Service, ReconnectingLink> links = new LinkedHashMap<>();

  public PresenceForwarder(EventLoop loop, ClusterView view) {
    this.loop = loop;
    this.view = view;
  }

  /** {@code nodeSender} gets each gateway's reports, and the IDs of the nodes that they are for. */
  public static void startListening(
      Host host, BiConsumer<List<Integer>, ForwardedPresence> nodeSender) {
    host.listen(
        0,
        ServiceId.GATEWAY_PRESENCE,
        _ -> (connection, frame) -> receiveReport(connection, frame, nodeSender));
  }

  /** Makes one attempt. Thread-safe. */
  public void reportSessions(
      int loopIndex, long startTimeNs, List<Integer> nodeIds, List<Long> sessionIds) {
    loop.execute(() -> sendReport(loopIndex, startTimeNs, nodeIds, sessionIds));
  }

  private void sendReport(
      int loopIndex, long startTimeNs, List<Integer> nodeIds, List<Long> sessionIds) {
    Links.updateLinks(
        links,
        view.getConfig().getNodes(Role.GATEWAY),
        node -> List.of(new Endpoint.Service(node.id(), 0, ServiceId.GATEWAY_PRESENCE)),
        endpoint -> new ReconnectingLink(loop, endpoint, (_, _) -> {}),
        ReconnectingLink::close);
    for (ReconnectingLink link : links.values()) {
      Connection connection = link.getConnection();
      if (connection != null && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
        ByteWriter frame = connection.beginFrame();
        frame.writeVarInt(loopIndex);
        frame.writeLong(startTimeNs);
        ListCodec.writeList(frame, nodeIds, (id, target) -> target.writeVarInt(id));
        ListCodec.writeList(frame, sessionIds, (id, target) -> target.writeLong(id));
        connection.endFrame();
      }
    }
  }

  private static void receiveReport(
      Connection connection,
      ByteReader frame,
      BiConsumer<List<Integer>, ForwardedPresence> nodeSender) {
    int loopIndex = frame.readVarInt();
    long startTimeNs = frame.readLong();
    List<Integer> nodeIds = ListCodec.readList(frame, ByteReader::readVarInt);
    List<Long> sessionIds = ListCodec.readList(frame, ByteReader::readLong);
    nodeSender.accept(
        nodeIds,
        new ForwardedPresence(connection.getPeerNodeId(), loopIndex, startTimeNs, sessionIds));
  }
}
