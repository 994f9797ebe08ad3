package com.rivanne.cli.load;

import com.rivanne.cli.warmup.StallingLoad;
import com.rivanne.client.ClientCredential;
import com.rivanne.configuration.Address;
import com.rivanne.load.LoadReport;
import com.rivanne.load.warmup.PrivateVenue;
import com.rivanne.load.workload.Phase;
import com.rivanne.load.workload.Workload;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.HostSettings;
import com.rivanne.transport.netty.NettyHost;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a short form of a workload against a venue inside this process, over loopback and TLS. The
 * JIT compiler then knows the branches of a burst, an overload, a refusal and a failover. Otherwise
 * it would discard compiled code when the real burst starts, and that delay would count as latency.
 */
final class LoadWarmUp {
  // Below this rate, interpreted code keeps up for the time of a recompilation.
  private static final double MIN_PEAK_RATE = 500_000;
  // More than the private venue serves, so that backlogs and large reads occur.
  private static final double PEAK_RATE = 400_000;
  private static final double OTHER_PHASES_DURATION_S = 0.3;
  private static final double BURST_DURATION_S = 2;
  private static final Duration MAX_DURATION = Duration.ofSeconds(4);
  private static final int RESTING_ORDER_COUNT = 10_000;
  private static final int SHARD_COUNT = 16;
  private static final int INSTRUMENT_COUNT = 64;
  private static final int FIRM_COUNT = 256;
  private static final int REQUESTS_PER_REFUSAL = 50_000;
  private static final Duration EPOCH_DURATION = Duration.ofMillis(20);
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(1);

  private static final Duration CLOSE_INTERVAL = Duration.ofMillis(250);

  private LoadWarmUp() {}

  /** Blocks for about four seconds, unless {@code workload} is slow. */
  static void warmUp(Workload workload, NodeCredential operator) {
    if (workload.computePeakRate() < MIN_PEAK_RATE) {
      return;
    }
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var resolver = new CoordinatorAddress(new Address(address.getHostString(), 1), operator);
    CompletableFuture<LoadReport> failure = new CompletableFuture<>();
    try (NettyHost host =
        new NettyHost(
            new HostSettings(CoordinatorAddress.NODE_ID, 1, address, address, operator, resolver),
            failure::completeExceptionally)) {
      EventLoop loop = host.getEventLoops().getFirst();
      var venue = new RefusingVenue();
      host.listenForClients(0, venue.startServing(loop, EPOCH_DURATION, REPORT_INTERVAL));
      loop.execute(
          () -> loop.scheduleRepeating(CLOSE_INTERVAL.toNanos(), venue::closeOldestSubscriber));
      var gateway =
          new Endpoint.ClientPort(address.getHostString(), host.getClientAddress().getPort());
      // Sessions keep standby connections and detect silence only if they have a second gateway.
      var credential =
          new ClientCredential(List.of(gateway, gateway), operator.authority(), "warm-up");
      new StallingLoad(credential, List.of(loop), () -> {}, null, failure)
          .runWorkload(shortenWorkload(workload), MAX_DURATION, /* hasLongStalls= */ true);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Workload shortenWorkload(Workload workload) {
    double durationS = workload.phases().stream().mapToDouble(Phase::durationS).sum();
    List<Phase> phases =
        new ArrayList<>(
            workload
                .scaleDuration(
                    OTHER_PHASES_DURATION_S / Math.max(OTHER_PHASES_DURATION_S, durationS))
                .phases());
    Phase burst = phases.get(workload.findBurstIndex());
    phases.set(
        workload.findBurstIndex(),
        new Phase(burst.name(), BURST_DURATION_S, burst.rateFactor(), burst.flow()));
    return workload
        .withRate(Math.max(1, workload.rate() * PEAK_RATE / workload.computePeakRate()))
        .withoutOpeningAuction()
        .withRestingOrders(RESTING_ORDER_COUNT)
        .withPhases(phases);
  }

  private static final class RefusingVenue extends PrivateVenue {
    private int requestCount;

    RefusingVenue() {
      super(SHARD_COUNT, INSTRUMENT_COUNT, FIRM_COUNT);
    }

    @Override
    protected boolean isBusy(int shard) {
      return ++requestCount % REQUESTS_PER_REFUSAL == 0;
    }
  }
}
