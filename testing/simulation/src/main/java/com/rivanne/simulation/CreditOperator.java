package com.rivanne.simulation;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.cluster.ledger.CreditResponse;
import com.rivanne.operator.control.CreditClient;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.wire.Query;
import com.rivanne.simulation.history.CreditPeriod;
import com.rivanne.simulation.history.Restriction.Period;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sets, changes and lifts the credit limits of some firms through the faults of a run. It repeats
 * each command until it succeeds, and its last limits stay in force.
 */
final class CreditOperator {
  private static final int RUN_PERCENT = 70;
  private static final int LARGE_LIMIT_FACTOR = 200;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  // The mean value of an order.
  private static final long ORDER_VALUE =
      10 * RequestGenerator.MID_PRICE_TICKS * SimulatedCluster.TICK_SIZE;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private final VenueControls venue;
  private final FirmSet firms;
  private final List<Change> changes = new ArrayList<>();
  private CreditLimits latestLimits = CreditLimits.NONE;
  private boolean active;
  private boolean stopped;

  private record Change(CreditLimits limits, Period command) {}

  CreditOperator(RunContext run, SimulatedCluster cluster) {
    this.run = run;
    this.cluster = cluster;
    choices = run.createChoices();
    var session = cluster.openOperatorSession();
    venue = new VenueControls(session, choices.drawDuration(1000, 4000));
    // The last orders of a run are those of firm 1, and must be accepted.
    int lastFirm = choices.drawInt(2, cluster.getConfig().firmCount());
    firms = FirmSet.ofRange(2, choices.drawPercent(30) ? ClusterConfig.MAX_FIRM_COUNT : lastFirm);
  }

  void start() {
    if (choices.drawPercent(RUN_PERCENT)) {
      run.schedule(choices.drawDuration(1, 2000), this::changeLimits);
    }
  }

  /** Starts no further command. */
  void stop() {
    stopped = true;
  }

  boolean isIdle() {
    return !active;
  }

  List<CreditPeriod> listPeriods() {
    List<CreditPeriod> periods = new ArrayList<>();
    for (int index = 0; index < changes.size(); index++) {
      CreditLimits limits = changes.get(index).limits();
      Period command = changes.get(index).command();
      Period next =
          index + 1 < changes.size()
              ? changes.get(index + 1).command()
              : new Period(Long.MAX_VALUE, Long.MAX_VALUE);
      long maxGross = limits.maxGross().getValue(2);
      long maxNet = limits.maxNet().getValue(2);
      periods.add(
          new CreditPeriod(
              firms,
              maxGross,
              maxNet,
              getBound(limits, maxGross),
              getBound(limits, maxNet),
              new Period(command.startTimeNs(), next.endTimeNs()),
              new Period(
                  /* startTimeNs= */ command.endTimeNs(), /* endTimeNs= */ next.startTimeNs())));
    }
    return periods;
  }

  /** Returns the limited firms' exposures as the ledger has them, or null without a new count. */
  @Nullable Map<Integer, FirmExposure> readFromLedger() {
    CompletableFuture<CreditClient.Usage> read =
        venue
            .refreshListing(Duration.ZERO)
            .thenCompose(_ -> venue.createCreditClient().readUsage(ClusterConfig.ALL_FIRMS, 0));
    run.simulator().runUntil(read::isDone, READ_TIMEOUT);
    return read.isCompletedExceptionally() || !read.join().staleShards().isEmpty()
        ? null
        : read.join().rows().stream()
            .collect(Collectors.toMap(CreditResponse.Row::firm, CreditResponse.Row::exposure));
  }

  /** Returns the limited firms' exposures as {@code client} gets them, without those that fail. */
  Map<Integer, FirmExposure> readFromShards(SimulatedClient client) {
    Map<Integer, FirmExposure> exposures = new TreeMap<>();
    for (int firm = 1; firm <= cluster.getConfig().firmCount(); firm++) {
      var answer = new CompletableFuture<@Nullable FirmExposure>();
      client
          .getSession()
          .submitQuery(Query.forCredit(firm), result -> answer.complete(result.exposure()));
      run.simulator().runUntil(answer::isDone, READ_TIMEOUT);
      FirmExposure exposure = answer.join();
      if (exposure != null && exposure.isLimited()) {
        exposures.put(firm, exposure);
      }
    }
    return exposures;
  }

  private static long getBound(CreditLimits limits, long limit) {
    return limit == 0 ? Long.MAX_VALUE : Prices.toUnits(limits.computeBound(2, limit));
  }

  private void changeLimits() {
    if (stopped) {
      return;
    }
    active = true;
    // Only large limits have tolerances above the value of an order.
    double scale = choices.drawPercent(30) ? LARGE_LIMIT_FACTOR : 1;
    var command =
        new SetCreditLimits(
            firms,
            choices.drawPercent(70) ? drawAmount(4 * scale, 200 * scale) : 0,
            choices.drawPercent(70) ? drawAmount(2 * scale, 30 * scale) : 0,
            choices.drawPercent(75) ? drawAmount(0.2 * scale, 5 * scale) : 0,
            cluster.getConfig().getShardCount());
    long startTimeNs = run.getTimeNs();
    run.traceEvent("operator sends " + command);
    run.repeatCommand(
        () -> venue.setCreditLimits(command).thenAccept(limits -> latestLimits = limits),
        () -> {
          changes.add(new Change(latestLimits, new Period(startTimeNs, run.getTimeNs())));
          active = false;
          run.schedule(choices.drawDuration(1000, 30_000), this::changeLimits);
        });
  }

  /** Draws the value of a number of mean orders, log-uniformly. */
  private long drawAmount(double minOrderCount, double maxOrderCount) {
    double ratio = StrictMath.pow(maxOrderCount / minOrderCount, choices.random().nextDouble());
    return (long) (ORDER_VALUE * minOrderCount * ratio);
  }
}
