package com.rivanne.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.wire.OrderTerms;
import com.rivanne.protocol.wire.QueryResult.Match;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

@PropertyDefaults(tries = 12, shrinking = ShrinkingMode.OFF)
class ShardStatePropertiesTest {
  private static final int BATCH_COUNT = 300;
  private static final long[] EXTREME_VALUES = {
    Long.MIN_VALUE,
    -1,
    0,
    1,
    10_000,
    1_000_000,
    Limits.MAX_PRICE,
    Limits.MAX_QUANTITY,
    Long.MAX_VALUE
  };

  @Property(seed = "3")
  void shouldAgreeWithNaiveVenueAcrossRestarts(@ForAll long seed) {
    compareWithNaiveVenue(seed, new RandomFlow(seed));
  }

  @Property(seed = "5")
  void shouldAgreeWithNaiveVenueOnRequestsWithExtensions(@ForAll long seed) {
    assertThat(compareWithNaiveVenue(seed, new RandomFlow(seed).enableExtensions()))
        .contains(Reason.ORDER_ID_MISMATCH, Reason.CANCELLED_BEFORE_ARRIVAL);
  }

  @Property(seed = "7", tries = 24)
  void shouldAgreeWithNaiveVenueOnAuctions(@ForAll long seed) {
    assertThat(compareWithNaiveVenue(seed, new RandomFlow(seed).enableAuctions()))
        .contains(Reason.NOT_ALLOWED_IN_PHASE);
  }

  /** Seals an epoch, and sometimes applies a command. */
  private static void advanceAuctions(
      RandomFlow flow, int batchIndex, TestShard shard, NaiveVenue model) {
    model.sealEpoch();
    shard.sealEpochs(batchIndex, batchIndex - 1);
    if (batchIndex % 2 == 0) {
      ShardCommand command = flow.createAuctionCommand(id -> model.getMarket(id).auctionNumber);
      model.applyCommand(command);
      for (InstrumentStatus status : shard.applyCommand(command).auctions().instruments()) {
        NaiveMarket market = model.getMarket(status.instrumentId());
        assertThat(status.auction() == null ? null : status.auction().type())
            .isEqualTo(market.auction);
        assertThat(status.referencePrice()).isEqualTo(market.referencePrice);
        assertThat(status.staticReferencePrice()).isEqualTo(market.staticPrice);
      }
    }
  }

  /** Returns the reasons that occurred. */
  private static Set<Reason> compareWithNaiveVenue(long seed, RandomFlow flow) {
    TestShard shard = new TestShard(seed, ShardLimits.DEFAULT);
    NaiveVenue model = new NaiveVenue();
    Set<Reason> reasons = EnumSet.noneOf(Reason.class);
    Set<CancelCause> causes = EnumSet.noneOf(CancelCause.class);
    for (int batchIndex = 1; batchIndex <= BATCH_COUNT; batchIndex++) {
      List<OrderRequest> batch = flow.createBatch();
      if (flow.drawsAuctions()) {
        advanceAuctions(flow, batchIndex, shard, model);
      }
      if (batchIndex % 4 == 0) {
        ShardCommand command = flow.createCommand();
        model.applyCommand(command);
        shard.applyCommand(command);
      }
      int gracePeriodMs = batchIndex % 7 == 0 ? 1 : TestShard.DEFAULT_GRACE_PERIOD_MS;
      model.setSession(batchIndex % 3, gracePeriodMs);
      shard.setGracePeriodMs(gracePeriodMs);
      shard.setSessionId(batchIndex % 3);
      List<Reason> expected = batch.stream().map(model::submitRequest).toList();
      reasons.addAll(expected);

      assertThat(shard.submitRequests(batch)).map(TestShard.Result::reason).isEqualTo(expected);
      List<ExecutionReport> reports = shard.takeReports();
      reports.forEach(report -> causes.add(report.getCancelCause()));
      assertThat(reports)
          .filteredOn(report -> report.getKind() == ReportKind.CANCELLED)
          .map(
              report ->
                  new NaiveVenue.Cancellation(
                      toKey(report), report.getCancelCause(), report.getQuantity()))
          .containsExactlyInAnyOrderElementsOf(model.takeCancellations());
      assertThat(reports)
          .filteredOn(report -> report.getKind() == ReportKind.FILL)
          .map(ShardStatePropertiesTest::toFill)
          .containsExactlyInAnyOrderElementsOf(model.takeFills());
      if (batchIndex % 70 == 0) {
        shard.restartFromSnapshot();
      }
    }

    model.getDecisions().forEach((key, decision) -> assertQueriesAgree(shard, key, decision));
    assertThat(shard.getSuspensionCount()).isPositive();
    assertThat(causes)
        .contains(
            CancelCause.SELF_TRADE,
            CancelCause.MASS_CANCEL,
            CancelCause.DISCONNECT,
            CancelCause.PRICE_BAND);
    assertThat(reasons)
        .containsAnyOf(Reason.INSTRUMENT_HALTED, Reason.FIRM_BLOCKED)
        .containsAnyOf(Reason.FIRM_QUANTITY_LIMIT, Reason.FIRM_VALUE_LIMIT)
        .contains(
            Reason.PRICE_BAND,
            Reason.POST_ONLY_WOULD_TRADE,
            Reason.DUPLICATE_CLIENT_ORDER_ID,
            Reason.UNKNOWN_ORDER,
            Reason.ORDER_NOT_LIVE);
    return reasons;
  }

  /** The replicas differ in hash seeds, worker timing and restarts, and the limits are reached. */
  @Property(seed = "4")
  void shouldKeepReplicasIdenticalUnderExtremeInput(@ForAll long seed) {
    compareReplicas(seed, new RandomFlow(seed));
  }

  @Property(seed = "6")
  void shouldKeepReplicasIdenticalOnRequestsWithExtensions(@ForAll long seed) {
    compareReplicas(seed, new RandomFlow(seed).enableExtensions());
  }

  @Property(seed = "8")
  void shouldKeepReplicasIdenticalInAuctions(@ForAll long seed) {
    compareReplicas(seed, new RandomFlow(seed).enableAuctions());
  }

  private static void compareReplicas(long seed, RandomFlow flow) {
    ShardLimits limits = new ShardLimits(150, 40, 6);
    TestShard running = new TestShard(seed, limits);
    TestShard restarted = new TestShard(~seed, limits);
    SplittableRandom random = new SplittableRandom(seed);
    for (int batchIndex = 1; batchIndex <= BATCH_COUNT; batchIndex++) {
      boolean comparing = batchIndex % 30 == 0;
      // The running replica's snapshot is encoded after its state has changed again.
      CompletableFuture<TestShard.Snapshot> delayed = comparing ? running.beginSnapshot() : null;
      TestShard.Snapshot expected =
          comparing ? restarted.awaitResult(restarted.beginSnapshot()) : null;
      List<OrderRequest> batch = flow.createBatch();
      if (batchIndex % 8 == 0) {
        ShardCommand command = flow.createCommand();
        assertThat(running.applyCommand(command).cancelledOrderCount())
            .isEqualTo(restarted.applyCommand(command).cancelledOrderCount());
      }
      if (flow.drawsAuctions()) {
        ShardCommand command = flow.createAuctionCommand(id -> findAuctionNumber(running, id));
        assertThat(running.applyCommand(command).auctions())
            .isEqualTo(restarted.applyCommand(command).auctions());
        running.sealEpochs(30L * batchIndex, 30L * batchIndex - 30);
        restarted.sealEpochs(30L * batchIndex, 30L * batchIndex - 30);
      }
      byte[] entry = encodeExtremeEntry(batch, batchIndex, random);

      assertThat(running.applyEntry(entry))
          .hasSameSizeAs(batch)
          .isEqualTo(restarted.applyEntry(entry));
      if (comparing) {
        TestShard.Snapshot actual = running.awaitResult(delayed);
        assertThat(actual.state().toByteArray()).isEqualTo(expected.state().toByteArray());
        running.sealEpochs(batchIndex, batchIndex - 40);
        restarted.sealEpochs(batchIndex, batchIndex - 40);
        restarted.restartFromSnapshot();
      }
    }
  }

  private static long findAuctionNumber(TestShard shard, int instrumentId) {
    InstrumentStatus.Auction auction = shard.getStatus(instrumentId).auction();
    return auction == null ? 0 : auction.id().number();
  }

  private static byte[] encodeExtremeEntry(
      List<OrderRequest> batch, int batchIndex, SplittableRandom random) {
    ByteWriter records = new ByteWriter();
    long sequence = 100L * batchIndex;
    for (OrderRequest request : batch) {
      OrderRequest changed = new OrderRequest().copyFrom(request);
      changed.setPrice(mutateValue(request.getPrice(), random));
      changed.setQuantity(mutateValue(request.getQuantity(), random));
      changed.setFirm((int) mutateValue(request.getFirm(), random) & Integer.MAX_VALUE);
      changed.setInstrumentId(
          (int) mutateValue(request.getInstrumentId(), random) & Integer.MAX_VALUE);
      changed.setTradingDay((char) mutateValue(0, random), DaySource.fromCode(random.nextInt(3)));
      boolean predecessorRequired = request.getAction() == Action.CANCEL;
      long streamId = batchIndex + random.nextLong(8);
      TestShard.createRecord(
              changed, streamId, mutateValue(++sequence, random), predecessorRequired)
          .setSession(mutateValue(batchIndex % 3, random), random.nextInt(3))
          .writeTo(records);
    }
    return ShardEntries.encodeRequests(
        records, random.nextLong(-1, batchIndex), random.nextInt(20) == 0);
  }

  private static long mutateValue(long value, SplittableRandom random) {
    return random.nextInt(12) == 0 ? EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)] : value;
  }

  private static void assertQueriesAgree(
      TestShard shard, NaiveVenue.Key key, NaiveVenue.Decision decision) {
    NaiveVenue.Order order = decision.order();
    List<Match> matches = shard.queryOrder(key.firm(), key.instrumentId(), key.clientOrderId());
    if (key.instrumentId() == TestShard.ALL_INSTRUMENTS) {
      assertThat(matches).isEmpty();
      return;
    }
    if (order == null && decision.reason() == Reason.NONE) {
      Match massCancel = new Match(key.instrumentId(), 0, OrderStatus.CANCELLED, Reason.NONE, 0, 1);
      assertThat(matches).containsExactly(massCancel);
      return;
    }
    assertThat(matches)
        .as("%s", decision)
        .singleElement()
        .returns(decision.reason(), Match::reason)
        .returns(order == null ? OrderStatus.REJECTED : order.status, Match::status)
        .returns(order == null ? 0 : order.filledQuantity, Match::filledQuantity);
    if (order != null) {
      long remainingQuantity = order.status == OrderStatus.LIVE ? order.getRemainingQuantity() : 0;
      assertThat(matches.getFirst().terms())
          .isEqualTo(
              new OrderTerms(
                  order.terms.getSide(),
                  order.terms.getPrice(),
                  remainingQuantity,
                  0,
                  order.cancelCause));
      assertThat(shard.queryOrder(key.firm(), matches.getFirst().orderId())).isEqualTo(matches);
    }
  }

  private static NaiveVenue.Key toKey(ExecutionReport report) {
    return new NaiveVenue.Key(
        report.getFirm(), report.getInstrumentId(), report.getClientOrderId().toString());
  }

  private static NaiveVenue.Fill toFill(ExecutionReport report) {
    return new NaiveVenue.Fill(
        toKey(report),
        report.getFillSequence(),
        report.getSide(),
        report.getPrice(),
        report.getQuantity(),
        report.getRemainingQuantity());
  }
}
