package com.rivanne.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.WorkerKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatorTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Endpoint.Service SERVICE = new Endpoint.Service(0, 0, 1);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedNetwork network = simulator.getNetwork();
  private final SimulatedHost server = simulator.startNode(0, 1);
  private final SimulatedHost dialer = simulator.startNode(1, 1);
  private final RecordingPeer serverEnd = new RecordingPeer();
  private final RecordingPeer dialerEnd = new RecordingPeer();
  private final List<String> events = new ArrayList<>();

  @BeforeEach
  void connectHosts() {
    server.listen(SERVICE.loopIndex(), SERVICE.serviceId(), _ -> serverEnd);
    dialer.getEventLoop(0).connect(SERVICE, dialerEnd);
    simulator.runUntil(() -> dialerEnd.connection != null, SECOND);
  }

  @Test
  void shouldDeliverFramesInOrderBeforeClose() {
    dialerEnd.sendNumbers(100);
    dialerEnd.connection.close();
    assertThat(dialerEnd.closeReason).isNull();
    simulator.runFor(SECOND);

    assertThat(serverEnd.connection.getPeerNodeId()).isEqualTo(1);
    assertThat(serverEnd.receivedCount).isEqualTo(100);
    assertThat(serverEnd.closeReason).isEqualTo("closed by peer");
  }

  @Test
  void shouldStallOneDirectionUntilHealed() {
    network.blockTraffic(1, 0);
    dialerEnd.sendNumbers(5);
    serverEnd.sendNumbers(5);
    simulator.runFor(SECOND);
    assertThat(serverEnd.receivedCount).isZero();
    assertThat(dialerEnd.receivedCount).isEqualTo(5);

    network.healPartitions();
    simulator.runUntil(() -> serverEnd.receivedCount == 5, SECOND);
  }

  @Test
  void shouldTimeOutConnectingAcrossPartition() {
    network.isolateHost(0);
    RecordingPeer attempt = new RecordingPeer();
    dialer.getEventLoop(0).connect(SERVICE, attempt);
    simulator.runFor(SECOND.multipliedBy(3));
    assertThat(attempt.closeReason).isEqualTo("connection timed out");
  }

  @Test
  void shouldQueueBytesWhileReceiverIsPaused() {
    network.setSocketBufferBytes(80);
    server.pauseProcess();
    dialerEnd.sendNumbers(100);
    simulator.runFor(SECOND);
    assertThat(dialerEnd.connection.getQueuedBytes()).isEqualTo(100 * 8 - 80);

    server.resumeProcess();
    simulator.runUntil(() -> serverEnd.receivedCount == 100, SECOND);
    assertThat(dialerEnd.connection.getQueuedBytes()).isZero();
  }

  @Test
  void shouldCloseConnectionsOfKilledHost() {
    server.killProcess();
    simulator.runUntil(() -> dialerEnd.closeReason != null, SECOND);
    assertThat(serverEnd.closeReason).isNull();
  }

  @Test
  void shouldStaySilentAfterPowerLossUntilRestart() {
    server.cutPower();
    dialerEnd.sendNumbers(1);
    simulator.runFor(SECOND);
    assertThat(dialerEnd.closeReason).isNull();

    simulator.startNode(0, 1);
    simulator.runUntil(() -> dialerEnd.closeReason != null, SECOND);
  }

  @Test
  void shouldCloseBothEndsOnReset() {
    dialerEnd.sendNumbers(1);
    network.resetConnections(0, 1);
    simulator.runFor(SECOND);
    assertThat(serverEnd.receivedCount).isZero();
    assertThat(List.of(serverEnd.closeReason, dialerEnd.closeReason))
        .containsOnly("connection reset");
  }

  @Test
  void shouldFireOverdueTimerOnceAfterClockJump() {
    EventLoop loop = server.getEventLoop(0);
    loop.scheduleRepeating(Duration.ofMinutes(1).toNanos(), () -> events.add("repeating"));
    loop.schedule(1, () -> events.add("cancelled")).cancel();
    server.advanceClock(Duration.ofHours(1));
    simulator.runFor(SECOND);
    assertThat(events).containsExactly("repeating");

    simulator.runFor(Duration.ofMinutes(1));
    assertThat(events).hasSize(2);
  }

  @Test
  void shouldHoldTasksOfStalledWorkers() {
    server.stallWorkers(WorkerKind.DEDICATED);
    Executor stalled = server.createWorker("stalled", WorkerKind.DEDICATED);
    stalled.execute(() -> events.add("first"));
    stalled.execute(() -> events.add("second"));
    server.createWorker("other", WorkerKind.BACKGROUND).execute(() -> events.add("other"));
    simulator.runFor(SECOND);
    server.resumeWorkers();
    simulator.runFor(SECOND);
    assertThat(events).containsExactly("other", "first", "second");
  }

  @Test
  void shouldFailRunWithSeedWhenTaskThrows() {
    server.getEventLoop(0).execute(events::removeFirst);
    assertThatThrownBy(() -> simulator.runFor(SECOND)).hasMessageContaining("seed 1");
    assertThat(server.isAlive()).isFalse();
  }

  @Test
  void shouldReproduceInterleavingFromSeed() {
    assertThat(recordInterleaving(7))
        .isEqualTo(recordInterleaving(7))
        .isNotEqualTo(recordInterleaving(8));
  }

  private static List<Integer> recordInterleaving(long seed) {
    Simulator simulator = new Simulator(seed);
    SimulatedHost host = simulator.startNode(0, 20);
    List<Integer> order = new ArrayList<>();
    IntStream.range(0, 20)
        .forEach(index -> host.getEventLoop(index).execute(() -> order.add(index)));
    simulator.runFor(SECOND);
    return order;
  }

  /** Sends consecutive numbers, and checks that it receives consecutive numbers. */
  private static final class RecordingPeer implements ConnectionHandler {
    private Connection connection;
    private String closeReason;
    private int receivedCount;

    void sendNumbers(int count) {
      for (int number = 0; number < count; number++) {
        connection.beginFrame().writeInt(number);
        connection.endFrame();
      }
    }

    @Override
    public void onOpen(Connection opened) {
      connection = opened;
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      assertThat(frame.readInt()).isEqualTo(receivedCount++);
    }

    @Override
    public void onClose(Connection closed, String reason) {
      assertThat(closeReason).isNull();
      closeReason = reason;
    }
  }
}
