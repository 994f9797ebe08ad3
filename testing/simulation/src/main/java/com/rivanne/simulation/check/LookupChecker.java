package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.wire.OrderTerms;
import com.rivanne.protocol.wire.QueryResult.Match;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Lookup;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.RequestDays;
import com.rivanne.simulation.history.Submission;
import java.util.List;

/** Checks that a query reflects everything that any client knew when it started (P5). */
final class LookupChecker {
  private final History history;
  private final ReportIndex index;

  LookupChecker(History history, ReportIndex index) {
    this.history = history;
    this.index = index;
  }

  void checkLookups() {
    history.getLookups().forEach(this::checkLookup);
  }

  private void checkLookup(Lookup lookup) {
    checkRule(
        !history.isWithinOutage(lookup.startTimeNs(), lookup.endTimeNs()),
        "P5: a minority answers no query",
        lookup);
    for (Submission submission : history.getSubmissions(lookup.key())) {
      if (submission.isFinal() && submission.reason() != Reason.DUPLICATE_CLIENT_ORDER_ID) {
        checkRule(
            matchesResult(lookup, submission) || matchesLaterCancel(lookup),
            "P5: a query agrees with the result",
            lookup,
            submission);
      }
    }
    for (Match match : lookup.matches()) {
      List<Report> reports = index.getReports(match.orderId());
      checkRule(
          match.status() == OrderStatus.REJECTED
              || isRecentState(match, reports, lookup.seenSequence()),
          "P5: a query returns a state that the order had after the query started",
          lookup,
          reports);
      OrderTerms terms = match.terms();
      checkRule(
          terms == null || terms.timeUs() == reports.getFirst().timeUs(),
          "a query returns the time of the order's acceptance",
          lookup,
          reports);
    }
  }

  /** Returns whether the query found the ID used up by a cancel that named a later day. */
  private boolean matchesLaterCancel(Lookup lookup) {
    if (lookup.matches().size() != 1
        || lookup.matches().getFirst().reason() != Reason.CANCELLED_BEFORE_ARRIVAL) {
      return false;
    }
    Request.Key key = lookup.key();
    RequestDays days = history.getTradingDays();
    int resultDay =
        days.getResults().stream()
            .filter(result -> result.request().key().equals(key))
            .mapToInt(RequestDays.DatedResult::day)
            .max()
            .orElseThrow();
    return history.getKeys().stream()
        .filter(other -> other.firm() == key.firm() && other.instrumentId() == key.instrumentId())
        .filter(other -> RequestDays.selectSource(other) == DaySource.CALLER)
        .flatMap(other -> history.getSubmissions(other).stream())
        .filter(submission -> submission.startTimeNs() <= lookup.endTimeNs())
        .map(Submission::request)
        .filter(request -> request.action() == Action.CANCEL)
        .filter(cancel -> cancel.originalClientOrderId().equals(key.clientOrderId()))
        .mapToInt(cancel -> days.findSendDay(cancel.key()))
        .anyMatch(day -> day > resultDay && day <= lookup.matches().getFirst().tradingDay());
  }

  private static boolean matchesResult(Lookup lookup, Submission submission) {
    if (lookup.matches().isEmpty()) {
      return submission.endTimeNs() > lookup.startTimeNs();
    }
    return lookup.matches().stream()
        .allMatch(
            match ->
                match.reason() == submission.reason() && match.orderId() == submission.orderId());
  }

  private static boolean isRecentState(Match match, List<Report> reports, long seenSequence) {
    long filledQuantity = 0;
    boolean found = false;
    for (Report report : reports) {
      if (report.kind() == ReportKind.FILL) {
        filledQuantity += report.quantity();
      }
      boolean isEqual =
          match.filledQuantity() == filledQuantity && match.status() == getStatusAfter(report);
      // A report that a client had seen makes every earlier state stale.
      found = isEqual || (found && report.sequence() > seenSequence);
    }
    return found;
  }

  private static OrderStatus getStatusAfter(Report report) {
    if (report.remainingQuantity() > 0) {
      return OrderStatus.LIVE;
    }
    return report.kind() == ReportKind.FILL ? OrderStatus.FILLED : OrderStatus.CANCELLED;
  }
}
