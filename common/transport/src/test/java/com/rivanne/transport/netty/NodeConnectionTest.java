package com.rivanne.transport.netty;

import static com.rivanne.transport.netty.RecordingHandler.TIMEOUT_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Requester;
import com.rivanne.transport.WorkerKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "sharedLinks={0}")
@ValueSource(booleans = {false, true})
class NodeConnectionTest extends HostFixture {
  @Parameter private boolean sharedLinks;

  @Override
  public boolean usesSharedLink(Endpoint.Service service) {
    return sharedLinks;
  }

  @Test
  void shouldDeliverFramesOfEverySizeInOrder() throws Exception {
    Random random = new Random(1);
    byte[][] frames =
        IntStream.of(0, 1, 16_380, 16_384, 100_000, Connection.MAX_FRAME_BYTES, 5)
            .mapToObj(byte[]::new)
            .toArray(byte[][]::new);
    for (byte[] frame : frames) {
      random.nextBytes(frame);
    }
    RecordingHandler handler = connectAndSend(dialerLoop, ECHO_SERVICE, frames);
    for (byte[] frame : frames) {
      assertThat(handler.awaitFrame()).isEqualTo(frame);
    }
  }

  @Test
  void shouldCloseOnlyTheConnectionWhoseAnswerExceedsAFrame() throws Exception {
    listenWith((connection, _) -> sendFrame(connection, new byte[Connection.MAX_FRAME_BYTES + 1]));

    assertOnlyTheRequestFails();
  }

  @Test
  void shouldCloseOnlyTheConnectionWhoseAnswerCannotBeEncoded() throws Exception {
    EventLoop loop = getFirstLoop(server);
    listenWith(
        (connection, _) ->
            new Requester(loop, connection)
                .sendFrame(frame -> frame.writeInt(Math.toIntExact(Long.MAX_VALUE))));

    assertOnlyTheRequestFails();
  }

  private void assertOnlyTheRequestFails() throws Exception {
    assertThat(connectAndSend(dialerLoop, OTHER_SERVICE, PAYLOAD).awaitCloseReason()).isNotEmpty();
    assertThat(connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD).awaitFrame()).isEqualTo(PAYLOAD);
    assertThat(failures).isEmpty();
  }

  @Test
  void shouldRouteToRequestedLoopWithAuthenticatedPeerId() throws Exception {
    BlockingQueue<String> accepted = new LinkedBlockingQueue<>();
    server.listen(
        1,
        9,
        connection -> {
          accepted.add(Thread.currentThread().getName() + " " + connection.getPeerNodeId());
          return new RecordingHandler();
        });
    Endpoint endpoint = new Endpoint.Service(0, 1, 9);

    assertThat(connectAndSend(dialerLoop, endpoint).awaitOpen().getPeerNodeId()).isZero();
    assertThat(accepted.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isEqualTo("loop-1 1");

    NodeCredential credential = certificates.issueCredential(NodeCredential.OPERATOR_NAME);
    try (NettyEventLoops operator =
        NettyEventLoops.createForOperator(credential, this, failures::add)) {
      connectAndSend(operator.getEventLoops().get(0), endpoint);
      assertThat(accepted.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isEqualTo("loop-1 -1");
    }
  }

  @Test
  void shouldAcceptManyConcurrentConnections() throws Exception {
    List<RecordingHandler> handlers =
        IntStream.range(0, 200)
            .mapToObj(_ -> connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD))
            .toList();
    for (RecordingHandler handler : handlers) {
      assertThat(handler.awaitFrame()).isEqualTo(PAYLOAD);
    }
  }

  @Test
  void shouldKeepConnectionsOfAllLoopPairsApart() throws Exception {
    server.listen(0, ECHO_SERVICE.serviceId(), _ -> NettyHostTest::echoFrame);
    Random random = new Random(1);
    Map<RecordingHandler, byte[][]> framesByHandler = new HashMap<>();
    for (EventLoop loop : startHost(2, certificates.issueCredential("other")).getEventLoops()) {
      for (int loopIndex = 0; loopIndex < 2; loopIndex++) {
        byte[][] frames = random.ints(300, 0, 40_000).mapToObj(byte[]::new).toArray(byte[][]::new);
        List.of(frames).forEach(random::nextBytes);
        var endpoint = new Endpoint.Service(0, loopIndex, ECHO_SERVICE.serviceId());
        framesByHandler.put(connectAndSend(loop, endpoint, frames), frames);
      }
    }

    for (var entry : framesByHandler.entrySet()) {
      for (byte[] frame : entry.getValue()) {
        assertThat(entry.getKey().awaitFrame()).isEqualTo(frame);
      }
    }
    assertThat(dialCount).hasValue(sharedLinks ? 1 : 4);
  }

  @Test
  void shouldServeOtherConnectionsWhileOneTargetLoopIsBlocked() throws Exception {
    RecordingHandler receiver = new RecordingHandler();
    server.listen(0, ECHO_SERVICE.serviceId(), _ -> receiver);
    var endpoint = new Endpoint.Service(0, 0, ECHO_SERVICE.serviceId());
    Connection sender = connectAndSend(dialerLoop, endpoint).awaitOpen();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    getFirstLoop(server).execute(resumed::join);
    for (int index = 0; index < 8; index++) {
      dialerLoop.execute(() -> sendFrame(sender, new byte[Connection.MAX_FRAME_BYTES]));
    }

    RecordingHandler other = connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD);
    assertThat(other.awaitFrame()).isEqualTo(PAYLOAD);
    assertThat(callOn(dialerLoop, sender::getQueuedBytes)).isPositive();

    dialerLoop.execute(sender::close);
    resumed.complete(true);
    assertThat(receiver.awaitCloseReason()).isNotEmpty();
    Connection otherConnection = other.awaitOpen();
    dialerLoop.execute(() -> sendFrame(otherConnection, PAYLOAD));
    assertThat(other.awaitFrame()).isEqualTo(PAYLOAD);
  }

  @Test
  void shouldReplaceSharedLinkThatDoesNotReply() throws Exception {
    assumeTrue(sharedLinks);
    RecordingHandler earlier = connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD);
    earlier.awaitFrame();

    admission = new CompletableFuture<>();
    assertRefused(connectAndSend(dialerLoop, ECHO_SERVICE), "no reply on the shared link");
    admission.complete(true);

    assertThat(earlier.awaitCloseReason()).contains("no reply on the shared link");
    assertThat(connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD).awaitFrame()).isEqualTo(PAYLOAD);
    assertThat(dialCount).hasValue(2);
  }

  @Test
  void shouldSendFramesOfTasksThatAwaitTheNextWrite() throws Exception {
    RecordingHandler handler = connectAndSend(dialerLoop, ECHO_SERVICE);
    Connection connection = handler.awaitOpen();

    for (int round = 0; round < 3; round++) {
      dialerLoop.execute(
          () -> dialerLoop.deferUntilWrite(connection, () -> sendFrame(connection, PAYLOAD)));

      assertThat(handler.awaitFrame()).isEqualTo(PAYLOAD);
    }
  }

  @Test
  void shouldDialAgainAfterLastConnectionHasClosed() throws Exception {
    Connection first = connectAndSend(dialerLoop, ECHO_SERVICE).awaitOpen();
    dialerLoop.execute(first::close);

    assertThat(connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD).awaitFrame()).isEqualTo(PAYLOAD);
    assertThat(dialCount).hasValue(2);
  }

  @Test
  void shouldDisconnectAndRefuseReplacedDialer() throws Exception {
    RecordingHandler earlier = connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD);
    earlier.awaitFrame();
    incarnations.put(1, 1);
    EventLoop successor = getFirstLoop(startHost(1, certificates.issueCredential("dialer")));

    assertThat(connectAndSend(successor, ECHO_SERVICE, PAYLOAD).awaitFrame()).isEqualTo(PAYLOAD);
    assertThat(earlier.awaitCloseReason()).isNotNull();
    assertRefused(connectAndSend(dialerLoop, ECHO_SERVICE), "was replaced");
  }

  @Test
  void shouldNotConnectToReplacedListener() throws Exception {
    incarnations.put(0, 1);

    assertRefused(connectAndSend(dialerLoop, ECHO_SERVICE), "was replaced");
  }

  @Test
  void shouldRefuseServiceWithoutAcceptor() throws Exception {
    assertRefused(connectAndSend(dialerLoop, OTHER_SERVICE), "not listening");
  }

  @Test
  void shouldRefuseDialerOfAnotherCluster() throws Exception {
    NodeCredential foreign = new TestCertificates().issueCredential("other");
    NodeCredential trustingServer =
        new NodeCredential(
            certificates.issueCredential("other").authority(),
            foreign.certificate(),
            foreign.privateKey());
    EventLoop loop = getFirstLoop(startHost(2, trustingServer));
    assertRefused(connectAndSend(loop, ECHO_SERVICE), "handshake");
  }

  @Test
  void shouldRefuseListenerOfAnotherCluster() throws Exception {
    startHost(0, new TestCertificates().issueCredential("server"));
    assertRefused(connectAndSend(dialerLoop, ECHO_SERVICE), "TLS handshake failed");
  }

  @Test
  void shouldRefuseDialerWithAnotherNodesCertificate() throws Exception {
    EventLoop loop = getFirstLoop(startHost(2, certificates.issueCredential("dialer")));
    assertRefused(connectAndSend(loop, ECHO_SERVICE), "do not match the certificates");
  }

  @Test
  void shouldRefuseListenerWithAnotherNodesCertificate() throws Exception {
    startHost(0, certificates.issueCredential("other"));
    assertRefused(connectAndSend(dialerLoop, ECHO_SERVICE), "is not that of node 0");
  }

  @Test
  void shouldReachNodeAtNewAddress() throws Exception {
    RecordingHandler first = connectAndSend(dialerLoop, ECHO_SERVICE);
    first.awaitOpen();
    startHost(0, certificates.issueCredential("server"));
    server.close();

    assertThat(first.awaitCloseReason()).isNotEmpty();
    assertThat(connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD).awaitFrame()).isEqualTo(PAYLOAD);
  }

  @Test
  void shouldSendLowPriorityFrameThatNoOtherFollows() throws Exception {
    listenWith(
        (connection, _) -> {
          connection.beginFrame().writeBytes(PAYLOAD);
          connection.endLowPriorityFrame();
        });

    assertThat(connectAndSend(dialerLoop, OTHER_SERVICE, PAYLOAD).awaitFrame()).isEqualTo(PAYLOAD);
  }

  @Test
  void shouldSendQueuedFramesBeforeClosing() throws Exception {
    listenWith(
        (connection, _) -> {
          sendFrame(connection, PAYLOAD);
          connection.close();
        });
    RecordingHandler handler = connectAndSend(dialerLoop, OTHER_SERVICE, PAYLOAD);
    assertThat(handler.awaitFrame()).isEqualTo(PAYLOAD);
    assertThat(handler.awaitCloseReason()).isEqualTo("closed by peer");
  }

  @Test
  void shouldCountQueuedBytesWhilePeerDoesNotRead() throws Exception {
    RecordingHandler receiver = new RecordingHandler();
    listenWith(receiver);
    Connection sender = connectAndSend(dialerLoop, OTHER_SERVICE).awaitOpen();
    Connection accepted = receiver.awaitOpen();
    getFirstLoop(server).execute(() -> accepted.setReadingEnabled(false));
    callOn(getFirstLoop(server), () -> true);
    byte[] frame = new byte[1 << 20];
    int frameCount = 64;
    for (int index = 0; index < frameCount; index++) {
      dialerLoop.execute(() -> sendFrame(sender, frame));
    }
    assertThat(connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD).awaitFrame()).isEqualTo(PAYLOAD);
    assertThat(callOn(dialerLoop, sender::getQueuedBytes)).isGreaterThan(frame.length);

    getFirstLoop(server).execute(() -> accepted.setReadingEnabled(true));
    for (int index = 0; index < frameCount; index++) {
      assertThat(receiver.awaitFrame()).hasSameSizeAs(frame);
    }
    assertThat(callOn(dialerLoop, sender::getQueuedBytes)).isZero();
  }

  @Test
  void shouldCloseOnlyConnectionWithMalformedFrame() throws Exception {
    listenWith((connection, frame) -> connection.beginFrame().writeLong(frame.readLong()));
    connectAndSend(dialerLoop, OTHER_SERVICE, PAYLOAD).awaitCloseReason();
    assertThat(connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD).awaitFrame()).isEqualTo(PAYLOAD);
  }

  @Test
  void shouldReportEveryEscapedException() throws Exception {
    IllegalStateException failure = new IllegalStateException("expected by the test");
    Runnable failingTask =
        () -> {
          throw failure;
        };
    listenWith((_, _) -> failingTask.run());
    List<Runnable> triggers =
        List.of(
            () -> dialerLoop.execute(failingTask),
            () -> dialerLoop.execute(() -> dialerLoop.defer(failingTask)),
            () -> dialerLoop.execute(() -> dialerLoop.schedule(1, failingTask)),
            () -> server.createWorker("worker", WorkerKind.BACKGROUND).execute(failingTask),
            () -> connectAndSend(dialerLoop, OTHER_SERVICE, PAYLOAD));
    for (Runnable trigger : triggers) {
      trigger.run();
      assertThat(failures.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isSameAs(failure);
    }
  }

  @Test
  void shouldServeSocketsWhileTaskResubmitsItself() throws Exception {
    dialerLoop.execute(this::resubmitForever);
    assertThat(connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD).awaitFrame()).isEqualTo(PAYLOAD);
  }
}
