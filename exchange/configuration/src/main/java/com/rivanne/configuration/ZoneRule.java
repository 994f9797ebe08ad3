package com.rivanne.configuration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.console.InputException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * The rule that without any one zone, every group keeps a majority and a gateway remains. A node
 * without a zone counts as one, and the rule does not apply if no node has a zone.
 */
public final class ZoneRule {
  // Stands for the gateways among the group IDs.
  private static final int GATEWAYS_ID = -1;

  private final Deployment deployment;
  private final IntFunction<List<Integer>> votersByGroupId;
  private final AvailabilityTest availability;

  /** Tells which members of a group serve. */
  @FunctionalInterface
  public interface AvailabilityTest {
    /** {@code groupId} is negative for a gateway. */
    boolean isAvailable(NodeConfig node, int groupId);
  }

  /** Evaluates the configured placement, with all nodes available. */
  public ZoneRule(Deployment deployment) {
    this(deployment, deployment.config()::getReplicaNodeIds, (_, _) -> true);
  }

  /** Evaluates a running cluster, whose voters differ from the configured ones during a move. */
  public ZoneRule(
      Deployment deployment,
      IntFunction<List<Integer>> votersByGroupId,
      AvailabilityTest availability) {
    this.deployment = deployment;
    this.votersByGroupId = votersByGroupId;
    this.availability = availability;
  }

  /** Throws {@link InputException} if {@code deployment} violates the rule. */
  public static void checkDeployment(Deployment deployment) {
    refuseViolations(new ZoneRule(deployment).describeViolations());
  }

  /**
   * Throws {@link InputException} if a group, or the gateways, meet the rule in {@code current} but
   * not in {@code changed}. So a cluster that violates it can be repaired step by step.
   */
  public static void checkChange(Deployment current, Deployment changed) {
    ZoneRule currentRule = new ZoneRule(current);
    refuseViolations(
        new ZoneRule(changed).describeViolations(id -> currentRule.findFatalZones(id).isEmpty()));
    FailureDomains.findSharedDomain(changed)
        .ifPresent(violation -> refuseViolations(List.of(violation)));
  }

  /** Returns whether a group on {@code nodeIds} keeps a majority without any one zone. */
  public static boolean toleratesZoneLoss(Deployment deployment, List<Integer> nodeIds) {
    return new ZoneRule(deployment, _ -> nodeIds, (_, _) -> true).findFatalZones(0).isEmpty();
  }

  /** Returns one sentence for each violation. Shards with the same one share a sentence. */
  public List<String> describeViolations() {
    return describeViolations(_ -> true);
  }

  private List<String> describeViolations(IntPredicate includesId) {
    if (deployment.listZones().isEmpty()) {
      return List.of();
    }
    Map<String, List<Integer>> shardsByCause = new LinkedHashMap<>();
    for (int shard = 0; shard < deployment.config().getShardCount(); shard++) {
      if (includesId.test(shard) && !findFatalZones(shard).isEmpty()) {
        shardsByCause.computeIfAbsent(describeCause(shard), _ -> new ArrayList<>()).add(shard);
      }
    }
    List<String> violations = new ArrayList<>();
    shardsByCause.forEach(
        (cause, shards) ->
            violations.add(GroupNames.formatShards(shards) + " would have no majority " + cause));
    int ledgerId = ClusterConfig.LEDGER_GROUP_ID;
    if (includesId.test(ledgerId) && !findFatalZones(ledgerId).isEmpty()) {
      violations.add("the ledger would have no majority " + describeCause(ledgerId));
    }
    if (includesId.test(GATEWAYS_ID) && !findFatalZones(GATEWAYS_ID).isEmpty()) {
      violations.add("no gateway would remain " + describeCause(GATEWAYS_ID));
    }
    return violations;
  }

  /** Returns the zones of the members without any one of which too few are available. */
  private List<String> findFatalZones(int groupId) {
    int requiredCount = groupId == GATEWAYS_ID ? 1 : listMemberIds(groupId).size() / 2 + 1;
    List<String> availableZones =
        listMembers(groupId).stream()
            .filter(node -> availability.isAvailable(node, groupId))
            .map(deployment::getZone)
            .toList();
    return listMembers(groupId).stream()
        .map(deployment::getZone)
        .distinct()
        .filter(zone -> availableZones.isEmpty() || availableZones.contains(zone))
        .filter(
            zone ->
                availableZones.size() - Collections.frequency(availableZones, zone) < requiredCount)
        .sorted()
        .toList();
  }

  private String describeCause(int groupId) {
    return "without zone '%s' (%s)"
        .formatted(
            String.join("' or '", findFatalZones(groupId)),
            listMembers(groupId).stream()
                .sorted(Comparator.comparingInt(NodeConfig::id))
                .map(node -> describeMember(node, groupId))
                .collect(Collectors.joining(", ")));
  }

  private String describeMember(NodeConfig node, int groupId) {
    return node.name()
        + (availability.isAvailable(node, groupId) ? " in " : " unavailable in ")
        + deployment.getZone(node);
  }

  /** Omits the voters that the configuration lacks. */
  private List<NodeConfig> listMembers(int groupId) {
    return listMemberIds(groupId).stream()
        .flatMap(nodeId -> deployment.config().findNode(nodeId).stream())
        .toList();
  }

  private List<Integer> listMemberIds(int groupId) {
    return groupId == GATEWAYS_ID
        ? deployment.config().getNodes(Role.GATEWAY).stream().map(NodeConfig::id).toList()
        : votersByGroupId.apply(groupId);
  }

  private static void refuseViolations(List<String> violations) {
    if (!violations.isEmpty()) {
      throw new InputException(
          "the cluster must survive the loss of any one zone, but "
              + String.join("; ", violations));
    }
  }
}
