package com.rivanne.verification.check;

import com.rivanne.client.OrderState;
import com.rivanne.client.Report;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Instrument;
import com.rivanne.verification.event.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * Checks that a trading day ends at the same epoch for every instrument, and the days of matches.
 */
final class DayCheck {
  private final RecordIndex index;
  private final Findings findings;
  private final NavigableSet<Long> closeEpochs = new TreeSet<>();

  DayCheck(RecordIndex index, Findings findings) {
    this.index = index;
    this.findings = findings;
    index.findEvents(Event.DayClosed.class).forEach(close -> closeEpochs.add(close.closeEpoch()));
  }

  void checkCloses() {
    // An unfinished record may lack its last close.
    if (closeEpochs.isEmpty() || !index.isFinished()) {
      return;
    }
    Map<Long, Long> firstEpochsByOrderId = new HashMap<>();
    for (Instrument instrument : index.getInstruments()) {
      for (Report report : index.getReferenceStream().getReports(instrument.symbol())) {
        checkReport(
            report, firstEpochsByOrderId.computeIfAbsent(report.orderId(), _ -> report.epoch()));
      }
    }
    for (Event.Queried queried : index.findEvents(Event.Queried.class)) {
      for (OrderState match :
          Objects.requireNonNullElse(queried.matches(), List.<OrderState>of())) {
        Long firstEpoch = firstEpochsByOrderId.get(match.orderId());
        if (firstEpoch != null) {
          int day = 1 + closeEpochs.headSet(firstEpoch).size();
          findings.checkThat(
              Promise.LINEARIZABILITY,
              match.tradingDay() == day,
              () -> queried + " has an order of day " + day);
        }
      }
    }
  }

  private void checkReport(Report report, long firstEpoch) {
    Long closeEpoch = closeEpochs.ceiling(firstEpoch);
    long lastEpoch = closeEpoch == null ? Long.MAX_VALUE : closeEpoch;
    findings.checkThat(
        Promise.CANCELLATIONS,
        report.cancelCause() == CancelCause.DAY_CLOSED
            ? report.epoch() == lastEpoch
            : report.epoch() <= lastEpoch,
        () -> report + " belongs to an order whose day closed at epoch " + closeEpoch);
  }
}
