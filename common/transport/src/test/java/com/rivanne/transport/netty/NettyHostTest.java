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
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "sharedLinks={0}")
@ValueSource(booleans = {false, true})
class NettyHostTest implements NodeResolver {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final Endpoint.Service ECHO_SERVICE = new Endpoint.Service(0, 1, 1);
  private static final Endpoint.Service OTHER_SERVICE = new Endpoint.Service(0, 0, 2);
  private static final byte[] PAYLOAD = {1, 2, 3};

  private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> incarnations = new ConcurrentHashMap<>();
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final AtomicInteger dialCount = new AtomicInteger();
  // The server's check of a new connection or stream waits for this.
  private volatile CompletableFuture<Boolean> admission = CompletableFuture.completedFuture(true);
  @Parameter private boolean sharedLinks;
  private TestCertificates certificates;
  private NettyHost server;
  private EventLoop dialerLoop;

  @Override
  public List<String> getNodeNames() {
    return List.of("server", "dialer", "other");
  }

  @Override
  public InetSocketAddress findAddress(int nodeId) {
    dialCount.incrementAndGet();
    return addresses.get(nodeId);
  }

  @Override
  public boolean usesSharedLink(Endpoint.Service service) {
    return sharedLinks;
  }

  @Override
  public int getIncarnation(int nodeId) {
    if (nodeId == 1) {
      admission.join();
    }
    return incarnations.getOrDefault(nodeId, 0);
  }

  @BeforeEach
  void startHosts() throws Exception {
    certificates = new TestCertificates();
    server = startHost(0, certificates.issueCredential("server"));
    dialerLoop = getFirstLoop(startHost(1, certificates.issueCredential("dialer")));
  }

  @AfterEach
  void closeHosts() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
    assertThat(failures).isEmpty();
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
    Map<RecordingHandler, byte[][]> framesByHandler = new ConcurrentHashMap<>();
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
  void shouldRefuseNodeWithThePreviousTransportVersion() throws Exception {
    NodeCredential credential = certificates.issueCredential("dialer");
    var builder =
        SslContextBuilder.forClient().keyManager(credential.privateKey(), credential.certificate());

    try (Socket socket = openTlsSocket(server.getNodeAddress(), builder)) {
      socket.getOutputStream().write(new Preamble(2, 1, ECHO_SERVICE, 0, 0).toBytes());

      assertThat(socket.getInputStream().read())
          .isEqualTo(Preamble.Reply.UNSUPPORTED_VERSION.ordinal());
    }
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

  @Test
  void shouldServeSocketsWhileTaskResubmitsItself() throws Exception {
    dialerLoop.execute(this::resubmitForever);
    assertThat(connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD).awaitFrame()).isEqualTo(PAYLOAD);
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
    var context =
        (JdkSslContext)
            builder
                .sslProvider(SslProvider.JDK)
                .trustManager(certificates.issueCredential("other").authority())
                .build();
    Socket socket =
        context.context().getSocketFactory().createSocket(address.getAddress(), address.getPort());
    socket.setSoTimeout((int) TimeUnit.SECONDS.toMillis(TIMEOUT_SECONDS));
    return socket;
  }

  private void resubmitForever() {
    dialerLoop.execute(this::resubmitForever);
  }

  private NettyHost startHost(int nodeId, NodeCredential credential) throws Exception {
    NettyHost host =
        new NettyHost(
            new HostSettings(nodeId, 2, ANY_PORT, ANY_PORT, credential, this), failures::add);
    resources.add(host);
    addresses.put(nodeId, host.getNodeAddress());
    host.listen(ECHO_SERVICE.loopIndex(), ECHO_SERVICE.serviceId(), _ -> NettyHostTest::echoFrame);
    return host;
  }

  private void listenWith(ConnectionHandler handler) {
    server.listen(OTHER_SERVICE.loopIndex(), OTHER_SERVICE.serviceId(), _ -> handler);
  }

  private static EventLoop getFirstLoop(NettyHost host) {
    return host.getEventLoops().get(0);
  }

  private static RecordingHandler connectAndSend(
      EventLoop loop, Endpoint endpoint, byte[]... frames) {
    RecordingHandler handler = new RecordingHandler();
    loop.execute(
        () -> {
          Connection connection = loop.connect(endpoint, handler);
          for (byte[] frame : frames) {
            sendFrame(connection, frame);
          }
        });
    return handler;
  }

  private static void echoFrame(Connection connection, ByteReader frame) {
    sendFrame(connection, frame.readBytes(frame.getRemaining()));
  }

  private static void sendFrame(Connection connection, byte[] payload) {
    connection.beginFrame().writeBytes(payload);
    connection.endFrame();
  }

  private static <T> T callOn(Executor executor, Supplier<T> function) throws Exception {
    return CompletableFuture.supplyAsync(function, executor).get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private static void assertRefused(RecordingHandler handler, String reason) throws Exception {
    assertThat(handler.awaitCloseReason()).contains(reason);
    assertThat(handler.wasOpened()).isFalse();
  }
}
