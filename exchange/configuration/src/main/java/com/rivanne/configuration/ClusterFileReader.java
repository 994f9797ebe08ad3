package com.rivanne.configuration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.NodeAddresses.Port;
import com.rivanne.console.InputException;
import com.rivanne.console.input.TomlTable;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads and validates {@code cluster.toml} and the instrument file beside it. */
public final class ClusterFileReader {

  static final int VERSION = 1;
  static final String INITIAL_INSTRUMENT_COUNT_KEY = "initial_instrument_count";

  private static final int MIN_ELECTION_TIMEOUT_MS = 100;
  private static final int MAX_ELECTION_TIMEOUT_MS = 60_000;
  private static final int MAX_REPLICA_COUNT = 7;

  private final Map<String, NodeConfig> nodesByName = new LinkedHashMap<>();
  private final List<NodeAddresses> addresses = new ArrayList<>();
  private final Set<Address> advertisedAddresses = new HashSet<>();

  private ClusterFileReader() {}

  public static Deployment readDeployment(ClusterDirectory directory) throws IOException {
    return readRoot(
        TomlTable.readFile(directory.requireCluster().getConfigFile(), VERSION), directory);
  }

  /** Reads {@code text} as if it were the {@code cluster.toml} of {@code directory}. */
  public static Deployment parseDeployment(String text, ClusterDirectory directory)
      throws IOException {
    return readRoot(TomlTable.parseText(text, directory.getConfigFile(), VERSION), directory);
  }

  /**
   * Returns the number of instruments with which the cluster was created. A file from before
   * release 0.4.0 lacks it until {@code up} has asked the shards.
   */
  public static OptionalInt readInitialInstrumentCount(ClusterDirectory directory)
      throws IOException {
    TomlTable root = TomlTable.readFile(directory.getConfigFile(), VERSION);
    return root.hasKey(INITIAL_INSTRUMENT_COUNT_KEY)
        ? OptionalInt.of(root.getInt(INITIAL_INSTRUMENT_COUNT_KEY, 1, Integer.MAX_VALUE))
        : OptionalInt.empty();
  }

  private static Deployment readRoot(TomlTable root, ClusterDirectory directory)
      throws IOException {
    root.allowKeys(
        "version",
        "cluster_id",
        INITIAL_INSTRUMENT_COUNT_KEY,
        "firm_count",
        "currency",
        "election_timeout_ms",
        "min_free_disk_mib",
        "trust_restarted_disk",
        "revision",
        "shards",
        "nodes");
    ClusterFileReader reader = new ClusterFileReader();
    root.getTables("nodes").forEach(reader::addNode);
    List<List<Integer>> shardReplicas = reader.readShards(root);
    ClusterConfig config =
        new ClusterConfig(
            root.parseString("cluster_id", UUID::fromString),
            List.copyOf(reader.nodesByName.values()),
            shardReplicas,
            InstrumentFile.readStoredInstruments(
                directory.getInstrumentFile(), shardReplicas.size()),
            root.getInt("firm_count", 1, ClusterConfig.MAX_FIRM_COUNT),
            root.getInt("election_timeout_ms", MIN_ELECTION_TIMEOUT_MS, MAX_ELECTION_TIMEOUT_MS),
            root.hasKey("revision") ? root.getInt("revision", 0, Integer.MAX_VALUE - 1) : 0);
    checkRoles(root, config);
    Deployment deployment =
        new Deployment(
            config,
            List.copyOf(reader.addresses),
            StorageOptions.readFrom(root),
            root.hasKey("currency")
                ? root.parseString("currency", ClusterFileReader::checkCurrency)
                : Deployment.DEFAULT_CURRENCY);
    FailureDomains.findSharedDomain(deployment)
        .ifPresent(
            message -> {
              throw root.createError(message);
            });
    return deployment;
  }

  private static String checkCurrency(String code) {
    if (!code.matches("[A-Z]{3}")) {
      throw new IllegalArgumentException(
          "expected three capital letters, such as EUR, found '" + code + "'");
    }
    return code;
  }

  private void addNode(TomlTable table) {
    if (table.hasKey("removed") && table.getBoolean("removed")) {
      table.allowKeys("removed");
      addresses.add(NodeAddresses.REMOVED);
      return;
    }
    table.allowKeys(
        "name",
        "role",
        "event_loops",
        "zone",
        "rack",
        "address",
        "listen_address",
        "incarnation",
        "replacement_id",
        "client_address",
        "client_listen_address",
        "metrics_address",
        "metrics_listen_address",
        "http_address",
        "http_listen_address",
        "fix_address",
        "fix_listen_address");
    String name = table.parseString("name", ClusterDirectory::checkName);
    Role role = table.parseString("role", ClusterFileReader::parseRole);
    int loopCount =
        table.getInt("event_loops", 1, role == Role.LEDGER ? 1 : NodeConfig.MAX_EVENT_LOOP_COUNT);
    if (name.equals(NodeCredential.OPERATOR_NAME)
        || name.equals(ClusterDirectory.AUTHORITY_NAME)
        || nodesByName.containsKey(name)) {
      throw table.createError("name '" + name + "' is already in use");
    }
    if (role != Role.GATEWAY
        && (table.hasKey("client_address") || table.hasKey("client_listen_address"))) {
      throw table.createError("only a gateway has a client address");
    }
    nodesByName.put(name, new NodeConfig(addresses.size(), name, role, loopCount));
    addresses.add(
        new NodeAddresses(
            readPort(table, ""),
            role == Role.GATEWAY ? readPort(table, "client_") : null,
            readListeners(table, role),
            table.hasKey("incarnation") ? table.getInt("incarnation", 0, Integer.MAX_VALUE) : 0,
            table.hasKey("replacement_id")
                ? table.getInt("replacement_id", 0, Integer.MAX_VALUE)
                : 0,
            readLabel(table, "zone"),
            readLabel(table, "rack")));
  }

  private static @Nullable String readLabel(TomlTable table, String key) {
    return table.hasKey(key) ? table.parseString(key, FailureDomains::parseLabel) : null;
  }

  private Map<Listener, Port> readListeners(TomlTable table, Role role) {
    Map<Listener, Port> ports = new EnumMap<>(Listener.class);
    for (Listener listener : Listener.values()) {
      String keyPrefix = listener.getKeyPrefix();
      if (table.hasKey(keyPrefix + "address") || table.hasKey(keyPrefix + "listen_address")) {
        if (!listener.isAvailableOn(role)) {
          throw table.createError("only a gateway can have " + keyPrefix + "address");
        }
        ports.put(listener, readPort(table, keyPrefix));
      }
    }
    return ports;
  }

  private Port readPort(TomlTable table, String keyPrefix) {
    Address advertised = table.parseString(keyPrefix + "address", Address::parse);
    if (!advertisedAddresses.add(advertised)) {
      throw table.createError("address " + advertised + " appears twice");
    }
    String listenKey = keyPrefix + "listen_address";
    return new Port(
        advertised,
        table.hasKey(listenKey) ? table.parseString(listenKey, Address::parse) : advertised);
  }

  private List<List<Integer>> readShards(TomlTable root) {
    List<TomlTable> tables = root.getTables("shards");
    if (tables.isEmpty() || tables.size() > ClusterConfig.MAX_SHARD_COUNT) {
      throw root.createError(
          "expected 1 to %d shards, found %d"
              .formatted(ClusterConfig.MAX_SHARD_COUNT, tables.size()));
    }
    Map<Integer, List<Integer>> replicasByShard = new TreeMap<>();
    for (TomlTable table : tables) {
      table.allowKeys("shard", "replicas");
      int shard = table.getInt("shard", 0, tables.size() - 1);
      if (replicasByShard.put(shard, readReplicas(table)) != null) {
        throw table.createError("shard " + shard + " appears twice");
      }
    }
    return List.copyOf(replicasByShard.values());
  }

  private List<Integer> readReplicas(TomlTable shard) {
    List<Integer> nodeIds = new ArrayList<>();
    for (String name : shard.getStrings("replicas")) {
      NodeConfig node = nodesByName.get(name);
      if (node == null || node.role() != Role.MATCHING) {
        throw shard.createError("replica '" + name + "' is not a matching node");
      }
      if (nodeIds.contains(node.id())) {
        throw shard.createError("replica '" + name + "' appears twice");
      }
      nodeIds.add(node.id());
    }
    checkReplicaCount(shard, nodeIds.size(), "replicas");
    return nodeIds;
  }

  private static void checkRoles(TomlTable root, ClusterConfig config) {
    checkReplicaCount(root, config.getNodes(Role.LEDGER).size(), "ledger nodes");
    if (config.getNodes(Role.GATEWAY).isEmpty()) {
      throw root.createError("no node has the role gateway");
    }
  }

  private static void checkReplicaCount(TomlTable table, int count, String description) {
    if (count < 1 || count > MAX_REPLICA_COUNT) {
      throw table.createError(
          "expected 1 to %d %s, found %d".formatted(MAX_REPLICA_COUNT, description, count));
    }
  }

  private static Role parseRole(String text) {
    try {
      return Role.valueOf(text.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException exception) {
      throw new InputException("'" + text + "' is not matching, ledger or gateway", exception);
    }
  }
}
