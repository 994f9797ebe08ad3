package com.rivanne.simulation;

import com.rivanne.cluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A ClOrdID of day 1 at a gateway that starts on day 2, after a fault of the nodes' clocks. */
class FixVenueClockTest extends FixScenario {
  private static final String ORDER = "35=D|11=a0|55=SIM0|54=1|40=2|44=10|38=10";
  // Its age does not widen its creation interval, so its answer shows the gateway's open.
  private static final String MASS_CANCEL = "35=q|11=m|530=7";
  private static final String UNKNOWN = "35=j|58=unknown: trading_day_required";

  @Test
  void shouldNotExecuteRepeatAfterSlowClocksAreCorrected() {
    long creationTimeNs = closeDayWithSlowClocks();
    restartNodes(cluster.getNodes(Role.GATEWAY));

    assertAnswersToRequests(creationTimeNs, UNKNOWN, UNKNOWN);
  }

  @Test
  void shouldNotExecuteRepeatAfterSlowClocksAreCorrectedAndAllNodesRestart() {
    long creationTimeNs = closeDayWithSlowClocks();
    restartNodes(cluster.getNodes());

    assertAnswersToRequests(creationTimeNs, UNKNOWN, UNKNOWN);
  }

  @Test
  void shouldExecuteNewMassCancelWhileShardTimeIsAhead() {
    long creationTimeNs = closeDayWithShardTimeAhead();
    restartNodes(cluster.getNodes(Role.GATEWAY));

    assertAnswersToRequests(creationTimeNs, UNKNOWN, "35=r|58=");
  }

  @Test
  void shouldExecuteFreshOrderWhileShardTimeIsAhead() {
    closeDayWithShardTimeAhead();
    restartNodes(cluster.getNodes(Role.GATEWAY));

    assertAnswers(logOn("OTHER", "RIVANNE", Map.of(7001, "1")), ORDER, "150=0");
  }

  @Test
  void shouldAnswerUnknownIfAllNodesRestartWhileShardTimeIsAhead() {
    long creationTimeNs = closeDayWithShardTimeAhead();
    restartNodes(cluster.getNodes());

    assertAnswersToRequests(creationTimeNs, UNKNOWN, UNKNOWN);
  }

  @Test
  void shouldAnswerUnknownIfAllNodesRestartAfterClocksReachShardTime() {
    long creationTimeNs = closeDayWithShardTimeAhead();
    runFor(120);
    restartNodes(cluster.getNodes());

    assertAnswersToRequests(creationTimeNs, UNKNOWN, UNKNOWN);
  }

  @Test
  void shouldNotExecuteRepeatIfSlowClocksAreCorrectedWhileAllNodesAreDown() {
    assertRepeatIsUnknownAfterCorrectionInDowntime(Duration.ofSeconds(30), ORDER);
  }

  @Test
  @ExpectedToFail(
      value = "A step forward while the nodes are down looks like a longer downtime",
      withExceptions = AssertionError.class)
  void shouldNotExecuteRepeatIfClocksStepOverTwoMinutesWhileAllNodesAreDown() {
    assertRepeatIsUnknownAfterCorrectionInDowntime(Duration.ofSeconds(150), ORDER);
  }

  @Test
  @ExpectedToFail(
      value = "A step forward while the nodes are down looks like a longer downtime",
      withExceptions = AssertionError.class)
  void shouldNotRepeatMassCancelIfSlowClocksAreCorrectedWhileAllNodesAreDown() {
    assertRepeatIsUnknownAfterCorrectionInDowntime(Duration.ofSeconds(30), MASS_CANCEL);
  }

  @Test
  void shouldAnswerUnknownIfAnIdleShardReturnsToTheTimeOfSlowClocks() {
    submitOrderAndCloseDay();
    runFor(5);
    long creationTimeNs = run.getTimeNs();
    runFor(90);
    restartNodes(cluster.getNodes(), Duration.ofMinutes(-1));
    restartNodes(cluster.getNodes(), Duration.ofMinutes(-1));

    assertAnswersToRequests(creationTimeNs, UNKNOWN, UNKNOWN);
  }

  @Test
  void shouldGiveFirstOutcomeToRepeatAfterRestartWithRightClocks() {
    long creationTimeNs = submitOrderAndCloseDay();
    restartNodes(cluster.getNodes());

    assertAnswersToRequests(creationTimeNs, "150=I|39=C", "35=r|58=trading_day 1");
  }

  private void assertRepeatIsUnknownAfterCorrectionInDowntime(Duration step, String request) {
    restartNodes(cluster.getNodes(), step.negated());
    run.simulator().runFor(step);
    long creationTimeNs = submitOrderAndCloseDay();
    restartNodes(cluster.getNodes());

    assertAnswer(logOn("OTHER", "RIVANNE", Map.of(7001, "1")), creationTimeNs, request, UNKNOWN);
  }

  /** Returns the creation time of the order of day 1. */
  private long closeDayWithSlowClocks() {
    setClockErrors(Duration.ofSeconds(-90));
    runFor(10);
    long creationTimeNs = submitOrderAndCloseDay();
    setClockErrors(Duration.ZERO);
    runFor(3);
    return creationTimeNs;
  }

  /** Returns a time of day 2. */
  private long closeDayWithShardTimeAhead() {
    restartNodes(cluster.getNodes(), Duration.ofMinutes(2));
    // A shard without an event at the false time would return to the real one.
    SimulatedInitiator initiator = logOn("EARLY", "RIVANNE", Map.of(7001, "1"));
    initiator.sendMessage("35=q|11=early|530=7");
    waitUntil(() -> !initiator.received.isEmpty());
    restartNodes(cluster.getNodes());
    submitOrderAndCloseDay();
    long timeNs = run.getTimeNs();
    runFor(2);
    return timeNs;
  }

  private long submitOrderAndCloseDay() {
    long creationTimeNs = run.getTimeNs();
    SimulatedInitiator initiator = logOn("FIRST", "RIVANNE", Map.of(7001, "1"));
    initiator.sendMessage(MASS_CANCEL);
    waitUntil(() -> !initiator.received.isEmpty());
    assertAnswers(initiator, ORDER, "150=0");
    closeFirstDay(false);
    return creationTimeNs;
  }

  private void assertAnswersToRequests(
      long creationTimeNs, String orderAnswer, String massCancelAnswer) {
    SimulatedInitiator initiator = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    assertAnswer(initiator, creationTimeNs, ORDER, orderAnswer);
    assertAnswer(initiator, creationTimeNs, MASS_CANCEL, massCancelAnswer);
  }

  private void assertAnswer(
      SimulatedInitiator initiator, long creationTimeNs, String request, String expectedAnswer) {
    initiator.requestAge = Duration.ofNanos(run.getTimeNs() - creationTimeNs);
    assertAnswers(initiator, request, expectedAnswer);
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
