package com.rivanne.node.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.node.clock.ClusterClock.Sample;
import com.rivanne.node.clock.SampleRelay.Anchor;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster whose matching nodes learn most clocks from the ledger nodes. */
class RelayedClockTest {
  private static final int MATCHING_NODE_COUNT = 24;
  private static final int NODE_COUNT = MATCHING_NODE_COUNT + 5;
  private static final long MAX_ERROR_US = TimeUnit.SECONDS.toMicros(1);

  private final Simulator simulator = new Simulator(1);
  private final ClusterConfig config = ClockExchangeTest.createConfig(MATCHING_NODE_COUNT);
  private final EventLoop referenceLoop = simulator.startClient(1).getEventLoop(0);
  private final List<SimulatedHost> hosts = new ArrayList<>();
  private final List<ClusterClock> clocks = new ArrayList<>();

  /** The wrong clocks include all that node 0 samples itself, and those of all relaying nodes. */
  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void shouldFollowTheMajorityOfAllClocks(int errorDays) {
    startNodes();
    Duration error = Duration.ofDays(errorDays);
    listLedgerHosts().forEach(host -> setClockError(host, error));
    hosts.subList(0, NODE_COUNT / 2 - 5).forEach(host -> setClockError(host, error));
    simulator.runFor(Duration.ofSeconds(2));
    IntStream.range(0, NODE_COUNT).forEach(nodeId -> assertConfirmedTime(nodeId, Duration.ZERO));

    setClockError(hosts.get(MATCHING_NODE_COUNT - 1), error);
    simulator.runFor(Duration.ofSeconds(2));
    IntStream.range(0, NODE_COUNT).forEach(nodeId -> assertConfirmedTime(nodeId, error));
  }

  @Test
  void shouldNeedOnlyOneLedgerNode() {
    startNodes();
    listLedgerHosts().subList(1, 5).forEach(SimulatedHost::killProcess);
    hosts.subList(0, 3).forEach(host -> setClockError(host, Duration.ofDays(-1)));

    simulator.runFor(Duration.ofSeconds(10));

    assertConfirmedTime(0, Duration.ZERO);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void shouldCountTheLastSamplesWithoutALedgerNode(int errorDays) {
    startNodes();
    listLedgerHosts().forEach(SimulatedHost::killProcess);
    simulator.runFor(Duration.ofSeconds(10));

    setClockError(hosts.get(0), Duration.ofDays(errorDays));
    simulator.runFor(Duration.ofSeconds(2));
    assertTime(0, Duration.ZERO);

    setClockError(hosts.get(0), Duration.ZERO);
    hosts.subList(1, 3).forEach(host -> setClockError(host, Duration.ofDays(errorDays)));
    simulator.runFor(Duration.ofSeconds(2));
    assertTime(0, Duration.ZERO);
  }

  @Test
  void shouldOutvoteAShardsWrongClocksAfterAStartWithoutALedgerNode() {
    assertTimeAfterStartWithoutLedger(3);
  }

  @Test
  @ExpectedToFail(
      value = "Until its first relay, a node samples only 16 further matching nodes",
      withExceptions = AssertionError.class)
  void shouldOutvoteAnyMinorityAfterAStartWithoutALedgerNode() {
    assertTimeAfterStartWithoutLedger(MATCHING_NODE_COUNT / 2 - 1);
  }

  @Test
  void shouldIgnoreAJumpOfALedgerNodesMonotonicClock() {
    startNodes();
    for (int step = 0; step < 100; step++) {
      if (step % 7 == 0) {
        listLedgerHosts().getFirst().advanceClock(Duration.ofSeconds(100));
      }
      simulator.runFor(Duration.ofMillis(100));
      assertConfirmedTime(0, Duration.ZERO);
    }
  }

  @Test
  void shouldRelayAgreeingClocksInASizeThatDoesNotDependOnTheirCount() {
    assertThat(encodeRelay(120).length).isEqualTo(encodeRelay(20).length);

    var table = new SampleTable();
    SampleRelay.readSamples(new ByteReader(encodeRelay(120)), 0, table);
    assertThat(table.listSamples(new int[] {0, 7, 119, 120}))
        .extracting(Sample::nodeCount)
        .containsExactly(3);
  }

  @Test
  void shouldKeepTheLatestSampleOfEachNode() {
    var random = new SplittableRandom(1);
    var table = new SampleTable();
    var expectedSamples = new Sample[NODE_COUNT + 1];
    for (int step = 0; step < 1000; step++) {
      int firstNodeId = random.nextInt(NODE_COUNT);
      int nodeCount = 1 + random.nextInt(NODE_COUNT - firstNodeId);
      var sample = new Sample(step, step + random.nextInt(20), 0, nodeCount);
      table.addSample(firstNodeId, sample);
      for (int nodeId = 0; nodeId < expectedSamples.length; nodeId++) {
        Sample stored = expectedSamples[nodeId];
        if (nodeId >= firstNodeId
            && nodeId < firstNodeId + nodeCount
            && (stored == null || stored.receiptTimeNs() <= sample.receiptTimeNs())) {
          expectedSamples[nodeId] = sample;
        }
        assertThat(table.findSample(nodeId))
            .isEqualTo(Optional.ofNullable(expectedSamples[nodeId]));
      }
    }
  }

  private static byte[] encodeRelay(int nodeCount) {
    var samplesByNodeId = new TreeMap<Integer, Sample>();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      samplesByNodeId.put(nodeId, new Sample(100L * nodeId, -nodeId));
    }
    var frame = new ByteWriter();
    new SampleRelay(samplesByNodeId).writeTo(frame, new Anchor(0, 0));
    return frame.toByteArray();
  }

  private void assertTimeAfterStartWithoutLedger(int wrongClockCount) {
    for (int nodeId = 0; nodeId < MATCHING_NODE_COUNT; nodeId++) {
      startNode(nodeId, Duration.ofDays(nodeId < wrongClockCount ? 1 : 0));
    }
    simulator.runFor(Duration.ofSeconds(2));

    assertTime(0, Duration.ZERO);
  }

  private void startNode(int nodeId, Duration clockError) {
    SimulatedHost host = simulator.startNode(nodeId, 1);
    setClockError(host, clockError);
    hosts.add(host);
    clocks.add(ClockExchange.startSampling(host, config, nodeId));
  }

  private void startNodes() {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      startNode(nodeId, Duration.ZERO);
    }
    simulator.runFor(Duration.ofSeconds(2));
  }

  /** Also removes the skew that the simulator gives to each host. */
  private void setClockError(SimulatedHost host, Duration error) {
    host.setWallClockError(Duration.ZERO);
    long skewUs = host.getEventLoop(0).getWallTimeUs() - referenceLoop.getWallTimeUs();
    host.setWallClockError(error.minus(skewUs, ChronoUnit.MICROS));
  }

  private List<SimulatedHost> listLedgerHosts() {
    return config.getNodes(Role.LEDGER).stream().map(NodeConfig::id).map(hosts::get).toList();
  }

  private void assertConfirmedTime(int nodeId, Duration expectedError) {
    long timeUs = assertTime(nodeId, expectedError);
    assertThat(clocks.get(nodeId).isConfirmed(timeUs, hosts.get(nodeId).getEventLoop(0)))
        .as("confirmation on node %d", nodeId)
        .isTrue();
  }

  private long assertTime(int nodeId, Duration expectedError) {
    long timeUs = clocks.get(nodeId).getTimeUs(hosts.get(nodeId).getEventLoop(0));
    assertThat(timeUs - referenceLoop.getWallTimeUs())
        .as("error of node %d", nodeId)
        .isCloseTo(TimeUnit.MICROSECONDS.convert(expectedError), within(MAX_ERROR_US));
    return timeUs;
  }
}
