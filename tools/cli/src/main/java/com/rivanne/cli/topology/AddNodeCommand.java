package com.rivanne.cli.topology;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.FailureDomains;
import com.rivanne.configuration.Listener;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.NodeAddresses.Port;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne add-node}. */
@Command(
    name = "add-node",
    description = {
      "Add a matching node to the running cluster, and start it if it is local.",
      "It has no replicas until 'rebalance', 'move' or 'drain' gives it some."
    })
public final class AddNodeCommand extends TopologyCommand {
  @Parameters(paramLabel = "NAME", description = "A name that the cluster has never used.")
  String nodeName = "";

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
      names = "--zone",
      paramLabel = "ZONE",
      description = "Its failure domain; required if other matching nodes have one.")
  @Nullable String zone;

  @Option(
      names = "--event-loops",
      paramLabel = "N",
      description = "Its event loops (default: as many as the last matching node).")
  @Nullable Integer loopCount;

  @Override
  void applyChange(TopologyChange change, OperatorConnection connection)
      throws IOException, InterruptedException {
    ClusterDirectory directory = getClusterDirectory();
    Deployment current = change.getDeployment();
    change.publishRevision(isAlreadyAdded(current) ? current : addNode(current));

    Deployment deployment = change.getDeployment();
    CertificateAuthority.issueMissingCertificates(directory, deployment);
    NodeConfig node = deployment.getNode(nodeName);
    if (deployment.getAddresses(node).isAdvertisedLocally()
        && !directory.listNodeNames().isEmpty()) {
      ClusterStarter.createDetached(directory, connection, List.of(node), getErr())
          .startUntilListening(timeout);
      getErr().println("Listening: " + nodeName + "; run 'rivanne rebalance' to give it replicas");
    } else {
      getErr()
          .printf(
              "Run 'rivanne bundle %s', start the node from that bundle, and then run 'rivanne rebalance'%n",
              nodeName);
    }
  }

  /** Returns whether an interrupted run of this command has added the node. */
  private boolean isAlreadyAdded(Deployment deployment) {
    if (!deployment.getNodeNames().contains(ClusterDirectory.checkName(nodeName))) {
      return false;
    }
    NodeConfig node = deployment.getNode(nodeName);
    Address knownAddress = deployment.getAddresses(node).nodePort().advertised();
    if (node.role() != Role.MATCHING
        || !deployment.config().getGroupIds(node.id()).isEmpty()
        || (address != null && !Address.parse(address).equals(knownAddress))) {
      throw new InputException(
          "the cluster already has a node " + nodeName + " at " + knownAddress);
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
    NodeConfig model = config.getNodes(Role.MATCHING).getLast();
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    List<NodeAddresses> addresses = new ArrayList<>(deployment.addresses());
    nodes.add(
        new NodeConfig(
            addresses.size(),
            nodeName,
            Role.MATCHING,
            Objects.requireNonNullElse(loopCount, model.eventLoopCount())));
    addresses.add(createAddresses(deployment.getAddresses(model)));
    return new Deployment(
        config.withTopology(config.revision(), nodes, config.shardReplicas()),
        addresses,
        deployment.storage(),
        deployment.currency());
  }

  private NodeAddresses createAddresses(NodeAddresses model) {
    if (zone == null && model.zone() != null) {
      throw new InputException("--zone is required, because the other matching nodes have zones");
    }
    String parsedZone = zone == null ? null : FailureDomains.parseZone(zone);
    if (address == null) {
      if (!model.nodePort().advertised().isLoopback()
          || listenAddress != null
          || metricsAddress != null) {
        throw new InputException(
            "--address is required, unless all addresses are free loopback ports");
      }
      NodeAddresses free = new PortAllocator().allocateAddresses(Role.MATCHING);
      return new NodeAddresses(free.nodePort(), null, free.listeners(), 0, parsedZone);
    }
    Port nodePort = Port.parse(address, listenAddress);
    Map<Listener, Port> listeners =
        metricsAddress == null
            ? Map.of()
            : Map.of(Listener.METRICS, Port.parse(metricsAddress, null));
    return new NodeAddresses(nodePort, null, listeners, 0, parsedZone);
  }
}
