package com.rivanne.systemtests;

import com.paritytrading.philadelphia.FIXMessage;
import com.rivanne.client.ClientCredential;
import com.rivanne.configuration.Address;
import com.rivanne.fix.message.CustomTags;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Sends NewOrderSingles on a fixed schedule, and times each from its scheduled time to its first
 * ExecutionReport. Run by {@code scripts/measure-fix-and-market-data}.
 */
final class FixBenchmark {
  private static final int WARM_UP_SECONDS = 1;
  private static final long NS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

  private final Histogram latenciesNs;
  private final List<String> symbols;
  private final PhiladelphiaClient client;
  private final long intervalNs;
  private final long orderCount;
  private final long firstId = System.currentTimeMillis() * 1_000_000;
  private long startNs;
  private long acceptedCount;
  private long filledCount;
  private final List<String> refusals = new ArrayList<>();
  private volatile boolean finished;

  private FixBenchmark(
      Path file, int firm, double rate, int seconds, List<String> symbols, Histogram latenciesNs)
      throws Exception {
    this.latenciesNs = latenciesNs;
    this.symbols = symbols;
    intervalNs = (long) (NS_PER_SECOND / rate);
    orderCount = 2 * Math.round(rate * (WARM_UP_SECONDS + seconds) / 2);
    List<Address> addresses = PhiladelphiaClient.readFixAddresses(file);
    client =
        new PhiladelphiaClient(
            addresses.get(firm % addresses.size()),
            ClientCredential.load(file),
            "BENCHMARK-" + firm,
            "RIVANNE",
            this::onReport,
            CustomTags.FIRM,
            firm,
            CustomTags.REPORT_START,
            "NOW");
  }

  /** Takes a credential file for all firms, orders per second, seconds and the session count. */
  static void main(String[] arguments) throws Exception {
    Path file = Path.of(arguments[0]);
    double rate = Double.parseDouble(arguments[1]);
    int seconds = Integer.parseInt(arguments[2]);
    int sessionCount = Integer.parseInt(arguments[3]);
    List<String> symbols = IntStream.rangeClosed(1, 2400).mapToObj("RV%04d"::formatted).toList();
    Histogram latenciesNs = new ConcurrentHistogram(3);
    List<FixBenchmark> sessions = new ArrayList<>();
    for (int firm = 1; firm <= sessionCount; firm++) {
      sessions.add(
          new FixBenchmark(file, firm, rate / sessionCount, seconds, symbols, latenciesNs));
    }
    long startNs = System.nanoTime();
    ExecutorService threads = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    List<Future<Long>> tasks = new ArrayList<>();
    for (FixBenchmark session : sessions) {
      session.startNs = startNs + session.intervalNs * sessions.indexOf(session) / sessionCount;
      tasks.add(threads.submit(session::receiveReports));
      tasks.add(threads.submit(session::sendOrders));
    }
    for (Future<Long> task : tasks) {
      task.get();
    }
    double elapsedSeconds = (System.nanoTime() - startNs) / 1e9;
    System.out.printf(
        "%d sessions, offered %.0f orders/s, achieved %.0f, %d filled, refused %s; %s%n",
        sessionCount,
        rate,
        rate * (WARM_UP_SECONDS + seconds) / elapsedSeconds,
        sessions.stream().mapToLong(session -> session.filledCount).sum(),
        sessions.stream()
            .flatMap(session -> session.refusals.stream())
            .collect(Collectors.groupingBy(text -> text, Collectors.counting())),
        formatLatencies(latenciesNs));
  }

  static String formatLatencies(Histogram latenciesNs) {
    return "p50 %.1f ms, p99 %.1f ms, max %.1f ms"
        .formatted(
            latenciesNs.getValueAtPercentile(50) / 1e6,
            latenciesNs.getValueAtPercentile(99) / 1e6,
            latenciesNs.getMaxValue() / 1e6);
  }

  /** Each buy is followed by a sell of the same random instrument at the same price. */
  private long sendOrders() throws IOException {
    SplittableRandom random = new SplittableRandom();
    String symbol = "";
    long index = 0;
    while (!finished) {
      long dueCount =
          Math.min(
              Math.floorDiv(System.nanoTime() - startNs, intervalNs) + 1,
              Math.min(orderCount, index + 256));
      for (; index < dueCount; index++) {
        symbol = index % 2 == 0 ? symbols.get(random.nextInt(symbols.size())) : symbol;
        client.sendMessage(
            'D', 11, firstId + index, 55, symbol, 54, 1 + index % 2, 40, 2, 44, "10.25", 38, 100);
      }
      client.flushOutput();
      LockSupport.parkNanos(
          index == orderCount ? 1_000_000 : startNs + index * intervalNs - System.nanoTime());
    }
    // A refused order leaves its counterpart in the book.
    client.sendMessage('q', 11, firstId + index, 530, 7);
    client.flushOutput();
    return index;
  }

  private long receiveReports() throws IOException {
    while (acceptedCount + refusals.size() < orderCount) {
      client.receiveMessages();
    }
    finished = true;
    return acceptedCount;
  }

  private synchronized void onReport(FIXMessage report) {
    if (report.valueOf(39).contentEquals('0')) {
      acceptedCount++;
      long scheduledNs = (report.valueOf(11).asInt() - firstId) * intervalNs;
      if (scheduledNs >= WARM_UP_SECONDS * NS_PER_SECOND) {
        latenciesNs.recordValue(System.nanoTime() - startNs - scheduledNs);
      }
    } else if (report.valueOf(39).contentEquals('2') && report.valueOf(6).contentEquals("10.25")) {
      filledCount++;
    } else if (report.valueOf(39).contentEquals('8')) {
      refusals.add(report.valueOf(58).toString());
    } else {
      throw new AssertionError("unexpected " + report);
    }
  }
}
