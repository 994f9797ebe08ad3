package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.protocol.ReportKind;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The final reports of a run, by request and by order. */
final class ReportIndex {
  private final Map<Request.Key, Report> confirmationByKey = new LinkedHashMap<>();
  private final Map<Long, List<Report>> reportsByOrderId = new HashMap<>();

  ReportIndex(List<Report> reports) {
    for (Report report : reports) {
      reportsByOrderId.computeIfAbsent(report.orderId(), _ -> new ArrayList<>()).add(report);
      if (report.kind() == ReportKind.ACCEPTED || report.kind() == ReportKind.REPLACED) {
        checkRule(
            confirmationByKey.put(report.getKey(), report) == null,
            "P1: a request applies once",
            report);
      }
    }
  }

  /** Returns the report of each accepted new order and replace, in each shard's order. */
  Map<Request.Key, Report> getConfirmations() {
    return confirmationByKey;
  }

  List<Report> getReports(long orderId) {
    return reportsByOrderId.getOrDefault(orderId, List.of());
  }
}
