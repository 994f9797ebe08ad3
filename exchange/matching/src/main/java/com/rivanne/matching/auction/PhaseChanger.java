package com.rivanne.matching.auction;

import com.rivanne.cluster.control.AuctionCommand.RunScheduleStep;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.TradingPhase;

/**
 * What each step of the schedule and each command does to a market in each phase. The table is in
 * docs/operators/schedule.md. Owned by the shard's event loop.
 */
record PhaseChanger(AuctionClock clock, Uncrosser uncrosser, AuctionEffects effects) {
  void applyStep(Market market, RunScheduleStep step) {
    market.setNextPhase(NextPhase.DEFAULT);
    switch (step.action()) {
      case START_OPENING_AUCTION -> restartAuction(market, AuctionType.OPENING);
      case START_TRADING -> startTrading(market, step.randomEpochs());
      case START_CLOSING_AUCTION -> startClosingAuction(market);
      case CLOSE -> closeSession(market, step.randomEpochs());
      case SUSPEND -> {
        market.setEnd(Market.NO_END, /* mayExtend= */ false);
        setClosed(market, true);
      }
    }
  }

  /**
   * A repeat changes nothing, also once the session's close has ended the auction. A command that
   * lifts the halt of an auction is no repeat.
   */
  void applyStartCommand(Market market, AuctionType type) {
    boolean isRepeat =
        market.getAuctionType() == null
            ? type == AuctionType.CLOSING && market.getNextPhase() == NextPhase.CLOSED
            : type == market.getAuctionType() && !market.isSuspended() && !market.isHalted();
    if (!isRepeat) {
      market.setNextPhase(NextPhase.DEFAULT);
      restartAuction(market, type);
    }
  }

  /** Leaves a running auction as it is, except that opening resumes a suspended one. */
  void applyClosedCommand(Market market, boolean closed) {
    if (!closed && (market.getAuctionType() == null || market.isSuspended())) {
      market.setNextPhase(NextPhase.DEFAULT);
      setClosed(market, false);
      if (market.getAuctionType() == AuctionType.VOLATILITY) {
        scheduleEnd(market, 0);
      }
    } else if (market.getAuctionType() == null) {
      setClosed(market, true);
    }
  }

  /**
   * Call in each epoch of a halt. An auction that is halted after the close takes no more orders.
   */
  void onHaltedEpoch(Market market) {
    if (market.getNextPhase() == NextPhase.CLOSED) {
      setClosed(market, true);
    }
  }

  /** Call after an uncross, or its extension. */
  void enterNextPhase(Market market) {
    if (market.getAuctionType() == null && market.getNextPhase() == NextPhase.CLOSING_AUCTION) {
      market.setNextPhase(NextPhase.DEFAULT);
      restartAuction(market, AuctionType.CLOSING);
    }
  }

  /** Gives the running auction an end, unless it has one. */
  void scheduleEnd(Market market, int randomEpochs) {
    if (market.getEndTime() == Market.NO_END) {
      VolatilityRanges ranges = market.getRanges();
      int instrumentId = market.getInstrumentId();
      market.setEnd(
          market.getAuctionType() == AuctionType.VOLATILITY && ranges != null
              ? clock.drawEndTime(instrumentId, ranges.durationEpochs(), ranges.randomEpochs())
              : clock.drawEndTime(instrumentId, 0, randomEpochs),
          /* mayExtend= */ true);
    }
  }

  /** Leaves the market in an auction of {@code type} that takes orders, and has no end. */
  void restartAuction(Market market, AuctionType type) {
    changeAuction(market, type);
    market.setEnd(Market.NO_END, /* mayExtend= */ false);
    setClosed(market, false);
  }

  void changeAuction(Market market, AuctionType type) {
    AuctionType previousType = market.getAuctionType();
    if (previousType != type) {
      market.startAuction(type);
      effects.publishState(market.getInstrumentId());
      if (previousType != null) {
        uncrosser.addTakeover(market);
      }
    }
  }

  void setClosed(Market market, boolean closed) {
    if (market.isClosed() != closed) {
      market.setClosed(closed);
      effects.publishState(market.getInstrumentId());
    }
  }

  private void startTrading(Market market, int randomEpochs) {
    // A closing auction whose close has been delayed sets neither of the day's prices.
    if (market.getAuctionType() == AuctionType.CLOSING) {
      changeAuction(market, AuctionType.REOPENING);
    }
    setClosed(market, false);
    if (market.getAuctionType() != null) {
      scheduleEnd(market, randomEpochs);
    }
  }

  private void startClosingAuction(Market market) {
    // A takeover would cancel the at_open orders of a shard that has missed the open.
    if (market.getAuctionType() == AuctionType.OPENING
        && market.getPhase() != TradingPhase.HALTED) {
      setClosed(market, false);
      // A random delay or an extension would shorten the closing auction.
      market.setEnd(clock.getTime() + 1, /* mayExtend= */ false);
      market.setNextPhase(NextPhase.CLOSING_AUCTION);
    } else {
      restartAuction(market, AuctionType.CLOSING);
    }
  }

  private void closeSession(Market market, int randomEpochs) {
    AuctionType type = market.getAuctionType();
    if (type != null && !market.isSuspended()) {
      scheduleEnd(market, randomEpochs);
      market.setNextPhase(NextPhase.CLOSED);
    }
    boolean takesOrdersUntilEnd =
        market.getPhase() == TradingPhase.AUCTION
            && (type == AuctionType.CLOSING || type == AuctionType.VOLATILITY);
    setClosed(market, !takesOrdersUntilEnd);
  }
}
