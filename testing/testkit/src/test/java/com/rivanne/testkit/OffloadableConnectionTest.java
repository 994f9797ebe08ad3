package com.rivanne.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.OffloadableConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffloadableConnectionTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Endpoint.Service SERVICE = new Endpoint.Service(0, 0, 1);

  private final Simulator simulator = new Simulator(1);
  private final RandomGenerator random = simulator.createRandom();
  private final SimulatedHost server = simulator.startNode(0, 3);
  private final EventLoop serverLoop = server.getEventLoop(0);
  private final EventLoop dialerLoop = simulator.startNode(1, 1).getEventLoop(0);
  private final CountingPeer serverEnd = new CountingPeer();
  private final CountingPeer dialerEnd = new CountingPeer();
  private OffloadableConnection connection;

  @BeforeEach
  void connectHosts() {
    server.listen(
        SERVICE.loopIndex(),
        SERVICE.serviceId(),
        OffloadableConnection.createAcceptor(
            accepted -> {
              connection = accepted;
              return serverEnd;
            }));
    dialerLoop.connect(SERVICE, dialerEnd);
    simulator.runUntil(() -> dialerEnd.connection != null, SECOND);
  }

  @Test
  void shouldKeepBothStreamsInOrderWhileTheSocketMoves() {
    int changeCount = 0;
    for (int step = 0; step < 5000; step++) {
      boolean wasOffloaded = connection.isOffloaded();
      dialerLoop.execute(() -> dialerEnd.sendNumbers(random.nextInt(3)));
      serverLoop.execute(this::moveOrSend);
      simulator.runFor(Duration.ofNanos(random.nextLong(300_000)));
      changeCount += connection.isOffloaded() == wasOffloaded ? 0 : 1;
    }
    simulator.runFor(SECOND.multipliedBy(2));

    assertThat(changeCount).isGreaterThan(100);
    assertThat(serverEnd.receivedCount).isEqualTo(dialerEnd.sentCount);
    assertThat(dialerEnd.receivedCount).isEqualTo(serverEnd.sentCount);
    assertThat(serverEnd.openCount).isOne();
    assertThat(serverEnd.closeReasons).isEmpty();
    assertThat(dialerEnd.closeReasons).isEmpty();
  }

  @Test
  void shouldDeliverTheLastFramesBeforeThePeersClose() {
    offloadSocket();

    dialerEnd.sendNumbers(100);
    dialerEnd.connection.close();
    simulator.runFor(SECOND);

    assertThat(serverEnd.receivedCount).isEqualTo(100);
    assertThat(serverEnd.closeReasons).containsExactly("closed by peer");
  }

  @Test
  void shouldSendTheLastFramesBeforeALocalClose() {
    offloadSocket();

    serverEnd.sendNumbers(100);
    connection.close();
    simulator.runFor(SECOND);

    assertThat(dialerEnd.receivedCount).isEqualTo(100);
    assertThat(dialerEnd.closeReasons).containsExactly("closed by peer");
    assertThat(serverEnd.closeReasons).containsExactly(Connection.CLOSED_LOCALLY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldCloseASocketThatIsMoving(boolean returning) {
    if (returning) {
      offloadSocket();
      connection.reclaimSocket();
    } else {
      connection.offloadSocket(server.getEventLoop(1));
    }

    connection.close();
    dialerEnd.sendNumbers(1);
    simulator.runFor(SECOND);

    assertThat(serverEnd.receivedCount).isZero();
    assertThat(serverEnd.closeReasons).containsExactly(Connection.CLOSED_LOCALLY);
    assertThat(dialerEnd.closeReasons).containsExactly("closed by peer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepASocketWhoseMoveWaitsForAStalledLoop(boolean returning) {
    if (returning) {
      offloadSocket();
    }
    Runnable resumeLoop = server.stallLoop(1);
    if (returning) {
      connection.reclaimSocket();
    } else {
      connection.offloadSocket(server.getEventLoop(1));
    }
    dialerEnd.sendNumbers(1);
    simulator.runFor(SECOND.multipliedBy(5));

    resumeLoop.run();

    simulator.runFor(SECOND.multipliedBy(2));
    assertThat(serverEnd.receivedCount).isOne();
    assertThat(serverEnd.closeReasons).isEmpty();
  }

  @Test
  void shouldServeTheSocketUntilItsStalledBorrowerResumes() {
    offloadSocket();
    Runnable resumeLoop = server.stallLoop(1);

    serverEnd.sendNumbers(3);
    dialerEnd.sendNumbers(2);
    simulator.runFor(Duration.ofMillis(60));
    assertThat(dialerEnd.receivedCount).isEqualTo(3);
    assertThat(serverEnd.receivedCount).isEqualTo(2);
    connection.offloadSocket(server.getEventLoop(1));
    assertThat(connection.isOffloaded()).isFalse();

    resumeLoop.run();
    simulator.runFor(SECOND);
    offloadSocket();
    assertThat(dialerEnd.receivedCount).isEqualTo(3);
  }

  @Test
  void shouldCloseAfterAMalformedFrame() {
    offloadSocket();

    dialerEnd.sentCount = -1;
    dialerEnd.sendNumbers(2);
    simulator.runFor(SECOND);

    assertThat(serverEnd.receivedCount).isZero();
    assertThat(serverEnd.closeReasons).containsExactly("malformed frame: number -1 is negative");
    assertThat(dialerEnd.closeReasons).containsExactly("closed by peer");
  }

  @Test
  void shouldCountTheQueuedBytesOfAnOffloadedSocket() {
    offloadSocket();
    dialerEnd.connection.setReadingEnabled(false);

    for (int round = 0; round < 3; round++) {
      serverEnd.sendNumbers(200_000);
      simulator.runFor(SECOND);
    }
    assertThat(connection.getQueuedBytes()).isGreaterThan(1_000_000);

    dialerEnd.connection.setReadingEnabled(true);
    simulator.runUntil(() -> dialerEnd.receivedCount == 600_000, SECOND.multipliedBy(60));
    serverEnd.sendNumbers(1);
    simulator.runFor(SECOND);
    assertThat(connection.getQueuedBytes()).isZero();
  }

  private void offloadSocket() {
    connection.offloadSocket(server.getEventLoop(1));
    simulator.runFor(SECOND);
    assertThat(connection.isOffloaded()).isTrue();
  }

  private void moveOrSend() {
    switch (random.nextInt(4)) {
      case 0 -> connection.offloadSocket(server.getEventLoop(random.nextInt(1, 3)));
      case 1 -> connection.reclaimSocket();
      case 2 -> {
        int number = serverEnd.sentCount++;
        connection.offloadWrite(Integer.BYTES, socket -> sendNumber(socket, number));
      }
      default -> serverEnd.sendNumbers(random.nextInt(3));
    }
  }

  private static void sendNumber(Connection target, int number) {
    target.beginFrame().writeInt(number);
    target.endFrame();
  }

  private static final class CountingPeer implements ConnectionHandler {
    private final List<String> closeReasons = new ArrayList<>();
    private Connection connection;
    private int openCount;
    private int sentCount;
    private int receivedCount;

    void sendNumbers(int count) {
      for (int index = 0; index < count; index++) {
        sendNumber(connection, sentCount++);
      }
    }

    @Override
    public void onOpen(Connection opened) {
      connection = opened;
      openCount++;
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      int number = frame.readInt();
      if (number < 0) {
        throw new MalformedDataException("number " + number + " is negative");
      }
      assertThat(number).isEqualTo(receivedCount++);
    }

    @Override
    public void onClose(Connection closed, String reason) {
      closeReasons.add(reason);
    }
  }
}
