package com.rivanne.matching.auction;

import com.rivanne.cluster.control.AuctionCommand;
import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionCommand.RunScheduleStep;
import com.rivanne.cluster.control.AuctionCommand.SetClosed;
import com.rivanne.cluster.control.AuctionCommand.SetRanges;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.AuctionId;
import com.rivanne.cluster.control.AuctionOverview;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.cluster.day.DaySchedule;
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
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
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
  private @Nullable RunScheduleStep latestStep;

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
  }

  /** Returns whether the current entry is suspended with a book partly uncrossed. */
  public boolean isUncrossing() {
    return uncrosser.hasTasks();
  }

  /** Returns the number of the schedule's latest step, or 0. */
  public long getScheduleStep() {
    return latestStep == null ? 0 : latestStep.step();
  }

  /** Returns whether an opening or closing auction that is not halted still waits for its end. */
  public boolean hasUnfinishedStep() {
    return isUncrossing() || markets.stream().anyMatch(Market::awaitsScheduledEnd);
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
      switch (command) {
        case StartAuctions start ->
            visitMarkets(start.instrumentIds(), market -> startAuction(market, start));
        case EndAuctions end -> end.auctions().stream().distinct().forEach(this::endAuction);
        case SetRanges ranges ->
            visitMarkets(ranges.instrumentIds(), market -> setRanges(market, ranges));
        case SetClosed(var instrumentIds, boolean closed) ->
            visitMarkets(instrumentIds, market -> setClosed(market, closed));
        case RunScheduleStep step -> runStep(step);
      }
    }
    return uncrosser.runTasks();
  }

  /**
   * Call after each seal. Returns false if the entry must be suspended, and the call repeated.
   *
   * @param schedule the shard's latest schedule of trading days
   */
  public boolean endDueAuctions(DaySchedule schedule) {
    if (!uncrosser.hasTasks()) {
      closingPrices.removeDaysThrough(schedule.archivedDay());
      long epochCount = clock.advanceTime(schedule.closeEpoch());
      for (Market market : markets) {
        if (market.getEndTime() != Market.NO_END && market.getPhase() == TradingPhase.HALTED) {
          long minEndTime = clock.getTime() + 1 + AuctionClock.RECOVERY_EPOCHS;
          market.setEnd(
              Math.max(market.getEndTime() + epochCount, minEndTime), market.isExtensible());
        }
        uncrossIfDue(market);
      }
    }
    return uncrosser.runTasks();
  }

  /** Call for each batch whose orders the shard refuses for lack of space. */
  public void postponeUncrosses() {
    clock.postponeUncrosses();
  }

  /** Starts a volatility auction of a market that is trading and has ranges. */
  public void interruptTrading(Market market) {
    VolatilityRanges ranges = Objects.requireNonNull(market.getRanges());
    changeAuction(market, AuctionType.VOLATILITY);
    market.setEnd(
        clock.drawEndTime(market.getInstrumentId(), ranges.durationEpochs(), ranges.randomEpochs()),
        /* mayExtend= */ true);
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
      if (market.getAuctionType() == AuctionType.CLOSING) {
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

  private void visitMarkets(List<Integer> instrumentIds, Consumer<Market> visitor) {
    instrumentIds.stream()
        .map(findMarket::apply)
        .filter(market -> market != null && !market.isDelisted())
        .forEach(visitor);
  }

  private void startAuction(Market market, StartAuctions command) {
    market.getPrices().setReferences(command.referencePrice());
    restartAuction(market, command.type());
  }

  private void setRanges(Market market, SetRanges command) {
    market.getPrices().setReferences(command.referencePrice());
    market.getPrices().setRanges(command.ranges());
  }

  private void setClosed(Market market, boolean closed) {
    if (market.getAuctionType() == null && market.isClosed() != closed) {
      market.setClosed(closed);
      effects.publishState(market.getInstrumentId());
    }
  }

  private void endAuction(AuctionId auction) {
    Market market = findMarket.apply(auction.instrumentId());
    if (market != null
        && market.getAuctionType() != null
        && market.getAuctionCount() == auction.number()) {
      market.setEnd(clock.getTime(), /* mayExtend= */ false);
      uncrossIfDue(market);
    }
  }

  private void uncrossIfDue(Market market) {
    if (market.getEndTime() <= clock.getTime()
        && market.getPhase() == TradingPhase.AUCTION
        && clock.allowsUncross()) {
      uncrosser.addUncross(market);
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
    AuctionType type = market.getAuctionType();
    switch (step.action()) {
      case START_OPENING_AUCTION -> restartAuction(market, AuctionType.OPENING);
      case START_TRADING -> {
        if (type == AuctionType.OPENING || type == AuctionType.CLOSING) {
          scheduleEnd(market, AuctionType.OPENING, step.randomEpochs());
        }
        setClosed(market, false);
      }
      case START_CLOSING_AUCTION -> restartAuction(market, AuctionType.CLOSING);
      case CLOSE -> {
        if (type != null) {
          scheduleEnd(market, AuctionType.CLOSING, step.randomEpochs());
        }
        setClosed(market, true);
      }
    }
  }

  private void scheduleEnd(Market market, AuctionType type, int randomEpochs) {
    changeAuction(market, type);
    if (market.getEndTime() == Market.NO_END) {
      market.setEnd(
          clock.drawEndTime(market.getInstrumentId(), 0, randomEpochs), /* mayExtend= */ true);
    }
  }

  /** Leaves the market in an auction of {@code type} that has no end. */
  private void restartAuction(Market market, AuctionType type) {
    changeAuction(market, type);
    market.setEnd(Market.NO_END, /* mayExtend= */ false);
  }

  private void changeAuction(Market market, AuctionType type) {
    AuctionType previousType = market.getAuctionType();
    if (previousType != type) {
      market.startAuction(type);
      effects.publishState(market.getInstrumentId());
      if (previousType != null) {
        uncrosser.addTakeover(market);
      }
    }
  }
}
