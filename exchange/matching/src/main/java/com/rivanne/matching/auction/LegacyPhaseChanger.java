package com.rivanne.matching.auction;

import com.rivanne.cluster.control.AuctionCommand.RunScheduleStep;
import com.rivanne.protocol.AuctionType;

/** The steps of the schedule under cluster version 5, which this build only replays. */
final class LegacyPhaseChanger {
  private LegacyPhaseChanger() {}

  static void applyStep(PhaseChanger phases, Market market, RunScheduleStep step) {
    AuctionType type = market.getAuctionType();
    switch (step.action()) {
      case START_OPENING_AUCTION -> phases.restartAuction(market, AuctionType.OPENING);
      case START_TRADING -> {
        if (type == AuctionType.OPENING || type == AuctionType.CLOSING) {
          phases.changeAuction(market, AuctionType.OPENING);
          phases.scheduleEnd(market, step.randomEpochs());
        }
        phases.applyClosedCommand(market, false);
      }
      case START_CLOSING_AUCTION -> phases.restartAuction(market, AuctionType.CLOSING);
      case CLOSE, SUSPEND -> {
        if (type != null) {
          phases.changeAuction(market, AuctionType.CLOSING);
          phases.scheduleEnd(market, step.randomEpochs());
        }
        phases.applyClosedCommand(market, true);
      }
    }
  }
}
