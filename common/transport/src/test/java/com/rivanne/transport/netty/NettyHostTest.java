package com.rivanne.transport.netty;

import static com.rivanne.transport.netty.RecordingHandler.TIMEOUT_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.LittleEndian;
import com.rivanne.transport.Acceptor;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.WorkerKind;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class NettyHostTest extends HostFixture {
  @Test
  void shouldKeepBothStreamsWhileConnectionMovesBetweenLoops() throws Exception {
    Set<String> threadNames = ConcurrentHashMap.newKeySet();
    server.listenForClients(0, _ -> createMovingEchoHandler(0, threadNames));
    Random random = new Random(1);
    EventLoop clientLoop = startClientLoop();
    RecordingHandler handler = connectAndSend(clientLoop, toClientPort(server.getClientAddress()));
    Connection connection = handler.awaitOpen();

    for (int round = 0; round < 50 || threadNames.size() < 2; round++) {
      // Longer than the reads of one iteration, so that moves find incomplete frames.
      List<byte[]> frames = random.ints(8, 0, 80_000).mapToObj(byte[]::new).toList();
      frames.forEach(random::nextBytes);
      clientLoop.execute(() -> frames.forEach(frame -> sendFrame(connection, frame)));

      for (byte[] frame : frames) {
        assertThat(handler.awaitFrame()).isEqualTo(frame);
      }
    }
  }

  @Test
  void shouldRefuseNodeWithThePreviousTransportVersion() throws Exception {
    NodeCredential credential = certificates.issueCredential("dialer");
    var builder =
        SslContextBuilder.forClient().keyManager(credential.privateKey(), credential.certificate());

    try (Socket socket = openTlsSocket(server.getNodeAddress(), builder)) {
      socket
          .getOutputStream()
          .write(new Preamble(2, 1, ECHO_SERVICE, 0, 0, 0).toBytes(), 0, 7 * Integer.BYTES);

      assertThat(socket.getInputStream().read())
          .isEqualTo(Preamble.Reply.UNSUPPORTED_VERSION.ordinal());
    }
  }

  @Test
  void shouldRunBackgroundTasksWhileEveryShardHasAScan() throws Exception {
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    try {
      for (int shard = 0; shard < 64; shard++) {
        server.createWorker("reader", WorkerKind.SCAN).execute(written::join);
      }

      server.createWorker("writer", WorkerKind.BACKGROUND).execute(() -> written.complete(true));

      assertThat(written.get(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
    } finally {
      written.complete(false);
    }
  }

  @Test
  void shouldSpreadClientsOverLoops() throws Exception {
    for (int index = 0; index < 2; index++) {
      byte[] loopIndex = {(byte) index};
      server.listenForClients(index, _ -> (connection, _) -> sendFrame(connection, loopIndex));
    }
    InetSocketAddress address = server.getClientAddress();
    Endpoint endpoint = new Endpoint.ClientPort(address.getHostString(), address.getPort());
    try (NettyEventLoops client =
        NettyEventLoops.createForClient(
            "client", 1, certificates.issueCredential("other").authority(), failures::add)) {
      for (int index = 0; index < 20; index++) {
        RecordingHandler handler = connectAndSend(client.getEventLoops().get(0), endpoint, PAYLOAD);
        assertThat(handler.awaitFrame()).containsExactly(index % 2);
      }
    }
  }

  @Test
  void shouldRefuseClientWithoutCertificateOnNodePort() throws Exception {
    try (Socket socket = openTlsSocket(server.getNodeAddress())) {
      assertThatThrownBy(() -> socket.getInputStream().read())
          .hasMessageContaining("certificate_required");
    }
  }

  @Test
  @ExpectedToFail(
      value = "Certificates from before release 0.5.0 do not state whether they are a gateway's",
      withExceptions = AssertionError.class)
  void shouldNotAcceptOperatorCertificateAsGateways() throws Exception {
    NettyHost host = startHost(2, certificates.issueCredential(NodeCredential.OPERATOR_NAME));
    host.listenForClients(0, _ -> (connection, _) -> connection.close());

    RecordingHandler handler =
        connectAndSend(startClientLoop(), toClientPort(host.getClientAddress()), PAYLOAD);

    handler.awaitCloseReason();
    assertThat(handler.wasOpened()).as("the connection opened").isFalse();
  }

  /** A gateway keeps a closed session's connection until its requests are answered. */
  @Test
  void shouldReleaseIncompleteFrameOfClosedConnection() throws Exception {
    RecordingHandler accepted = new RecordingHandler();
    server.listenForClients(0, _ -> accepted);
    byte[] frame = new byte[PeerKind.CLIENT.getMaxFrameBytes()];
    LittleEndian.putInt(frame, 0, frame.length);
    NettyConnection connection;
    try (Socket socket = openTlsSocket(server.getClientAddress())) {
      socket.getOutputStream().write(frame);
      connection = (NettyConnection) accepted.awaitOpen();
      while (callOn(getFirstLoop(server), connection::getRetainedBytes) < frame.length) {
        Thread.onSpinWait();
      }
    }

    accepted.awaitCloseReason();

    assertThat(callOn(getFirstLoop(server), connection::getRetainedBytes)).isLessThan(1024);
  }

  @Test
  void shouldCloseClientsWithLongestIncompleteFramesWhenBuffersAreFull() throws Exception {
    BlockingQueue<String> closeReasons = new LinkedBlockingQueue<>();
    server.listenForClients(
        0,
        _ ->
            new ConnectionHandler() {
              @Override
              public void onFrame(Connection connection, ByteReader frame) {
                sendFrame(connection, PAYLOAD);
              }

              @Override
              public void onClose(Connection connection, String reason) {
                closeReasons.add(reason);
              }
            });
    byte[] frame = new byte[PeerKind.CLIENT.getMaxFrameBytes()];
    EventLoop clientLoop = startClientLoop();
    RecordingHandler complete =
        connectAndSend(clientLoop, toClientPort(server.getClientAddress()), frame);
    assertThat(complete.awaitFrame()).isEqualTo(PAYLOAD);

    LittleEndian.putInt(frame, 0, frame.length);
    for (int count = 0;
        count <= NettyEventLoop.MAX_CLIENT_BUFFER_BYTES / frame.length && closeReasons.isEmpty();
        count++) {
      Socket socket = openTlsSocket(server.getClientAddress());
      resources.add(socket);
      try {
        socket.getOutputStream().write(frame);
      } catch (IOException _) {
        break; // This connection was among those closed.
      }
    }

    assertThat(closeReasons.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS)).contains("incomplete frames");
    Connection connection = complete.awaitOpen();
    clientLoop.execute(() -> sendFrame(connection, PAYLOAD));
    assertThat(complete.awaitFrame()).isEqualTo(PAYLOAD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDiscardUnreadFramesAfterAStallOnlyIfTheClientAborted(boolean aborts) throws Exception {
    assumeTrue(Epoll.isAvailable());
    RecordingHandler accepted = new RecordingHandler();
    server.listenForClients(0, _ -> accepted);
    EventLoop clientLoop = startClientLoop();
    RecordingHandler client = connectAndSend(clientLoop, toClientPort(server.getClientAddress()));
    Connection connection = client.awaitOpen();
    // A socket with unread bytes, such as a session ticket, is reset by any close.
    Connection serverConnection = accepted.awaitOpen();
    getFirstLoop(server).execute(() -> sendFrame(serverConnection, PAYLOAD));
    client.awaitFrame();
    CompletableFuture<Void> stallEnd = new CompletableFuture<>();
    long stepNs = TimeUnit.MILLISECONDS.toNanos(100);
    Runnable disconnect = aborts ? connection::abort : connection::close;
    Runnable leave =
        () -> {
          disconnect.run();
          clientLoop.schedule(stepNs, () -> stallEnd.complete(null));
        };

    getFirstLoop(server)
        .execute(
            () -> {
              clientLoop.execute(() -> sendFrame(connection, PAYLOAD));
              clientLoop.execute(() -> clientLoop.schedule(stepNs, leave));
              stallEnd.join();
            });

    accepted.awaitCloseReason();
    assertThat(accepted.getFrameCount()).isEqualTo(aborts ? 0 : 1);
  }

  @ParameterizedTest
  @EnumSource
  void shouldRunWorkerTasksInSubmissionOrder(WorkerKind kind) throws Exception {
    Executor worker = server.createWorker("worker", kind);
    List<Integer> order = new ArrayList<>();
    IntStream.range(0, 10_000).forEach(index -> worker.execute(() -> order.add(index)));
    assertThat(callOn(worker, () -> order)).hasSize(10_000).isSorted();
  }

  private ConnectionHandler createMovingEchoHandler(int loopIndex, Set<String> threadNames) {
    List<EventLoop> loops = server.getEventLoops();
    Acceptor acceptor = _ -> createMovingEchoHandler(1 - loopIndex, threadNames);
    return (connection, frame) -> {
      threadNames.add(Thread.currentThread().getName());
      echoFrame(connection, frame);
      loops
          .get(loopIndex)
          .execute(() -> connection.tryMoveToLoop(loops.get(1 - loopIndex), acceptor));
    };
  }

  private EventLoop startClientLoop() throws Exception {
    NettyEventLoops client =
        NettyEventLoops.createForClient(
            "client", 1, certificates.issueCredential("other").authority(), failures::add);
    resources.add(client);
    return client.getEventLoops().get(0);
  }

  private static Endpoint toClientPort(InetSocketAddress address) {
    return new Endpoint.ClientPort(address.getHostString(), address.getPort());
  }

  /** Connects with what a client credential holds for TLS: only the authority's certificate. */
  private Socket openTlsSocket(InetSocketAddress address) throws Exception {
    return openTlsSocket(address, SslContextBuilder.forClient());
  }

  private Socket openTlsSocket(InetSocketAddress address, SslContextBuilder builder)
      throws Exception {
    Socket socket =
        createSocketFactory(builder).createSocket(address.getAddress(), address.getPort());
    socket.setSoTimeout((int) TimeUnit.SECONDS.toMillis(TIMEOUT_SECONDS));
    return socket;
  }
}
