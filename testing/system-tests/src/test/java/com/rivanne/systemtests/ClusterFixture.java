package com.rivanne.systemtests;

import static com.rivanne.systemtests.Polling.waitForValue;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.InstrumentFile;
import com.rivanne.deployment.planning.ClusterPlan;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.GroupView;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.transport.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * The base of the fault tests. A test class shares one cluster of real processes. Each test runs
 * under load, and must leave the cluster able to recover. The load's own checks, {@link
 * DurabilityCheck}, {@link StreamCheck} and the audit follow every test.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ClusterFixture {
  static final int SHARD_COUNT = 64;
  static final int FIRM_COUNT = 40_000;

  private static final int GATEWAY_COUNT = 2;
  private static final int LOG_TAIL_LINE_COUNT = 20;
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  @RegisterExtension
  final AfterEachCallback failureLogger =
      context -> {
        if (context.getExecutionException().isPresent()) {
          printNodeLogs();
        }
      };

  TemporaryCluster cluster;
  Commands commands;
  BackgroundLoad load;
  StreamCheck streamCheck;

  /** Uses any gateway, and retries until each result is final. */
  RivanneClient client;

  private final List<RivanneClient> openClients = new ArrayList<>();
  private DurabilityCheck durabilityCheck;
  private long firstEpoch;

  abstract TemporaryCluster createCluster(Path parentDirectory) throws IOException;

  static Deployment createDeployment(int matchingNodeCount) {
    return new ClusterPlan(
            SHARD_COUNT,
            matchingNodeCount,
            GATEWAY_COUNT,
            FIRM_COUNT,
            InstrumentFile.createDefaultInstruments(SHARD_COUNT))
        .createDeployment(Machine.detectResources());
  }

  /**
   * Returns how many of the last firms and instruments the load leaves to the test. The checks
   * expect every fill of the other instruments, so only the load's firms may trade those.
   */
  int getReservedCount() {
    return 0;
  }

  @BeforeAll
  void setUpCluster(@TempDir Path parentDirectory) throws IOException {
    cluster = createCluster(parentDirectory);
    commands = new Commands(cluster.getDirectory().root());
  }

  @AfterAll
  void tearDownCluster() {
    cluster.close();
  }

  @BeforeEach
  void startTraffic() throws IOException, InterruptedException {
    cluster.startUntilReady();
    client = connectRetryingClient(getNodes(Role.GATEWAY));
    streamCheck = new StreamCheck();
    Set<ReportTopic> topics = Set.of(ReportTopic.FILLS, ReportTopic.NETS);
    client.subscribe(FirmSet.ofRange(1, FIRM_COUNT), topics, ReportCursor.NOW, streamCheck).join();
    firstEpoch = getHighestOpenEpoch(cluster.collectStatus(Polling.TIMEOUT)) + 1;
    durabilityCheck = new DurabilityCheck(client);
    load = new BackgroundLoad(cluster.readClientCredential(), getReservedCount());
    load.waitUntilSending();
  }

  @AfterEach
  void verifyGuarantees() throws IOException, InterruptedException {
    try {
      cluster.startUntilReady();
      load.stopAndVerify();
      durabilityCheck.stopAndVerify();
      streamCheck.verifyFromEpoch(firstEpoch, commands);
      commands.assertAuditPasses();
      assertThat(cluster.findCrashedNodes()).isEmpty();
    } finally {
      load.requestStop();
      durabilityCheck.stopSending();
      openClients.forEach(RivanneClient::close);
      openClients.clear();
    }
  }

  List<NodeConfig> getNodes(Role role) {
    return cluster.getConfig().getNodes(role);
  }

  RivanneClient connectRetryingClient(List<NodeConfig> gateways) throws IOException {
    return connectClient(gateways, /* retryRefusals= */ true);
  }

  /** Returns a client that reports each refusal. */
  RivanneClient connectNonRetryingClient(List<NodeConfig> gateways) throws IOException {
    return connectClient(gateways, /* retryRefusals= */ false);
  }

  /** Waits for the answer of every node but {@code silentNodes}, however slow the machine is. */
  ClusterStatus collectStatus(List<NodeConfig> silentNodes) {
    List<NodeConfig> nodes = new ArrayList<>(cluster.getConfig().nodes());
    nodes.removeAll(silentNodes);
    StatusCollector collector = new StatusCollector(cluster.getOperatorSession(), Polling.TIMEOUT);
    return new ClusterStatus(
        cluster.getConfig(), collector.sendRequests(nodes, StatusRequest.GET_STATUS).join());
  }

  /** Returns a view of {@code groupId} that has a leader other than {@code silentNodes}. */
  GroupView waitForLeader(int groupId, List<NodeConfig> silentNodes) throws InterruptedException {
    return waitForValue(
        "group " + groupId + " has a leader",
        () -> {
          ClusterStatus status = collectStatus(silentNodes);
          return groupId == ClusterConfig.LEDGER_GROUP_ID
              ? status.getLedger()
              : status.getShards().get(groupId);
        },
        group -> group.findLeader().isPresent());
  }

  /** Waits until every shard has matched in an epoch that is yet to open, and that one settles. */
  void waitForTradingAndSettlement(List<NodeConfig> silentNodes) throws InterruptedException {
    long epoch = getHighestOpenEpoch(collectStatus(silentNodes));
    waitForValue(
        "every shard matches",
        () -> streamCheck.findShardsWithFillAfter(epoch),
        shards -> shards.size() == SHARD_COUNT);
    waitForValue(
        "epochs after " + epoch + " settle",
        () -> collectStatus(silentNodes).getSettledEpoch(),
        settled -> settled > epoch);
  }

  /** Sends new orders to {@code shard} until one is refused for {@code reason}. */
  static void waitForRefusal(RivanneClient trader, int shard, Reason reason)
      throws InterruptedException {
    waitForValue(
        "shard " + shard + " answers " + reason,
        () -> trader.submitRequest(ProbeOrders.createOrder(shard)).join(),
        result -> result.reason() == reason);
  }

  private void assertDown(List<NodeConfig> nodes) {
    assertThat(cluster.collectStatus(STATUS_TIMEOUT).getNodes())
        .filteredOn(report -> report.getState() == NodeReport.State.DOWN)
        .map(NodeReport::node)
        .containsAll(nodes);
  }

  static long getHighestOpenEpoch(ClusterStatus status) {
    return status.getShards().stream().mapToLong(GroupView::getEpoch).max().orElseThrow();
  }

  /** Injects the fault, and confirms that {@code nodes} no longer answer. */
  AutoCloseable stopNodes(ProcessFault fault, List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    AutoCloseable repair = fault.injectInto(cluster, nodes);
    assertDown(nodes);
    return repair;
  }

  private RivanneClient connectClient(List<NodeConfig> gateways, boolean retryRefusals)
      throws IOException {
    ClientCredential operator = cluster.readClientCredential();
    List<Endpoint.ClientPort> ports =
        gateways.stream()
            .map(getNodes(Role.GATEWAY)::indexOf)
            .map(operator.gateways()::get)
            .toList();
    ClientCredential credential =
        new ClientCredential(ports, operator.authority(), operator.token());
    ClientOptions options =
        retryRefusals
            ? ClientOptions.DEFAULT.withRetryRefusals(true).withRequestTimeout(Polling.TIMEOUT)
            : ClientOptions.DEFAULT;
    openClients.add(RivanneClient.connect(credential, options).join());
    return openClients.getLast();
  }

  private void printNodeLogs() throws IOException {
    for (NodeConfig node : cluster.getConfig().nodes()) {
      List<String> lines = Files.readAllLines(cluster.getDirectory().getLogFile(node.name()));
      lines.stream()
          .skip(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT))
          .forEach(line -> System.err.println(node.name() + ": " + line));
    }
  }
}
