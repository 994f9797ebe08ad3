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
  private static final long MAX_GROSS = 60_000;
  private static final long MAX_NET = 4_000;

  private final CreditVenue venue = new CreditVenue(SHARD_COUNT);
  private final Map<List<Long>, ExecutionReport> lastReports = new HashMap<>();
  private final long[] tradedValues = new long[2];
  private final List<Sent> orders = new ArrayList<>();
  private final Set<Reason> reasons = EnumSet.noneOf(Reason.class);
  private Random random = new Random(0);

  private record Sent(int shard, OrderRequest request) {}

  static LongStream listSeeds() {
    return LongStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldStayWithinTheBoundWhenCountsAreLateLostOrRepeated(long seed) {
    random = new Random(seed);
    long cap = 100L << (seed % 4);
    venue.setLimits(FirmSet.of(1), MAX_GROSS, MAX_NET, cap);
    List<CreditCount> counts = new ArrayList<>();

    for (int step = 0; step < 6000; step++) {
      int shard = random.nextInt(SHARD_COUNT);
      int action = random.nextInt(1000);
      if (action < 80) {
        venue.advanceCount();
        counts.add(venue.getCounter().getCount());
      } else if (action < 300) {
        venue.applyCount(shard, venue.getCounter().getCount());
      } else if (action < 500) {
        venue.deliverReport(shard);
      } else if (action < 503 && !counts.isEmpty()) {
        venue.applyCount(shard, counts.get(Math.max(0, counts.size() - 1 - random.nextInt(10))));
      } else if (action < 505) {
        venue.replaceLeader();
      } else if (action < 510) {
        venue.getShard(shard).restartFromSnapshot();
      } else {
        submitRandomRequest();
        FirmExposure expected = computeExposure();
        assertThat(venue.sumExposure(1)).isEqualTo(expected);
        assertThat(expected.gross()).isLessThanOrEqualTo(MAX_GROSS + SHARD_COUNT * cap);
        assertThat(expected.getNet()).isLessThanOrEqualTo(MAX_NET + SHARD_COUNT * cap);
      }
    }

    venue.runCounts(25);
    assertThat(venue.getCounter().describeFirm(1)).isEqualTo(computeExposure());
    assertThat(reasons).contains(Reason.NONE, Reason.CREDIT_PENDING, Reason.CREDIT_LIMIT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldDecideAsACentralCounterWhenOrdersAreTwoCountsApart(long seed) {
    random = new Random(seed);
    venue.setLimits(FirmSet.of(1), MAX_GROSS, MAX_NET, 10L << seed);

    for (int step = 0; step < 400; step++) {
      Sent order = createOrder();
      OrderRequest request = order.request();
      FirmExposure before = computeExposure();
      long value = PRICE * request.getQuantity();
      long net = request.getSide() == Side.BUY ? before.netLong() : before.netShort();
      boolean fits =
          request.getFirm() != 1 || (before.gross() + value <= MAX_GROSS && net + value <= MAX_NET);

      Reason reason = venue.submitUntilFinal(order.shard(), request);

      assertThat(reason).isEqualTo(fits ? Reason.NONE : Reason.CREDIT_LIMIT);
      reasons.add(reason);
      readReports(order.shard());
      venue.runCounts(2);
    }
    assertThat(reasons).contains(Reason.NONE, Reason.CREDIT_LIMIT);
  }

  private void submitRandomRequest() {
    Sent next = createOrder();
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
        MAX_GROSS,
        MAX_NET);
  }
}
