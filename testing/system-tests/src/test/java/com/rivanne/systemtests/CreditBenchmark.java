package com.rivanne.systemtests;

import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.Request;
import com.rivanne.client.RivanneClient;
import com.rivanne.client.SessionGroup;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.NettyEventLoops;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Measures the overshoot and the false refusals of gross credit limits beside a load run, with
 * firms and instruments that it adds. Run by {@code scripts/measure-features}.
 *
 * <p>Each firm has its own session with the default options, and sends buys of log-normal size to
 * instruments that follow Zipf 1.0.
 */
final class CreditBenchmark {
  private static final int FIRMS_PER_CASE = 12;
  private static final int INSTRUMENT_COUNT = 2400;
  private static final BigDecimal PRICE = new BigDecimal("0.01");
  // In shares at PRICE.
  private static final long LIMIT = 64_000_000;
  private static final long MEAN_QUANTITY = LIMIT / 200;
  private static final List<Integer> CAP_DIVISORS = List.of(1, 16, 64, 256);
  private static final List<Demand> DEMANDS =
      List.of(
          new Demand(0.5, Duration.ofSeconds(10)),
          new Demand(0.9, Duration.ofSeconds(10)),
          new Demand(1.25, Duration.ofSeconds(10)),
          new Demand(2, Duration.ofSeconds(1)),
          new Demand(20, Duration.ofMillis(100)));

  private final SplittableRandom random = new SplittableRandom();
  private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();

  /** The value that a firm sends in {@code duration}, as a multiple of its limit. */
  private record Demand(double limitMultiple, Duration duration) {}

  private record Outcome(long quantity, Reason reason, long latencyNs) {}

  private record Firm(int number, int capDivisor, Demand demand, RivanneClient client) {}

  private CreditBenchmark() {}

  /** Takes the cluster directory and the number of its firms. */
  static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]);
    Commands commands = new Commands(root);
    int firstFirm = Integer.parseInt(arguments[1]) + 1;
    int firmsPerCap = DEMANDS.size() * FIRMS_PER_CASE;
    commands
        .runInProcess("firm add", formatRange(firstFirm, CAP_DIVISORS.size() * firmsPerCap))
        .assertSuccess();
    // The load could not verify a fill with one of these firms.
    commands
        .runInProcess(
            "instrument add --tick-size 0.01",
            IntStream.range(0, INSTRUMENT_COUNT).mapToObj(CreditBenchmark::formatSymbol).toArray())
        .assertSuccess();
    for (int index = 0; index < CAP_DIVISORS.size(); index++) {
      commands
          .runInProcess(
              "firm limit --max-gross-exposure",
              PRICE.multiply(BigDecimal.valueOf(LIMIT)),
              "--shard-cap",
              PRICE.multiply(BigDecimal.valueOf(LIMIT / CAP_DIVISORS.get(index))),
              formatRange(firstFirm + index * firmsPerCap, firmsPerCap))
          .assertSuccess();
    }
    var credential = ClientCredential.load(new ClusterDirectory(root).getOperatorCredentialFile());
    try (var loops =
        NettyEventLoops.createForClient(
            "credit", 1, credential.authority(), Throwable::printStackTrace)) {
      new CreditBenchmark()
          .runFirms(connectFirms(loops.getEventLoops().getFirst(), credential, firstFirm));
    }
  }

  private static String formatSymbol(int index) {
    return "CR%04d".formatted(index);
  }

  private static String formatRange(int firstFirm, int firmCount) {
    return firstFirm + "-" + (firstFirm + firmCount - 1);
  }

  private static List<Firm> connectFirms(
      EventLoop loop, ClientCredential credential, int firstFirm) {
    SessionGroup group = new SessionGroup(loop);
    List<Firm> firms = new ArrayList<>();
    for (int capDivisor : CAP_DIVISORS) {
      for (Demand demand : DEMANDS) {
        for (int index = 0; index < FIRMS_PER_CASE; index++) {
          RivanneClient client =
              RivanneClient.connect(
                      group, credential.gateways(), credential.token(), ClientOptions.DEFAULT)
                  .join();
          firms.add(new Firm(firstFirm + firms.size(), capDivisor, demand, client));
        }
      }
    }
    return firms;
  }

  private void runFirms(List<Firm> firms) {
    List<List<CompletableFuture<Outcome>>> outcomes =
        firms.stream().map(this::scheduleOrders).toList();
    System.out.println("cap demand pending% over_50ms% false_rejections% min_used% max_used%");
    for (int first = 0; first < firms.size(); first += FIRMS_PER_CASE) {
      printCase(
          firms.get(first),
          outcomes.subList(first, first + FIRMS_PER_CASE).stream()
              .map(orders -> orders.stream().map(CompletableFuture::join).toList())
              .toList());
    }
    sender.shutdown();
  }

  private List<CompletableFuture<Outcome>> scheduleOrders(Firm firm) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    long durationNs = firm.demand().duration().toNanos();
    long startNs =
        random.nextLong(TimeUnit.SECONDS.toNanos(10) - durationNs + 1)
            + TimeUnit.SECONDS.toNanos(1);
    int firstRank = random.nextInt(INSTRUMENT_COUNT);
    for (long remaining = (long) (firm.demand().limitMultiple() * LIMIT); remaining > 0; ) {
      long quantity =
          Math.min(remaining, 1 + (long) (MEAN_QUANTITY * Math.exp(random.nextGaussian() - 0.5)));
      remaining -= quantity;
      int rank = (int) Math.pow(INSTRUMENT_COUNT + 1, random.nextDouble());
      String symbol = formatSymbol((firstRank + rank) % INSTRUMENT_COUNT);
      var order =
          Request.createLimitOrder(
              firm.number(), "c" + outcomes.size(), symbol, Side.BUY, PRICE, quantity);
      var outcome = new CompletableFuture<Outcome>();
      outcomes.add(outcome);
      var _ =
          sender.schedule(
              () -> {
                long sentNs = System.nanoTime();
                var _ =
                    firm.client()
                        .submitRequest(order)
                        .thenApply(
                            result ->
                                outcome.complete(
                                    new Outcome(
                                        quantity, result.reason(), System.nanoTime() - sentNs)))
                        .exceptionally(outcome::completeExceptionally);
              },
              startNs + random.nextLong(durationNs),
              TimeUnit.NANOSECONDS);
    }
    return outcomes;
  }

  /** A rejection is false if the order fits beside all that the firm got accepted. */
  private static void printCase(Firm firm, List<List<Outcome>> outcomesByFirm) {
    List<Outcome> all = outcomesByFirm.stream().flatMap(List::stream).toList();
    long falseCount = 0;
    List<Long> totals = new ArrayList<>();
    for (List<Outcome> outcomes : outcomesByFirm) {
      long total =
          outcomes.stream()
              .filter(order -> order.reason() == Reason.NONE)
              .mapToLong(Outcome::quantity)
              .sum();
      totals.add(total);
      falseCount +=
          outcomes.stream()
              .filter(
                  order ->
                      order.reason() == Reason.CREDIT_LIMIT && total + order.quantity() <= LIMIT)
              .count();
    }
    totals.sort(null);
    System.out.printf(
        "L/%d %sL/%dms %.2f %.2f %.2f %.1f %.1f%n",
        firm.capDivisor(),
        firm.demand().limitMultiple(),
        firm.demand().duration().toMillis(),
        computePercent(all, order -> order.reason() == Reason.CREDIT_PENDING),
        computePercent(all, order -> order.latencyNs() > TimeUnit.MILLISECONDS.toNanos(50)),
        100.0 * falseCount / all.size(),
        100.0 * totals.getFirst() / LIMIT,
        100.0 * totals.getLast() / LIMIT);
    if (all.stream()
        .anyMatch(
            order ->
                !order.reason().getStatus().isFinal() && order.reason() != Reason.CREDIT_PENDING)) {
      System.out.println("  some orders were refused for other reasons, or timed out");
    }
  }

  private static double computePercent(List<Outcome> outcomes, Predicate<Outcome> filter) {
    return 100.0 * outcomes.stream().filter(filter).count() / outcomes.size();
  }
}
