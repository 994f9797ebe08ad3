package com.rivanne.verification.check;

import com.rivanne.client.OrderState;
import com.rivanne.client.Report;
import com.rivanne.verification.event.Event;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks the times of the reference stream's reports, and those of the orders in query answers. */
record TimeCheck(RecordIndex index, Findings findings) {
  void checkTimes() {
    ReceivedStream reference = index.getReferenceStream();
    Map<Long, Report> acceptanceByOrderId = new HashMap<>();
    for (String symbol : reference.getSymbols()) {
      List<Report> reports = reference.getReports(symbol);
      checkReports(reports);
      reports.forEach(report -> acceptanceByOrderId.putIfAbsent(report.orderId(), report));
    }
    for (Event.Queried queried : index.findEvents(Event.Queried.class)) {
      for (OrderState match :
          Objects.requireNonNullElse(queried.matches(), List.<OrderState>of())) {
        Report acceptance = acceptanceByOrderId.get(match.orderId());
        if (acceptance != null) {
          findings.checkThat(
              Promise.TIMES,
              Objects.equals(match.time(), acceptance.time()),
              () -> queried + " has an order that was accepted at " + acceptance.time());
        }
      }
    }
  }

  private void checkReports(List<Report> reports) {
    Instant latestTime = Instant.EPOCH;
    for (Report report : reports) {
      Instant minTime = latestTime;
      Instant time = Objects.requireNonNullElse(report.time(), Instant.MIN);
      if (findings.checkThat(
          Promise.TIMES,
          !time.isBefore(minTime),
          () -> report + " must have a time of at least " + minTime)) {
        latestTime = time;
      }
    }
  }
}
