package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.operator.read.EpochRange;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportKind;
import com.rivanne.simulation.history.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;

/** Checks when a venue with a schedule has traded. Times are in seconds after the run's start. */
public final class ScheduleChecker {
  private final List<Report> reports;
  private final List<Report> fills;
  private final ToLongFunction<Report> getSeconds;

  /** {@code reports} start when the schedule is in effect. */
  public ScheduleChecker(List<Report> reports, ToLongFunction<Report> getSeconds) {
    this.reports = reports;
    this.getSeconds = getSeconds;
    fills = reports.stream().filter(report -> report.kind() == ReportKind.FILL).toList();
  }

  public void checkFirstFill(long minSeconds) {
    for (Report fill : fills) {
      checkRule(getSeconds.applyAsLong(fill) >= minSeconds, "nothing trades before the open", fill);
    }
  }

  public void checkClosure(EpochRange closure) {
    for (Report fill : fills) {
      checkRule(
          fill.epoch() < closure.firstEpoch() || fill.epoch() > closure.lastEpoch(),
          "nothing trades before the reopening",
          fill,
          closure);
    }
  }

  public void checkContinuousFills(long afterEpoch, LongPredicate isTradingTime) {
    for (Report fill : fills) {
      checkRule(
          !fill.aggressor()
              || fill.epoch() <= afterEpoch
              || isTradingTime.test(getSeconds.applyAsLong(fill)),
          "nothing trades continuously outside a session",
          fill,
          getSeconds.applyAsLong(fill));
    }
  }

  /**
   * An auction starts after its instrument's last continuous fill. If it ends in the hours of
   * continuous trading, it is a volatility auction or has taken a night.
   */
  public void checkAuctionDurations(int minEpochs, LongPredicate isTradingTime) {
    Map<Integer, Report> lastContinuousFills = new HashMap<>();
    for (Report fill : fills) {
      Report previous = lastContinuousFills.get(fill.instrumentId());
      if (!fill.auctionFill()) {
        lastContinuousFills.put(fill.instrumentId(), fill);
      } else if (previous != null && isTradingTime.test(getSeconds.applyAsLong(fill))) {
        checkRule(
            fill.epoch() - previous.epoch() >= minEpochs,
            "a volatility auction lasts at least " + minEpochs + " epochs",
            previous,
            fill);
      }
    }
  }

  /**
   * Only an auction holds a market order, and each uncross cancels those that it has not filled.
   */
  public void checkClosingOrders(long afterEpoch) {
    for (Report report : reports) {
      checkRule(
          report.cancelCause() != CancelCause.DAY_CLOSED
              || report.epoch() <= afterEpoch
              || report.price() != Prices.NONE,
          "no day closes over an unfinished closing auction",
          report);
    }
  }
}
