package com.rivanne.cli.flood;

import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.protocol.Side;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.NettyEventLoops;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Measures the order latency of firm 1 beside each kind of {@link Flooder}, on a new cluster with
 * one shard. The arguments are the credential files of firms 1 and 2.
 */
final class FloodBenchmark {
  private static final int ORDER_COUNT = 2_000;
  private static final long ORDER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private final AtomicLong lastFloodId = new AtomicLong();
  private final RivanneClient quietClient;
  private final ClientCredential floodCredential;
  private long lastQuietId;

  private FloodBenchmark(RivanneClient quietClient, ClientCredential floodCredential) {
    this.quietClient = quietClient;
    this.floodCredential = floodCredential;
  }

  public static void main(String[] arguments) throws Exception {
    try (var client =
        RivanneClient.connect(ClientCredential.load(Path.of(arguments[0])), ClientOptions.DEFAULT)
            .join()) {
      FloodBenchmark benchmark =
          new FloodBenchmark(client, ClientCredential.load(Path.of(arguments[1])));
      // Warms up the nodes, and creates the history that later floods read.
      benchmark.runFlood(Flooder.Kind.ORDERS);
      for (Flooder.Kind kind : Flooder.Kind.values()) {
        System.out.println(kind + " " + benchmark.runFlood(kind));
      }
    }
  }

  private String runFlood(Flooder.Kind kind) throws InterruptedException {
    // A final result shows that the shard has worked off the previous flood.
    while (!submitOrder().join().isFinal()) {
      Thread.sleep(100);
    }
    Thread.sleep(1_000);
    try (var loops =
        NettyEventLoops.createForClient(
            "flooder", 1, floodCredential.authority(), Throwable::printStackTrace)) {
      EventLoop loop = loops.getEventLoops().getFirst();
      for (int count = 0; count < kind.connectionCount; count++) {
        loop.execute(
            new Flooder(loop, floodCredential, kind, lastFloodId::incrementAndGet)::startFlood);
      }
      Thread.sleep(500);
      return measureLatency();
    }
  }

  private String measureLatency() {
    Histogram latenciesNs = new ConcurrentHistogram(3);
    List<CompletableFuture<Result>> results = new ArrayList<>();
    for (int count = 0; count < ORDER_COUNT; count++) {
      long sentAtNs = System.nanoTime();
      results.add(
          submitOrder()
              .whenComplete((_, _) -> latenciesNs.recordValue(System.nanoTime() - sentAtNs)));
      LockSupport.parkNanos(ORDER_INTERVAL_NS);
    }
    long failedCount = results.stream().filter(result -> !result.join().isAccepted()).count();
    return "p50_ms=%.1f p99_ms=%.1f not_accepted=%d"
        .formatted(
            latenciesNs.getValueAtPercentile(50) / 1e6,
            latenciesNs.getValueAtPercentile(99) / 1e6,
            failedCount);
  }

  private CompletableFuture<Result> submitOrder() {
    return quietClient.submitRequest(
        Request.createMarketOrder(
            1,
            Long.toString(++lastQuietId),
            quietClient.getReferenceData().getSymbol(0),
            Side.BUY,
            1));
  }
}
