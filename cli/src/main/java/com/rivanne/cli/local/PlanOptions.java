package com.rivanne.cli.local;

import com.rivanne.cli.InputException;
import com.rivanne.cli.config.InstrumentFile;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that sizes a new cluster. A null field is an option that was not given. */
public final class PlanOptions {
  private static final int DEFAULT_SHARD_COUNT = 64;
  private static final int DEFAULT_MATCHING_NODE_COUNT = 3;
  private static final int DEFAULT_GATEWAY_COUNT = 2;
  private static final int DEFAULT_FIRM_COUNT = 40_000;
  private static final int MAX_GATEWAY_COUNT = 256;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Matching shards (default: " + DEFAULT_SHARD_COUNT + ").")
  @Nullable Integer shardCount;

  @Option(
      names = "--matching-nodes",
      paramLabel = "N",
      description = "Matching nodes (default: " + DEFAULT_MATCHING_NODE_COUNT + ").")
  @Nullable Integer matchingNodeCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "Gateways (default: " + DEFAULT_GATEWAY_COUNT + ").")
  @Nullable Integer gatewayCount;

  @Option(
      names = "--firms",
      paramLabel = "N",
      description = "Member firms (default: " + DEFAULT_FIRM_COUNT + ").")
  @Nullable Integer firmCount;

  @Option(
      names = "--instruments",
      paramLabel = "FILE",
      description = "CSV file with symbol and tick_size (default: RV0001 to RV2400, tick 0.01).")
  @Nullable Path instrumentFile;

  public ClusterPlan createPlan() throws IOException {
    int shards = Objects.requireNonNullElse(shardCount, DEFAULT_SHARD_COUNT);
    int matchingNodes = Objects.requireNonNullElse(matchingNodeCount, DEFAULT_MATCHING_NODE_COUNT);
    int gateways = Objects.requireNonNullElse(gatewayCount, DEFAULT_GATEWAY_COUNT);
    int firms = Objects.requireNonNullElse(firmCount, DEFAULT_FIRM_COUNT);
    int replicaCount = ShardPlacement.REPLICA_COUNT;
    checkRange("--shards", shards, 1, ClusterConfig.MAX_SHARD_COUNT);
    checkRange("--matching-nodes", matchingNodes, replicaCount, replicaCount * shards);
    checkRange("--gateways", gateways, 1, MAX_GATEWAY_COUNT);
    checkRange("--firms", firms, 1, ClusterConfig.MAX_FIRM_COUNT);
    return new ClusterPlan(
        shards,
        matchingNodes,
        gateways,
        firms,
        instrumentFile == null
            ? InstrumentFile.createDefaultInstruments(shards)
            : InstrumentFile.readInstruments(instrumentFile, shards));
  }

  /** Refuses an option that contradicts {@code existing}, rather than ignoring it. */
  void checkAgainst(ClusterConfig existing) throws IOException {
    checkEqual("--shards", shardCount, existing.getShardCount());
    checkEqual("--matching-nodes", matchingNodeCount, existing.getNodes(Role.MATCHING).size());
    checkEqual("--gateways", gatewayCount, existing.getNodes(Role.GATEWAY).size());
    checkEqual("--firms", firmCount, existing.firmCount());
    if (instrumentFile != null
        && !InstrumentFile.readInstruments(instrumentFile, existing.getShardCount())
            .equals(existing.instruments())) {
      throw createConflict("--instruments " + instrumentFile, "other instruments");
    }
  }

  private static void checkRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new InputException(option + " must be from " + min + " to " + max + ", found " + value);
    }
  }

  private static void checkEqual(String option, @Nullable Integer value, int existingValue) {
    if (value != null && value != existingValue) {
      throw createConflict(option + " " + value, Integer.toString(existingValue));
    }
  }

  private static InputException createConflict(String option, String existingValue) {
    return new InputException(
        "%s conflicts with the existing cluster, which has %s; omit it or pass another --cluster"
            .formatted(option, existingValue));
  }
}
