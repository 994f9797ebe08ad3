package com.rivanne.cli.warmup;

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
import com.rivanne.deployment.planning.ShardPlacement;
import com.rivanne.deployment.security.CertificateAuthority;
import com.rivanne.node.Node;
import com.rivanne.node.NodeSettings;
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
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The hosts of a cluster inside this process. They listen on loopback ports that the kernel
 * chooses, and have their own certificate authority.
 */
final class PrivateHosts implements NodeResolver, AutoCloseable {
  static final Address ANY_LOOPBACK_PORT = new Address("127.0.0.1", 0);

  private static final int FIRM_COUNT = 40_000;
  private static final int ELECTION_TIMEOUT_MS = 350;

  private final ClusterDirectory directory;
  private final ClusterConfig config;
  private final boolean sharedLinks;
  private final Consumer<Throwable> failureHandler;
  private final List<NettyHost> hosts = new CopyOnWriteArrayList<>();
  private @Nullable NettyEventLoops operatorLoops;

  PrivateHosts(
      Path root, ClusterConfig config, boolean sharedLinks, Consumer<Throwable> failureHandler) {
    directory = new ClusterDirectory(root);
    this.config = config;
    this.sharedLinks = sharedLinks;
    this.failureHandler = failureHandler;
  }

  /** Returns a cluster of three matching nodes, followed by nodes with {@code otherRoles}. */
  static ClusterConfig createConfig(
      List<Role> otherRoles, ToIntFunction<Role> loopCounts, int shardCount, int instrumentCount) {
    List<Role> roles =
        new ArrayList<>(Collections.nCopies(ShardPlacement.REPLICA_COUNT, Role.MATCHING));
    roles.addAll(otherRoles);
    List<NodeConfig> nodes = new ArrayList<>();
    for (Role role : roles) {
      int nodeId = nodes.size();
      nodes.add(new NodeConfig(nodeId, "warm-up-" + nodeId, role, loopCounts.applyAsInt(role)));
    }
    return new ClusterConfig(
        UUID.randomUUID(),
        nodes,
        ShardPlacement.assignReplicas(
            shardCount, ShardPlacement.REPLICA_COUNT, loopCounts.applyAsInt(Role.MATCHING)),
        InstrumentFile.createDefaultInstruments(shardCount).subList(0, instrumentCount),
        FIRM_COUNT,
        ELECTION_TIMEOUT_MS);
  }

  /** Starts a host for each node, without its role. */
  void startHosts() throws IOException {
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
  }

  NettyHost getHost(NodeConfig node) {
    return hosts.get(node.id());
  }

  /** Formats and starts a matching or ledger node. */
  NodeReplicas startReplicas(NodeConfig node, List<Credential> credentials, NodeSettings settings) {
    Directory data = LocalDirectory.open(directory.getDataDirectory(node.name()));
    Node.formatDataDirectory(data, config, node.id(), settings);
    return Objects.requireNonNull(
        Node.startReplicas(getHost(node), config, node.id(), data, credentials, settings)
            .getReplicas());
  }

  /** Starts an event loop that connects as the operator. Call once, after {@link #startHosts}. */
  EventLoop startOperatorLoop() throws IOException {
    NodeCredential credential =
        new CertificateFiles(directory).readCredential(NodeCredential.OPERATOR_NAME);
    operatorLoops = NettyEventLoops.createForOperator(credential, this, failureHandler);
    return operatorLoops.getEventLoops().getFirst();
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
}
