package com.rivanne.transport.netty;

import static com.rivanne.transport.netty.RecordingHandler.TIMEOUT_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A listening host with an echo service and a dialing host, on loopback. */
abstract class HostFixture implements NodeResolver {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  static final Endpoint.Service ECHO_SERVICE = new Endpoint.Service(0, 1, 1);
  static final Endpoint.Service OTHER_SERVICE = new Endpoint.Service(0, 0, 2);
  static final byte[] PAYLOAD = {1, 2, 3};

  private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  final Map<Integer, Integer> incarnations = new ConcurrentHashMap<>();
  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  final List<AutoCloseable> resources = new ArrayList<>();
  final AtomicInteger dialCount = new AtomicInteger();
  // The server's check of a new connection or stream waits for this.
  volatile CompletableFuture<Boolean> admission = CompletableFuture.completedFuture(true);
  TestCertificates certificates;
  NettyHost server;
  EventLoop dialerLoop;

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
  public long getIncarnation(int nodeId) {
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

  void resubmitForever() {
    dialerLoop.execute(this::resubmitForever);
  }

  NettyHost startHost(int nodeId, NodeCredential credential) throws Exception {
    NettyHost host =
        new NettyHost(
            new HostSettings(nodeId, 2, ANY_PORT, ANY_PORT, credential, this), failures::add);
    resources.add(host);
    addresses.put(nodeId, host.getNodeAddress());
    host.listen(ECHO_SERVICE.loopIndex(), ECHO_SERVICE.serviceId(), _ -> NettyHostTest::echoFrame);
    return host;
  }

  void listenWith(ConnectionHandler handler) {
    server.listen(OTHER_SERVICE.loopIndex(), OTHER_SERVICE.serviceId(), _ -> handler);
  }

  /** Returns the JDK's TLS sockets, which trust the cluster's authority. */
  SSLSocketFactory createSocketFactory(SslContextBuilder builder) throws Exception {
    builder
        .sslProvider(SslProvider.JDK)
        .trustManager(certificates.issueCredential("other").authority());
    return ((JdkSslContext) builder.build()).context().getSocketFactory();
  }

  static EventLoop getFirstLoop(NettyHost host) {
    return host.getEventLoops().get(0);
  }

  static RecordingHandler connectAndSend(EventLoop loop, Endpoint endpoint, byte[]... frames) {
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

  static void echoFrame(Connection connection, ByteReader frame) {
    sendFrame(connection, frame.readBytes(frame.getRemaining()));
  }

  static void sendFrame(Connection connection, byte[] payload) {
    connection.beginFrame().writeBytes(payload);
    connection.endFrame();
  }

  static <T> T callOn(Executor executor, Supplier<T> function) throws Exception {
    return CompletableFuture.supplyAsync(function, executor).get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  static void assertRefused(RecordingHandler handler, String reason) throws Exception {
    assertThat(handler.awaitCloseReason()).contains(reason);
    assertThat(handler.wasOpened()).isFalse();
  }
}
