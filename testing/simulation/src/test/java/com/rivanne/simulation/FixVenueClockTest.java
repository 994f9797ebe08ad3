package com.rivanne.simulation;

import com.rivanne.cluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A ClOrdID of day 1 at a gateway that starts on day 2, after a fault of the nodes' clocks. */
class FixVenueClockTest extends FixScenario {
  private static final String ORDER = "35=D|11=a0|55=SIM0|54=1|40=2|44=10|38=10";
  private static final String MASS_CANCEL = "35=q|11=m|530=7";
  private static final String UNKNOWN = "35=j|58=unknown: trading_day_required";

  private String firstOrder;
  private String firstMassCancel;

  @Test
  void shouldNotExecuteRepeatAfterSlowClocksAreCorrected() {
    closeDayWithSlowClocks();
    restartNodes(cluster.getNodes(Role.GATEWAY));

    assertOnlyNewRequestsExecute();
  }

  @Test
  void shouldNotExecuteRepeatAfterSlowClocksAreCorrectedAndAllNodesRestart() {
    closeDayWithSlowClocks();
    restartNodes(cluster.getNodes());

    assertOnlyNewRequestsExecute();
  }

  @Test
  void shouldNotExecuteRepeatWhileShardTimeIsAhead() {
    closeDayWithShardTimeAhead();
    restartNodes(cluster.getNodes(Role.GATEWAY));

    assertOnlyNewRequestsExecute();
  }

  @Test
  void shouldNotExecuteRepeatIfAllNodesRestartWhileShardTimeIsAhead() {
    closeDayWithShardTimeAhead();
    restartNodes(cluster.getNodes());

    assertOnlyNewRequestsExecute();
  }

  @Test
  void shouldNotExecuteRepeatIfAllNodesRestartAfterClocksReachShardTime() {
    closeDayWithShardTimeAhead();
    runFor(120);
    restartNodes(cluster.getNodes());

    assertOnlyNewRequestsExecute();
  }

  @Test
  void shouldNotExecuteRepeatIfSlowClocksAreCorrectedWhileAllNodesAreDown() {
    correctClocksInDowntime(Duration.ofSeconds(30));

    assertOnlyNewRequestsExecute();
  }

  @Test
  void shouldNotExecuteRepeatIfClocksStepOverTwoMinutesWhileAllNodesAreDown() {
    correctClocksInDowntime(Duration.ofSeconds(150));

    assertOnlyNewRequestsExecute();
  }

  @Test
  void shouldNotExecuteRepeatIfAnIdleShardReturnsToTheTimeOfSlowClocks() {
    submitOrderAndCloseDay();
    runFor(5);
    runFor(90);
    restartNodes(cluster.getNodes(), Duration.ofMinutes(-1));
    restartNodes(cluster.getNodes(), Duration.ofMinutes(-1));

    assertOnlyNewRequestsExecute();
  }

  @Test
  void shouldGiveFirstOutcomeToRepeatAfterRestartWithRightClocks() {
    submitOrderAndCloseDay();
    restartNodes(cluster.getNodes());

    assertOnlyNewRequestsExecute();
  }

  private void correctClocksInDowntime(Duration step) {
    restartNodes(cluster.getNodes(), step.negated());
    run.simulator().runFor(step);
    submitOrderAndCloseDay();
    restartNodes(cluster.getNodes());
  }

  private void closeDayWithSlowClocks() {
    setClockErrors(Duration.ofSeconds(-90));
    runFor(10);
    submitOrderAndCloseDay();
    setClockErrors(Duration.ZERO);
    runFor(3);
  }

  private void closeDayWithShardTimeAhead() {
    restartNodes(cluster.getNodes(), Duration.ofMinutes(2));
    // A shard without an event at the false time would return to the real one.
    SimulatedInitiator initiator = logOn("EARLY", "RIVANNE", Map.of(7001, "1"));
    initiator.sendMessage("35=q|11=early|530=7");
    waitUntil(() -> !initiator.received.isEmpty());
    restartNodes(cluster.getNodes());
    submitOrderAndCloseDay();
    runFor(2);
  }

  private void submitOrderAndCloseDay() {
    SimulatedInitiator initiator = logOn("FIRST", "RIVANNE", Map.of(7001, "1"));
    firstMassCancel = initiator.addTransactTime(MASS_CANCEL);
    firstOrder = initiator.addTransactTime(ORDER);
    initiator.sendMessage(firstMassCancel);
    waitUntil(() -> !initiator.received.isEmpty());
    assertAnswers(initiator, firstOrder, "150=0");
    closeFirstDay(false);
  }

  private void assertOnlyNewRequestsExecute() {
    SimulatedInitiator initiator = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    assertAnswers(initiator, firstOrder, "150=I|39=C");
    assertAnswers(initiator, firstMassCancel, "35=r|58=trading_day 1");
    assertAnswers(initiator, MASS_CANCEL, UNKNOWN);
    assertAnswers(initiator, ORDER, UNKNOWN);
    assertAnswers(initiator, MASS_CANCEL + "|54=1", "35=r|58=");
    assertAnswers(initiator, ORDER + "|18=6", "150=0");
  }

  private void setClockErrors(Duration error) {
    for (Role role : List.of(Role.MATCHING, Role.LEDGER)) {
      cluster.getNodes(role).forEach(node -> node.getHost().setWallClockError(error));
    }
  }

  private void restartNodes(List<SimulatedNode> nodes) {
    restartNodes(nodes, Duration.ZERO);
  }

  private void restartNodes(List<SimulatedNode> nodes, Duration clockError) {
    nodes.forEach(SimulatedNode::killProcess);
    nodes.forEach(SimulatedNode::restartProcess);
    setClockErrors(clockError);
    runFor(10);
  }
}
