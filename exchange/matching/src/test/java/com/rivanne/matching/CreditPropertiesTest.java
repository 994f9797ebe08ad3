package com.rivanne.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random orders of firm 1 on several shards, against a model that reads only their reports. */
class CreditPropertiesTest {
  private static final int SHARD_COUNT = 3;
  private static final long PRICE = 100;
  // Limits of this many times the usual ones have tolerances above the value of a small order.
  private static final int LARGE_LIMIT_FACTOR = 500;

  private final CreditVenue venue = new CreditVenue(SHARD_COUNT);
  private final Map<List<Long>, ExecutionReport> lastReports = new HashMap<>();
  private final long[] tradedValues = new long[2];
  private final List<Sent> orders = new ArrayList<>();
  private final Set<Reason> reasons = EnumSet.noneOf(Reason.class);
  private Random random = new Random(0);
  private long maxGross = 60_000;
  private long maxNet = 4_000;

  private record Sent(int shard, OrderRequest request) {}

  static LongStream listSeeds() {
    return LongStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldStayWithinTheBoundWhenCountsAreLateLostOrRepeated(long seed) {
    random = new Random(seed);
    runFaultyCounts(100L << (seed % 4), 1);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldStayWithinTheBoundWhenReportsOmitSmallChanges(long seed) {
    random = new Random(seed);
    maxGross *= LARGE_LIMIT_FACTOR;
    maxNet *= LARGE_LIMIT_FACTOR;
    runFaultyCounts((100L << (seed % 4)) * LARGE_LIMIT_FACTOR, LARGE_LIMIT_FACTOR);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldStayWithinTheLimitWithTheDefaultCap(long seed) {
    random = new Random(seed);
    int factor = seed % 2 == 0 ? 1 : LARGE_LIMIT_FACTOR;
    maxGross *= factor;
    maxNet *= factor;
    runFaultyCounts(0, factor);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldDecideAsACentralCounterWithTheDefaultCap(long seed) {
    random = new Random(seed);
    venue.setLimits(FirmSet.of(1), maxGross, maxNet, 0);

    for (int step = 0; step < 400; step++) {
      submitAndCompare(createOrder());
    }
    assertThat(reasons).contains(Reason.NONE, Reason.CREDIT_LIMIT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldStayWithinTheLimitWhileTheCountsSkipShardsThatStillTrade(long seed) {
    random = new Random(seed);
    for (int round = 0; round < 30; round++) {
      venue.setLimits(FirmSet.of(1), maxGross, 0, 0);
      for (int step = 0; step < 150; step++) {
        int shard = random.nextInt(SHARD_COUNT);
        int action = random.nextInt(100);
        if (action < 30) {
          venue.runCounts(1);
        } else if (action < 34) {
          venue.setShardDown(shard, random.nextBoolean());
        } else if (action < 36) {
          // Its report is lost if it is down.
          venue.applyOpenCount(shard);
        } else {
          long quantity = 1 + random.nextLong(maxGross >> random.nextInt(2, 8));
          reasons.add(
              venue.submitRequest(shard, Requests.createBuy(round + "-" + step, quantity, 1)));
          assertThat(venue.sumExposure(1).gross()).isLessThanOrEqualTo(maxGross);
        }
      }
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        venue.setShardDown(shard, false);
        venue.submitRequest(shard, Requests.createMassCancel("all" + round));
      }
      venue.runCounts(25);
    }
    assertThat(reasons).contains(Reason.NONE, Reason.CREDIT_PENDING, Reason.CREDIT_LIMIT);
  }

  private void runFaultyCounts(long cap, int quantityFactor) {
    venue.setLimits(FirmSet.of(1), maxGross, maxNet, cap);
    List<CreditCount> counts = new ArrayList<>();

    // A rejection needs several counts in a row, which the faults make rare.
    for (int step = 0;
        step < 6000 || (step < 60_000 && !reasons.contains(Reason.CREDIT_LIMIT));
        step++) {
      int shard = random.nextInt(SHARD_COUNT);
      int action = random.nextInt(1000);
      if (action < 80) {
        venue.advanceCount();
        counts.add(venue.getCounter().getCount());
      } else if (action < 300) {
        venue.applyOpenCount(shard);
      } else if (action < 500) {
        venue.deliverReport(shard);
      } else if (action < 503 && !counts.isEmpty()) {
        venue.applyCount(shard, counts.get(Math.max(0, counts.size() - 1 - random.nextInt(10))));
      } else if (action < 505) {
        venue.replaceLeader();
      } else if (action < 510) {
        venue.getShard(shard).restartFromSnapshot();
      } else {
        submitRandomRequest(random.nextBoolean() ? 1 : quantityFactor);
        FirmExposure expected = computeExposure();
        assertThat(venue.sumExposure(1)).isEqualTo(expected);
        assertThat(expected.gross()).isLessThanOrEqualTo(maxGross + SHARD_COUNT * cap);
        assertThat(expected.getNet()).isLessThanOrEqualTo(maxNet + SHARD_COUNT * cap);
      }
    }

    venue.runCounts(25);
    assertThat(venue.readFromLedger(1)).isEqualTo(computeExposure());
    assertThat(reasons).contains(Reason.NONE, Reason.CREDIT_PENDING, Reason.CREDIT_LIMIT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldDecideAsACentralCounterWhenOrdersAreTwoCountsApart(long seed) {
    random = new Random(seed);
    venue.setLimits(FirmSet.of(1), maxGross, maxNet, 10L << seed);

    for (int step = 0; step < 400; step++) {
      submitAndCompare(createOrder());
    }
    assertThat(reasons).contains(Reason.NONE, Reason.CREDIT_LIMIT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldDecideAsACentralCounterAtTheLimitWhenReportsOmitSmallChanges(long seed) {
    random = new Random(seed);
    maxGross *= 10 * LARGE_LIMIT_FACTOR;
    maxNet *= LARGE_LIMIT_FACTOR;
    long cap = maxNet / (4 << (seed % 3));
    venue.setLimits(FirmSet.of(1), maxGross, maxNet, cap);
    int inexactCount = 0;

    for (int step = 0; step < 600; step++) {
      Sent order = createOrder();
      OrderRequest request = order.request();
      int kind = request.getFirm() == 1 ? random.nextInt(100) : 99;
      if (kind < 3) {
        // The remaining credit, or one share more, which the next count finds free again.
        long quantity = computeRemainingCredit(request.getSide()) / PRICE + random.nextInt(2);
        request.setQuantity(Math.max(1, quantity)).setTimeInForce(TimeInForce.IOC);
      } else if (kind < 20) {
        request.setQuantity(1 + random.nextLong(cap / PRICE));
      } else if (kind < 22) {
        venue.submitRequest(order.shard(), Requests.createMassCancel("all" + step));
        readReports(order.shard());
        venue.runCounts(2);
      }
      submitAndCompare(order);
      inexactCount += venue.getCounter().describeFirm(1).equals(computeExposure()) ? 0 : 1;
    }

    assertThat(reasons).contains(Reason.NONE, Reason.CREDIT_LIMIT);
    assertThat(inexactCount).isPositive();
    assertThat(venue.readFromLedger(1)).isEqualTo(computeExposure());
  }

  /** Requires the decision of a central counter, and then runs two counts. */
  private void submitAndCompare(Sent order) {
    OrderRequest request = order.request();
    boolean fits =
        request.getFirm() != 1
            || PRICE * request.getQuantity() <= computeRemainingCredit(request.getSide());

    Reason reason = venue.submitUntilFinal(order.shard(), request);

    assertThat(reason).isEqualTo(fits ? Reason.NONE : Reason.CREDIT_LIMIT);
    reasons.add(reason);
    readReports(order.shard());
    venue.runCounts(2);
  }

  private long computeRemainingCredit(Side side) {
    FirmExposure used = computeExposure();
    return Math.min(
        maxGross - used.gross(), maxNet - (side == Side.BUY ? used.netLong() : used.netShort()));
  }

  private void submitRandomRequest(int quantityFactor) {
    Sent next = createOrder();
    next.request().setQuantity(next.request().getQuantity() * quantityFactor);
    if (!orders.isEmpty() && random.nextInt(10) < 6) {
      Sent earlier = orders.get(Math.max(0, orders.size() - 1 - random.nextInt(20)));
      String id = next.request().getClientOrderId().toString();
      String earlierId = earlier.request().getClientOrderId().toString();
      OrderRequest request =
          switch (random.nextInt(3)) {
            case 0 -> Requests.createCancel(id, earlierId);
            case 1 ->
                Requests.createReplace(earlierId, next.request().setTimeInForce(TimeInForce.DAY));
            default -> earlier.request();
          };
      next = new Sent(earlier.shard(), request.setFirm(earlier.request().getFirm()));
    }
    orders.add(next);
    reasons.add(venue.submitRequest(next.shard(), next.request()));
    readReports(next.shard());
  }

  private Sent createOrder() {
    OrderRequest request =
        Requests.createBuy(
                Long.toString(random.nextLong(1, Long.MAX_VALUE)),
                1 + random.nextInt(random.nextInt(4) == 0 ? 25 : 4),
                PRICE)
            .setFirm(random.nextInt(4) == 0 ? 2 : 1)
            .setSide(Side.fromCode(random.nextInt(2)))
            .setTimeInForce(random.nextInt(5) == 0 ? TimeInForce.IOC : TimeInForce.DAY);
    return new Sent(random.nextInt(SHARD_COUNT), request);
  }

  private void readReports(int shard) {
    for (ExecutionReport report : venue.getShard(shard).takeReports()) {
      if (report.getFirm() == 1) {
        lastReports.put(List.of((long) shard, report.getOrderId()), report);
        if (report.getKind() == ReportKind.FILL) {
          tradedValues[report.getSide().getCode()] += report.getPrice() * report.getQuantity();
        }
      }
    }
    lastReports.values().removeIf(report -> report.getRemainingQuantity() == 0);
  }

  private FirmExposure computeExposure() {
    long[] committed = tradedValues.clone();
    for (ExecutionReport report : lastReports.values()) {
      committed[report.getSide().getCode()] += PRICE * report.getRemainingQuantity();
    }
    return new FirmExposure(
        committed[0] + committed[1],
        committed[0] - tradedValues[1],
        committed[1] - tradedValues[0],
        maxGross,
        maxNet);
  }
}
