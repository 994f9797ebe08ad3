package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.OffloadableConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SocketOffloaderTest {
  private static final int MIN_RATE = 1000;
  private static final int LINK_COUNT = 3;
  private static final Endpoint.Service SERVICE = new Endpoint.Service(0, 0, 1);

  private final Simulator simulator = new Simulator(1);
  private final List<OffloadableConnection> connections = new ArrayList<>();
  private final List<Connection> gatewayConnections = new ArrayList<>();
  private SimulatedHost host;
  private double applyShare;
  private int frameCount;

  @Test
  void shouldOffloadAtOnceAndReclaimAfterASecondBelowTheLastingRate() {
    SocketOffloader offloader = startNode(3);
    assertThat(runTicks(offloader, 20, 800)).isZero();
    assertThat(runTicks(offloader, 1, 1100)).isEqualTo(LINK_COUNT);
    assertThat(runTicks(offloader, 20, 850)).isEqualTo(LINK_COUNT);
    assertThat(runTicks(offloader, 9, 750)).isEqualTo(LINK_COUNT);
    assertThat(runTicks(offloader, 2, 750)).isZero();
    assertThat(connections).noneMatch(OffloadableConnection::isClosed);
  }

  @Test
  void shouldOffloadALargeShardWhoseRequestsAreSlowToApply() {
    SocketOffloader offloader = startNode(3);
    applyShare = 0.9;
    assertThat(runTicks(offloader, 5, 200)).as("a small shard").isZero();
    applyShare = 0.35;
    assertThat(runTicks(offloader, 5, 500)).isZero();
    applyShare = 0.45;
    assertThat(runTicks(offloader, 1, 500)).isEqualTo(LINK_COUNT);
    applyShare = 0.35;
    assertThat(runTicks(offloader, 20, 500)).isEqualTo(LINK_COUNT);
    applyShare = 0.3;
    assertThat(runTicks(offloader, 11, 500)).isZero();
  }

  @Test
  void shouldKeepTheSocketsOfASingleLoop() {
    assertThat(runTicks(startNode(1), 5, 2 * MIN_RATE)).isZero();
  }

  @Test
  void shouldReceiveTheFramesOfOffloadedSockets() {
    SocketOffloader offloader = startNode(3);
    runTicks(offloader, 1, 2 * MIN_RATE);

    assertFramesArrive(offloader);
  }

  @Test
  void shouldReceiveTheFramesOfOffloadedSocketsWhileAnotherLoopIsStalled() {
    SocketOffloader offloader = startNode(3);
    runTicks(offloader, 1, 2 * MIN_RATE);

    var _ = host.stallLoop(1);

    assertFramesArrive(offloader);
  }

  private void assertFramesArrive(SocketOffloader offloader) {
    for (Connection connection : gatewayConnections) {
      connection.beginFrame().writeByte(1);
      connection.endFrame();
    }
    runTicks(offloader, 20, 2 * MIN_RATE);
    assertThat(frameCount).as("received frames").isEqualTo(LINK_COUNT);
  }

  private SocketOffloader startNode(int loopCount) {
    host = simulator.startNode(0, loopCount);
    host.listen(
        0,
        SERVICE.serviceId(),
        OffloadableConnection.createAcceptor(
            connection -> {
              connections.add(connection);
              return (_, _) -> frameCount++;
            }));
    EventLoop gatewayLoop = simulator.startNode(1, 1).getEventLoop(0);
    for (int link = 0; link < LINK_COUNT; link++) {
      gatewayConnections.add(gatewayLoop.connect(SERVICE, (_, _) -> {}));
    }
    simulator.runUntil(() -> connections.size() == LINK_COUNT, Duration.ofSeconds(1));
    return new SocketOffloader(host.getEventLoop(0), host.getEventLoops(), MIN_RATE);
  }

  /** Returns the number of offloaded sockets after ticks of 100 ms. */
  private long runTicks(SocketOffloader offloader, int tickCount, int requestsPerSecond) {
    for (int tick = 0; tick < tickCount; tick++) {
      simulator.runFor(Duration.ofMillis(90));
      var load = new LeaderLoad(requestsPerSecond / 10, (long) (applyShare * 1e8));
      offloader.moveSockets(List.of(LeaderLoad.NONE, load), connections);
      simulator.runFor(Duration.ofMillis(10));
    }
    return connections.stream().filter(OffloadableConnection::isOffloaded).count();
  }
}
