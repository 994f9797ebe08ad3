package com.rivanne.simulation;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionCommand.SetClosed;
import com.rivanne.cluster.control.AuctionCommand.SetRanges;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.AuctionId;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.ControlClient;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.simulation.history.AuctionEpisode;
import com.rivanne.simulation.history.Restriction;
import com.rivanne.simulation.history.Restriction.Period;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one auction, or one period of volatility ranges, after another through the faults of a run.
 * It repeats each command until it succeeds.
 */
final class AuctionOperator {
  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private final OperatorSession session;
  private final Duration timeout;
  private final Set<Integer> reservedInstrumentIds;
  private boolean active;
  private boolean stopped;

  /**
   * {@code reservedInstrumentIds} have a halt, a band, an episode or a change. Its users add their
   * own.
   */
  AuctionOperator(RunContext run, SimulatedCluster cluster, Set<Integer> reservedInstrumentIds) {
    this.run = run;
    this.cluster = cluster;
    this.reservedInstrumentIds = reservedInstrumentIds;
    choices = run.createChoices();
    session = cluster.openOperatorSession();
    timeout = choices.drawDuration(400, 4000);
  }

  void scheduleEpisode() {
    run.schedule(
        choices.drawDuration(10, 1000),
        () -> {
          InstrumentConfig instrument = choices.pickOne(cluster.getConfig().instruments());
          if (!stopped && reservedInstrumentIds.add(instrument.id())) {
            active = true;
            new Episode(instrument).start();
          } else if (!stopped) {
            scheduleEpisode();
          }
        });
  }

  /** Starts no further episode. */
  void stop() {
    stopped = true;
  }

  boolean isIdle() {
    return !active;
  }

  private final class Episode {
    private final int instrumentId;
    private final List<Integer> ids;
    private final ControlClient shard;
    private final AuctionType type = choices.pickOne(List.of(AuctionType.values()));
    private final long referencePrice =
        (RequestGenerator.MID_PRICE_TICKS + choices.drawInt(-2, 2)) * SimulatedCluster.TICK_SIZE;
    private final @Nullable VolatilityRanges ranges;
    private final long startTimeNs = run.getTimeNs();
    private long startedTimeNs;
    private long endTimeNs;

    Episode(InstrumentConfig instrument) {
      instrumentId = instrument.id();
      ids = List.of(instrumentId);
      shard = new ControlClient(session, instrument.shard(), timeout);
      // A tick is 10 basis points.
      int basisPoints = choices.pickOne(List.of(5, 10, 20, 1000));
      ranges =
          type == AuctionType.VOLATILITY
              ? new VolatilityRanges(
                  basisPoints,
                  basisPoints * choices.drawInt(0, 2),
                  choices.drawInt(1, 5),
                  choices.drawInt(0, 5))
              : null;
    }

    void start() {
      sendCommand(
          ranges == null
              ? new StartAuctions(ids, type, referencePrice)
              : new SetRanges(ids, ranges, referencePrice),
          () -> {
            startedTimeNs = run.getTimeNs();
            run.schedule(
                choices.drawDuration(200, 3000),
                choices.drawPercent(20) ? this::haltAndResume : this::end);
          });
    }

    private void haltAndResume() {
      long haltTimeNs = run.getTimeNs();
      sendCommand(
          new SetHalted(ids, true),
          () ->
              liftLater(
                  Reason.INSTRUMENT_HALTED, haltTimeNs, new SetHalted(ids, false), this::end));
    }

    private void end() {
      endTimeNs = run.getTimeNs();
      if (ranges != null) {
        sendCommand(new SetRanges(ids, null, Prices.NONE), this::awaitUncross);
      } else {
        run.traceEvent("operator ends the auction of instrument " + instrumentId);
        run.repeatCommand(
            () ->
                shard
                    .readState()
                    .thenCompose(
                        state -> shard.submitCommand(new EndAuctions(listAuctions(state)))),
            this::awaitUncross);
      }
    }

    private void awaitUncross() {
      CompletableFuture<Outcome> read = shard.readState();
      Runnable next =
          () -> {
            if (read.isCompletedExceptionally() || !listAuctions(read.join()).isEmpty()) {
              awaitUncross();
            } else {
              recordEpisode();
            }
          };
      var _ = read.whenComplete((_, _) -> run.schedule(Duration.ofMillis(50), next));
    }

    private void recordEpisode() {
      var possible = new Period(startTimeNs, run.getTimeNs());
      run.history()
          .addAuctionEpisode(
              new AuctionEpisode(
                  instrumentId,
                  type,
                  referencePrice,
                  ranges,
                  possible,
                  new Period(startedTimeNs, endTimeNs)));
      if (type == AuctionType.CLOSING) {
        // A day close can end the auction before the operator does.
        liftLater(Reason.MARKET_CLOSED, startTimeNs, new SetClosed(ids, false), this::finish);
      } else {
        finish();
      }
    }

    /** Lifts a restriction that is in force, and may have been since {@code sinceNs}. */
    private void liftLater(
        Reason reason, long sinceNs, ShardCommand lifter, Runnable continuation) {
      long inForceNs = run.getTimeNs();
      run.schedule(
          choices.drawDuration(5, 1000),
          () -> {
            var certain = new Period(inForceNs, run.getTimeNs());
            sendCommand(
                lifter,
                () -> {
                  run.history()
                      .addRestriction(
                          new Restriction(
                              reason,
                              (key, _) -> key.instrumentId() == instrumentId,
                              _ -> 0,
                              0,
                              new Period(sinceNs, run.getTimeNs()),
                              certain));
                  continuation.run();
                });
          });
    }

    private void finish() {
      reservedInstrumentIds.remove(instrumentId);
      active = false;
      scheduleEpisode();
    }

    private List<AuctionId> listAuctions(Outcome state) {
      return state.auctions().instruments().stream()
          .filter(status -> status.instrumentId() == instrumentId)
          .map(InstrumentStatus::auction)
          .filter(Objects::nonNull)
          .map(InstrumentStatus.Auction::id)
          .toList();
    }

    private void sendCommand(ShardCommand command, Runnable continuation) {
      run.traceEvent("operator sends " + command);
      run.repeatCommand(() -> shard.submitCommand(command), continuation);
    }
  }
}
