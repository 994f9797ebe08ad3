package com.rivanne.simulation.check;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.protocol.OrderIds;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Net;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Subscription;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks a run's history against the promises. Shares no logic with the code that it checks. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /**
   * Throws an {@link AssertionError} for the first violation.
   *
   * @param instruments with their first tick sizes
   * @param reference all topics of all firms, read from the beginning after the last fault
   * @param lastEpoch an epoch that every reader has received in full, and that no result postdates
   */
  public static void checkHistory(
      History history, List<InstrumentConfig> instruments, Subscription reference, long lastEpoch) {
    List<Report> reports =
        reference.reports().stream().filter(report -> report.epoch() <= lastEpoch).toList();
    ReportIndex index = new ReportIndex(reports);
    new RequestChecker(history, index).checkRequests();
    checkTimes(reports);
    new BookChecker().checkReports(reports);
    ReportTimes times = new ReportTimes(history, reports);
    new ControlChecker(history, reports, index, times).checkControls();
    AuctionChecker.checkAuctions(history, instruments, reports, reference.busts(), times);
    BustChecker.checkBusts(history.getBusts(), reports, reference.busts());
    List<Net> transfers =
        ChangeChecker.computeTransfers(history.getAppliedChanges(), reference.nets());
    SettlementChecker.checkNets(reports, reference.busts(), transfers, reference.nets(), lastEpoch);
    new LookupChecker(history, index).checkLookups();
    for (Subscription subscription : history.getSubscriptions()) {
      SubscriptionChecker.checkSubscription(subscription, reference, lastEpoch);
    }
  }

  private static void checkTimes(List<Report> reports) {
    Map<Integer, Long> timeUsByShard = new HashMap<>();
    for (Report report : reports) {
      Long previousUs = timeUsByShard.put(OrderIds.getShard(report.orderId()), report.timeUs());
      Violations.checkRule(
          report.timeUs() >= (previousUs == null ? 1 : previousUs),
          "each report has a time, which never falls within a shard",
          report);
    }
  }
}
