package com.rivanne.cli.warmup;

import com.rivanne.client.ClientCredential;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.InstrumentFile;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.configuration.security.CredentialFiles;
import com.rivanne.deployment.planning.ShardPlacement;
import com.rivanne.deployment.security.CertificateAuthority;
import com.rivanne.node.Node;
import com.rivanne.node.NodeSettings;
import com.rivanne.operator.OperatorSession;
import com.rivanne.replication.host.NodeReplicas;
import com.rivanne.storage.Directory;
import com.rivanne.storage.local.LocalDirectory;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.HostSettings;
import com.rivanne.transport.netty.NettyEventLoops;
import com.rivanne.transport.netty.NettyHost;
import com.rivanne.transport.netty.NodeCredential;
import com.rivanne.transport.netty.NodeResolver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A small cluster inside this process, made of the production classes. It listens on loopback ports
 * that the kernel chooses, and has its own certificate authority and client token.
 */
final class PrivateCluster implements NodeResolver, AutoCloseable {
  private static final int SHARD_COUNT = 6;
  private static final int INSTRUMENT_COUNT = 300;
  private static final int FIRM_COUNT = 40_000;
  private static final int LOOP_COUNT = 2;
  private static final int ELECTION_TIMEOUT_MS = 350;
  private static final Address ANY_LOOPBACK_PORT = new Address("127.0.0.1", 0);

  private final RandomGenerator random = new SplittableRandom();
  private final ClusterDirectory directory;
  private final ClusterConfig config;
  private final boolean sharedLinks;
  private final Consumer<Throwable> failureHandler;
  private final String token = CredentialFiles.generateToken();
  private final List<NettyHost> hosts = new CopyOnWriteArrayList<>();
  private final List<NodeReplicas> matchingNodes = new ArrayList<>();
  private @Nullable NettyEventLoops operatorLoops;

  /** Nodes of {@code role} get several event loops, so that work moves between them. */
  PrivateCluster(Path root, Role role, boolean sharedLinks, Consumer<Throwable> failureHandler) {
    this.sharedLinks = sharedLinks;
    directory = new ClusterDirectory(root);
    this.failureHandler = failureHandler;
    List<NodeConfig> nodes = new ArrayList<>();
    for (Role nodeRole :
        List.of(Role.MATCHING, Role.MATCHING, Role.MATCHING, Role.LEDGER, Role.GATEWAY)) {
      int nodeId = nodes.size();
      nodes.add(
          new NodeConfig(nodeId, "warm-up-" + nodeId, nodeRole, nodeRole == role ? LOOP_COUNT : 1));
    }
    config =
        new ClusterConfig(
            UUID.randomUUID(),
            nodes,
            ShardPlacement.assignReplicas(SHARD_COUNT, ShardPlacement.REPLICA_COUNT, LOOP_COUNT),
            InstrumentFile.createDefaultInstruments(SHARD_COUNT).subList(0, INSTRUMENT_COUNT),
            FIRM_COUNT,
            ELECTION_TIMEOUT_MS);
  }

  /** Starts the nodes, and returns a credential for all firms. */
  ClientCredential startNodes() throws IOException {
    var port = new NodeAddresses.Port(ANY_LOOPBACK_PORT, ANY_LOOPBACK_PORT);
    var addresses = new NodeAddresses(port, port, Map.of(), 0, null);
    CertificateAuthority.issueMissingCertificates(
        directory, new Deployment(config, Collections.nCopies(config.nodes().size(), addresses)));
    for (NodeConfig node : config.nodes()) {
      InetSocketAddress address = ANY_LOOPBACK_PORT.toSocketAddress();
      var settings =
          new HostSettings(
              node.id(),
              node.eventLoopCount(),
              address,
              node.role() == Role.GATEWAY ? address : null,
              new CertificateFiles(directory).readCredential(node.name()),
              this);
      hosts.add(new NettyHost(settings, failureHandler));
    }
    config.nodes().forEach(this::startNode);
    NettyHost gateway = hosts.getLast();
    return new ClientCredential(
        List.of(
            new Endpoint.ClientPort(
                ANY_LOOPBACK_PORT.host(), gateway.getClientAddress().getPort())),
        gateway.getCredential().authority(),
        token);
  }

  /** Call once, after {@link #startNodes}. */
  OperatorSession connectOperator() throws IOException {
    NodeCredential credential =
        new CertificateFiles(directory).readCredential(NodeCredential.OPERATOR_NAME);
    operatorLoops = NettyEventLoops.createForOperator(credential, this, failureHandler);
    return new OperatorSession(config, operatorLoops.getEventLoops().getFirst());
  }

  /** Moves one shard to a random event loop and another's leader, as the load balancer does. */
  void moveShards() {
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
    return hosts.stream().flatMap(host -> host.getEventLoops().stream()).toList();
  }

  @Override
  public List<String> getNodeNames() {
    return config.nodes().stream().map(NodeConfig::name).toList();
  }

  @Override
  public boolean usesSharedLink(Endpoint.Service service) {
    return sharedLinks && config.isOnOrderPath(service);
  }

  @Override
  public InetSocketAddress findAddress(int nodeId) {
    return hosts.get(nodeId).getNodeAddress();
  }

  @Override
  public void close() {
    if (operatorLoops != null) {
      operatorLoops.close();
    }
    hosts.forEach(NettyHost::close);
  }

  private void startNode(NodeConfig node) {
    NettyHost host = hosts.get(node.id());
    if (node.role() == Role.GATEWAY) {
      Node.startGateway(host, config, NodeSettings.WARM_UP);
      return;
    }
    Directory data = LocalDirectory.open(directory.getDataDirectory(node.name()));
    Node.formatDataDirectory(data, config, node.id(), NodeSettings.WARM_UP);
    var credential =
        new Credential("warm-up", Credential.hashText(token), ClusterConfig.ALL_FIRMS, false);
    NodeReplicas replicas =
        Node.startReplicas(host, config, node.id(), data, List.of(credential), NodeSettings.WARM_UP)
            .getReplicas();
    if (node.role() == Role.MATCHING) {
      matchingNodes.add(Objects.requireNonNull(replicas));
    }
  }
}
