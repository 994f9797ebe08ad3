package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillCodec;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.HistoryModel.RequestKey;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Compares a history with {@link HistoryModel} under random task orders, snapshots and crashes. */
@PropertyDefaults(tries = 15, shrinking = ShrinkingMode.OFF)
class ShardHistoryModelTest {
  private static final int STEP_COUNT = 1500;
  private static final int VERSION_1_STEP_COUNT = 150;

  @Property(seed = "1")
  void shouldAnswerQueriesOfAnyAge(@ForAll long seed) {
    HistoryModel model = new HistoryModel(seed, STEP_COUNT);
    TestReplica replica = applyWithFaults(model, seed);

    model.results.forEach(
        (key, expected) -> assertThat(queryRequest(replica, key)).isEqualTo(expected));
    assertThat(queryRequest(replica, new RequestKey(1, 0, "unused"))).isNull();
    for (long sequence = 0; sequence <= model.lastSequence + 1; sequence++) {
      long orderId = OrderIds.createOrderId(TestReplica.SHARD, sequence);
      if (!model.isLive(orderId)) {
        EndedOrder order =
            replica.awaitCallback(
                callback -> replica.history.getReader().queryEndedOrder(orderId, callback));
        assertThat(order).isEqualTo(model.endedOrders.get(orderId));
      }
    }
  }

  @Property(seed = "2")
  void shouldWriteTheSameStateAndFilesWhateverTheTiming(@ForAll long seed) {
    HistoryModel model = new HistoryModel(seed, STEP_COUNT);
    TestReplica first = applyWithFaults(model, seed);
    TestReplica second = applyWithFaults(model, ~seed);

    assertThat(first.saveSnapshot()).isEqualTo(second.saveSnapshot());
    for (TestReplica replica : List.of(first, second)) {
      replica.runAllTasks();
      replica.saveSnapshot();
      replica.history.stop();
      replica.history.closeFiles();
      assertThat(replica.disk.getOpenFileCount()).isZero();
      assertThat(replica.suspensionCount).isPositive();
    }
    assertThat(first.readFilesAsHex())
        .isEqualTo(second.readFilesAsHex())
        .containsKeys("ids-000000000000-4.runs", "spans-0000000000000004.blocks");
  }

  /** A follower looks nothing up, so its buffer of keys covers many blocks. */
  @Property(seed = "6")
  void shouldWriteTheSameStateAndFilesWithoutLookups(@ForAll long seed) {
    HistoryModel model = new HistoryModel(seed, STEP_COUNT);
    TestReplica leader = applyWithFaults(model, seed);
    int cachedBlockCount = new SplittableRandom(seed).nextInt(2, 100);
    HistoryConfig config =
        new HistoryConfig(HistoryConfig.SMALL.layout(), 2, cachedBlockCount, 6, 2, 8, 8, 200, 1000);
    TestReplica follower = new TestReplica(config, seed, /* clusterVersion= */ 1);

    for (int index = 0; index < STEP_COUNT; index++) {
      if (index == VERSION_1_STEP_COUNT) {
        follower.history.enableVersion2();
      } else if (index == 2 * VERSION_1_STEP_COUNT) {
        follower.history.enableVersion5();
      } else if (index == 3 * VERSION_1_STEP_COUNT) {
        follower.history.enableVersion6();
      }
      follower.history.setEpoch(model.steps.get(index).epoch());
      model.steps.get(index).calls().forEach(call -> call.accept(follower.history));
    }

    assertThat(follower.saveSnapshot()).isEqualTo(leader.saveSnapshot());
    for (TestReplica replica : List.of(leader, follower)) {
      replica.runAllTasks();
      replica.saveSnapshot();
    }
    assertThat(follower.readFilesAsHex()).isEqualTo(leader.readFilesAsHex());
  }

  /** A replica that replays old entries must write what its peers have stored. */
  @Test
  void shouldKeepTheFilesOfClusterVersion5() {
    TestReplica replica = new TestReplica(HistoryConfig.SMALL, 1, ClusterVersions.V5);
    new HistoryModel(1, STEP_COUNT).steps.forEach(step -> step.applyTo(replica));
    replica.runAllTasks();
    replica.saveSnapshot();

    assertThat(replica.readFilesAsHex().toString().hashCode()).isEqualTo(103_545_522);
  }

  @Property(seed = "3")
  void shouldFeedEveryReportLive(@ForAll long seed) {
    HistoryModel model = new HistoryModel(seed, STEP_COUNT);
    TestReplica replica = new TestReplica(HistoryConfig.SMALL, seed);
    CollectingSink feed = new CollectingSink(0, Integer.MAX_VALUE);
    replica.history.setLiveSink(feed);

    model.steps.forEach(step -> step.applyTo(replica));

    assertThat(feed.reports()).isEqualTo(model.reports.stream().map(Object::toString).toList());
  }

  @Property(seed = "4")
  void shouldPageReportsFromAnySequence(@ForAll long seed) {
    HistoryModel model = new HistoryModel(seed, STEP_COUNT);
    TestReplica replica = applyWithFaults(model, seed);
    RandomGenerator random = new SplittableRandom(seed);

    for (long sequence = 0; sequence < model.lastSequence; sequence += random.nextInt(1, 6)) {
      long after = sequence;
      CollectingSink page = new CollectingSink(random.nextInt(3), random.nextInt(1, 30));
      long through =
          replica.<Long>awaitCallback(
              callback -> replica.history.getReader().readReports(after, page, callback::accept));

      assertThat(through).isBetween(after + 1, model.lastSequence);
      assertThat(page.reports())
          .isEqualTo(
              model.reports.stream()
                  .filter(report -> report.getSequence() > after && report.getSequence() <= through)
                  .filter(report -> page.isSelected(report.getFirm(), report.getKind()))
                  .map(Object::toString)
                  .toList());
    }
  }

  @Property(seed = "5")
  void shouldPageTwoSidedFills(@ForAll long seed) {
    HistoryModel model = new HistoryModel(seed, STEP_COUNT);
    TestReplica replica = applyWithFaults(model, seed);
    RandomGenerator random = new SplittableRandom(seed);
    FillSelection selection = new FillSelection(FillSelection.ANY, FillSelection.ANY, true);

    List<String> fills = new ArrayList<>();
    for (long after = 0; after < model.lastSequence; ) {
      FillsRequest request =
          new FillsRequest(
              TestReplica.SHARD, after, model.lastSequence, selection, random.nextInt(1, 2000));
      FillsPage page =
          replica.awaitCallback(
              callback -> replica.history.getReader().readFills(request, callback));
      FillCodec codec = new FillCodec(true);
      for (ByteReader rows = new ByteReader(page.rows()); rows.hasRemaining(); ) {
        Fill fill = new Fill();
        codec.readFill(rows, fill);
        fills.add(formatFill(fill));
      }
      assertThat(page.throughSequence()).isGreaterThan(after);
      after = page.throughSequence();
    }

    assertThat(fills).isNotEmpty().isEqualTo(model.fills);
  }

  private static TestReplica applyWithFaults(HistoryModel model, long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    TestReplica replica = new TestReplica(HistoryConfig.SMALL, seed, /* clusterVersion= */ 1);
    replica.disk.setCacheHitProbability(0.45 * Math.floorMod(seed, 3));
    int[] snapshotIndex = {0};
    int taskRate = random.nextInt(1, 6);
    int index = 0;
    while (index < model.steps.size()) {
      int laterIndex = Math.min(index + random.nextInt(40), model.steps.size() - 1);
      TestReplica.prefetchRequests(replica.history, model.steps.get(laterIndex).request());
      if (index == VERSION_1_STEP_COUNT) {
        replica.history.enableVersion2();
      }
      if (index >= 2 * VERSION_1_STEP_COUNT) {
        replica.history.enableVersion5();
      }
      if (index >= 3 * VERSION_1_STEP_COUNT) {
        replica.history.enableVersion6();
      }
      model.steps.get(index).applyTo(replica);
      replica.history.getRequests().finishRequest(model.steps.get(index).request());
      int nextIndex = ++index;
      IntStream.range(0, random.nextInt(taskRate)).forEach(_ -> replica.runOneTask());
      if (random.nextInt(60) == 0) {
        replica.startSnapshot(() -> snapshotIndex[0] = nextIndex);
      } else if (random.nextInt(200) == 0) {
        replica.losePower();
        index = snapshotIndex[0];
      }
    }
    assertThat(replica.corruptFileNames).isEmpty();
    assertThat(replica.history.getLastSequence()).isEqualTo(model.lastSequence);
    assertThat(replica.history.getFillCount()).isEqualTo(model.fills.size());
    return replica;
  }

  private static DecidedRequest queryRequest(TestReplica replica, RequestKey key) {
    return replica.awaitCallback(
        callback ->
            replica
                .history
                .getReader()
                .queryRequest(
                    key.firm(),
                    key.instrumentId(),
                    ClientOrderId.of(key.id()),
                    replica.history.getDays().getOpenDay(),
                    callback));
  }

  private static String formatFill(Fill fill) {
    Function<Side, RequestKey> party =
        side ->
            new RequestKey(
                fill.getFirm(side), fill.getInstrumentId(), fill.getClientOrderId(side).toString());
    Side side = fill.getAggressorSide();
    return List.of(
            fill.getFillNumber(),
            fill.getEpoch(),
            fill.getFillSequence(),
            fill.getPrice(),
            fill.getQuantity(),
            side,
            party.apply(side),
            party.apply(side.getOpposite()))
        .toString();
  }
}
