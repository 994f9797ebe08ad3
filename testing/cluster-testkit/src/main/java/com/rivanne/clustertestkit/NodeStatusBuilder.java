package com.rivanne.clustertestkit;

import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.cluster.status.NodeStatus;
import java.util.List;

/** Builds the status of a started, healthy node, of which a test changes some fields. */
public final class NodeStatusBuilder {
  public boolean started = true;
  public int tradingDay;
  public List<GroupStatus> groups = List.of();
  public List<Integer> storedGroupIds = List.of();
  public List<Integer> unreachableShards = List.of();
  public long uptimeMs;
  public boolean downloadExceedsSpace;
  public String zoneRulesVersion = "";

  private final int maxClusterVersion;
  private final Activity activity;

  public NodeStatusBuilder(int maxClusterVersion, Activity activity) {
    this.maxClusterVersion = maxClusterVersion;
    this.activity = activity;
  }

  public NodeStatus build() {
    return new NodeStatus(
        /* processId= */ 1,
        maxClusterVersion,
        started,
        /* closedToClients= */ false,
        tradingDay,
        groups,
        storedGroupIds,
        unreachableShards,
        /* ledgerUnreachable= */ false,
        uptimeMs,
        activity,
        /* frozenShards= */ List.of(),
        /* spaceLow= */ false,
        /* nearHeapLimit= */ false,
        /* estimatedHeapBytes= */ 0,
        downloadExceedsSpace,
        /* slow= */ false,
        /* lateStep= */ "",
        zoneRulesVersion);
  }
}
