package com.rivanne.simulation;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardCommand.SetBand;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Reason;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.Restriction;
import com.rivanne.simulation.history.Restriction.Period;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.function.UnaryOperator;

/**
 * Sets and lifts one control after another through the faults of a run, while two more operators
 * race to add firms and instruments, an {@link AuctionOperator} runs auctions, a {@link
 * ChangeOperator} changes instruments, and a {@link BustOperator} busts fills. Each repeats a
 * command until it succeeds.
 */
final class SimulatedOperator {
  /** Each comes with one more firm. */
  static final List<String> ADDED_SYMBOLS = List.of("NEW1", "NEW2");

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private final VenueControls venue;
  // The checks of a halt or a band exclude auctions and changes, which lift or move them.
  private final Set<Integer> reservedInstrumentIds = new HashSet<>();
  private final AuctionOperator auctions;
  private final ChangeOperator changes;
  private final BustOperator busts;
  private int activeTaskCount;
  private boolean stopped;

  private record Control(
      Reason reason,
      BiPredicate<Request.Key, Long> scope,
      ShardCommand setter,
      ShardCommand lifter,
      LongToIntFunction bandComparison,
      long maxValue) {
    Control(
        Reason reason,
        BiPredicate<Request.Key, Long> scope,
        ShardCommand setter,
        ShardCommand lifter) {
      this(reason, scope, setter, lifter, _ -> 0, 0);
    }

    List<Integer> listInstrumentIds() {
      return switch (setter) {
        case SetHalted halt -> halt.instrumentIds();
        case SetBand band -> band.instrumentIds();
        default -> List.of();
      };
    }
  }

  SimulatedOperator(RunContext run, SimulatedCluster cluster) {
    this.run = run;
    this.cluster = cluster;
    choices = run.createChoices();
    var session = cluster.openOperatorSession();
    venue = new VenueControls(session, choices.drawDuration(400, 4000));
    auctions = new AuctionOperator(run, cluster, reservedInstrumentIds);
    busts = new BustOperator(run, cluster);
    changes = new ChangeOperator(run, cluster, reservedInstrumentIds);
  }

  void start() {
    ClusterConfig initial = cluster.getConfig();
    Duration listingDelay = choices.drawDuration(100, 5000);
    for (String symbol : ADDED_SYMBOLS) {
      activeTaskCount++;
      run.schedule(listingDelay, () -> addFirmAndInstrument(initial, symbol));
    }
    scheduleControl();
    auctions.scheduleEpisode();
    busts.start();
    changes.start();
  }

  /** Starts no further control. */
  void stop() {
    stopped = true;
    auctions.stop();
    busts.stop();
    changes.stop();
  }

  boolean isIdle() {
    return activeTaskCount == 0 && auctions.isIdle() && busts.isIdle() && changes.isIdle();
  }

  private void addFirmAndInstrument(ClusterConfig initial, String symbol) {
    UnaryOperator<Listing> extension =
        current -> {
          List<InstrumentConfig> added = new ArrayList<>(current.instruments());
          if (added.stream().noneMatch(instrument -> instrument.symbol().equals(symbol))) {
            int id = initial.instruments().size() + added.size();
            added.add(
                new InstrumentConfig(
                    id, symbol, SimulatedCluster.TICK_SIZE, id % initial.getShardCount()));
          }
          return new Listing(initial.firmCount() + added.size(), added);
        };
    run.repeatCommand(
        () -> venue.extendListing(extension).thenAccept(cluster::addListing),
        () -> activeTaskCount--);
  }

  private void scheduleControl() {
    run.schedule(
        choices.drawDuration(10, 2000),
        () -> {
          Control control = drawControl();
          if (!stopped
              && Collections.disjoint(reservedInstrumentIds, control.listInstrumentIds())) {
            reservedInstrumentIds.addAll(control.listInstrumentIds());
            setControl(control);
          } else if (!stopped) {
            scheduleControl();
          }
        });
  }

  private Control drawControl() {
    int instrumentId = choices.pickOne(cluster.getConfig().instruments()).id();
    int firm = choices.drawInt(1, cluster.getConfig().firmCount());
    return switch (choices.drawInt(0, 5)) {
      case 0 ->
          new Control(
              Reason.INSTRUMENT_HALTED,
              (key, _) -> key.instrumentId() == instrumentId,
              new SetHalted(List.of(instrumentId), true),
              new SetHalted(List.of(instrumentId), false));
      case 1 -> createFirmControl(Reason.FIRM_BLOCKED, firm, FirmControl.BLOCKED, _ -> true);
      case 2 ->
          createFirmControl(
              Reason.FIRM_QUANTITY_LIMIT,
              firm,
              FirmControl.MAX_ORDER_QUANTITY,
              quantity -> quantity > 1);
      case 3 -> drawValueLimit(firm);
      case 4 -> createBand(instrumentId);
      // A refusal is not final, so this forbids no particular request.
      default ->
          createFirmControl(Reason.RATE_LIMITED, firm, FirmControl.MAX_ORDER_RATE, _ -> false);
    };
  }

  /** The band is one tick wide on each side. */
  private static Control createBand(int instrumentId) {
    long reference = RequestGenerator.MID_PRICE_TICKS * SimulatedCluster.TICK_SIZE;
    int basisPoints = (int) (10_000 / RequestGenerator.MID_PRICE_TICKS);
    return new Control(
        Reason.PRICE_BAND,
        (key, _) -> key.instrumentId() == instrumentId,
        new SetBand(List.of(instrumentId), new PriceBand(reference, basisPoints, false)),
        new SetBand(List.of(instrumentId), null),
        price ->
            Math.abs(price - reference) <= SimulatedCluster.TICK_SIZE
                ? 0
                : Long.signum(price - reference),
        0);
  }

  /** The limit forbids every order, or those above some quantity at the middle price. */
  private Control drawValueLimit(int firm) {
    long midPrice = RequestGenerator.MID_PRICE_TICKS * SimulatedCluster.TICK_SIZE;
    long maxValue = choices.drawPercent(30) ? 1 : midPrice * choices.drawInt(1, 20);
    return new Control(
        Reason.FIRM_VALUE_LIMIT,
        // No price exceeds 1.5 times the middle one.
        (key, quantity) -> key.firm() == firm && 3 * midPrice * quantity > 2 * maxValue,
        new SetFirmControl(FirmSet.of(firm), FirmControl.MAX_ORDER_VALUE, maxValue),
        new SetFirmControl(FirmSet.of(firm), FirmControl.MAX_ORDER_VALUE, 0),
        _ -> 0,
        maxValue);
  }

  private static Control createFirmControl(
      Reason reason, int firm, FirmControl control, LongPredicate forbidsQuantity) {
    return new Control(
        reason,
        (key, quantity) -> key.firm() == firm && forbidsQuantity.test(quantity),
        new SetFirmControl(FirmSet.of(firm), control, 1),
        new SetFirmControl(FirmSet.of(firm), control, 0));
  }

  private void setControl(Control control) {
    activeTaskCount++;
    long startTimeNs = run.getTimeNs();
    run.traceEvent("operator sends " + control.setter());
    run.repeatCommand(
        () -> submitCommand(control.setter()),
        () -> {
          var setting = new Period(startTimeNs, run.getTimeNs());
          if (control.reason() == Reason.FIRM_BLOCKED) {
            run.history()
                .startBulkCancel(
                    control.setter() + " at " + startTimeNs,
                    CancelCause.FIRM_BLOCKED,
                    order -> control.scope().test(order.getKey(), order.quantity()),
                    startTimeNs)
                .addCompletion(run.getTimeNs(), 0);
          }
          run.schedule(choices.drawDuration(5, 1000), () -> liftControl(control, setting));
        });
  }

  private void liftControl(Control control, Period setting) {
    var certain = new Period(setting.endTimeNs(), run.getTimeNs());
    run.traceEvent("operator sends " + control.lifter());
    run.repeatCommand(
        () -> submitCommand(control.lifter()),
        () -> {
          var possible = new Period(setting.startTimeNs(), run.getTimeNs());
          run.history()
              .addRestriction(
                  new Restriction(
                      control.reason(),
                      control.scope(),
                      control.bandComparison(),
                      control.maxValue(),
                      possible,
                      certain));
          control.listInstrumentIds().forEach(reservedInstrumentIds::remove);
          activeTaskCount--;
          scheduleControl();
        });
  }

  private CompletableFuture<?> submitCommand(ShardCommand command) {
    return venue
        .submitCommand(command)
        .thenApply(answers -> answers.requireAll(VenueControls.REPEAT_ADVICE));
  }
}
