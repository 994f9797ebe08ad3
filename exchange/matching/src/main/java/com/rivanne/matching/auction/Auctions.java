package com.rivanne.matching.auction;

import com.rivanne.cluster.control.AuctionCommand;
import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionCommand.RunScheduleStep;
import com.rivanne.cluster.control.AuctionCommand.SetClosed;
import com.rivanne.cluster.control.AuctionCommand.SetRanges;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.AuctionId;
import com.rivanne.cluster.control.AuctionOverview;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.schedule.ScheduleProgress;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.settlement.ShardEpochs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a shard's markets from phase to phase: on a command, when a trade would leave a volatility
 * range, at the end of an epoch and at a day close. Owned by the shard's event loop; changed only
 * by log entries of cluster version 5 or later.
 */
public final class Auctions {
  private final List<Market> markets;
  private final IntFunction<@Nullable Market> findMarket;
  private final ShardHistory history;
  private final AuctionEffects effects;
  private final AuctionClock clock;
  private final Uncrosser uncrosser;
  private final ClosingPriceLog closingPrices = new ClosingPriceLog();
  private final PhaseChanger phases;
  private @Nullable RunScheduleStep latestStep;
  private VenueState venue = VenueState.INITIAL;
  // Null unless the entry that starts cluster version 6 is suspended.
  private @Nullable LegacyPriceRebuilder priceRebuilder;
  // Null before cluster version 6.
  private @Nullable Supplier<DaySchedule> daySchedule;

  /**
   * @param markets a live view, in an order that is the same on every replica
   * @param findMarket returns null for the instrument ID of another shard
   */
  public Auctions(
      List<Market> markets,
      IntFunction<@Nullable Market> findMarket,
      OrderStore orders,
      ShardHistory history,
      ShardEpochs epochs,
      AuctionEffects effects) {
    this.markets = markets;
    this.findMarket = findMarket;
    this.history = history;
    this.effects = effects;
    clock = new AuctionClock(epochs, history);
    uncrosser = new Uncrosser(orders, history, clock, effects);
    phases = new PhaseChanger(clock, uncrosser, effects);
  }

  /** {@code scheduleSource} returns the shard's latest schedule of trading days. */
  public void enableVersion6(Supplier<DaySchedule> scheduleSource) {
    daySchedule = scheduleSource;
    uncrosser.enableVersion6();
  }

  /**
   * Runs a {@link LegacyPriceRebuilder}, unless {@code upgradeDay} is 0 or archived. Returns false
   * if the entry must be suspended, and the call repeated.
   */
  public boolean rebuildLegacyPrices(int upgradeDay, List<ChangeRecord> changes) {
    if (upgradeDay <= history.getDays().getArchivedDay()) {
      return true;
    }
    if (priceRebuilder == null) {
      priceRebuilder = new LegacyPriceRebuilder(markets, history, closingPrices, upgradeDay);
    }
    if (!priceRebuilder.rebuildPrices(changes)) {
      return false;
    }
    priceRebuilder = null;
    return true;
  }

  /** Returns what the shard has applied of the ledger's announcements. */
  public VenueState getVenueState() {
    return venue;
  }

  /** Returns whether the current entry is suspended with a book partly uncrossed. */
  public boolean isUncrossing() {
    return uncrosser.hasTasks();
  }

  /** Returns the number of the schedule's latest step, or 0. */
  public long getScheduleStep() {
    return latestStep == null ? 0 : latestStep.step();
  }

  /** Returns whether a scheduled day close must wait for an auction. */
  public boolean hasUnfinishedStep() {
    return isUncrossing() || markets.stream().anyMatch(Market::delaysDayClose);
  }

  /** As {@link #hasUnfinishedStep}, for an auction that has no end, or has passed it. */
  public boolean hasOverdueStep() {
    return markets.stream()
        .filter(Market::delaysDayClose)
        .mapToLong(Market::getEndTime)
        .anyMatch(endTime -> endTime == Market.NO_END || endTime <= clock.getTime());
  }

  /** Returns {@link VenueState#refusesOrders} for the current entry. */
  public boolean refusesOrders() {
    return venue.refusesOrders(history.getEntryTimeUs());
  }

  public ClosingPriceLog getClosingPrices() {
    return closingPrices;
  }

  public AuctionOverview describeMarkets() {
    return new AuctionOverview(
        getScheduleStep(), markets.stream().map(Market::describeStatus).toList());
  }

  /** Returns false if the entry must be suspended, and the call repeated. */
  public boolean applyCommand(AuctionCommand command) {
    if (!uncrosser.hasTasks()) {
      // Every auction follows a command, at least the one that set its ranges.
      history.getRecorder().finishLegacyBlock();
      prepareCommand();
      switch (command) {
        case StartAuctions start ->
            visitMarkets(start.instrumentIds(), market -> startAuction(market, start));
        case EndAuctions end -> end.auctions().stream().distinct().forEach(this::endAuction);
        case SetRanges ranges ->
            visitMarkets(ranges.instrumentIds(), market -> setRanges(market, ranges));
        case SetClosed(var instrumentIds, boolean closed) ->
            visitMarkets(instrumentIds, market -> phases.applyClosedCommand(market, closed));
        case RunScheduleStep step -> runStep(step);
      }
    }
    return uncrosser.runTasks();
  }

  /** Takes the step of {@code next}, unless it has. Returns false as {@link #applyCommand} does. */
  public boolean applyVenueState(VenueState next) {
    ScheduleProgress progress = next.progress();
    if (progress != null && !hasTakenStep(progress) && !applyCommand(progress.step())) {
      return false;
    }
    venue = next;
    advanceClock();
    return true;
  }

  /**
   * Counts an epoch that an entry other than a seal has sealed. Call before anything that depends
   * on the time, and before a seal that ends a full window. Does nothing before cluster version 6.
   */
  public void advanceClock() {
    if (daySchedule != null) {
      boolean isVenueOpen = venue.stage() == VenueState.Stage.OPEN && !refusesOrders();
      long epochCount = clock.advanceTime(daySchedule.get().closeEpoch(), isVenueOpen);
      if (epochCount > 0) {
        extendHaltedAuctions(epochCount);
      }
    }
  }

  /** Call before a command that can start or lift a halt, or end an auction. */
  public void prepareCommand() {
    if (hasVersion6Rules()) {
      advanceClock();
      extendHaltedAuctions(0);
    }
  }

  /**
   * Call after each seal. Returns false if the entry must be suspended, and the call repeated.
   *
   * @param schedule the shard's latest schedule of trading days
   */
  public boolean endDueAuctions(DaySchedule schedule, OrderRefusal refusal) {
    if (!uncrosser.hasTasks()) {
      closingPrices.removeDaysThrough(schedule.archivedDay());
      if (hasVersion6Rules()) {
        advanceClock();
      } else {
        extendHaltedAuctions(clock.addEpochs(schedule.closeEpoch(), Long.MAX_VALUE));
      }
      switch (refusal) {
        case NONE -> {}
        case HEAP_FULL -> clock.postponeUncrossesForHeap();
        case DISK_FULL, NO_GATEWAY -> clock.postponeUncrosses();
      }
      markets.forEach(this::uncrossIfDue);
    }
    return uncrosser.runTasks();
  }

  /** Call for each batch whose orders the shard refuses for lack of space. */
  public void postponeUncrosses() {
    if (hasVersion6Rules()) {
      // The next seal tells whether the cause is a disk.
      clock.postponeUncrossesForHeap();
    } else {
      clock.postponeUncrosses();
    }
  }

  /** Starts a volatility auction of a market that is trading and has ranges. */
  public void interruptTrading(Market market) {
    advanceClock();
    phases.changeAuction(market, AuctionType.VOLATILITY);
    phases.scheduleEnd(market, 0);
  }

  /** Gives a newly listed market the phase of the schedule's latest step. */
  public void openMarket(Market market) {
    if (latestStep != null) {
      applyStep(market, latestStep);
    }
  }

  /** Call once the orders of {@code day} have expired. */
  public void closeDay(int day) {
    List<InstrumentClose> closes = new ArrayList<>();
    for (Market market : markets) {
      if (market.closesAfterAuction()) {
        market.finishAuction();
        effects.publishState(market.getInstrumentId());
      }
      ClosingPrice close = market.getPrices().closeDay();
      if (close != null) {
        closes.add(new InstrumentClose(market.getInstrumentId(), close));
      }
    }
    closingPrices.addDay(day, closes);
  }

  /** Returns an encoder of the current state, without the closing prices, for any thread. */
  public Consumer<ByteWriter> captureState() {
    ByteWriter state = new ByteWriter();
    clock.writeTo(state);
    state.writeBoolean(latestStep != null);
    if (latestStep != null) {
      latestStep.writeTo(state);
    }
    markets.forEach(market -> market.writeTo(state));
    return writer -> writer.writeBytes(state);
  }

  public void restoreState(ByteReader reader) {
    clock.restoreState(reader);
    latestStep = reader.readBoolean() ? (RunScheduleStep) ShardCommand.readFrom(reader) : null;
    markets.forEach(market -> market.restoreState(reader));
  }

  /** As {@link #captureState}, for the state that cluster version 6 has added. */
  public Consumer<ByteWriter> captureVenueState() {
    ByteWriter state = new ByteWriter();
    venue.writeTo(state);
    clock.writeDelays(state);
    markets.forEach(market -> state.writeByte(market.getNextPhase().ordinal()));
    return writer -> writer.writeBytes(state);
  }

  public void restoreVenueState(ByteReader reader) {
    venue = VenueState.readFrom(reader);
    clock.restoreDelays(reader);
    markets.forEach(market -> market.setNextPhase(reader.readEnum(NextPhase.values())));
  }

  private boolean hasVersion6Rules() {
    return daySchedule != null;
  }

  private boolean hasTakenStep(ScheduleProgress progress) {
    // A step of cluster version 5 has no session date. An entry that is suspended has set
    // latestStep.
    return venue.progress() == null
        ? latestStep != null && latestStep.action() == progress.step().action() && !isUncrossing()
        : progress.isSameStep(venue.progress());
  }

  private void extendHaltedAuctions(long epochCount) {
    for (Market market : markets) {
      if (market.getEndTime() != Market.NO_END && market.getPhase() == TradingPhase.HALTED) {
        long minEndTime = clock.getTime() + 1 + AuctionClock.RECOVERY_EPOCHS;
        market.setEnd(
            Math.max(market.getEndTime() + epochCount, minEndTime), market.isExtensible());
        phases.onHaltedEpoch(market);
      }
    }
  }

  private void visitMarkets(List<Integer> instrumentIds, Consumer<Market> visitor) {
    instrumentIds.stream()
        .map(findMarket::apply)
        .filter(market -> market != null && !market.isDelisted())
        .forEach(visitor);
  }

  private void startAuction(Market market, StartAuctions command) {
    market.getPrices().setReferences(command.referencePrice());
    if (hasVersion6Rules()) {
      phases.applyStartCommand(market, command.type());
    } else {
      phases.restartAuction(market, command.type());
    }
  }

  private void setRanges(Market market, SetRanges command) {
    market.getPrices().setReferences(command.referencePrice());
    market.getPrices().setRanges(command.ranges());
  }

  private void endAuction(AuctionId auction) {
    Market market = findMarket.apply(auction.instrumentId());
    if (market != null
        && market.getAuctionType() != null
        && market.getAuctionCount() == auction.number()) {
      // A repeat must not restart the wait for a full heap.
      long endTime = hasVersion6Rules() ? market.getEndTime() : Market.NO_END;
      market.setEnd(Math.min(endTime, clock.getTime()), /* mayExtend= */ false);
      uncrossIfDue(market);
    }
  }

  private void uncrossIfDue(Market market) {
    if (clock.allowsUncross(market) && market.getPhase() != TradingPhase.HALTED) {
      uncrosser.addUncross(market, () -> phases.enterNextPhase(market));
    }
  }

  private void runStep(RunScheduleStep step) {
    if (latestStep == null || step.step() > latestStep.step()) {
      latestStep = step;
      markets.stream()
          .filter(market -> !market.isDelisted())
          .forEach(market -> applyStep(market, step));
    }
  }

  private void applyStep(Market market, RunScheduleStep step) {
    if (hasVersion6Rules()) {
      phases.applyStep(market, step);
    } else {
      LegacyPhaseChanger.applyStep(phases, market, step);
    }
  }
}
