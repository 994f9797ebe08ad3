package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.MassCancel;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.Request;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Timestamps;
import com.rivanne.transport.EventLoop;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The times of a shard's reports while wall clocks are wrong, and afterwards. */
class WallClockScenarioTest {
  private static final String SYMBOL = "ADDED";
  // Simulated hosts disagree by up to 5 s.
  private static final long MAX_ERROR_S = 10;

  private final Scenario scenario = new Scenario(1);
  private final EventLoop clientLoop = scenario.cluster.startClientHost().getEventLoop(0);
  private final int firm = scenario.cluster.getConfig().firmCount() + 1;
  private RivanneClient client;

  @BeforeEach
  void connectClient() {
    scenario.stopWorkload();
    int id = scenario.cluster.getConfig().instruments().size();
    var listing = new Listing(firm, List.of(new InstrumentConfig(id, SYMBOL, 100, 0)));
    scenario.awaitResult(
        new VenueControls(scenario.operator, Duration.ofSeconds(10)).extendListing(_ -> listing));
    client =
        scenario.awaitResult(
            RivanneClient.connect(
                clientLoop,
                scenario.cluster.getClientPorts(),
                SimulatedCluster.TOKEN,
                ClientOptions.DEFAULT));
    scenario.runFor(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void shouldReportRealTimeWhileOneClockIsWrong(int errorDays) {
    for (SimulatedNode node : scenario.getMembers(0)) {
      node.getHost().setWallClockError(Duration.ofDays(errorDays));
      submitOrderAtRealTime("first-" + node.getHost().getHostId());
      scenario.runFor(Duration.ofSeconds(30));
      submitOrderAtRealTime("later-" + node.getHost().getHostId());
      node.getHost().setWallClockError(Duration.ZERO);
      scenario.runFor(Duration.ofSeconds(2));
    }
  }

  @Test
  void shouldReportRealTimeDuringAndAfterAShortJumpOfAllClocks() {
    setAllClockErrors(Duration.ofDays(1));
    Instant jumpTime = submitOrderAtRealTime("during");
    scenario.runFor(Duration.ofSeconds(40));
    setAllClockErrors(Duration.ZERO);

    Instant correctedTime = submitOrderAtRealTime("corrected");
    scenario.runFor(Duration.ofSeconds(30));
    scenario.getMembers(0).getFirst().killProcess();
    scenario.runFor(Duration.ofSeconds(3));

    assertThat(correctedTime).isAfter(jumpTime);
    assertThat(submitOrderAtRealTime("failover")).isAfter(correctedTime);
    assertThat(queryTime("during")).isEqualTo(jumpTime);
    assertThat(queryTime("corrected")).isEqualTo(correctedTime);
  }

  @Test
  void shouldNotLowerReportTimesAfterALongJumpOfAllClocks() {
    setAllClockErrors(Duration.ofDays(1));
    scenario.runFor(Duration.ofSeconds(70));
    Instant futureTime = submitOrder("during");

    setAllClockErrors(Duration.ZERO);
    assertThat(submitOrder("corrected")).isAfterOrEqualTo(futureTime);
    restartAllNodes(Duration.ZERO);
    assertThat(submitOrder("restarted")).isAfterOrEqualTo(futureTime);
  }

  @Test
  void shouldReturnToRealTimeAfterALongJumpWithoutReports() {
    setAllClockErrors(Duration.ofDays(1));
    scenario.runFor(Duration.ofSeconds(70));

    setAllClockErrors(Duration.ZERO);

    submitOrderAtRealTime("corrected");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReturnToRealTimeIfClocksWereAheadAtAStartWithoutReports(boolean restartsAgain) {
    // Cancels the orders of the workload's cancel-on-disconnect sessions at the real time.
    restartAllNodes(Duration.ZERO);
    scenario.runFor(Duration.ofSeconds(10));
    restartAllNodes(Duration.ofDays(1));

    if (restartsAgain) {
      restartAllNodes(Duration.ZERO);
    } else {
      setAllClockErrors(Duration.ZERO);
    }

    submitOrderAtRealTime("corrected");
  }

  @Test
  void shouldWithholdAShortJumpAfterALongOneWasCorrected() {
    setAllClockErrors(Duration.ofDays(1));
    scenario.runFor(Duration.ofSeconds(70));
    setAllClockErrors(Duration.ZERO);
    scenario.runFor(Duration.ofSeconds(70));

    setAllClockErrors(Duration.ofDays(1));

    submitOrderAtRealTime("during");
  }

  @Test
  void shouldFollowAJumpThatUndoesAJumpBackWithinAMinute() {
    repeatJumpWithinAMinuteOfItsCorrection();

    assertThat(submitOrder("during"))
        .isCloseTo(
            Timestamps.toInstant(clientLoop.getWallTimeUs()).plus(1, ChronoUnit.DAYS),
            within(MAX_ERROR_S, ChronoUnit.SECONDS));
  }

  /** The clocks make the steps of the test above, but here the later time is the real one. */
  @Test
  void shouldFollowTheCorrectionOfAShortJumpBackAtOnce() {
    scenario.runFor(Duration.ofSeconds(70));
    setAllClockErrors(Duration.ofDays(-1));
    scenario.runFor(Duration.ofSeconds(8));

    setAllClockErrors(Duration.ZERO);

    submitOrderAtRealTime("corrected");
  }

  @Test
  @ExpectedToFail(
      value = "The nodes read the same clocks as after a short jump back and its correction",
      withExceptions = AssertionError.class)
  void shouldWithholdAShortJumpWithinAMinuteOfACorrection() {
    repeatJumpWithinAMinuteOfItsCorrection();

    submitOrderAtRealTime("during");
  }

  @Test
  void shouldCorrectAJumpForwardThatFollowsAJumpBack() {
    Duration remainingError = Duration.ofMinutes(-1);
    setAllClockErrors(remainingError);
    setAllClockErrors(Duration.ofDays(1));
    submitOrder("during");

    setAllClockErrors(remainingError);

    submitOrderAtRealTime("corrected");
  }

  @Test
  void shouldNotSetARightTimeBack() {
    Instant rightTime = submitOrderAtRealTime("before");
    setAllClockErrors(Duration.ofDays(-1));
    assertThat(submitOrder("during")).isAfterOrEqualTo(rightTime);
    setAllClockErrors(Duration.ZERO);
    submitOrderAtRealTime("after");
  }

  @Test
  void shouldNotSetARightTimeBackAfterARestart() {
    Instant rightTime = submitOrderAtRealTime("before");
    setAllClockErrors(Duration.ofDays(-1));

    scenario.getMembers(0).forEach(SimulatedNode::killProcess);
    scenario.getMembers(0).forEach(SimulatedNode::restartProcess);
    scenario.waitUntilUp();
    setAllClockErrors(Duration.ofDays(-1));

    assertThat(submitOrder("during")).isAfterOrEqualTo(rightTime);
  }

  @Test
  void shouldNotSetARightTimeBackWhileRestartedClocksCatchUp() {
    Instant rightTime = submitOrderAtRealTime("before");

    restartAllNodes(Duration.ofSeconds(-40));

    for (int elapsedS = 0; elapsedS < 50; elapsedS++) {
      assertThat(submitOrder("during-" + elapsedS)).isAfterOrEqualTo(rightTime);
      scenario.awaitResult(client.cancelOrders(MassCancel.forFirm(firm, "cancel-" + elapsedS)));
      scenario.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void shouldCorrectAJumpForwardAfterAllNodesRestart() {
    setAllClockErrors(Duration.ofDays(1));
    Instant jumpTime = submitOrder("during");
    scenario.runFor(Duration.ofSeconds(30));

    restartAllNodes(Duration.ZERO);

    assertThat(submitOrderAtRealTime("corrected")).isAfter(jumpTime);
  }

  @Test
  void shouldHoldAReportedTimeUntilTheCorrectedClocksReachIt() {
    restartAllNodes(Duration.ofSeconds(100));
    Instant falseTime = submitOrder("during");

    restartAllNodes(Duration.ZERO);

    Instant heldTime = submitOrder("held");
    assertThat(heldTime).isBetween(falseTime, falseTime.plusSeconds(MAX_ERROR_S));
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(submitOrder("still held")).isEqualTo(heldTime);
    scenario.runFor(Duration.ofSeconds(100));
    submitOrderAtRealTime("reached");
  }

  @Test
  @ExpectedToFail(
      value = "A report has the false time, and report times never fall",
      withExceptions = AssertionError.class)
  void shouldReturnToRealTimeIfClocksWereAheadAtStart() {
    restartAllNodes(Duration.ofDays(1));
    submitOrder("during");

    restartAllNodes(Duration.ZERO);

    submitOrderAtRealTime("corrected");
  }

  @Test
  void shouldNotSetARightTimeBackAfterSlowClocksWereCorrected() {
    restartAllNodes(Duration.ofSeconds(-40));
    setAllClockErrors(Duration.ZERO);
    scenario.runFor(Duration.ofSeconds(60));
    Instant rightTime = submitOrderAtRealTime("before");

    setAllClockErrors(Duration.ofSeconds(-40));

    assertThat(submitOrder("during")).isAfterOrEqualTo(rightTime);
  }

  private void restartAllNodes(Duration clockError) {
    scenario.cluster.getNodes().forEach(SimulatedNode::killProcess);
    scenario.cluster.getNodes().forEach(SimulatedNode::restartProcess);
    setAllClockErrors(clockError);
    scenario.waitUntilUp();
    scenario.runFor(Duration.ofSeconds(3));
  }

  private void repeatJumpWithinAMinuteOfItsCorrection() {
    setAllClockErrors(Duration.ofDays(1));
    scenario.runFor(Duration.ofSeconds(70));
    setAllClockErrors(Duration.ZERO);
    scenario.runFor(Duration.ofSeconds(8));
    setAllClockErrors(Duration.ofDays(1));
  }

  private void setAllClockErrors(Duration error) {
    scenario.cluster.getNodes().forEach(node -> node.getHost().setWallClockError(error));
    scenario.runFor(Duration.ofSeconds(2));
  }

  private Instant submitOrderAtRealTime(String id) {
    Instant time = submitOrder(id);
    assertThat(time)
        .as("time of order %s", id)
        .isCloseTo(
            Timestamps.toInstant(clientLoop.getWallTimeUs()),
            within(MAX_ERROR_S, ChronoUnit.SECONDS));
    return time;
  }

  private Instant submitOrder(String id) {
    Request order = Request.createLimitOrder(firm, id, SYMBOL, Side.BUY, BigDecimal.ONE, 1);
    assertThat(scenario.awaitResult(client.submitRequest(order)).isAccepted()).isTrue();
    return queryTime(id);
  }

  private Instant queryTime(String id) {
    OrderQuery query = OrderQuery.ofClientOrderId(firm, id).withInstrument(SYMBOL);
    return scenario.awaitResult(client.queryOrders(query)).getFirst().time();
  }
}
