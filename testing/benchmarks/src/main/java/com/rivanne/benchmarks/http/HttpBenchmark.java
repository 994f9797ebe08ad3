package com.rivanne.benchmarks.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rivanne.client.ClientCredential;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Measures one gateway's HTTP API on a new cluster; {@code scripts/measure-http} runs it. Each
 * connection sells and then buys a random instrument, so every second order makes a fill.
 */
public final class HttpBenchmark {
  private static final int FIRM_COUNT = 16;
  private static final int CONNECTION_COUNT = 1_024;
  private static final int INSTRUMENT_COUNT = 2_400;
  private static final long PHASE_NS = TimeUnit.MILLISECONDS.toNanos(2_500);
  private static final int CLOSED_LOOP = 0;
  private static final Pattern ACCEPTED = Pattern.compile("\"result\":\"accepted\"");
  private static final List<String> SYMBOLS =
      IntStream.rangeClosed(1, INSTRUMENT_COUNT).mapToObj("RV%04d"::formatted).toList();

  private final URI url;
  private final ClientCredential credential;
  private final List<Trader> traders = new ArrayList<>();
  private final LongAdder firstFirmOrderCount = new LongAdder();

  private HttpBenchmark(URI url, ClientCredential credential) {
    this.url = url;
    this.credential = credential;
  }

  /** Takes the gateway's URL and the operator's credential file. */
  public static void main(String[] arguments) throws Exception {
    var benchmark =
        new HttpBenchmark(URI.create(arguments[0]), ClientCredential.load(Path.of(arguments[1])));
    System.out.println("round,connections,batch,offered_per_s,orders_per_s,p50_ms,p99_ms");
    benchmark.openConnections();
    for (String round : List.of("warm-up", "1", "2", "3")) {
      benchmark.runPhase(round, 32, 1000, CLOSED_LOOP);
      benchmark.runPhase(round, CONNECTION_COUNT, 1, CLOSED_LOOP);
      benchmark.runPhase(round, CONNECTION_COUNT, 1, 10_000);
      benchmark.runPhase(round, 1, 1, CLOSED_LOOP);
    }
    benchmark.readHistory();
  }

  private void openConnections() throws Exception {
    try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
      List<Future<Trader>> opened =
          IntStream.range(0, CONNECTION_COUNT)
              .mapToObj(index -> threads.submit(() -> new Trader(index)))
              .toList();
      for (Future<Trader> trader : opened) {
        traders.add(trader.get());
      }
    }
  }

  private void runPhase(String name, int connectionCount, int batchSize, int offeredRate)
      throws Exception {
    long intervalNs =
        offeredRate == CLOSED_LOOP ? 0 : 1_000_000_000L * connectionCount * batchSize / offeredRate;
    Histogram latenciesNs = new Histogram(2);
    long startNs = System.nanoTime();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Histogram>> results =
          traders.stream()
              .limit(connectionCount)
              .map(
                  trader ->
                      threads.submit(
                          () ->
                              trader.sendOrders(
                                  startNs + intervalNs * trader.index / connectionCount,
                                  intervalNs,
                                  batchSize)))
              .toList();
      for (Future<Histogram> result : results) {
        latenciesNs.add(result.get());
      }
    }
    System.out.printf(
        Locale.ROOT,
        "%s,%d,%d,%s,%.0f,%.1f,%.1f%n",
        name,
        connectionCount,
        batchSize,
        offeredRate == CLOSED_LOOP ? "closed loop" : offeredRate,
        1e9 * latenciesNs.getTotalCount() * batchSize / (System.nanoTime() - startNs),
        latenciesNs.getValueAtPercentile(50) / 1e6,
        latenciesNs.getValueAtPercentile(99) / 1e6);
  }

  /** Times the reads of firm 1, which must have one fill for each of its orders. */
  private void readHistory() throws IOException {
    HttpConnection connection = traders.getFirst().connection;
    ObjectMapper json = new ObjectMapper();
    long startNs = System.nanoTime();
    int lineCount =
        json.readTree(connection.sendRequest("GET /v1/statement?firm=1", ""))
            .required("lines")
            .size();
    System.out.println("statement: " + lineCount + " lines in " + getElapsedMs(startNs) + " ms");

    startNs = System.nanoTime();
    long fillCount = 0;
    String request = "GET /v1/fills?firm=1";
    for (boolean hasMore = true; hasMore; ) {
      JsonNode page = json.readTree(connection.sendRequest(request, ""));
      fillCount += page.required("fills").size();
      hasMore = page.get("has_more").asBoolean();
      request = "GET /v1/fills?firm=1&cursor=" + page.get("next_cursor").asText();
    }
    System.out.println("fills: " + fillCount + " in " + getElapsedMs(startNs) + " ms");
    if (fillCount != firstFirmOrderCount.sum()) {
      throw new IllegalStateException("expected " + firstFirmOrderCount + " fills");
    }

    startNs = System.nanoTime();
    connection.sendRequest(request, "");
    System.out.println("poll without new fills: " + getElapsedMs(startNs) + " ms");
  }

  private static long getElapsedMs(long startNs) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
  }

  private final class Trader {
    private final int index;
    private final HttpConnection connection;
    private final SplittableRandom random = new SplittableRandom();
    private String symbol = "";
    private long orderCount;

    Trader(int index) throws IOException {
      this.index = index;
      connection = new HttpConnection(url, credential);
      connection.sendRequest("GET /v1/credential", "");
    }

    /** With an interval, latency counts from the scheduled time, so a late send adds to it. */
    Histogram sendOrders(long startNs, long intervalNs, int batchSize)
        throws IOException, InterruptedException {
      Histogram latenciesNs = new Histogram(2);
      long scheduledNs = startNs;
      while (scheduledNs - startNs < PHASE_NS || orderCount % 2 != 0) {
        TimeUnit.NANOSECONDS.sleep(scheduledNs - System.nanoTime());
        sendBatch(batchSize);
        latenciesNs.recordValue(System.nanoTime() - scheduledNs);
        scheduledNs = intervalNs == 0 ? System.nanoTime() : scheduledNs + intervalNs;
      }
      return latenciesNs;
    }

    private void sendBatch(int batchSize) throws IOException {
      String response =
          batchSize == 1
              ? connection.sendRequest("POST /v1/orders", formatNextOrder())
              : connection.sendRequest(
                  "POST /v1/orders/batch",
                  "{\"requests\":"
                      + Stream.generate(this::formatNextOrder).limit(batchSize).toList()
                      + "}");
      if (ACCEPTED.matcher(response).results().count() != batchSize) {
        throw new IllegalStateException("an order was not accepted: " + response);
      }
    }

    private String formatNextOrder() {
      boolean sells = orderCount++ % 2 == 0;
      if (sells) {
        symbol = SYMBOLS.get(random.nextInt(INSTRUMENT_COUNT));
      }
      int firm = 1 + random.nextInt(FIRM_COUNT);
      if (firm == 1) {
        firstFirmOrderCount.increment();
      }
      return "{\"firm\":"
          + firm
          + ",\"client_order_id\":\""
          + index
          + "-"
          + orderCount
          + "\",\"instrument\":\""
          + symbol
          + (sells ? "\",\"side\":\"sell\"" : "\",\"side\":\"buy\"")
          + ",\"price\":\"10.25\",\"quantity\":100}";
    }
  }
}
