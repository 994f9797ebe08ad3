package com.rivanne.cli.warmup;

import com.rivanne.client.ClientCredential;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.configuration.security.CredentialFiles;
import com.rivanne.gateway.Gateway;
import com.rivanne.node.Node;
import com.rivanne.node.NodeSettings;
import com.rivanne.operator.OperatorSession;
import com.rivanne.replication.host.NodeReplicas;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.NettyHost;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A small cluster of the production classes on {@link PrivateHosts}, with its own client token. */
final class PrivateCluster implements AutoCloseable {
  private static final int SHARD_COUNT = 6;
  private static final int INSTRUMENT_COUNT = 300;
  private static final int LOOP_COUNT = 2;
  private static final int STEPS_PER_RECONNECT = 3;

  private final RandomGenerator random = new SplittableRandom();
  private final ClusterConfig config;
  private final PrivateHosts hosts;
  private final String token = CredentialFiles.generateToken();
  private final List<NodeReplicas> matchingNodes = new ArrayList<>();
  private @Nullable Gateway runningGateway;
  private int stepCount;

  /** Nodes of {@code role} get several event loops, so that work moves between them. */
  PrivateCluster(Path root, Role role, boolean sharedLinks, Consumer<Throwable> failureHandler) {
    config =
        PrivateHosts.createConfig(
            List.of(Role.LEDGER, Role.GATEWAY),
            nodeRole -> nodeRole == role ? LOOP_COUNT : 1,
            SHARD_COUNT,
            INSTRUMENT_COUNT);
    hosts = new PrivateHosts(root, config, sharedLinks, failureHandler);
  }

  /** Starts the nodes, and returns a credential for all firms. */
  ClientCredential startNodes() throws IOException {
    hosts.startHosts();
    config.nodes().forEach(this::startNode);
    NettyHost gateway = hosts.getHost(config.nodes().getLast());
    return new ClientCredential(
        List.of(
            new Endpoint.ClientPort(
                PrivateHosts.ANY_LOOPBACK_PORT.host(), gateway.getClientAddress().getPort())),
        gateway.getCredential().authority(),
        token);
  }

  /** Call once, after {@link #startNodes}. */
  OperatorSession connectOperator() throws IOException {
    return new OperatorSession(config, hosts.startOperatorLoop());
  }

  /** Call ten times a second. */
  void runStep() {
    moveShards();
    if (++stepCount % STEPS_PER_RECONNECT == 0) {
      closeSession();
    }
  }

  /** As after a gateway's failure, the client resends requests and reads reports from history. */
  private void closeSession() {
    Gateway gateway = Objects.requireNonNull(runningGateway);
    List<EventLoop> loops = hosts.getHost(config.nodes().getLast()).getEventLoops();
    int loopIndex = random.nextInt(loops.size());
    loops.get(loopIndex).execute(() -> gateway.closeOldestSession(loopIndex));
  }

  /** Moves one shard to a random event loop and another's leader, as the load balancer does. */
  private void moveShards() {
    int movedShard = random.nextInt(SHARD_COUNT);
    int loopIndex = random.nextInt(LOOP_COUNT);
    int transferredShard = random.nextInt(SHARD_COUNT);
    int leaderId = random.nextInt(matchingNodes.size());
    for (NodeReplicas replicas : matchingNodes) {
      replicas.moveReplica(movedShard, loopIndex);
      replicas.requestLeader(transferredShard, leaderId);
    }
  }

  List<EventLoop> listEventLoops() {
    return hosts.listEventLoops();
  }

  @Override
  public void close() {
    hosts.close();
  }

  private void startNode(NodeConfig node) {
    if (node.role() == Role.GATEWAY) {
      runningGateway = Node.startGateway(hosts.getHost(node), config, NodeSettings.WARM_UP);
      return;
    }
    var credential =
        new Credential("warm-up", Credential.hashText(token), ClusterConfig.ALL_FIRMS, false);
    NodeReplicas replicas = hosts.startReplicas(node, List.of(credential), NodeSettings.WARM_UP);
    if (node.role() == Role.MATCHING) {
      matchingNodes.add(replicas);
    }
  }
}
