package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.LiveOrder;
import com.rivanne.client.OrderList;
import com.rivanne.client.Report;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.ReportListener;
import com.rivanne.client.Request;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Lists of several pages, taken while their orders change and their shard loses its leader. */
class OrderListTest {
  private static final String SYMBOL = "ADDED";
  private static final int ORDER_COUNT = 1500;

  private final Scenario scenario = new Scenario(2);
  private final int firm = scenario.cluster.getConfig().firmCount() + 1;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Request> orders = new ArrayList<>();
  private final List<CompletableFuture<?>> results = new ArrayList<>();

  @Test
  void shouldRebuildFinalOrdersFromEachListAndItsReports() {
    scenario.stopWorkload();
    int id = scenario.cluster.getConfig().instruments().size();
    var listing = new Listing(firm, List.of(new InstrumentConfig(id, SYMBOL, 100, 0)));
    scenario.awaitResult(
        new VenueControls(scenario.operator, Duration.ofSeconds(10)).extendListing(_ -> listing));
    RivanneClient trader = connectClient();
    RivanneClient reader = connectClient();
    for (int index = 0; index < ORDER_COUNT; index++) {
      orders.add(Request.createLimitOrder(firm, "o" + index, SYMBOL, Side.BUY, drawPrice(), 10));
      results.add(trader.submitRequest(orders.getLast()));
    }
    results.forEach(scenario::awaitResult);

    SimulatedNode leader =
        scenario
            .cluster
            .getNodes()
            .get(scenario.collectStatus().getGroup(0).findLeader().orElseThrow().id());
    List<CompletableFuture<OrderList>> lists = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      if (step % 60 == 0) {
        lists.add(reader.listOrders(firm, null));
      }
      if (step == 482) {
        leader.killProcess();
      }
      results.add(trader.submitRequest(drawChange("c" + step)));
      scenario.runFor(Duration.ofNanos(200_000));
    }
    results.forEach(scenario::awaitResult);

    List<LiveOrder> expected = scenario.awaitResult(reader.listOrders(firm, SYMBOL)).orders();
    assertThat(expected).hasSizeGreaterThan(1024);
    lists.forEach(list -> assertThat(applyReports(scenario.awaitResult(list))).isEqualTo(expected));
  }

  private Request drawChange(String id) {
    int index = random.nextInt(ORDER_COUNT);
    return switch (random.nextInt(4)) {
      case 0 -> orders.get(index).toCancel(id);
      case 1 -> Request.createMarketOrder(firm, id, SYMBOL, Side.SELL, 7);
      case 2 -> Request.createLimitOrder(firm, id, SYMBOL, Side.BUY, drawPrice(), 10);
      default -> {
        orders.set(index, orders.get(index).toReplace(id, drawPrice(), 12));
        yield orders.get(index);
      }
    };
  }

  /** Fails on any report that the list already reflects, or that skips one. */
  private List<LiveOrder> applyReports(OrderList list) {
    Map<Long, LiveOrder> live = new TreeMap<>();
    list.orders().forEach(order -> live.put(order.orderId(), order));
    List<Report> reports = new ArrayList<>();
    ReportListener listener =
        new ReportListener() {
          @Override
          public void onReport(Report report, ReportCursor cursor) {
            reports.add(report);
          }
        };
    scenario.awaitResult(
        connectClient()
            .subscribe(
                FirmSet.of(firm),
                Set.of(ReportTopic.FILLS, ReportTopic.ORDER_EVENTS),
                list.cursor(),
                listener));
    scenario.runFor(Duration.ofSeconds(2));
    for (Report report : reports) {
      LiveOrder before = live.remove(report.orderId());
      assertThat(before == null).as("%s", report).isEqualTo(report.kind() == ReportKind.ACCEPTED);
      boolean hasTerms =
          report.kind() == ReportKind.ACCEPTED || report.kind() == ReportKind.REPLACED;
      if (report.kind() == ReportKind.REPLACED) {
        assertThat(report.clientOrderId()).isNotEqualTo(before.clientOrderId());
      } else if (!hasTerms) {
        assertThat(before.remainingQuantity() - report.quantity())
            .isEqualTo(report.remainingQuantity());
      }
      if (report.remainingQuantity() > 0) {
        live.put(
            report.orderId(),
            new LiveOrder(
                SYMBOL,
                report.orderId(),
                report.clientOrderId(),
                report.side(),
                hasTerms ? report.price() : before.price(),
                hasTerms ? report.quantity() : before.quantity(),
                report.remainingQuantity(),
                before == null ? Objects.requireNonNull(report.time()) : before.time()));
      }
    }
    return List.copyOf(live.values());
  }

  private BigDecimal drawPrice() {
    return BigDecimal.valueOf(random.nextInt(1, 50));
  }

  private RivanneClient connectClient() {
    return scenario.connectClient(ClientOptions.DEFAULT.withRetryRefusals(true));
  }
}
