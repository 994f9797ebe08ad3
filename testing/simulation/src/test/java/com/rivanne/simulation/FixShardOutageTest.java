package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.SessionListener;
import com.rivanne.cluster.Role;
import com.rivanne.operator.OperatorSession;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.StreamClosures;
import com.rivanne.recovery.AccessClient;
import com.rivanne.recovery.FutureWaiter;
import com.rivanne.recovery.MajorityRecovery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Logons and requests while one of two shards has no leader. */
class FixShardOutageTest extends FixScenario {
  private static final int STATE_SHARD =
      Math.floorMod(SimulatedCluster.CREDENTIAL.name().hashCode(), 2);
  // More than the relay queues while it holds the first expiry.
  private static final int RESTING_ORDER_COUNT = 1500;

  FixShardOutageTest() {
    super(
        LongStream.iterate(1, seed -> seed + 1)
            .filter(FixShardOutageTest::hasTwoShardsOnFourNodes)
            .findFirst()
            .orElseThrow());
  }

  @Test
  void shouldStartNewSessionWithoutOtherShard() {
    stopShard(1 - STATE_SHARD);

    assertTradesOn(STATE_SHARD, createInitiator("OTHER", "RIVANNE", Map.of(7001, "1")));
  }

  @Test
  void shouldLogOnFirstTimeOnlyOnceHomeShardHasLeader() {
    stopShard(STATE_SHARD);

    var engine = createInitiator("OTHER", "RIVANNE", Map.of(7001, "1"));

    runFor(4);
    assertThat(engine.session.isLoggedOn()).isFalse();
    restartNodes();
    waitUntil(engine.session::isLoggedOn);
    assertTradesOn(1 - STATE_SHARD, engine);
  }

  @Test
  @ExpectedToFail(
      value = "Only the home shard knows whether an earlier release has stored the session",
      withExceptions = AssertionError.class)
  void shouldLogOnFirstTimeWithoutHomeShard() {
    stopShard(STATE_SHARD);

    var engine = createInitiator("OTHER", "RIVANNE", Map.of(7001, "1"));

    runFor(4);
    assertThat(engine.session.isLoggedOn()).as("logged on").isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldGetEachFillOnceAcrossLogonsInOutagesOfEitherShard(int firstShard) {
    for (int stoppedShard : List.of(firstShard, 1 - firstShard)) {
      String terms = "|40=2|44=10|55=SIM" + (1 - stoppedShard);
      String order = "35=D|54=1|38=10|11=b" + stoppedShard + terms;
      stopShard(stoppedShard);
      assertAnswers(buyer, order, "150=0");
      disconnectBuyer();
      assertAnswers(seller, "35=D|54=2|38=4|11=s" + stoppedShard + terms, "150=0", "150=F");

      expectMessages(buyer, () -> buyer.setConnecting(true), "150=F|32=4");

      assertAnswers(
          buyer,
          "35=F|54=1|11=c%1$d|41=b%1$d|55=SIM%2$d".formatted(stoppedShard, 1 - stoppedShard),
          "150=4|14=4");
      restartNodes();
      runFor(10);
    }

    assertThat(buyer.logoutTexts).isEmpty();
    assertThat(buyer.logonSequences).hasSize(3).isSorted();
  }

  @Test
  void shouldLogOnWithoutShardThatStoresSession() {
    disconnectBuyer();
    stopShard(STATE_SHARD);

    buyer.setConnecting(true);

    runFor(4);
    assertThat(buyer.session.isLoggedOn()).as("logged on").isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void shouldLogOnWithoutOneShardAfterStayingConnectedThroughLedgerRecovery(
      int stoppedShard, boolean gatewayMissesClosure) {
    SimulatedNode gateway = buyer.getGateway();
    var network = run.simulator().getNetwork();
    runFor(1);
    if (gatewayMissesClosure) {
      cluster
          .getNodes(Role.LEDGER)
          .forEach(node -> network.partitionHosts(gateway.getId(), node.getId()));
    }
    recoverLedger();
    network.healPartitions();
    runFor(10);
    assertThat(buyer.session.isLoggedOn()).as("logged on").isTrue();
    assertThat(buyer.logonSequences).hasSize(1);
    disconnectBuyer();
    stopShard(stoppedShard);

    buyer.setConnecting(true);

    runFor(4);
    assertThat(buyer.session.isLoggedOn()).as("logged on again").isTrue();
  }

  /** Destroys a majority of the ledger, recovers it, and reopens the venue. */
  private void recoverLedger() {
    List<SimulatedNode> nodes = cluster.getNodes(Role.LEDGER);
    for (SimulatedNode node : nodes.subList(0, nodes.size() / 2 + 1)) {
      node.losePower();
      node.wipeDisk();
    }
    restartNodes();
    runFor(4);
    var waiter =
        new FutureWaiter() {
          @Override
          public <T> T awaitResult(CompletableFuture<T> future) {
            waitUntil(future::isDone);
            return future.join();
          }
        };
    OperatorSession session = cluster.openOperatorSession();
    var recovery = new MajorityRecovery(session, waiter, Duration.ofSeconds(20));
    recovery.executePlan(recovery.createPlan());
    runFor(2);
    var client = new AccessClient(session, Duration.ofSeconds(20));
    waiter.awaitResult(client.reopenVenue(waiter.awaitResult(client.readAccess())));
  }

  @Test
  void shouldFenceEarlierConnectionOnShardThatWasDownAtTheTakeover() {
    assertEarlierConnectionIsFenced(/* reconnectsFirst= */ true);
  }

  @Test
  void shouldFenceEarlierConnectionAfterTheLaterOneHasEnded() {
    assertEarlierConnectionIsFenced(/* reconnectsFirst= */ false);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 300", "true, 7000", "false, 0", "false, 300", "false, 3000"})
  void shouldFenceEarlierConnectionInAnyOrderOfReturns(boolean shardReturnsFirst, int intervalMs) {
    List<SimulatedNode> gateways = cluster.getNodes(Role.GATEWAY);
    List<SimulatedNode> shardNodes = listMajorityNodes(1 - STATE_SHARD);
    String reference = "|11=late|54=1|55=SIM" + (1 - STATE_SHARD);
    var first = new ScriptedInitiator(run, "ENGINE", 1);
    first.logOn(gateways.getFirst());
    gateways.getFirst().getHost().pauseProcess();
    first.sendMessage("35=D|40=2|44=10|38=10" + reference);
    shardNodes.forEach(node -> node.getHost().pauseProcess());
    runFor(6);
    var second = new ScriptedInitiator(run, "ENGINE", 1);
    assertMessages(second.logOn(gateways.getLast()), "35=A");
    gateways.getLast().killProcess();

    Runnable resumeShard = () -> shardNodes.forEach(node -> node.getHost().resumeProcess());
    Runnable resumeGateway = () -> gateways.getFirst().getHost().resumeProcess();
    (shardReturnsFirst ? resumeShard : resumeGateway).run();
    run.simulator().runFor(Duration.ofMillis(intervalMs));
    (shardReturnsFirst ? resumeGateway : resumeShard).run();

    runFor(10);
    var observer = new ScriptedInitiator(run, "OBSERVER", 1);
    observer.logOn(gateways.getFirst());
    assertMessages(observer.exchangeMessage("35=H" + reference), "58=unknown_order");
  }

  @Test
  void shouldFenceEarlierConnectionAfterManyLaterClosures() {
    assertFencedAfterLaterClosures(/* connectionCount= */ 65);
  }

  @Test
  void shouldFenceEarlierConnectionAfter4032LaterClosures() {
    assertFencedAfterLaterClosures(/* connectionCount= */ 63);
  }

  @Test
  void shouldFenceEarlierConnectionAfter40000LaterClosures() {
    assertFencedAfterLaterClosures(/* connectionCount= */ 625);
  }

  @Test
  @ExpectedToFail(
      value = "Nodes remember only the latest 65,536 closures for a shard that is down",
      withExceptions = AssertionError.class)
  void shouldFenceEarlierConnectionAfter65600LaterClosures() {
    assertFencedAfterLaterClosures(/* connectionCount= */ 1025);
  }

  /**
   * Each connection closes {@link StreamClosures#MAX_STREAMS} streams, as that many takeovers do.
   */
  private void assertFencedAfterLaterClosures(int connectionCount) {
    List<SimulatedNode> gateways = cluster.getNodes(Role.GATEWAY);
    String reference = "|11=late|54=1|55=SIM" + (1 - STATE_SHARD);
    var first = new ScriptedInitiator(run, "ENGINE", 1);
    first.logOn(gateways.getFirst());
    gateways.getFirst().getHost().pauseProcess();
    first.sendMessage("35=D|40=2|44=10|38=10" + reference);
    stopShard(1 - STATE_SHARD);
    runFor(5);
    var second = new ScriptedInitiator(run, "ENGINE", 1);
    assertMessages(second.logOn(gateways.getLast()), "35=A");
    second.disconnect();
    for (int index = 0; index < connectionCount; index++) {
      closeStreams(gateways.getLast(), (long) index * StreamClosures.MAX_STREAMS);
    }
    restartNodes();
    runFor(5);

    gateways.getFirst().getHost().resumeProcess();

    runFor(10);
    var observer = new ScriptedInitiator(run, "OBSERVER", 1);
    observer.logOn(gateways.getLast());
    assertMessages(observer.exchangeMessage("35=H" + reference), "58=unknown_order");
  }

  private void closeStreams(SimulatedNode gateway, long firstStreamId) {
    var venue = SimulatedInitiator.createVenue(run, gateway);
    List<Reason> reasons = new ArrayList<>();
    venue
        .loop()
        .execute(
            () -> {
              var client =
                  venue.openSession(
                      SimulatedCluster.TOKEN, ClientOptions.DEFAULT, new SessionListener() {});
              for (int index = 0; index < StreamClosures.MAX_STREAMS; index++) {
                client.submitQuery(
                    StreamClosures.createQuery(STATE_SHARD, firstStreamId + index),
                    result -> {
                      reasons.add(result.reason());
                      if (reasons.size() == StreamClosures.MAX_STREAMS) {
                        client.close();
                      }
                    });
              }
            });
    waitUntil(() -> reasons.size() == StreamClosures.MAX_STREAMS);
    assertThat(reasons).containsOnly(Reason.NONE);
  }

  @Test
  void shouldLogOnAfterAnyNumberOfTakeoversDuringAnOutage() {
    stopShard(1 - STATE_SHARD);

    for (int count = 0; count < StreamClosures.MAX_STREAMS + 3; count++) {
      assertMessages(new ScriptedInitiator(run, "ENGINE", 1).logOn(buyer.getGateway()), "35=A");
    }
  }

  private void assertEarlierConnectionIsFenced(boolean reconnectsFirst) {
    String order = "35=D|11=late|54=1|40=2|44=10|38=10|55=SIM" + (1 - STATE_SHARD);
    List<SimulatedNode> gateways = cluster.getNodes(Role.GATEWAY);
    var first = new ScriptedInitiator(run, "ENGINE", 1);
    first.logOn(gateways.getFirst());
    gateways.getFirst().getHost().pauseProcess();
    first.sendMessage(order);
    stopShard(1 - STATE_SHARD);
    runFor(5);
    var second = new ScriptedInitiator(run, "ENGINE", 1);
    assertMessages(second.logOn(gateways.getLast()), "35=A");
    assertMessages(
        second.exchangeMessage("35=D|11=a|54=1|40=2|44=10|38=10|55=SIM" + STATE_SHARD), "150=0");
    second.disconnect();
    restartNodes();
    runFor(5);
    if (reconnectsFirst) {
      assertMessages(second.logOn(gateways.getLast()), "35=A");
    }

    gateways.getFirst().getHost().resumeProcess();
    runFor(10);
    if (!reconnectsFirst) {
      assertMessages(second.logOn(gateways.getLast()), "35=A");
    }

    assertMessages(
        second.exchangeMessage("35=H|11=late|54=1|55=SIM" + (1 - STATE_SHARD)), "58=unknown_order");
  }

  @Test
  void shouldNotDelayRequestBehindFurtherExpiries() {
    for (int index = 0; index < RESTING_ORDER_COUNT; index++) {
      int expectedCount = index + 1;
      buyer.sendMessage(
          "35=D|54=2|40=2|44=20|38=1|11=s%d|55=SIM%d".formatted(index, 1 - STATE_SHARD));
      waitUntil(() -> buyer.received.size() == expectedCount);
      assertThat(getField(buyer.received.getLast(), 150)).isEqualTo("0");
    }
    buyer.received.clear();
    buyer.pauseAfterNextReport();
    closeFirstDay(false);
    int expiryCount = buyer.received.size();
    assertThat(expiryCount).isBetween(1, RESTING_ORDER_COUNT - 1);
    // A query for the day of a further expiry would not be answered.
    stopShard(1 - STATE_SHARD);
    buyer.setWritable(true);
    waitUntil(() -> buyer.received.size() > expiryCount);

    buyer.sendMessage("35=D|11=a|54=1|40=2|44=10|38=10|55=SIM" + STATE_SHARD);
    runFor(1);

    assertThat(buyer.received)
        .map(message -> selectFields(message, "11=|150="))
        .contains("11=a|150=0");
  }

  @Test
  void shouldCancelOnDisconnectWithoutShardThatStoresSession() {
    var quoter = new ScriptedInitiator(run, "QUOTER", 1);
    quoter.logOn(buyer.getGateway(), "7002=100");
    assertMessages(
        quoter.exchangeMessage("35=D|11=a|54=1|40=2|44=10|38=10|55=SIM" + (1 - STATE_SHARD)),
        "150=0");
    stopShard(STATE_SHARD);
    AtomicReference<String> lastExecType = new AtomicReference<>();
    run.schedule(
        Duration.ofMillis(500), () -> lastExecType.set(getField(buyer.received.getLast(), 150)));

    quoter.disconnect();

    assertThat(lastExecType).hasValue("4");
  }

  @Test
  void shouldFinishTheFinalSaveAfterTheGracePeriodHasStarted() {
    var quoter = new ScriptedInitiator(run, "QUOTER", 1);
    SimulatedNode gateway = buyer.getGateway();
    quoter.logOn(gateway, "7002=60000");
    var network = run.simulator().getNetwork();
    // The confirmation of this report starts a save, behind which the final one is queued.
    quoter.messageObserver =
        _ -> {
          cluster
              .getNodes(Role.MATCHING)
              .forEach(node -> network.blockTraffic(gateway.getId(), node.getId()));
          // Both precede the timeout of the gateway's links, whose reconnects have random delays.
          run.schedule(Duration.ofMillis(300), quoter::closeSocket);
          run.schedule(Duration.ofMillis(600), network::healPartitions);
        };
    assertMessages(
        quoter.exchangeMessage("35=D|11=a|54=1|40=2|44=10|38=10|55=SIM" + (1 - STATE_SHARD)),
        "150=0");
    quoter.messageObserver = _ -> {};

    int expectedSequence = quoter.nextExpectedSequence;
    assertMessages(quoter.logOn(gateway, "7002=60000"), "35=A|34=" + expectedSequence);
  }

  @Test
  void shouldSendMissedReportIfTheFinalSaveCannotReachItsShard() {
    runFor(3);
    var network = run.simulator().getNetwork();
    buyer.dropInput();
    buyer.sendMessage("35=D|11=a|54=1|40=2|44=10|38=10|55=SIM0");
    runFor(1);
    for (SimulatedNode node : cluster.getNodes(Role.MATCHING)) {
      network.blockTraffic(buyer.getGateway().getId(), node.getId());
    }
    // The final save waits behind a periodic one.
    runFor(6);
    disconnectBuyer();
    network.healPartitions();
    runFor(3);

    expectMessages(buyer, () -> buyer.setConnecting(true), "11=a|150=0|97=Y");

    assertThat(buyer.logonSequences.getLast()).isGreaterThan(1_000_000);
  }

  private void assertTradesOn(int shard, SimulatedInitiator initiator) {
    runFor(2);
    assertAnswers(initiator, "35=D|11=a|54=1|40=2|44=10|38=10|55=SIM" + shard, "150=0");
  }

  private void restartNodes() {
    cluster.getNodes().stream()
        .filter(node -> !node.isRunning())
        .forEach(SimulatedNode::restartProcess);
  }

  private void stopShard(int shard) {
    listMajorityNodes(shard).forEach(SimulatedNode::killProcess);
    runFor(2);
  }

  /** Returns the shard's own node, and one of the two that it shares with the other shard. */
  private List<SimulatedNode> listMajorityNodes(int shard) {
    return List.of(cluster.getNodes().get(shard == 0 ? 0 : 3), cluster.getNodes().get(1));
  }

  private static boolean hasTwoShardsOnFourNodes(long seed) {
    var cluster = new SimulatedCluster(createRun(seed));
    return cluster.getConfig().getShardCount() == 2 && cluster.getNodes(Role.MATCHING).size() == 4;
  }
}
