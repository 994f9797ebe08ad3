package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.NettyEventLoops;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Follows every instrument, and checks that no sequence has a gap. Every 2 ms it bids for one unit
 * of the last instrument, and times that order until the feed's level includes it. Run by {@code
 * scripts/measure-fix-and-market-data}.
 */
final class MarketDataBenchmark implements SessionListener {
  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long TICK_SIZE = 100;

  private final CompletableFuture<String> summary = new CompletableFuture<>();
  private final Histogram latenciesNs = new Histogram(3);
  private final Queue<Long> probeTimesNs = new ArrayDeque<>();
  private final long[] bookSequences = new long[ReferenceData.MAX_INSTRUMENT_COUNT];
  private final long[] tradeSequences = new long[ReferenceData.MAX_INSTRUMENT_COUNT];
  // Gives each run its own IDs and price level.
  private final long runId = System.currentTimeMillis() % 10_000_000 + 1;
  private ClientSession session;
  private int probeInstrumentId;
  private long probeCount;
  private long eventCount;
  private long snapshotCount;

  /** Takes a credential file, the seconds before the measurement, and those of the measurement. */
  static void main(String[] arguments) throws IOException {
    ClientCredential credential = ClientCredential.load(Path.of(arguments[0]));
    var benchmark = new MarketDataBenchmark();
    try (var loops =
        NettyEventLoops.createForClient(
            "subscriber", 1, credential.authority(), benchmark.summary::completeExceptionally)) {
      EventLoop loop = loops.getEventLoops().getFirst();
      loop.execute(
          () ->
              benchmark.startRun(
                  loop, credential, Long.parseLong(arguments[1]), Long.parseLong(arguments[2])));
      System.out.println(benchmark.summary.join());
    }
  }

  @Override
  public void onLogon(LogonAccepted logon) {
    probeInstrumentId = logon.referenceData().getInstruments().getLast().id();
    session.subscribeMarketData(logon.referenceData().getInstruments());
  }

  @Override
  public void onResult(long correlationId, Reason reason, long orderId) {
    assertThat(reason).isEqualTo(Reason.NONE);
  }

  @Override
  public void onMarketEvent(MarketEvent event) {
    eventCount++;
    switch (event.getKind()) {
      case TRADE -> checkSequence(tradeSequences, event);
      case LEVEL -> {
        checkSequence(bookSequences, event);
        recordProbes(event);
      }
      case SNAPSHOT_START -> {
        snapshotCount++;
        bookSequences[event.getInstrumentId()] = event.getSequence();
      }
      case SNAPSHOT_LEVEL -> recordProbes(event);
      case SNAPSHOT_END,
          STATE,
          INDICATION_BUY,
          INDICATION_SELL,
          OPENING_PRICE,
          CLOSING_PRICE,
          BUST -> {}
    }
  }

  private void startRun(
      EventLoop loop, ClientCredential credential, long delaySeconds, long seconds) {
    session =
        new SessionGroup(loop)
            .openSession(credential.gateways(), credential.token(), ClientOptions.DEFAULT, this);
    loop.schedule(
        TimeUnit.SECONDS.toNanos(delaySeconds),
        () -> {
          eventCount = 0;
          snapshotCount = 0;
          loop.scheduleRepeating(PROBE_INTERVAL_NS, this::sendProbe);
        });
    loop.schedule(
        TimeUnit.SECONDS.toNanos(delaySeconds + seconds),
        () ->
            summary.complete(
                "%d events/s, %d repeated snapshots; %s"
                    .formatted(
                        eventCount / seconds,
                        snapshotCount,
                        FixBenchmark.formatLatencies(latenciesNs))));
  }

  private void recordProbes(MarketEvent level) {
    while (level.getInstrumentId() == probeInstrumentId
        && level.getPrice() == runId * TICK_SIZE
        && probeCount - probeTimesNs.size() < level.getQuantity()) {
      latenciesNs.recordValue(System.nanoTime() - probeTimesNs.remove());
    }
  }

  private void sendProbe() {
    int firm = session.getLogon().permittedFirms().getLastFirm(0);
    OrderRequest bid =
        new OrderRequest()
            .setFirm(firm)
            .setInstrumentId(probeInstrumentId)
            .setPrice(runId * TICK_SIZE)
            .setQuantity(1);
    bid.getClientOrderId().setNumber(runId * 1_000_000 + ++probeCount);
    probeTimesNs.add(System.nanoTime());
    assertThat(session.submitRequest(bid, probeCount)).isNull();
  }

  static void checkSequence(long[] sequences, MarketEvent event) {
    long previous = sequences[event.getInstrumentId()];
    if (previous != 0 && event.getSequence() != previous + 1) {
      throw new AssertionError(
          event.getKind() + " " + event.getSequence() + " follows " + previous);
    }
    sequences[event.getInstrumentId()] = event.getSequence();
  }
}
