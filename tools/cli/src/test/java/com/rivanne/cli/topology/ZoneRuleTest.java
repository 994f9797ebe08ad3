package com.rivanne.cli.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cli.CommandResult;
import com.rivanne.cli.common.LabelOptions;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ClusterFileWriter;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.Replacement;
import com.rivanne.configuration.TopologyEditor;
import com.rivanne.configuration.ZoneRule;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.deployment.planning.MoveSequencer;
import com.rivanne.deployment.planning.PlacementPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/** Node {@code n} of each role is in {@code zone-(1 + (n - 1) % 3)}. */
class ZoneRuleTest {
  private static final int SHARD_COUNT = 6;

  private final Deployment deployment = createDeployment(9, 3);

  @TempDir Path root;

  @Test
  void shouldCreateEveryLocalClusterWithinTheRule() {
    for (int nodeCount = 3; nodeCount <= 3 * SHARD_COUNT; nodeCount++) {
      assertSurvivesEveryZone(createDeployment(nodeCount, nodeCount));
    }
    assertThat(createDeployment(3, 3).listZoneNodes("zone-1"))
        .map(NodeConfig::name)
        .containsExactly("matching-1", "ledger-1", "ledger-4", "gateway-1");
  }

  @Test
  void shouldRefuseZonesThatCannotHoldTheRuleAndWriteNothing() {
    var directory = new ClusterDirectory(root.resolve("venue"));

    CommandResult.runCommand(directory, "init", "--shards", "2", "--zones", "2")
        .assertBadInput(
            "shards 0-1 would have no majority without zone 'zone-1' (matching-1 in zone-1, matching-2 in zone-2, matching-3 in zone-1)",
            "the ledger would have no majority without zone 'zone-1'");
    CommandResult.runCommand(directory, "init", "--zones", "3", "--gateways", "1")
        .assertBadInput("no gateway would remain without zone 'zone-1'");

    assertThat(directory.root()).doesNotExist();
  }

  @Test
  void shouldTakeTheZoneOptionForTheRackInAClusterWithOnlyRacks() {
    Deployment racks = addRacks(deployment);
    for (NodeConfig node : racks.config().nodes()) {
      racks = setZone(racks, node, null);
    }
    NodeAddresses unlabeled = racks.addresses().getFirst().withLabels(null, null);

    assertThat(parseLabels("--zone", "R1").applyTo(unlabeled, racks))
        .isEqualTo(unlabeled.withLabels(null, "r1"));
    assertThat(parseLabels("--zone", "east", "--rack", "r1").applyTo(unlabeled, racks))
        .isEqualTo(unlabeled.withLabels("east", "r1"));
    assertThat(parseLabels("--zone", "zone-1").applyTo(unlabeled, addRacks(deployment)))
        .isEqualTo(unlabeled.withLabels("zone-1", null));
  }

  @Test
  void shouldKeepTheRuleInEveryRevisionOfRandomCommands() {
    int acceptedCount = 0;
    int refusedCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Deployment current = addRacks(deployment);
      for (int commandCount = 0; commandCount < 30; commandCount++) {
        Deployment target;
        try {
          target = planRandomCommand(current, random);
          ZoneRule.checkChange(current, target);
        } catch (InputException | CommandException _) {
          refusedCount++;
          continue;
        }
        acceptedCount++;
        checkRevisions(current, target);
        current = target;
      }
    }
    assertThat(Math.min(acceptedCount, refusedCount)).isGreaterThan(500);
  }

  @Test
  void shouldMoveTheReplicaOfADownNodeFirst() {
    Deployment current =
        deployment.withShardReplicas(Collections.nCopies(SHARD_COUNT, List.of(0, 1, 2)));
    Deployment target =
        deployment.withShardReplicas(Collections.nCopies(SHARD_COUNT, List.of(3, 4, 5)));

    assertThat(MoveSequencer.planNextRevision(current, target, Set.of(1)).config().shardReplicas())
        .containsOnly(List.of(0, 4, 2));
  }

  @Test
  void shouldExchangeOnlyAJoiningNodeOfAMovingShard() {
    assertThat(planMovingShard(List.of(0, 1, 2), List.of(3, 1, 2), List.of(3, 4, 2)))
        .containsExactly(3, 1, 2);
    assertThat(planMovingShard(List.of(0, 1, 2), List.of(3, 1, 2), List.of(0, 4, 2)))
        .containsExactly(0, 1, 2);
    // Neither a group that grows nor one that violates the rule returns to its voters.
    assertThat(planMovingShard(List.of(1, 2), List.of(3, 1, 2), List.of(0, 1, 2)))
        .containsExactly(0, 1, 2);
    assertThat(planMovingShard(List.of(4, 1, 2), List.of(3, 1, 2), List.of(0, 1, 2)))
        .containsExactly(0, 1, 2);
  }

  private List<Integer> planMovingShard(
      List<Integer> voterIds, List<Integer> configuredIds, List<Integer> targetIds) {
    Deployment current =
        deployment.withShardReplicas(Collections.nCopies(SHARD_COUNT, configuredIds));
    Deployment target = deployment.withShardReplicas(Collections.nCopies(SHARD_COUNT, targetIds));
    Deployment next = MoveSequencer.planNextRevision(current, target, Set.of());
    return MoveSequencer.holdMovingShards(current, next, target, Map.of(0, voterIds))
        .config()
        .getReplicaNodeIds(0);
  }

  @Test
  void shouldAllowARepairOfOneGroupAtATime() {
    NodeConfig ledger = deployment.getNode("ledger-3");
    Deployment broken =
        setZone(setZone(deployment, ledger, "zone-1"), deployment.getNode("gateway-2"), "zone-1");
    Deployment repaired = setZone(broken, ledger, "zone-3");

    ZoneRule.checkChange(broken, repaired);

    assertThat(new ZoneRule(repaired).describeViolations())
        .containsExactly(
            "no gateway would remain without zone 'zone-1' (gateway-1 in zone-1, gateway-2 in zone-1)");
    assertThatThrownBy(() -> ZoneRule.checkChange(repaired, broken))
        .hasMessageContaining("the ledger would have no majority without zone 'zone-1'");
  }

  @Test
  void shouldReportTheFourVotersOfAMoveWithinAZone() {
    ZoneRule rule =
        new ZoneRule(
            deployment,
            groupId ->
                groupId == 4 ? List.of(0, 1, 2, 3) : deployment.config().getReplicaNodeIds(groupId),
            (_, _) -> true);

    assertThat(rule.describeViolations())
        .singleElement()
        .asString()
        .startsWith("shard 4 would have no majority without zone 'zone-1' (");
  }

  @Test
  @ExpectedToFail(
      value = "The label cannot be told from a zone's name with a slash",
      withExceptions = AssertionError.class)
  void shouldReadTheZoneAndRackOfAnEarlierReleasesLabel() throws IOException {
    var directory = new ClusterDirectory(root);
    ClusterFileWriter.writeDeployment(directory, deployment);
    // Every node has its own rack, and all are in one zone.
    String text =
        Pattern.compile("zone = \"zone-\\d\"")
            .matcher(Files.readString(directory.getConfigFile()))
            .replaceAll(match -> "zone = \"east/r" + match.start() + "\"");
    Files.writeString(directory.getConfigFile(), text);

    Deployment stored = ClusterFileReader.readDeployment(directory);

    assertThat(stored.listZones()).containsExactly("east");
    assertThat(ZoneRule.toleratesZoneLoss(stored, stored.config().getReplicaNodeIds(0))).isFalse();
  }

  @Test
  void shouldCarryLabelsInARevisionUnlessAReplacementIsLater() throws IOException {
    var directory = new ClusterDirectory(root);
    ClusterFileWriter.writeDeployment(directory, deployment);
    NodeConfig replaced = deployment.getNode("ledger-1");
    var port = NodeAddresses.Port.parse("127.0.0.1:9", null);
    new Replacement(replaced.id(), 1, 7, port, "zone-3", "r9").applyTo(directory);
    Deployment labeled = addRacks(deployment);
    ClusterConfig config = labeled.config();

    TopologyEditor.storeTopology(
        directory,
        labeled.withConfig(config.withTopology(1, config.nodes(), config.shardReplicas())));

    Deployment stored = ClusterFileReader.readDeployment(directory);
    assertThat(stored.getFailureDomain(replaced)).isEqualTo("zone-3/r9");
    assertThat(stored.getFailureDomain(stored.getNode("matching-2"))).isEqualTo("zone-2/r1");
  }

  private static Deployment planRandomCommand(Deployment current, Random random) {
    List<NodeConfig> nodes = new ArrayList<>(current.config().getNodes(Role.MATCHING));
    Collections.shuffle(nodes, random);
    PlacementPlanner planner = new PlacementPlanner(current, nodes.subList(2, nodes.size()));
    NodeConfig anyNode =
        current.config().nodes().get(random.nextInt(current.config().nodes().size()));
    switch (random.nextInt(5)) {
      case 0 -> planner.moveReplica(random.nextInt(SHARD_COUNT), nodes.getFirst(), nodes.getLast());
      case 1 -> nodes.subList(0, 2).forEach(planner::drainNode);
      case 2 -> planner.rebalanceNodes();
      case 3 -> {
        return setZone(current, anyNode, "zone-" + random.nextInt(1, 5));
      }
      default -> {
        return current.withoutNodes(List.of(current.config().getNodes(Role.GATEWAY).getFirst()));
      }
    }
    return planner.getResult();
  }

  /** Checks each set of three voters that a group can pass through, in any order of its moves. */
  private static void checkRevisions(Deployment start, Deployment target) {
    assertSurvivesEveryZone(target);
    Deployment current = start;
    for (int count = 0;
        !current.config().shardReplicas().equals(target.config().shardReplicas());
        count++) {
      assertThat(count).isLessThan(3);
      Deployment next = MoveSequencer.planNextRevision(current, target, Set.of());
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        List<Integer> before = current.config().getReplicaNodeIds(shard);
        List<Integer> after = next.config().getReplicaNodeIds(shard);
        List<Integer> union = Stream.concat(before.stream(), after.stream()).distinct().toList();
        if (union.size() > 4) {
          assertThat(union).map(id -> start.addresses().get(id).zone()).doesNotHaveDuplicates();
        }
      }
      assertSurvivesEveryZone(next);
      current = next;
    }
  }

  private static void assertSurvivesEveryZone(Deployment checked) {
    ClusterConfig config = checked.config();
    assertThat(checked.listZones()).hasSizeGreaterThanOrEqualTo(3);
    for (String zone : checked.listZones()) {
      Predicate<Integer> survives = id -> !zone.equals(checked.addresses().get(id).zone());
      for (int groupId : config.listGroupIds()) {
        List<Integer> nodeIds = config.getReplicaNodeIds(groupId);
        assertThat(nodeIds).filteredOn(survives).hasSizeGreaterThan(nodeIds.size() / 2);
      }
      assertThat(config.getNodes(Role.GATEWAY)).map(NodeConfig::id).anyMatch(survives);
    }
  }

  private static LabelOptions parseLabels(String... arguments) {
    return CommandLine.populateCommand(new LabelOptions(), arguments);
  }

  private static Deployment setZone(Deployment original, NodeConfig node, @Nullable String zone) {
    NodeAddresses addresses = original.getAddresses(node);
    return original.withAddresses(node, addresses.withLabels(zone, addresses.rack()));
  }

  /** With a rack for each node, only the zone rule limits a move. */
  private static Deployment addRacks(Deployment original) {
    Deployment labeled = original;
    for (NodeConfig node : original.config().nodes()) {
      labeled =
          labeled.withAddresses(
              node,
              original.getAddresses(node).withLabels(original.getZone(node), "r" + node.id()));
    }
    return labeled;
  }

  private static Deployment createDeployment(int matchingNodeCount, int zoneCount) {
    return new ClusterPlan(
            SHARD_COUNT,
            matchingNodeCount,
            2,
            1,
            List.of(new InstrumentConfig(0, "A", 100, 0)),
            zoneCount)
        .createDeployment(new Machine(2, 8L << 30));
  }
}
