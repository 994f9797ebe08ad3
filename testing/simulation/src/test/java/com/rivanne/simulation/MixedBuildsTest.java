package com.rivanne.simulation;

import static com.rivanne.simulation.MixedReleases.NEXT_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.Role;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.Reason;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.Submission;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes of different releases, and a replica with other rules, in a cluster under load. */
class MixedBuildsTest {
  private final Scenario scenario = new Scenario(1);

  @ParameterizedTest
  @ValueSource(ints = {0, ClusterConfig.LEDGER_GROUP_ID})
  void shouldStartAVersionWithTheLastUpgradeAndThenRefuseARollback(int groupId) {
    List<SimulatedNode> members = scenario.getMembers(groupId);
    SimulatedNode lastNode = members.getLast();
    for (SimulatedNode node : members.subList(0, members.size() - 1)) {
      restartNode(node, NEXT_VERSION);
      scenario.waitUntilUp();
    }
    // A replica that is down may come back with either release.
    lastNode.killProcess();
    scenario.runFor(Duration.ofSeconds(3));
    restartNode(lastNode, ClusterVersions.LATEST);
    scenario.waitUntilUp();
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(getClusterVersion(groupId)).isEqualTo(ClusterVersions.LATEST);

    restartNode(lastNode, NEXT_VERSION);
    scenario.waitUntil(() -> getClusterVersion(groupId) == NEXT_VERSION);

    restartNode(lastNode, ClusterVersions.LATEST);
    String cause =
        "cluster version %d has started, but this node's release runs at most version %d"
            .formatted(NEXT_VERSION, ClusterVersions.LATEST);
    waitForProblem(lastNode.getName() + " has halted", cause);
    assertTradingContinuesWithout(lastNode);

    restartNode(lastNode, NEXT_VERSION);
    scenario.finishRun();
  }

  @Test
  void shouldHaltOnlyTheReplicaWhoseStateDivergesAndRecoverItFromPeers() {
    SimulatedNode node = scenario.getMembers(0).getLast();
    alterState(node);

    assertThat(scenario.collectStatus().getGroup(0).findLeaderName()).isNotEqualTo(node.getName());
    scenario.submitRequest(createLowestBid());

    waitForProblem(node.getName() + " has halted shard 0", "differs from the majority's");
    assertTradingContinuesWithout(node);
    assertThat(scenario.describeProblems()).allMatch(line -> line.startsWith(node.getName()));

    node.wipeDisk();
    node.restartProcess();
    scenario.waitUntilUp();
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(scenario.describeProblems()).isEmpty();
  }

  @Test
  void shouldHaltALeaderWhoseStateDiverges() {
    SimulatedNode node = scenario.getMembers(0).getFirst();

    submitToAlteredLeader(node);
    // The successor's reports would contradict this leader's, as the next test shows.
    scenario.cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::killProcess);

    waitForProblem(node.getName() + " has halted shard 0", "differs from the majority's");
  }

  @Test
  @ExpectedToFail(
      value =
          "A leader reports from its own state; see journal/decisions/design/remaining-losses.md",
      withExceptions = AssertionError.class)
  void shouldGiveNoReportsThatTheSuccessorOfADivergedLeaderContradicts() {
    SimulatedNode node = scenario.getMembers(0).getFirst();

    submitToAlteredLeader(node);
    waitForProblem(node.getName() + " has halted shard 0", "differs from the majority's");

    // The clients check their streams while the successor serves them.
    assertTradingContinuesWithout(node);
  }

  @Test
  @ExpectedToFail(
      "A leader answers from its own state; see journal/decisions/design/remaining-losses.md")
  void shouldGiveNoResultOfALeaderWhoseStateDiverges() {
    submitToAlteredLeader(scenario.getMembers(0).getFirst());

    assertThat(listResults()).containsOnly(Reason.NONE);
  }

  private void submitToAlteredLeader(SimulatedNode preferredLeader) {
    alterState(preferredLeader);
    scenario.waitUntil(
        () ->
            preferredLeader
                .getName()
                .equals(scenario.collectStatus().getGroup(0).findLeaderName()));
    scenario.submitRequest(createLowestBid());
  }

  private List<Reason> listResults() {
    return scenario.run.history().getSubmissions(createLowestBid().key()).stream()
        .map(Submission::reason)
        .toList();
  }

  private void alterState(SimulatedNode node) {
    scenario.waitUntil(() -> node.getDisk().listPaths().contains("shard-0/snapshot"));
    // The ledger stops on differing fills. This replica differs in one result, and in no fill.
    scenario.stopWorkload();
    scenario.runFor(Duration.ofSeconds(3));
    byte[] activeState = openStore(node).loadSnapshot().state();
    scenario.waitUntil(() -> !Arrays.equals(openStore(node).loadSnapshot().state(), activeState));
    node.killProcess();
    node.getDisk().restartProcess();
    changeTickSize(node);

    node.restartProcess();
    scenario.waitUntilUp();
  }

  /**
   * Makes the replica of shard 0 reject orders that the others accept. All checksums stay valid.
   */
  private void changeTickSize(SimulatedNode node) {
    SnapshotStore store = openStore(node);
    Snapshot snapshot = store.loadSnapshot();
    String state = new String(snapshot.state(), StandardCharsets.ISO_8859_1);
    for (InstrumentConfig listed : scenario.cluster.getConfig().instruments()) {
      // The highest value of the same encoded length, because a section stores its length.
      long tickSize = listed.tickSize() < 128 ? 127 : 16_383;
      var changed = new InstrumentConfig(listed.id(), listed.symbol(), tickSize, listed.shard());
      state = state.replace(encodeInstrument(listed), encodeInstrument(changed));
    }
    byte[] changedState = state.getBytes(StandardCharsets.ISO_8859_1);
    assertThat(changedState).isNotEqualTo(snapshot.state());
    store.saveSnapshot(
        new Snapshot(snapshot.index(), snapshot.term(), changedState, snapshot.files()));
  }

  private Request createLowestBid() {
    long tickSize = scenario.cluster.getConfig().instruments().getFirst().tickSize();
    return Request.createIocBuy(new Request.Key(1, 0, "lowest-bid"), tickSize);
  }

  private static SnapshotStore openStore(SimulatedNode node) {
    return new SnapshotStore(node.getDisk().getRoot().openSubdirectory("shard-0"));
  }

  private static String encodeInstrument(InstrumentConfig instrument) {
    ByteWriter bytes = new ByteWriter();
    instrument.writeTo(bytes);
    return new String(bytes.toByteArray(), StandardCharsets.ISO_8859_1);
  }

  private void assertTradingContinuesWithout(SimulatedNode node) {
    long settledEpoch = scenario.collectStatus().getSettledEpoch();
    scenario.waitUntil(() -> scenario.collectStatus().getSettledEpoch() > settledEpoch + 30);
    assertThat(node.isRunning()).isTrue();
    assertThat(node.isUp()).isFalse();
    assertThat(node.isLeading()).isFalse();
  }

  private void waitForProblem(String prefix, String cause) {
    scenario.waitUntil(
        () ->
            scenario.describeProblems().stream()
                .anyMatch(line -> line.startsWith(prefix) && line.contains(cause)));
  }

  private int getClusterVersion(int groupId) {
    return scenario.collectStatus().getGroup(groupId).getClusterVersion();
  }

  private static void restartNode(SimulatedNode node, int maxClusterVersion) {
    node.setMaxVersionSource(() -> maxClusterVersion);
    node.restartProcess();
  }
}
