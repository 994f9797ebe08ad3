package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.ResultStatus;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Checks the gateway's promises under random traffic, leader changes and network faults. */
class GatewayFaultPropertyTest {
  @Property(tries = 60, seed = "20270108", shrinking = ShrinkingMode.OFF)
  void shouldAnswerEachRequestCorrectlyAndStreamWithoutGapOrRepeat(@ForAll long seed) {
    Scenario scenario = new Scenario(seed);
    for (int step = 0; step < 600; step++) {
      scenario.runStep();
    }
    scenario.healFaults();
    scenario.checkResults();
    scenario.checkStreams();
  }

  private record Subscriber(TestClient client, Subscribe request) {}

  private static final class Scenario {
    private static final int MAX_SUBSCRIBERS = 20;

    private final GatewayFixture fixture;
    private final RandomGenerator random;
    private final SimulatedNetwork network;
    private final TestClient trader;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private int requestCount;

    Scenario(long seed) {
      fixture = new GatewayFixture(seed, 2, GatewayLimits.SMALL);
      random = fixture.simulator.createRandom();
      network = fixture.simulator.getNetwork();
      trader = fixture.logOn("bureau");
      addSubscriber();
    }

    void runStep() {
      for (int count = random.nextInt(8); count > 0; count--) {
        fixture.publishReport(
            drawShard(), drawFirm(), random.nextBoolean() ? ReportKind.FILL : ReportKind.CANCELLED);
      }
      for (int count = random.nextInt(3); count > 0; count--) {
        trader.sendOrder(drawFirm(), drawShard(), ++requestCount);
      }
      if (random.nextInt(6) == 0) {
        fixture.settleEpoch();
      }
      injectEvent();
      fixture.simulator.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(14, 25))));
    }

    void healFaults() {
      network.healPartitions();
      subscribers.forEach(subscriber -> subscriber.client().connection.setReadingEnabled(true));
      for (int shard = 0; shard < GatewayFixture.SHARD_COUNT; shard++) {
        fixture.matchingNodes.get(shard).droppingFeedFrames = false;
        fixture.matchingNodes.get(shard).startLeading(shard);
      }
      fixture.ledgerNodes.forEach(node -> node.stale = false);
      sendHeartbeats();
      fixture.runEpochs(60);
    }

    void checkResults() {
      Set<Long> appliedSequences = new LinkedHashSet<>();
      for (FakeShard shard : fixture.shards) {
        shard.appliedRequests.forEach(request -> appliedSequences.add(request.getSequence()));
      }
      assertThat(trader.results.stream().map(TestClient.Result::sequence).sorted().toList())
          .isEqualTo(LongStream.rangeClosed(1, requestCount).boxed().toList());
      for (TestClient.Result result : trader.results) {
        if (result.reason().getStatus() != ResultStatus.UNKNOWN) {
          assertThat(appliedSequences.contains(result.sequence()))
              .as("%s", result)
              .isEqualTo(result.reason() == Reason.NONE);
        }
      }
    }

    void checkStreams() {
      for (Subscriber subscriber : subscribers) {
        Subscribe request = subscriber.request();
        assertThat(subscriber.client().errorMessage).isEmpty();
        for (FakeShard shard : fixture.shards) {
          long afterSequence = request.reportSequences()[shard.number];
          assertThat(subscriber.client().getReportSequences(shard.number))
              .isEqualTo(
                  shard.selectSequences(request.firms(), request.topicMask(), afterSequence));
        }
        FirmSet netsFirms =
            ReportTopic.NETS.isSelectedBy(request.topicMask()) ? request.firms() : FirmSet.EMPTY;
        assertThat(subscriber.client().nets)
            .isEqualTo(
                FakeLedgerNode.selectNets(netsFirms, request.settledEpoch(), fixture.settledEpoch));
      }
    }

    private void injectEvent() {
      int nodeId = random.nextInt(GatewayFixture.GATEWAY_ID);
      FakeMatchingNode node = fixture.matchingNodes.get(nodeId % 2);
      int subscriberIndex = random.nextInt(subscribers.size());
      switch (random.nextInt(60)) {
        case 0, 1, 2 -> addSubscriber();
        case 3 -> {
          subscribers.remove(subscriberIndex).client().connection.close();
          addSubscriber();
        }
        case 4, 5, 6 ->
            subscribers
                .get(subscriberIndex)
                .client()
                .connection
                .setReadingEnabled(random.nextBoolean());
        case 7, 8, 9 -> node.startLeading(drawShard());
        case 10 -> node.stopLeading(drawShard());
        case 11, 12 -> node.droppingFeedFrames = random.nextInt(3) == 0;
        case 13 -> network.blockTraffic(GatewayFixture.GATEWAY_ID, nodeId);
        case 14 -> network.blockTraffic(nodeId, GatewayFixture.GATEWAY_ID);
        case 15 -> network.resetConnections(GatewayFixture.GATEWAY_ID, nodeId);
        case 16, 17, 18 -> network.healPartitions();
        case 19 -> fixture.ledgerNodes.get(nodeId % 2).stale = random.nextBoolean();
        case 20 -> runPastTimeouts();
        default -> {}
      }
    }

    private void runPastTimeouts() {
      if (random.nextInt(3) == 0) {
        subscribers.forEach(subscriber -> subscriber.client().connection.setReadingEnabled(true));
        sendHeartbeats();
        fixture.runForMs(random.nextInt(7_000));
      }
    }

    private void addSubscriber() {
      if (subscribers.size() == MAX_SUBSCRIBERS) {
        return;
      }
      FirmSet firms =
          random.nextInt(3) == 0 ? GatewayFixture.ALL_FIRMS : FirmSet.of(drawFirm(), drawFirm());
      long[] afterSequences =
          fixture.shards.stream().mapToLong(shard -> drawCursor(shard.reports.size())).toArray();
      Subscribe request =
          new Subscribe(
              firms,
              random.nextInt(ReportTopic.ALL_MASK) + 1,
              afterSequences,
              drawCursor(fixture.settledEpoch));
      TestClient client = fixture.logOn("bureau");
      client.sendSubscribe(firms, request.topicMask(), request.settledEpoch(), afterSequences);
      subscribers.add(new Subscriber(client, request));
    }

    private void sendHeartbeats() {
      trader.sendHeartbeat();
      subscribers.forEach(subscriber -> subscriber.client().sendHeartbeat());
    }

    private long drawCursor(long head) {
      return random.nextBoolean() ? head : random.nextLong(head + 1);
    }

    private int drawFirm() {
      return random.nextInt(GatewayFixture.FIRM_COUNT) + 1;
    }

    private int drawShard() {
      return random.nextInt(GatewayFixture.SHARD_COUNT);
    }
  }
}
