package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createReplace;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ShardCommand.SetBand;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/** An order that yields the event loop must do exactly what it would do at once. */
@PropertyDefaults(tries = 12, shrinking = ShrinkingMode.OFF)
class SuspendedOrderTest {
  private static final int BATCH_COUNT = 200;
  private static final int ORDER_COUNT = 5000;
  private static final int MAX_WORK_PER_STEP = 512;

  @Property(seed = "1")
  void shouldMatchAReplicaThatNeverYields(@ForAll long seed) {
    compareReplicas(seed, new RandomFlow(seed).enableExtensions(), ClusterVersions.LATEST);
  }

  @Property(seed = "2")
  void shouldMatchAReplicaThatNeverYieldsWithAuctions(@ForAll long seed) {
    compareReplicas(seed, new RandomFlow(seed).enableAuctions(), ClusterVersions.LATEST);
  }

  @Property(seed = "3", tries = 4)
  void shouldReplayEarlierClusterVersionsAlike(@ForAll long seed) {
    compareReplicas(seed, new RandomFlow(seed), ClusterVersions.V4);
    compareReplicas(seed, new RandomFlow(seed), ClusterVersions.V5);
  }

  @Example
  void shouldYieldDuringTheCancellationsOfABand() {
    TestShard shard = createShard(index -> createBuy("b" + index, 1, 200 + index % 7));
    shard.applyCommand(new SetBand(List.of(0), new PriceBand(100, 1000, false)));

    assertStepsAreBounded(shard, createSell("s", 1, 100).setFirm(2));

    assertThat(shard.takeReports())
        .filteredOn(report -> report.getCancelCause() == CancelCause.PRICE_BAND)
        .hasSize(ORDER_COUNT);
  }

  @Example
  void shouldYieldDuringTheCancellationsOfSelfTradePrevention() {
    TestShard shard = createShard(index -> createBuy("b" + index, 1, 100));
    OrderRequest sell =
        createSell("s", 1, 100).setSelfTradePrevention(SelfTradePrevention.CANCEL_RESTING);

    assertStepsAreBounded(shard, sell);

    assertThat(shard.takeReports())
        .filteredOn(report -> report.getCancelCause() == CancelCause.SELF_TRADE)
        .hasSize(ORDER_COUNT);
  }

  @Example
  void shouldYieldDuringManyShortSweepsOfOneEntry() {
    TestShard shard = createShard(index -> createBuy("b" + index, 1, 100 + index % 50));

    var suspendedSweepCount = new AtomicInteger();
    shard.setSuspensionListener(
        () -> suspendedSweepCount.addAndGet(isSweepSuspended(shard) ? 1 : 0));
    List<OrderRequest> sweeps =
        IntStream.range(0, 20)
            .mapToObj(index -> createSell("s" + index, ORDER_COUNT / 20, 100).setFirm(2))
            .toList();

    shard.applyEntry(ShardEntries.encodeRequests(shard.encodeRecords(sweeps), 0, false));

    assertThat(suspendedSweepCount).hasValueGreaterThan(5);
  }

  @Example
  void shouldAnswerQueriesAboutASweepingReplaceAfterIt() {
    TestShard shard = createShard(index -> createBuy("b" + index, 1, 100));
    long orderId = shard.submitRequest(createSell("s", 2 * ORDER_COUNT, 101).setFirm(2)).orderId();
    List<CompletableFuture<List<Match>>> answers = new ArrayList<>();
    Runnable startQueries =
        () -> {
          answers.add(startQuery(shard, new Query(1, 2, 0, orderId, new ClientOrderId())));
          answers.add(startQuery(shard, new Query(1, 2, 0, OrderIds.NONE, ClientOrderId.of("s"))));
        };
    startQueries.run();
    shard.setSuspensionListener(startQueries);

    shard.submitRequest(createReplace("s", createSell("r", 2 * ORDER_COUNT, 100).setFirm(2)));

    assertThat(answers)
        .hasSizeGreaterThan(ORDER_COUNT / MAX_WORK_PER_STEP)
        .flatMap(shard::awaitResult)
        .hasSameSizeAs(answers)
        .allMatch(match -> match.status() == OrderStatus.LIVE)
        .allMatch(match -> match.filledQuantity() % ORDER_COUNT == 0);
  }

  @Example
  void shouldBeAbleToContinueAtOnceUnlessAReadWaitsForTheEndOfASweep() {
    TestShard shard = createShard(index -> createBuy("b" + index, 1, 100));
    List<Boolean> yields = new ArrayList<>();
    shard.setSuspensionListener(() -> yields.add(shard.getState().getHistory().takeYield()));
    shard.getState().setOrderWorkPerStep(1);
    shard.submitRequest(createSell("s1", 2, 100).setFirm(2));
    assertThat(yields).containsExactly(true);
    shard.awaitWorkers();

    shard.setSuspensionListener(
        () -> {
          yields.add(shard.getState().getHistory().takeYield());
          shard.getState().getHistory().getReader().runBetweenOrders(() -> {});
        });
    shard.submitRequest(createSell("s2", 2, 100).setFirm(2));

    assertThat(yields).containsExactly(true, true, false);
  }

  private static CompletableFuture<List<Match>> startQuery(TestShard shard, Query query) {
    var answer = new CompletableFuture<List<Match>>();
    shard.getState().getQueries().answerQuery(query, (_, matches) -> answer.complete(matches));
    return answer;
  }

  private static boolean isSweepSuspended(TestShard shard) {
    var read = new CompletableFuture<Void>();
    shard.getState().getHistory().getReader().runBetweenOrders(() -> read.complete(null));
    return !read.isDone();
  }

  private static TestShard createShard(IntFunction<OrderRequest> createOrder) {
    var shard = new TestShard();
    shard.submitRequests(IntStream.range(0, ORDER_COUNT).mapToObj(createOrder).toList());
    shard.awaitWorkers();
    return shard;
  }

  /** {@code request} must remove every resting order. */
  private static void assertStepsAreBounded(TestShard shard, OrderRequest request) {
    List<Integer> orderCounts = new ArrayList<>(List.of(ORDER_COUNT));
    Runnable recordCount = () -> orderCounts.add(shard.getState().getOrders().getOrderCount());
    shard.setSuspensionListener(recordCount);

    shard.submitRequest(request);

    recordCount.run();
    assertThat(orderCounts.getLast()).isLessThan(2);
    assertThat(IntStream.range(1, orderCounts.size()))
        .map(step -> orderCounts.get(step - 1) - orderCounts.get(step))
        .allMatch(removedCount -> removedCount <= MAX_WORK_PER_STEP);
  }

  private static void compareReplicas(long seed, RandomFlow flow, int clusterVersion) {
    var expected = new TestShard(seed, ShardLimits.DEFAULT, clusterVersion);
    var actual = new TestShard(~seed, ShardLimits.DEFAULT, clusterVersion);
    expected.getState().setOrderWorkPerStep(Integer.MAX_VALUE);
    actual.getState().setOrderWorkPerStep(1);
    var suspendedSweepCount = new AtomicInteger();
    actual.setSuspensionListener(
        () -> {
          actual.getState().getOrders().compactOrders(actual.getState()::findBook);
          suspendedSweepCount.addAndGet(isSweepSuspended(actual) ? 1 : 0);
        });
    List<TestShard.Result> expectedResults = new ArrayList<>();
    actual.setEntryListener(entry -> expectedResults.addAll(expected.applyEntry(entry)));
    for (int batchIndex = 1; batchIndex <= BATCH_COUNT; batchIndex++) {
      actual.sealEpochs(batchIndex, batchIndex - 1);
      actual.setSessionId(batchIndex % 3);
      if (flow.drawsAuctions() && batchIndex % 4 == 0) {
        actual.applyCommand(flow.createAuctionCommand(id -> getAuctionNumber(actual, id)));
      } else if (batchIndex % 3 == 0) {
        actual.applyCommand(flow.createCommand());
      }
      expectedResults.clear();

      assertThat(actual.submitRequests(flow.createBatch())).isEqualTo(expectedResults);
      assertThat(actual.takeReports().toString()).isEqualTo(expected.takeReports().toString());
      assertThat(actual.getState().getDigest()).isEqualTo(expected.getState().getDigest());
      assertThat(encodeSnapshot(actual)).isEqualTo(encodeSnapshot(expected));
    }
    assertThat(suspendedSweepCount).hasPositiveValue();
  }

  private static long getAuctionNumber(TestShard shard, int instrumentId) {
    var auction = shard.getStatus(instrumentId).auction();
    return auction == null ? 0 : auction.id().number();
  }

  private static byte[] encodeSnapshot(TestShard shard) {
    return shard.awaitResult(shard.beginSnapshot()).state().toByteArray();
  }
}
