package com.rivanne.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.Net;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.OrderState;
import com.rivanne.client.Report;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.ReportListener;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileResolver;
import com.rivanne.configuration.ClusterFileWriter;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.configuration.security.CredentialFiles;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.deployment.security.CertificateAuthority;
import com.rivanne.node.Node;
import com.rivanne.node.NodeSettings;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.MessageType;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.storage.Directory;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.HostSettings;
import com.rivanne.transport.netty.NettyEventLoops;
import com.rivanne.transport.netty.NettyHost;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Checks access control over TLS on loopback, with issued credential files and all nodes in this
 * JVM. Firm 1 has a partly filled order, and firm 2 has another credential.
 */
@Timeout(120)
class ClientAccessTest {
  private static final Request ORDER =
      Request.createLimitOrder(1, "secret", "RV", Side.BUY, BigDecimal.TEN, 10);
  private static final List<AutoCloseable> RESOURCES = new ArrayList<>();
  private static final List<Throwable> FAILURES = new CopyOnWriteArrayList<>();

  @TempDir static Path root;
  private static ClientCredential secondCredential;
  private static Path ownerFile;
  private static RivanneClient owner;
  private static long orderId;

  private final MessageEncoder encoder = new MessageEncoder();

  @BeforeAll
  static void startClusterAndTrade() throws Exception {
    ClusterDirectory directory = new ClusterDirectory(root);
    Deployment deployment =
        new ClusterPlan(1, 3, 1, 3, List.of(new InstrumentConfig(0, "RV", 1, 0)))
            .createDeployment(new Machine(2, 8L << 30));
    ClusterFileWriter.writeDeployment(directory, deployment);
    CertificateAuthority.issueMissingCertificates(directory, deployment);
    var files = new CredentialFiles(directory, deployment);
    ownerFile = files.writeFile("owner", CredentialFiles.generateToken());
    ClientCredential ownerCredential = ClientCredential.load(ownerFile);
    secondCredential =
        ClientCredential.load(files.writeFile("second", CredentialFiles.generateToken()));
    List<Credential> credentials =
        List.of(
            Credential.forToken("owner", ownerCredential.token(), FirmSet.of(1, 3)),
            Credential.forToken("second", secondCredential.token(), FirmSet.of(2)));
    for (NodeConfig node : deployment.config().nodes()) {
      startNode(directory, node, credentials);
    }

    owner = connectClient(ownerCredential);
    orderId = owner.submitRequest(ORDER).get().orderId();
    assertThat(
            owner
                .submitRequest(Request.createMarketOrder(3, "1", "RV", Side.SELL, 1))
                .get()
                .isAccepted())
        .isTrue();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    for (AutoCloseable resource : RESOURCES.reversed()) {
      resource.close();
    }
    assertThat(FAILURES).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"REQUEST", "QUERY", "SUBSCRIBE"})
  void shouldAnswerOnlyWithErrorWithoutValidCredential(MessageType type) throws Exception {
    Consumer<ByteWriter> message = frame -> writeMessageOfFirstFirm(frame, type);

    assertThat(exchangeMessages(List.of(message)))
        .containsExactly(SessionError.Code.PROTOCOL_VIOLATION);
    assertThat(exchangeMessages(List.of(createLogon("0".repeat(64)), message)))
        .containsExactly(SessionError.Code.INVALID_CREDENTIAL);
    assertThat(owner.queryOrders(OrderQuery.ofClientOrderId(1, "forged")).get()).isEmpty();
  }

  @Test
  void shouldNotActForAnotherFirm() throws Exception {
    RivanneClient client = connectClient(secondCredential);
    for (Request request :
        List.of(ORDER, ORDER.toCancel("forged"), ORDER.toReplace("forged", BigDecimal.ONE, 1))) {
      assertThat(client.submitRequest(request).get())
          .isEqualTo(
              new Result(request, Reason.NOT_AUTHORIZED, OrderIds.NONE, /* tradingDay= */ 1));
    }
    assertThat(
            client.submitRequest(Request.createCancel(2, "cancel", "RV", "secret")).get().reason())
        .isEqualTo(Reason.UNKNOWN_ORDER);
    assertThat(owner.queryOrders(OrderQuery.ofOrderId(1, orderId)).get())
        .extracting(OrderState::status)
        .containsExactly(OrderStatus.LIVE);
  }

  @Test
  void shouldNotQueryOrderOfAnotherFirm() throws Exception {
    RivanneClient client = connectClient(secondCredential);

    assertThat(client.queryOrders(OrderQuery.ofOrderId(2, orderId)).get()).isEmpty();
    assertThat(client.queryOrders(OrderQuery.ofOrderId(Query.ANY_FIRM, orderId)).get()).isEmpty();
    assertThat(client.queryOrders(OrderQuery.ofClientOrderId(2, "secret")).get())
        .noneMatch(state -> state.orderId() == orderId);
    assertThatThrownBy(() -> client.queryOrders(OrderQuery.ofOrderId(1, orderId)).get())
        .hasMessageContaining(Reason.NOT_AUTHORIZED.getLabel());
  }

  @Test
  void shouldNotSubscribeToAnotherFirm() throws Exception {
    assertThat(
            exchangeMessages(
                List.of(
                    createLogon(secondCredential.token()),
                    frame -> writeMessageOfFirstFirm(frame, MessageType.SUBSCRIBE))))
        .containsExactly(MessageType.LOGON_ACCEPTED, SessionError.Code.NOT_AUTHORIZED);
  }

  @Test
  void shouldReceiveOnlyOwnSideOfTrade() throws Exception {
    RivanneClient client = connectClient(secondCredential);
    BlockingQueue<Report> reports = new LinkedBlockingQueue<>();
    BlockingQueue<Long> settledEpochs = new LinkedBlockingQueue<>();
    List<Net> nets = new CopyOnWriteArrayList<>();
    client
        .subscribe(
            FirmSet.of(2),
            Set.of(ReportTopic.FILLS, ReportTopic.NETS),
            ReportCursor.BEGINNING,
            new ReportListener() {
              @Override
              public void onReport(Report report, ReportCursor cursor) {
                reports.add(report);
              }

              @Override
              public void onNet(Net net, ReportCursor cursor) {
                nets.add(net);
              }

              @Override
              public void onEpochSettled(long epoch, ReportCursor cursor) {
                settledEpochs.add(epoch);
              }
            })
        .get();
    // The owner's subscription brings both sides of the trade to the gateway.
    owner
        .subscribe(
            FirmSet.of(1),
            Set.of(ReportTopic.values()),
            ReportCursor.BEGINNING,
            new ReportListener() {})
        .get();

    client.submitRequest(Request.createMarketOrder(2, "own", "RV", Side.SELL, 1)).get();
    Report fill = reports.take();
    long settledEpoch = 0;
    while (settledEpoch < fill.epoch()) {
      settledEpoch = settledEpochs.take();
    }

    assertThat(fill.clientOrderId()).isEqualTo("own");
    assertThat(reports).isEmpty();
    assertThat(nets).extracting(Net::firm).containsExactly(2, 2);
  }

  @Test
  void shouldServeAnApplicationThatDeniesUnsafeWithoutAJvmWarning() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--sun-misc-unsafe-memory-access=deny",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                QueryingApplication.class.getName(),
                ownerFile.toString(),
                ORDER.clientOrderId())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().lines()).containsExactly(Long.toString(orderId));
    assertThat(process.waitFor()).isZero();
  }

  private Consumer<ByteWriter> createLogon(String token) {
    return frame -> encoder.writeLogon(frame, new Logon(token, 1, 0, 0));
  }

  private void writeMessageOfFirstFirm(ByteWriter frame, MessageType type) {
    switch (type) {
      case REQUEST -> {
        OrderRequest request = new OrderRequest().setFirm(1).setPrice(1).setQuantity(1);
        request.getClientOrderId().setText("forged");
        encoder.writeRequest(frame, request, 1, false);
      }
      case QUERY -> encoder.writeQuery(frame, new Query(1, 1, 0, orderId, new ClientOrderId()));
      default ->
          encoder.writeSubscribe(
              frame, new Subscribe(FirmSet.of(1), ReportTopic.ALL_MASK, new long[1], 0));
    }
  }

  /**
   * Bypasses the library's checks. Returns the type or error code of each answer until the close.
   */
  private static List<Object> exchangeMessages(List<Consumer<ByteWriter>> messages)
      throws Exception {
    CompletableFuture<List<Object>> closed = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          private final List<Object> answers = new ArrayList<>();

          @Override
          public void onOpen(Connection connection) {
            for (Consumer<ByteWriter> message : messages) {
              message.accept(connection.beginFrame());
              connection.endFrame();
            }
          }

          @Override
          public void onFrame(Connection connection, ByteReader frame) {
            MessageDecoder decoder = new MessageDecoder();
            MessageType type = decoder.wrap(frame);
            answers.add(
                type == MessageType.SESSION_ERROR ? decoder.readSessionError().code() : type);
          }

          @Override
          public void onClose(Connection connection, String reason) {
            closed.complete(answers);
          }
        };
    try (var loops =
        NettyEventLoops.createForClient(
            "raw-client", 1, secondCredential.authority(), FAILURES::add)) {
      EventLoop loop = loops.getEventLoops().getFirst();
      loop.execute(() -> loop.connect(secondCredential.gateways().getFirst(), handler));
      return closed.get();
    }
  }

  private static RivanneClient connectClient(ClientCredential credential) throws Exception {
    ClientOptions options =
        ClientOptions.DEFAULT.withRetryRefusals(true).withRequestTimeout(Duration.ofMinutes(1));
    RivanneClient client = RivanneClient.connect(credential, options).get();
    RESOURCES.add(client);
    return client;
  }

  private static void startNode(
      ClusterDirectory directory, NodeConfig node, List<Credential> credentials)
      throws IOException {
    ClusterFileResolver resolver = new ClusterFileResolver(directory);
    ClusterConfig config = resolver.getDeployment().config();
    NodeAddresses addresses = resolver.getDeployment().getAddresses(node);
    NettyHost host =
        new NettyHost(
            new HostSettings(
                node.id(),
                node.eventLoopCount(),
                addresses.nodePort().listen().toSocketAddress(),
                addresses.clientPort() == null
                    ? null
                    : addresses.clientPort().listen().toSocketAddress(),
                new CertificateFiles(directory).readCredential(node.name()),
                resolver),
            FAILURES::add);
    RESOURCES.add(host);
    if (node.role() == Role.GATEWAY) {
      Node.startGateway(host, config, NodeSettings.SMALL);
    } else {
      Directory data = new MemoryDisk(node.id()).getRoot();
      Node.formatDataDirectory(data, config, node.id(), NodeSettings.SMALL);
      Node.startReplicas(host, config, node.id(), data, credentials, NodeSettings.SMALL);
    }
  }
}
