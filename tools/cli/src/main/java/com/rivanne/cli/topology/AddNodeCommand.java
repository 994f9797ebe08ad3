package com.rivanne.cli.topology;

import com.rivanne.cli.common.LabelOptions;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.Listener;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.NodeAddresses.Port;
import com.rivanne.configuration.security.CredentialFiles;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.PortAllocator;
import com.rivanne.deployment.security.CertificateAuthority;
import com.rivanne.orchestration.ClusterStarter;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.orchestration.TopologyChange;
import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne add-node}. */
@Command(
    name = "add-node",
    description = {
      "Add a matching node or a gateway to the running cluster, and start it if it is local.",
      "A matching node has no replicas until 'rebalance', 'move' or 'drain' gives it some."
    })
public final class AddNodeCommand extends TopologyCommand {
  @Parameters(paramLabel = "NAME", description = "A name that the cluster has never used.")
  String nodeName = "";

  @Option(names = "--role", paramLabel = "ROLE", description = "matching (default) or gateway.")
  Role role = Role.MATCHING;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "Where other nodes reach it (default in a local cluster: a free port).")
  @Nullable String address;

  @Option(
      names = "--listen-address",
      paramLabel = "HOST:PORT",
      description = "The address to bind, if it differs from --address.")
  @Nullable String listenAddress;

  @Option(
      names = "--metrics-address",
      paramLabel = "HOST:PORT",
      description = "Where it serves metrics (default with --address: nowhere).")
  @Nullable String metricsAddress;

  @Option(
      names = "--client-address",
      paramLabel = "HOST:PORT",
      description = "Where clients reach a gateway; required with --address.")
  @Nullable String clientAddress;

  @Option(
      names = "--http-address",
      paramLabel = "HOST:PORT",
      description = "A gateway's HTTP port.")
  @Nullable String httpAddress;

  @Option(names = "--fix-address", paramLabel = "HOST:PORT", description = "A gateway's FIX port.")
  @Nullable String fixAddress;

  @Option(
      names = "--client-listen-host",
      paramLabel = "HOST",
      description = "The host that a gateway binds for those three ports, such as 0.0.0.0.")
  @Nullable String clientListenHost;

  @Mixin LabelOptions labels = new LabelOptions();

  @Option(
      names = "--event-loops",
      paramLabel = "N",
      description = "Its event loops (default: as many as the last node of its role).")
  @Nullable Integer loopCount;

  @Override
  void applyChange(TopologyChange change, OperatorConnection connection)
      throws IOException, InterruptedException {
    checkRole();
    ClusterDirectory directory = getClusterDirectory();
    Deployment current = change.getDeployment();
    change.publishRevision(isAlreadyAdded(current) ? current : addNode(current));

    Deployment deployment = change.getDeployment();
    CertificateAuthority.issueMissingCertificates(directory, deployment);
    boolean isGateway = role == Role.GATEWAY;
    if (isGateway) {
      new CredentialFiles(directory, deployment).refreshAllFiles();
    }
    NodeConfig node = deployment.getNode(nodeName);
    if (deployment.getAddresses(node).isAdvertisedLocally()
        && !directory.listNodeNames().isEmpty()) {
      ClusterStarter.createDetached(directory, connection, List.of(node), getErr())
          .startUntilListening(timeout);
      getErr()
          .println(
              "Listening: "
                  + nodeName
                  + (isGateway ? "" : "; run 'rivanne rebalance' to give it replicas"));
    } else {
      getErr()
          .printf(
              "Run 'rivanne bundle %s', and start the node from that bundle%s%n",
              nodeName, isGateway ? "" : "; then run 'rivanne rebalance'");
    }
  }

  private void checkRole() {
    if (role == Role.LEDGER) {
      throw new InputException(
          "--role must be matching or gateway; use 'rivanne replace' to move a ledger node");
    }
    if (role != Role.GATEWAY && hasGatewayAddresses()) {
      throw new InputException("the client, HTTP and FIX addresses need --role gateway");
    }
  }

  private boolean hasAddressOption() {
    return address != null
        || listenAddress != null
        || metricsAddress != null
        || hasGatewayAddresses();
  }

  private boolean hasGatewayAddresses() {
    return clientAddress != null
        || httpAddress != null
        || fixAddress != null
        || clientListenHost != null;
  }

  /** Returns whether an interrupted run of this command has added the node. */
  private boolean isAlreadyAdded(Deployment deployment) {
    if (!deployment.getNodeNames().contains(ClusterDirectory.checkName(nodeName))) {
      return false;
    }
    NodeConfig node = deployment.getNode(nodeName);
    NodeAddresses known = deployment.getAddresses(node);
    if (node.role() != role
        || !deployment.config().getGroupIds(node.id()).isEmpty()
        || (loopCount != null && loopCount != node.eventLoopCount())
        || !labels.applyTo(known, deployment).equals(known)
        || (hasAddressOption()
            && !createAddresses(known).withLabels(known.zone(), known.rack()).equals(known))) {
      throw new InputException(
          "the cluster already has a node %s at %s, with other options or with replicas; to change it, remove it and add it under a new name"
              .formatted(nodeName, known.nodePort().advertised()));
    }
    return true;
  }

  private Deployment addNode(Deployment deployment) {
    Path credentials = getClusterDirectory().getCredentialDirectory();
    if (FileStatus.exists(credentials.resolve(nodeName + ".crt"))) {
      throw new InputException("the name '" + nodeName + "' has been used before; choose another");
    }
    Path authorityKey = credentials.resolve(ClusterDirectory.AUTHORITY_NAME + ".key");
    if (Files.notExists(authorityKey)) {
      throw new CommandException(
          "a new node needs a certificate, but " + authorityKey + " is missing");
    }
    ClusterConfig config = deployment.config();
    NodeConfig model = config.getNodes(role).getLast();
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    List<NodeAddresses> addresses = new ArrayList<>(deployment.addresses());
    nodes.add(
        new NodeConfig(
            addresses.size(),
            nodeName,
            role,
            Objects.requireNonNullElse(loopCount, model.eventLoopCount())));
    addresses.add(addLabels(createAddresses(deployment.getAddresses(model)), deployment, model));
    return new Deployment(
        config.withTopology(config.revision(), nodes, config.shardReplicas()),
        addresses,
        deployment.storage(),
        deployment.currency());
  }

  private NodeAddresses createAddresses(NodeAddresses model) {
    if (address == null) {
      if (!model.nodePort().advertised().isLoopback() || hasAddressOption()) {
        throw new InputException(
            "--address is required, unless all addresses are free loopback ports");
      }
      return new PortAllocator().allocateAddresses(role);
    }
    if (role == Role.GATEWAY && clientAddress == null) {
      throw new InputException("a gateway with --address needs --client-address");
    }
    Map<Listener, Port> listeners = new EnumMap<>(Listener.class);
    if (metricsAddress != null) {
      listeners.put(Listener.METRICS, Port.parse(metricsAddress, null));
    }
    if (httpAddress != null) {
      listeners.put(Listener.HTTP, parsePortForFirms(httpAddress));
    }
    if (fixAddress != null) {
      listeners.put(Listener.FIX, parsePortForFirms(fixAddress));
    }
    Port clientPort = clientAddress == null ? null : parsePortForFirms(clientAddress);
    return new NodeAddresses(Port.parse(address, listenAddress), clientPort, listeners, 0, null);
  }

  private Port parsePortForFirms(String advertised) {
    int port = Address.parse(advertised).port();
    return Port.parse(advertised, clientListenHost == null ? null : clientListenHost + ":" + port);
  }

  /** A node without a label that its peers have would count as independent of all of them. */
  private NodeAddresses addLabels(
      NodeAddresses addresses, Deployment deployment, NodeConfig model) {
    NodeAddresses modelAddresses = deployment.getAddresses(model);
    NodeAddresses labeled = labels.applyTo(addresses, deployment);
    if (labeled.rack() == null && modelAddresses.rack() != null && modelAddresses.zone() == null) {
      throw new InputException("--rack is required, because " + model.name() + " has a rack");
    }
    if (labels.hasZone() || modelAddresses.zone() == null) {
      return labeled;
    }
    if (!addresses.nodePort().advertised().isLoopback()) {
      throw new InputException(
          "--zone is required; the zones are " + String.join(", ", deployment.listZones()));
    }
    return labels.applyTo(addresses.withLabels(chooseLocalZone(deployment), null), deployment);
  }

  /** A matching node gets a new zone, so that it can take any replica. */
  private String chooseLocalZone(Deployment deployment) {
    List<String> zones = deployment.listZones();
    if (role == Role.GATEWAY) {
      List<String> gatewayZones =
          deployment.config().getNodes(role).stream().map(deployment::getZone).toList();
      return Collections.min(
          zones, Comparator.comparingInt(zone -> Collections.frequency(gatewayZones, zone)));
    }
    return Stream.iterate(1, number -> number + 1)
        .map(ClusterPlan::formatZoneName)
        .filter(zone -> !zones.contains(zone))
        .findFirst()
        .orElseThrow();
  }
}
