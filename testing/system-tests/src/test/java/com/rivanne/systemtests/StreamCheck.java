package com.rivanne.systemtests;

import static com.rivanne.systemtests.Polling.waitForValue;
import static com.rivanne.systemtests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.Net;
import com.rivanne.client.Report;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.ReportListener;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Side;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * P2, P3 and F3: records the fills and nets that a subscriber gets during a test, and afterwards
 * compares them with what the shards and the ledger hold.
 */
final class StreamCheck implements ReportListener {
  private final Queue<Trade> trades = new ConcurrentLinkedQueue<>();
  private final Queue<Net> nets = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Long> lastFillEpochByShard = new ConcurrentHashMap<>();
  private volatile long settledEpoch;

  @Override
  public void onReport(Report fill, ReportCursor cursor) {
    if (fill.side() == Side.BUY) {
      trades.add(Trade.fromReport(fill));
      lastFillEpochByShard.put(OrderIds.getShard(fill.orderId()), fill.epoch());
    }
  }

  @Override
  public void onNet(Net net, ReportCursor cursor) {
    nets.add(net);
  }

  @Override
  public void onEpochSettled(long epoch, ReportCursor cursor) {
    settledEpoch = epoch;
  }

  /** Returns the shards that have reported a fill in an epoch after {@code epoch}. */
  Set<Integer> findShardsWithFillAfter(long epoch) {
    return lastFillEpochByShard.keySet().stream()
        .filter(shard -> lastFillEpochByShard.get(shard) > epoch)
        .collect(Collectors.toSet());
  }

  /** Trading must have ended, and the subscription must have begun before {@code firstEpoch}. */
  void verifyFromEpoch(long firstEpoch, Commands commands)
      throws IOException, InterruptedException {
    List<CsvRow> allFills = commands.readFills();
    assertSequencesCountFromOne(allFills);
    List<CsvRow> fills =
        allFills.stream().filter(fill -> fill.getLong("epoch") >= firstEpoch).toList();
    long lastEpoch = fills.stream().mapToLong(fill -> fill.getLong("epoch")).max().orElseThrow();

    Supplier<Stream<Trade>> streamed =
        () -> trades.stream().filter(trade -> trade.epoch() >= firstEpoch);
    waitForValue(
        "the subscriber has " + fills.size() + " fills",
        () -> streamed.get().count(),
        fillCount -> fillCount >= fills.size());
    assertThat(groupByInstrument(streamed.get()))
        .isEqualTo(groupByInstrument(fills.stream().map(Trade::fromRow)));

    List<Net> ledgerNets = commands.readNets(firstEpoch, lastEpoch);
    NetsModel.assertNetsMatchFills(ledgerNets, fills);
    waitUntil("the subscriber has epoch " + lastEpoch, () -> settledEpoch >= lastEpoch);
    NetsModel.assertNetsMatchFills(
        nets.stream().filter(net -> net.epoch() >= firstEpoch).toList(), fills);
  }

  private static void assertSequencesCountFromOne(List<CsvRow> fills) {
    Map<String, Long> countByInstrument = new HashMap<>();
    for (CsvRow fill : fills) {
      long expected = countByInstrument.merge(fill.getText("instrument"), 1L, Long::sum);
      assertThat(fill.getLong("sequence")).as(fill::toString).isEqualTo(expected);
    }
  }

  private static Map<String, List<Trade>> groupByInstrument(Stream<Trade> trades) {
    return trades.collect(Collectors.groupingBy(Trade::instrument));
  }

  private record Trade(
      String instrument,
      long sequence,
      long epoch,
      BigDecimal price,
      long quantity,
      String buyClientOrderId) {
    static Trade fromReport(Report fill) {
      return new Trade(
          fill.instrument(),
          fill.fillSequence(),
          fill.epoch(),
          fill.price().stripTrailingZeros(),
          fill.quantity(),
          fill.clientOrderId());
    }

    static Trade fromRow(CsvRow fill) {
      return new Trade(
          fill.getText("instrument"),
          fill.getLong("sequence"),
          fill.getLong("epoch"),
          fill.getDecimal("price"),
          fill.getLong("quantity"),
          fill.getText("buy_client_order_id"));
    }
  }
}
