package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createMassCancel;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.wire.ListPosition;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/** Compaction of a shard's {@link OrderStore} must be invisible. */
@PropertyDefaults(tries = 6, shrinking = ShrinkingMode.OFF)
class CompactionTest {
  private static final int BATCH_COUNT = 200;
  private static final int BATCHES_PER_PEAK = 20;
  private static final int PEAK_FIRM = TestShard.FIRM_COUNT;

  @Property(seed = "5")
  void shouldMatchAReplicaThatNeverCompacts(@ForAll long seed) {
    TestShard expected = new TestShard(seed, ShardLimits.DEFAULT);
    TestShard actual = new TestShard(~seed, ShardLimits.DEFAULT);
    actual.setSuspensionListener(() -> compactOrders(actual));
    RandomFlow flow = new RandomFlow(seed);
    Random random = new Random(seed);
    int movedCount = 0;
    for (int batchIndex = 1; batchIndex <= BATCH_COUNT; batchIndex++) {
      List<OrderRequest> batch = new ArrayList<>(flow.createBatch());
      if (batchIndex % BATCHES_PER_PEAK == 0) {
        batch.addAll(createPeak("peak-" + batchIndex + "-", random));
        Collections.shuffle(batch, random);
      } else if (batchIndex % BATCHES_PER_PEAK == 3) {
        batch.add(createMassCancel("cancel-" + batchIndex).setFirm(PEAK_FIRM));
      }
      if (batchIndex % 6 == 0) {
        ShardCommand command = flow.createCommand();
        assertThat(actual.applyCommand(command).cancelledOrderCount())
            .isEqualTo(expected.applyCommand(command).cancelledOrderCount());
      }
      expected.setSessionId(batchIndex % 3);
      byte[] entry = ShardEntries.encodeRequests(expected.encodeRecords(batch), 0, false);

      assertThat(actual.applyEntry(entry)).isEqualTo(expected.applyEntry(entry));
      assertThat(actual.takeReports().toString()).isEqualTo(expected.takeReports().toString());
      assertThat(actual.getState().getDigest()).isEqualTo(expected.getState().getDigest());
      int firm = random.nextInt(1, TestShard.FIRM_COUNT + 1);
      assertThat(actual.getState().getOrders().getOrderCount(firm))
          .isEqualTo(expected.getState().getOrders().getOrderCount(firm));
      // The snapshot is encoded after the compaction.
      CompletableFuture<TestShard.Snapshot> snapshot = actual.beginSnapshot();
      movedCount += compactOrders(actual);
      assertThat(actual.awaitResult(snapshot).state().toByteArray())
          .isEqualTo(expected.awaitResult(expected.beginSnapshot()).state().toByteArray());
    }
    assertThat(movedCount).isPositive();
  }

  @Example
  void shouldReleaseMemoryOnlyAfterASuspendedMassCancel() {
    TestShard shard = new TestShard();
    OrderStore orders = shard.getState().getOrders();
    shard.submitRequests(createOrders(10_000, 20));
    long peakBytes = orders.estimateHeapBytes();
    List<Integer> orderCounts = new ArrayList<>();
    shard.setSuspensionListener(
        () -> {
          orderCounts.add(orders.getOrderCount());
          compactOrders(shard);
        });

    assertThat(shard.submitRequest(createMassCancel("cancel").setFirm(PEAK_FIRM)).orderId())
        .isEqualTo(9500);

    assertThat(orderCounts).anyMatch(count -> count > 1000 && count < 5000);
    assertThat(compactOrders(shard)).isEqualTo(500);
    assertThat(orders.estimateHeapBytes()).isLessThan(peakBytes / 8);
  }

  @Property(seed = "6")
  void shouldListEveryOrderAcrossACompaction(@ForAll long seed) {
    TestShard shard = new TestShard(seed, ShardLimits.DEFAULT);
    Set<Long> expected = new HashSet<>();
    List<TestShard.Result> results = shard.submitRequests(createOrders(6000, 3));
    IntStream.range(0, 2000).forEach(index -> expected.add(results.get(3 * index).orderId()));
    shard.submitRequest(createMassCancel("cancel").setFirm(PEAK_FIRM));
    int compactionPage = 1 + Math.floorMod(seed, 3);

    Set<Long> actual = new HashSet<>();
    ListPosition position = ListPosition.startOf(TestShard.SHARD);
    for (int pageIndex = 0; !position.isComplete(); pageIndex++) {
      if (pageIndex == compactionPage) {
        assertThat(compactOrders(shard)).isEqualTo(expected.size());
      }
      CompletableFuture<QueryResult> future = new CompletableFuture<>();
      Query query = Query.forList(1, Query.ANY_INSTRUMENT, position);
      shard.getState().getQueries().listOrders(query, 1, future::complete);
      QueryResult page = shard.awaitResult(future);
      page.matches().forEach(match -> actual.add(match.orderId()));
      position = page.listPosition();
    }

    assertThat(shard.getState().getOrders().getHandleLimit()).isEqualTo(expected.size() + 1);
    assertThat(actual).isEqualTo(expected);
  }

  /** Firm 1 owns the orders whose index is a multiple of {@code stride}, and PEAK_FIRM the rest. */
  private static List<OrderRequest> createOrders(int orderCount, int stride) {
    return IntStream.range(0, orderCount)
        .mapToObj(
            index ->
                createBuy("order-" + index, 1, 100).setFirm(index % stride == 0 ? 1 : PEAK_FIRM))
        .toList();
  }

  /** Returns orders in near and far levels, of which a few outlast the next mass cancel. */
  private static List<OrderRequest> createPeak(String idPrefix, Random random) {
    List<OrderRequest> requests = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      long price = 10_000 - 5L * random.nextInt(random.nextBoolean() ? 20 : 1500);
      int firm = index % 25 == 0 ? 1 : PEAK_FIRM;
      requests.add(createBuy(idPrefix + index, 3, price).setFirm(firm));
      if (index % 20 == 0) {
        requests.add(createCancel(idPrefix + "c" + index, idPrefix + index).setFirm(firm));
      }
    }
    return requests;
  }

  private static int compactOrders(TestShard shard) {
    return shard.getState().getOrders().compactOrders(shard.getState()::findBook);
  }
}
