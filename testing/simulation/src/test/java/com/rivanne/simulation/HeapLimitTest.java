package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.archive.backup.Backup;
import com.rivanne.archive.backup.BackupWriter;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.MassCancel;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.Listing;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.SwapCheckpoint;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.EventLoop;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Resting orders on matching nodes whose heaps hold only a few thousand. */
class HeapLimitTest {
  private static final String SYMBOL = "ADDED";
  private static final int ADDED_FIRM_COUNT = 8;
  private static final long MAX_HEAP_BYTES = 3 << 20;
  private static final int MAX_ORDER_COUNT = 10_000;
  private static final int BATCH_SIZE = 40;

  // Some seeds draw shard limits of 30 resting orders.
  private final Scenario scenario = new Scenario(2);
  // The scenario's own traders use neither the added firms nor SYMBOL.
  private final int firstFirm = scenario.cluster.getConfig().firmCount() + 1;
  private RivanneClient client;
  private int nextId;

  @BeforeEach
  void addFirmsAndLimitHeaps() {
    scenario.stopWorkload();
    int id = scenario.cluster.getConfig().instruments().size();
    addInstruments(List.of(new InstrumentConfig(id, SYMBOL, 100, 0)));
    client = scenario.connectClient(ClientOptions.DEFAULT);
    scenario
        .cluster
        .getNodes(Role.MATCHING)
        .forEach(node -> node.getHost().setMaxHeapBytes(MAX_HEAP_BYTES));
  }

  @Test
  void shouldRefuseOnlyTheFirmWhoseOrdersFillTheHeapUntilItCancels() {
    submitOrdersUntilRefusal(_ -> firstFirm);

    assertThat(submitOrder(firstFirm, "refused")).isEqualTo(Reason.DISK_FULL);
    assertThat(submitOrder(firstFirm, "0")).as("a retry").isEqualTo(Reason.NONE);
    assertThat(submitOrder(firstFirm + 1, "other")).isEqualTo(Reason.NONE);
    cancelOrders(firstFirm);
    assertThat(submitOrder(firstFirm, "refused")).isEqualTo(Reason.NONE);
  }

  @Test
  void shouldRefuseAllFirmsWhoseOrdersFillTheHeapTogetherUntilTheyCancel() {
    submitOrdersUntilRefusal(index -> firstFirm + index % ADDED_FIRM_COUNT);

    assertThat(submitOrder(firstFirm, "refused")).isEqualTo(Reason.DISK_FULL);
    assertThat(scenario.describeProblems()).anyMatch(line -> line.contains("too little heap"));
    IntStream.range(firstFirm, firstFirm + ADDED_FIRM_COUNT).forEach(this::cancelOrders);
    assertThat(submitOrder(firstFirm, "refused")).isEqualTo(Reason.NONE);
    assertThat(scenario.describeProblems()).noneMatch(line -> line.contains("too little heap"));
  }

  @Test
  void shouldAcceptAsManyOrdersOfOneFirmAfterAPeakAsBefore() {
    int countBeforePeak = submitOrdersUntilRefusal(_ -> firstFirm);
    cancelOrders(firstFirm);
    int peakCount = submitOrdersUntilRefusal(index -> firstFirm + index % ADDED_FIRM_COUNT);
    IntStream.range(firstFirm, firstFirm + ADDED_FIRM_COUNT).forEach(this::cancelOrders);

    int countAfterPeak = submitOrdersUntilRefusal(_ -> firstFirm);

    // The counts include the orders that pass until the next health check.
    assertThat(countAfterPeak).isGreaterThan(countBeforePeak * 3 / 4).isGreaterThan(peakCount / 3);
  }

  @Test
  void shouldRefuseOnlyTheFirmWhoseOrdersFillTheHeapOfAFollower() {
    SimulatedNode leader = getLeader();
    leader.getHost().setMaxHeapBytes(Long.MAX_VALUE);

    submitOrdersUntilRefusal(_ -> firstFirm);

    assertThat(getLeader()).isSameAs(leader);
    assertThat(submitOrder(firstFirm, "refused")).isEqualTo(Reason.DISK_FULL);
    assertThat(submitOrder(firstFirm + 1, "other")).isEqualTo(Reason.NONE);
    cancelOrders(firstFirm);
    assertThat(submitOrder(firstFirm, "refused")).isEqualTo(Reason.NONE);
  }

  @Test
  void shouldReportInStatusThatDominantFirmsAreRefused() {
    submitOrdersUntilRefusal(_ -> firstFirm);

    assertThat(scenario.collectStatus().describeAllProblems())
        .anyMatch(line -> line.startsWith(getLeader().getName() + " is near its heap limit"));
    cancelOrders(firstFirm);
    assertThat(scenario.collectStatus().describeAllProblems())
        .noneMatch(line -> line.contains("heap"));
  }

  @Test
  void shouldRefuseOrdersWhileHeapThatNoEstimateCountsIsLive() {
    assertThat(submitOrder(firstFirm, "earlier")).isEqualTo(Reason.NONE);
    SimulatedNode node = getLeader();

    node.getHost().setLiveHeapBytes(MAX_HEAP_BYTES * 9 / 10);
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(submitOrder(firstFirm, "refused")).isEqualTo(Reason.DISK_FULL);
    assertThat(submitOrder(firstFirm, "earlier")).as("a retry").isEqualTo(Reason.NONE);
    assertThat(scenario.collectStatus().describeAllProblems())
        .anyMatch(line -> line.startsWith(node.getName() + " has too little heap"))
        .noneMatch(line -> line.contains("disk"));
    node.getHost().setLiveHeapBytes(MAX_HEAP_BYTES / 2);
    scenario.runFor(Duration.ofSeconds(2));
    assertThat(submitOrder(firstFirm, "refused")).isEqualTo(Reason.NONE);
  }

  @Test
  void shouldRefuseCheckpointsThatExceedTheHeap() {
    List<Checkpoint> answers = new ArrayList<>();
    SessionListener listener =
        new SessionListener() {
          @Override
          public void onCheckpoint(Checkpoint checkpoint) {
            answers.add(checkpoint);
          }
        };
    EventLoop loop = scenario.cluster.startClientHost().getEventLoop(0);
    ClientSession session =
        new SessionGroup(loop)
            .openSession(
                scenario.cluster.getClientPorts(),
                SimulatedCluster.TOKEN,
                ClientOptions.DEFAULT,
                listener);
    scenario.waitUntil(session::isLoggedOn);

    byte[] value = new byte[SwapCheckpoint.MAX_VALUE_BYTES];
    int swapCount = (int) (4 * MAX_HEAP_BYTES / value.length);
    for (int index = 0; index < swapCount; index++) {
      var swap = new SwapCheckpoint("name-" + index, 0, value);
      loop.execute(() -> session.swapCheckpoint(swap));
      scenario.runFor(Duration.ofMillis(10));
    }
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(answers.stream().filter(answer -> answer.version() == 1).count())
        .as("stored checkpoints")
        .isLessThan(swapCount / 4);
    assertThat(scenario.collectStatus().describeAllProblems())
        .anyMatch(line -> line.contains("is near its heap limit"));
    assertThat(submitOrder(firstFirm, "other")).isEqualTo(Reason.NONE);
    loop.execute(() -> session.swapCheckpoint(new SwapCheckpoint("name-0", 1, value)));
    scenario.waitUntil(() -> answers.getLast().version() == 2);
  }

  @Test
  void shouldRefuseOrdersIfEmptyPriceLevelsExceedTheHeap() {
    // An empty book takes over 5 KiB.
    int instrumentCount = (int) (MAX_HEAP_BYTES / (5 << 10));
    int firstId = scenario.cluster.getConfig().instruments().size();
    addInstruments(
        IntStream.range(firstId, firstId + instrumentCount)
            .mapToObj(id -> new InstrumentConfig(id, id == firstId ? SYMBOL : SYMBOL + id, 100, 0))
            .toList());
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(submitOrder(firstFirm, "refused")).isEqualTo(Reason.DISK_FULL);
  }

  @Test
  void shouldCompleteABackupAtTheLimitAndTwoThatStartTogether() {
    submitOrdersUntilRefusal(index -> firstFirm + index % ADDED_FIRM_COUNT);

    assertThat(scenario.awaitResult(startBackup()).settledEpoch()).isPositive();
    assertThat(scenario.awaitResult(AsyncLoop.collectAll(List.of(startBackup(), startBackup()))))
        .allMatch(backup -> backup.settledEpoch() > 0);
  }

  @Test
  void shouldRestartWithTheHeapThatHasReachedItsLimit() {
    submitOrdersUntilRefusal(index -> firstFirm + index % ADDED_FIRM_COUNT);
    SimulatedNode node = getLeader();

    restartNode(node, MAX_HEAP_BYTES);

    assertThat(scenario.describeProblems())
        .anyMatch(line -> line.startsWith(node.getName() + " has too little heap"));
  }

  @Test
  void shouldRefuseAStartWhoseSnapshotsExceedTheHeap() {
    int orderCount = submitOrdersUntilRefusal(index -> firstFirm + index % ADDED_FIRM_COUNT);

    // The snapshot's bytes alone would fit.
    assertThatThrownBy(() -> restartNode(getLeader(), orderCount * 100L))
        .hasMessageContaining("is too small for this node's snapshots");
  }

  @Test
  @ExpectedToFail("Only stored snapshots are checked; see journal/bugs/matching/one-heap-budget.md")
  void shouldRefuseAStartWhoseDownloadsExceedTheHeap() {
    int orderCount = submitOrdersUntilRefusal(index -> firstFirm + index % ADDED_FIRM_COUNT);
    SimulatedNode node = getLeader();
    node.wipeDisk();

    assertThatThrownBy(() -> restartNode(node, orderCount * 100L))
        .hasMessageContaining("is too small for this node's snapshots");
  }

  @Test
  void shouldServeADownloadAtTheLimit() {
    submitOrdersUntilRefusal(index -> firstFirm + index % ADDED_FIRM_COUNT);
    SimulatedNode node = getLeader();
    node.wipeDisk();

    restartNode(node, MAX_HEAP_BYTES);

    assertThat(scenario.describeProblems()).noneMatch(line -> line.contains("recovering"));
  }

  private void restartNode(SimulatedNode node, long maxHeapBytes) {
    node.restartProcess();
    node.getHost().setMaxHeapBytes(maxHeapBytes);
    scenario.runFor(Duration.ofSeconds(5));
  }

  private CompletableFuture<Backup> startBackup() {
    var operator = scenario.operator;
    var root = new MemoryDisk(1).getRoot();
    return new BackupWriter(
            operator, root, operator.getEventLoop(), Duration.ofSeconds(15), 1 << 20)
        .writeBackup();
  }

  private void addInstruments(List<InstrumentConfig> instruments) {
    var listing = new Listing(firstFirm + ADDED_FIRM_COUNT - 1, instruments);
    scenario.awaitResult(
        new VenueControls(scenario.operator, Duration.ofSeconds(10)).extendListing(_ -> listing));
  }

  private SimulatedNode getLeader() {
    int nodeId = scenario.collectStatus().getGroup(0).findLeader().orElseThrow().id();
    return scenario.cluster.getNodes().get(nodeId);
  }

  /** Returns the number of submitted orders. */
  private int submitOrdersUntilRefusal(IntUnaryOperator firmByIndex) {
    boolean refused = false;
    int firstIndex = 0;
    for (; !refused; firstIndex += BATCH_SIZE) {
      assertThat(firstIndex).as("resting orders").isLessThan(MAX_ORDER_COUNT);
      List<Reason> reasons =
          IntStream.range(firstIndex, firstIndex + BATCH_SIZE)
              .mapToObj(
                  index -> createOrder(firmByIndex.applyAsInt(index), String.valueOf(nextId++)))
              .map(client::submitRequest)
              .toList()
              .stream()
              .map(scenario::awaitResult)
              .map(Result::reason)
              .toList();
      assertThat(reasons).doesNotContain(Reason.BOOK_FULL);
      refused = reasons.contains(Reason.DISK_FULL);
    }
    scenario.runFor(Duration.ofSeconds(2));
    return firstIndex;
  }

  private void cancelOrders(int firm) {
    var _ =
        scenario.awaitResult(client.cancelOrders(MassCancel.forFirm(firm, "cancel-" + nextId++)));
    scenario.runFor(Duration.ofSeconds(2));
  }

  private Reason submitOrder(int firm, String id) {
    return scenario.awaitResult(client.submitRequest(createOrder(firm, id))).reason();
  }

  private static Request createOrder(int firm, String id) {
    return Request.createLimitOrder(firm, id, SYMBOL, Side.BUY, BigDecimal.ONE, 1);
  }
}
