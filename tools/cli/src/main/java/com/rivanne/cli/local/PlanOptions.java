package com.rivanne.cli.local;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.InstrumentFile;
import com.rivanne.console.InputException;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.ShardPlacement;
import com.rivanne.deployment.planning.VenuePlan;
import com.rivanne.orchestration.ClusterSetup;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that sizes a new cluster. A null field is an option that was not given. */
public final class PlanOptions extends VenueOptions implements ClusterSetup.Options {
  private static final int DEFAULT_MATCHING_NODE_COUNT = 3;
  private static final int DEFAULT_GATEWAY_COUNT = 2;
  private static final int MAX_GATEWAY_COUNT = 256;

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
      names = "--zones",
      paramLabel = "N",
      description = "Zones, or 0 (default: one for each matching node, but 0 with one gateway).")
  @Nullable Integer zoneCount;

  @Override
  public ClusterPlan createPlan() throws IOException {
    int matchingNodes = Objects.requireNonNullElse(matchingNodeCount, DEFAULT_MATCHING_NODE_COUNT);
    int gateways = Objects.requireNonNullElse(gatewayCount, DEFAULT_GATEWAY_COUNT);
    int replicaCount = ShardPlacement.REPLICA_COUNT;
    InputException.checkRange(
        "--matching-nodes", matchingNodes, replicaCount, replicaCount * getShardCount());
    InputException.checkRange("--gateways", gateways, 1, MAX_GATEWAY_COUNT);
    VenuePlan venue = createVenue();
    var plan =
        new ClusterPlan(
            venue.shardCount(), matchingNodes, gateways, venue.firmCount(), venue.instruments());
    if (zoneCount == null) {
      return plan;
    }
    InputException.checkRange("--zones", zoneCount, 0, matchingNodes);
    return plan.withZoneCount(zoneCount);
  }

  @Override
  public void checkAgainst(Deployment deployment) throws IOException {
    ClusterConfig existing = deployment.config();
    checkEqual("--zones", zoneCount, deployment.listZones().size());
    checkEqual("--shards", shardCount, existing.getShardCount());
    checkEqual("--matching-nodes", matchingNodeCount, existing.getNodes(Role.MATCHING).size());
    checkEqual("--gateways", gatewayCount, existing.getNodes(Role.GATEWAY).size());
    checkEqual("--firms", firmCount, existing.firmCount());
    if (instrumentFile != null
        && !InstrumentFile.readInstruments(
                instrumentFile, existing.getShardCount(), getIgnoredColumns())
            .equals(existing.instruments())) {
      throw createConflict("--instruments " + instrumentFile, "other instruments");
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
