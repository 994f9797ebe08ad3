package com.rivanne.server;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.configuration.ClusterFileResolver;
import com.rivanne.configuration.Deployment;
import com.rivanne.console.InputException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.Host;
import com.rivanne.transport.SerialResponder;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the other nodes decide whether this process is the node, or a replaced node's successor:
 * they dial the node's advertised address, and report the random token of the process that answers.
 * A request is a node ID, and its response is that node's token. Thread-safe.
 */
final class SuccessorCheck {
  private static final long NO_TOKEN = 0;
  private static final Duration DIAL_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterFileResolver resolver;
  private final NodeConfig node;
  private final OperatorSession peers;
  private final long processToken = new SecureRandom().nextLong(1, Long.MAX_VALUE);

  SuccessorCheck(ClusterFileResolver resolver, NodeConfig node, OperatorSession peers) {
    this.resolver = resolver;
    this.node = node;
    this.peers = peers;
  }

  void startListening(Host host) {
    host.listen(
        0,
        ServiceId.PROCESS_TOKEN,
        _ -> {
          var responder = new SerialResponder(host.getEventLoops().getFirst());
          return (connection, frame) -> {
            responder.beginRequest(connection);
            var _ =
                findToken(frame.readVarInt())
                    .thenAccept(
                        token ->
                            responder.sendResponse(connection, output -> output.writeLong(token)));
          };
        });
  }

  /**
   * Returns whether a peer reaches this process, and throws {@link InputException} if any reaches
   * another. A peer on this machine shares its host names, so it confirms only if all peers are on
   * this machine. Blocks.
   */
  boolean isConfirmedByPeers() {
    Deployment deployment = resolver.getDeployment();
    Map<NodeConfig, CompletableFuture<Long>> tokensByPeer = new LinkedHashMap<>();
    for (NodeConfig peer : deployment.config().nodes()) {
      if (peer.id() != node.id()) {
        tokensByPeer.put(peer, requestToken(peer.id(), node.id(), DIAL_TIMEOUT.multipliedBy(2)));
      }
    }
    boolean hasRemotePeer = false;
    boolean isConfirmedLocally = false;
    boolean isConfirmedRemotely = false;
    for (var entry : tokensByPeer.entrySet()) {
      long token = entry.getValue().join();
      if (token != NO_TOKEN && token != processToken) {
        throw new InputException(
            "%s runs elsewhere or has been replaced: %s reaches another process at %s"
                .formatted(
                    node.name(),
                    entry.getKey().name(),
                    deployment.getAddresses(node).nodePort().advertised()));
      }
      if (deployment.getAddresses(entry.getKey()).isAdvertisedLocally()) {
        isConfirmedLocally |= token == processToken;
      } else {
        hasRemotePeer = true;
        isConfirmedRemotely |= token == processToken;
      }
    }
    return hasRemotePeer ? isConfirmedRemotely : isConfirmedLocally;
  }

  /** Throws {@link InputException} if a peer reaches another process. Blocks. */
  void requireNoOtherProcess() {
    var _ = isConfirmedByPeers();
  }

  private CompletableFuture<Long> findToken(int nodeId) {
    if (nodeId == node.id()) {
      return CompletableFuture.completedFuture(processToken);
    }
    return resolver.getConfig().findNode(nodeId).isPresent()
        ? requestToken(nodeId, nodeId, DIAL_TIMEOUT)
        : CompletableFuture.completedFuture(NO_TOKEN);
  }

  /** Completes with {@link #NO_TOKEN} if either node does not answer. */
  private CompletableFuture<Long> requestToken(int peerId, int nodeId, Duration timeout) {
    return peers
        .sendRequest(
            new Endpoint.Service(peerId, 0, ServiceId.PROCESS_TOKEN),
            request -> request.writeVarInt(nodeId),
            ByteReader::readLong,
            timeout)
        .exceptionally(_ -> NO_TOKEN);
  }
}
