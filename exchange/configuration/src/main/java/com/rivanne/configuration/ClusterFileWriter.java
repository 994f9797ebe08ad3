package com.rivanne.configuration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import java.io.IOException;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes a new {@code cluster.toml} from a template, because serializers cannot add comments. */
public final class ClusterFileWriter {
  private ClusterFileWriter() {}

  public static void writeDeployment(ClusterDirectory directory, Deployment deployment)
      throws IOException {
    writeDeployment(
        directory, deployment, OptionalInt.of(deployment.config().instruments().size()));
  }

  static void writeDeployment(
      ClusterDirectory directory, Deployment deployment, OptionalInt initialInstrumentCount)
      throws IOException {
    DurableFiles.writeFile(
        directory.getInstrumentFile(),
        InstrumentFile.formatInstruments(deployment.config().instruments()));
    String text = formatFile(deployment);
    if (initialInstrumentCount.isPresent()) {
      text = ClusterFileEdits.setInitialInstrumentCount(text, initialInstrumentCount.getAsInt());
    }
    DurableFiles.writeFile(directory.getConfigFile(), text);
  }

  private static String formatFile(Deployment deployment) {
    ClusterConfig config = deployment.config();
    return """
      # A Rivanne cluster; see docs/operators/deployment.md. Every machine needs a copy of it.
      version = %s
      cluster_id = "%s"

      # Firms are numbered from 1.
      firm_count = %s
      # The currency of all prices and balances. FIX requests may name only this one.
      currency = "%s"

      # How long a follower waits for a silent leader.
      election_timeout_ms = %s
      # New orders are refused once a majority of a group has less free disk space than this.
      min_free_disk_mib = %s
      # Set to true only if no disk is ever restored from a backup; see docs/operators/recovery.md.
      trust_restarted_disk = %s

      # Rises with each change of nodes or shards[].replicas; see docs/operators/topology.md.
      revision = %s

      # The first replica is the preferred leader. cluster-instruments.csv lists the instruments.
      shards = [
      %s]

      # A node's index in this list is its ID, so never reorder or remove the nodes of a formatted
      # cluster. Add listen_address or client_listen_address to bind another address than peers dial.
      %s\
      """
        .formatted(
            ClusterFileReader.VERSION,
            config.clusterId(),
            config.firmCount(),
            deployment.currency(),
            config.electionTimeoutMs(),
            deployment.storage().minFreeDiskMib(),
            deployment.storage().trustRestartedDisk(),
            config.revision(),
            formatShards(config),
            formatNodes(deployment));
  }

  static String formatShards(ClusterConfig config) {
    StringBuilder text = new StringBuilder();
    for (int shard = 0; shard < config.getShardCount(); shard++) {
      String replicas =
          config.getReplicaNodeIds(shard).stream()
              .map(nodeId -> '"' + config.getNode(nodeId).name() + '"')
              .collect(Collectors.joining(", "));
      text.append("  { shard = %s, replicas = [%s] },\n".formatted(shard, replicas));
    }
    return text.toString();
  }

  private static String formatNodes(Deployment deployment) {
    return IntStream.range(0, deployment.addresses().size())
        .mapToObj(nodeId -> "\n" + formatNode(deployment, nodeId))
        .collect(Collectors.joining());
  }

  static String formatNode(Deployment deployment, int nodeId) {
    StringBuilder text = new StringBuilder("[[nodes]]\n");
    NodeConfig node = deployment.config().findNode(nodeId).orElse(null);
    if (node == null) {
      text.append("removed = true\n");
    } else {
      appendString(text, "name", node.name());
      appendString(text, "role", node.role().getLabel());
      text.append("event_loops = ").append(node.eventLoopCount()).append('\n');
      NodeAddresses addresses = deployment.getAddresses(node);
      if (addresses.zone() != null) {
        appendString(text, "zone", addresses.zone());
      }
      if (addresses.rack() != null) {
        appendString(text, "rack", addresses.rack());
      }
      appendPort(text, "", addresses.nodePort());
      if (addresses.incarnation() > 0) {
        text.append("incarnation = ").append(addresses.incarnation()).append('\n');
      }
      if (addresses.replacementId() > 0) {
        text.append("replacement_id = ").append(addresses.replacementId()).append('\n');
      }
      if (addresses.clientPort() != null) {
        appendPort(text, "client_", addresses.clientPort());
      }
      new TreeMap<>(addresses.listeners())
          .forEach((listener, port) -> appendPort(text, listener.getKeyPrefix(), port));
    }
    return text.toString();
  }

  private static void appendPort(StringBuilder text, String keyPrefix, NodeAddresses.Port port) {
    appendString(text, keyPrefix + "address", port.advertised());
    if (!port.listen().equals(port.advertised())) {
      appendString(text, keyPrefix + "listen_address", port.listen());
    }
  }

  /** Names, roles, labels and addresses have no characters that TOML would need escaped. */
  private static void appendString(StringBuilder text, String key, Object value) {
    text.append(key).append(" = \"").append(value).append("\"\n");
  }
}
