package com.rivanne.simulation.check;

import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Restriction.Period;
import com.rivanne.simulation.history.Submission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Bounds on when each report happened, from the requests before and after it in its shard. */
final class ReportTimes {
  private final Map<Report, Long> earliestTimesNs = new HashMap<>();
  private final Map<Report, Long> latestTimesNs = new HashMap<>();

  ReportTimes(History history, List<Report> reports) {
    Map<Integer, Long> boundsByShard = new HashMap<>();
    for (Report report : reports) {
      long startTimeNs = history.getFirstStartTimeNs(report.getKey());
      earliestTimesNs.put(
          report, boundsByShard.merge(OrderIds.getShard(report.orderId()), startTimeNs, Math::max));
    }
    boundsByShard.clear();
    for (Report report : reports.reversed()) {
      latestTimesNs.put(
          report,
          boundsByShard.merge(
              OrderIds.getShard(report.orderId()), findResultTimeNs(history, report), Math::min));
    }
  }

  long getEarliestTimeNs(Report report) {
    return Objects.requireNonNull(earliestTimesNs.get(report));
  }

  long getLatestTimeNs(Report report) {
    return Objects.requireNonNull(latestTimesNs.get(report));
  }

  Period getPeriod(Report report) {
    return new Period(getEarliestTimeNs(report), getLatestTimeNs(report));
  }

  /** Returns when a client first had the result that {@code report} confirms, if there is one. */
  private static long findResultTimeNs(History history, Report report) {
    boolean confirms = report.kind() == ReportKind.ACCEPTED || report.kind() == ReportKind.REPLACED;
    return history.getSubmissions(report.getKey()).stream()
        .filter(submission -> confirms && submission.reason() == Reason.NONE)
        .mapToLong(Submission::endTimeNs)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
