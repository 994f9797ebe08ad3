package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.OffloadableConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server echoes each frame on a connection whose socket it can lend. */
class NettySocketLeaseTest extends HostFixture {
  private final SplittableRandom random = new SplittableRandom(1);
  private final RecordingHandler serverEvents = new RecordingHandler();
  private final List<byte[]> sentFrames = new ArrayList<>();
  private EventLoop owner;
  private EventLoop borrower;
  private OffloadableConnection accepted;
  private RecordingHandler dialerEvents;
  private Connection dialed;

  @BeforeEach
  void connectHosts() throws Exception {
    owner = getFirstLoop(server);
    borrower = server.getEventLoops().get(1);
    server.listen(
        OTHER_SERVICE.loopIndex(),
        OTHER_SERVICE.serviceId(),
        OffloadableConnection.createAcceptor(EchoHandler::new));
    dialerEvents = connectAndSend(dialerLoop, OTHER_SERVICE);
    dialed = dialerEvents.awaitOpen();
    accepted = (OffloadableConnection) serverEvents.awaitOpen();
  }

  @Test
  void shouldKeepBothStreamsInOrderWhileLeasesStartAndEnd() throws Exception {
    for (int round = 0; round < 300; round++) {
      owner.execute(
          random.nextBoolean() ? () -> accepted.offloadSocket(borrower) : accepted::reclaimSocket);
      sendFrames(3, random.nextInt(10) == 0 ? 200_000 : 200);
      if (random.nextInt(4) == 0) {
        assertEchoes();
      }
    }
    assertEchoes();
  }

  @Test
  void shouldEchoWhileTheBorrowerIsStalled() throws Exception {
    offloadSocket();
    sendFrames(10, 200);
    assertEchoes();
    CompletableFuture<Void> stallEnd = stallLoop(borrower);
    try {
      sendFrames(10, 100_000);
      assertEchoes();
      assertThat(callOn(owner, accepted::isOffloaded)).isFalse();
    } finally {
      stallEnd.complete(null);
    }

    offloadSocket();
    sendFrames(10, 200);
    assertEchoes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldWriteWhatACongestedSocketHasNotAccepted(boolean reclaims) throws Exception {
    offloadSocket();
    dialerLoop.execute(() -> dialed.setReadingEnabled(false));
    sendFrames(200, 200_000);
    waitOnOwner(() -> serverEvents.getFrameCount() == 200);
    assertThat(callOn(owner, accepted::getQueuedBytes)).isPositive();

    if (reclaims) {
      owner.execute(accepted::reclaimSocket);
    }
    sendFrames(10, 200);
    dialerLoop.execute(() -> dialed.setReadingEnabled(true));

    assertEchoes();
    waitOnOwner(() -> accepted.getQueuedBytes() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDeliverTheLastFramesBeforeThePeersClose(boolean stallsOwner) throws Exception {
    offloadSocket();
    CompletableFuture<Void> stallEnd = stallLoop(stallsOwner ? owner : borrower);
    try {
      sendFrames(100, 200);
      dialerLoop.execute(dialed::close);
      dialerEvents.awaitCloseReason();
      if (!stallsOwner) {
        serverEvents.awaitCloseReason();
      }
    } finally {
      stallEnd.complete(null);
    }

    serverEvents.awaitCloseReason();
    assertThat(serverEvents.getFrameCount()).isEqualTo(100);
  }

  @Test
  void shouldSendTheLastFramesBeforeALocalClose() throws Exception {
    offloadSocket();

    owner.execute(
        () -> {
          sendFrame(accepted, PAYLOAD);
          accepted.close();
        });

    assertThat(dialerEvents.awaitFrame()).isEqualTo(PAYLOAD);
    assertThat(dialerEvents.awaitCloseReason()).isEqualTo("closed by peer");
    assertThat(serverEvents.awaitCloseReason()).isEqualTo(Connection.CLOSED_LOCALLY);
  }

  private void offloadSocket() throws Exception {
    waitOnOwner(
        () -> {
          accepted.offloadSocket(borrower);
          return accepted.isOffloaded();
        });
  }

  private void waitOnOwner(BooleanSupplier condition) throws Exception {
    var reached = new CompletableFuture<Void>();
    Runnable check =
        () -> {
          if (!reached.isDone() && condition.getAsBoolean()) {
            reached.complete(null);
          }
        };
    EventLoop.Timer timer = callOn(owner, () -> owner.scheduleRepeating(1_000_000, check));
    reached.get(RecordingHandler.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    owner.execute(timer::cancel);
  }

  /** Returns once {@code loop} is blocked, until the result is completed. */
  private static CompletableFuture<Void> stallLoop(EventLoop loop) {
    var stallStart = new CompletableFuture<Void>();
    var stallEnd = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          stallStart.complete(null);
          stallEnd.join();
        });
    stallStart.join();
    return stallEnd;
  }

  private void sendFrames(int frameCount, int maxBytes) {
    for (int index = 0; index < frameCount; index++) {
      byte[] payload = new byte[random.nextInt(maxBytes / 2, maxBytes)];
      random.nextBytes(payload);
      sentFrames.add(payload);
      dialerLoop.execute(() -> sendFrame(dialed, payload));
    }
  }

  private void assertEchoes() throws Exception {
    for (byte[] payload : sentFrames) {
      assertThat(dialerEvents.awaitFrame()).isEqualTo(payload);
    }
    sentFrames.clear();
  }

  private final class EchoHandler implements ConnectionHandler {
    private final OffloadableConnection connection;

    EchoHandler(OffloadableConnection connection) {
      this.connection = connection;
    }

    @Override
    public void onOpen(Connection opened) {
      serverEvents.onOpen(opened);
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      byte[] payload = frame.readBytes(frame.getRemaining());
      serverEvents.onFrame(source, new ByteReader(PAYLOAD));
      if (payload.length % 2 == 0) {
        sendFrame(connection, payload);
      } else {
        connection.offloadWrite(payload.length, socket -> sendFrame(socket, payload));
      }
    }

    @Override
    public void onClose(Connection closed, String reason) {
      serverEvents.onClose(closed, reason);
    }
  }
}
