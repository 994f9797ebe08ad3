package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ResultStatus;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.simulation.history.History;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.Submission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares the results that traders received with what finally happened, and in which order. */
final class RequestChecker {
  private static final int MAX_LAG_EPOCHS = 100;

  private record Stream(Submission.Session session, int shard) {}

  private final History history;
  private final ReportIndex index;
  private final Map<Stream, Long> lastNumberByStream = new HashMap<>();
  private final Map<Integer, Long> latestStartTimeNsByShard = new HashMap<>();

  RequestChecker(History history, ReportIndex index) {
    this.history = history;
    this.index = index;
  }

  void checkRequests() {
    for (Request.Key key : history.getKeys()) {
      history.getSubmissions(key).stream()
          .filter(Submission::isFinal)
          .forEach(this::checkFinalResult);
    }
    index.getConfirmations().forEach(this::checkConfirmation);
  }

  private void checkFinalResult(Submission submission) {
    Request request = submission.request();
    for (Submission other : history.getSubmissions(request.key())) {
      if (other.isFinal() && other.request().equals(request)) {
        checkRule(
            other.reason() == submission.reason() && other.orderId() == submission.orderId(),
            "P1: a retry gets the first result",
            submission,
            other);
      }
    }
    checkRule(
        !history.isWithinOutage(history.getFirstStartTimeNs(request.key()), submission.endTimeNs()),
        "P5: a minority decides no request",
        submission);
    checkRule(
        hasTakenEffect(submission) == (submission.getStatus() == ResultStatus.ACCEPTED),
        "P1: an accepted request takes effect and a rejected one does not",
        submission);
  }

  private boolean hasTakenEffect(Submission submission) {
    Request request = submission.request();
    if (request.action() == Action.CANCEL) {
      return index.getReports(submission.orderId()).stream()
          .anyMatch(report -> report.kind() == ReportKind.CANCELLED);
    }
    Report report = index.getConfirmations().get(request.key());
    return report != null
        && confirmsRequest(report, request)
        && (submission.getStatus() == ResultStatus.REJECTED
            || report.orderId() == submission.orderId());
  }

  private void checkConfirmation(Request.Key key, Report report) {
    List<Submission> submissions = history.getSubmissions(key);
    List<Submission> causes =
        submissions.stream()
            .filter(submission -> confirmsRequest(report, submission.request()))
            .filter(
                submission ->
                    submission.isFinal() || submission.getStatus() == ResultStatus.UNKNOWN)
            .toList();
    checkRule(!causes.isEmpty(), "a busy or unavailable request does nothing", report, submissions);
    if (report.kind() == ReportKind.ACCEPTED) {
      checkOrderTerms(causes.getFirst().request(), index.getReports(report.orderId()));
    }
    checkRule(
        causes.stream().anyMatch(cause -> cause.seenFillEpoch() <= report.epoch()),
        "an order never settles before a fill that its sender had seen",
        report,
        causes);

    int shard = OrderIds.getShard(report.orderId());
    long latestStartTimeNs =
        latestStartTimeNsByShard.merge(shard, history.getFirstStartTimeNs(key), Math::max);
    for (Submission accepted : causes.stream().filter(Submission::isFinal).toList()) {
      checkRule(
          accepted.endTimeNs() >= latestStartTimeNs,
          "a request precedes those submitted after its result",
          accepted);
      checkRule(
          report.epoch() - accepted.settledEpoch() <= MAX_LAG_EPOCHS,
          "P4: no order is accepted while settlement trails by more than 100 epochs",
          report,
          accepted);
    }
    if (causes.size() == 1) {
      Submission cause = causes.getFirst();
      Stream stream = new Stream(cause.session(), shard);
      long lastNumber = lastNumberByStream.merge(stream, cause.number(), Math::max);
      checkRule(
          lastNumber == cause.number(), "a session's requests apply in send order", cause, report);
    }
  }

  private static void checkOrderTerms(Request order, List<Report> reports) {
    long takenQuantity =
        reports.stream()
            .filter(report -> report.aggressor() && report.getKey().equals(order.key()))
            .mapToLong(Report::quantity)
            .sum();
    checkRule(
        !order.postOnly() || takenQuantity == 0,
        "a post-only order is never the aggressor",
        order,
        reports);
    checkRule(
        order.timeInForce() != TimeInForce.FOK
            || takenQuantity == 0
            || takenQuantity == order.quantity(),
        "a fill-or-kill order trades in full or not at all",
        order,
        reports);
    if (order.timeInForce() == TimeInForce.IOC || order.timeInForce() == TimeInForce.FOK) {
      Report last = reports.getLast();
      checkRule(
          last.remainingQuantity() == 0
              && last.timeUs() == reports.getFirst().timeUs()
              && (last.aggressor() || last.kind() == ReportKind.CANCELLED),
          "an immediate order never rests",
          order,
          reports);
    }
  }

  static boolean confirmsRequest(Report report, Request request) {
    return request.action() == (report.kind() == ReportKind.ACCEPTED ? Action.NEW : Action.REPLACE)
        && request.side() == report.side()
        && request.price() == report.price()
        && request.quantity() == report.quantity();
  }
}
