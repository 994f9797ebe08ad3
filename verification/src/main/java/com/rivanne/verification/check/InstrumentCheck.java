package com.rivanne.verification.check;

import com.rivanne.client.Report;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.ReportKind;
import com.rivanne.verification.event.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replays one instrument's accepted requests on a {@link ModelBook}, in the order of the reference
 * stream, and compares every report, result and query. Stops at the first wrong report, after which
 * the real book is unknown. Used once.
 */
final class InstrumentCheck {
  private final RecordIndex index;
  private final Findings findings;

  private final List<RequestHistory> requests;
  private final Map<ReportKey, List<RequestHistory>> requestsByReportKey;
  private final List<Event.ReportReceived> receipts;
  private final List<Report> reports;
  private final ModelBook book;
  private final AnswerRules rules;
  private final Map<RequestHistory, Operation> operationsByRequest = new LinkedHashMap<>();
  private int reportIndex;
  private long previousEpoch;

  InstrumentCheck(RecordIndex index, Instrument instrument, Findings findings) {
    this.index = index;
    this.findings = findings;

    requests = index.getRequests(instrument.symbol());
    requestsByReportKey =
        requests.stream()
            .collect(
                Collectors.groupingBy(history -> ReportKey.ofFirstReport(history.getRequest())));
    receipts = index.getReferenceStream().getReceipts(instrument.symbol());
    reports = index.getReferenceStream().getReports(instrument.symbol());
    // An earlier recording may have traded the instrument.
    book =
        new ModelBook(
            reports.stream()
                .mapToLong(Report::fillSequence)
                .filter(sequence -> sequence > 0)
                .findFirst()
                .orElse(1));
    rules = new AnswerRules(instrument, book, requests);
  }

  void checkInstrument(List<Event.Queried> queries) {
    queries.forEach(rules::addObservation);
    Linearizer linearizer = new Linearizer(createOperations(queries), findings);
    while (reportIndex < reports.size()) {
      RequestHistory cause = findCause(receipts.get(reportIndex));
      if (cause == null || !replayRequest(cause, linearizer)) {
        return;
      }
    }
    if (index.isFinished()) {
      requests.stream().filter(RequestHistory::isAccepted).forEach(this::checkReported);
      linearizer.appendReadsEndingBefore(Long.MAX_VALUE);
    }
  }

  private List<Operation> createOperations(List<Event.Queried> queries) {
    Map<Event.Sent, Operation> operationsInSendOrder =
        new TreeMap<>(Comparator.comparingLong(Event::timeNs));
    for (RequestHistory history : requests) {
      if (history.isDecided()) {
        var operation =
            new Operation(
                history,
                history.getStartNs(),
                index.getFirstObservationNs(history),
                history.isAccepted(),
                () -> rules.permitsDecision(history));
        operationsByRequest.put(history, operation);
        history
            .findDecidedAttempt()
            .ifPresent(attempt -> operationsInSendOrder.put(attempt.sent(), operation));
      }
    }
    Map<Integer, Operation> latestByClientId = new HashMap<>();
    operationsInSendOrder.forEach(
        (sent, operation) ->
            operation.predecessor = latestByClientId.put(sent.clientId(), operation));
    List<Operation> operations = new ArrayList<>(operationsByRequest.values());
    for (Event.Queried query : queries) {
      operations.add(
          new Operation(
              query, query.sentNs(), query.timeNs(), false, () -> rules.permitsMatches(query)));
    }
    return operations;
  }

  /**
   * Returns the accepted request whose first report is {@code receipt}, or null if there is none.
   */
  private @Nullable RequestHistory findCause(Event.ReportReceived receipt) {

    List<RequestHistory> sent =
        requestsByReportKey.getOrDefault(ReportKey.of(receipt.report()), List.of());
    List<RequestHistory> unrefused =
        sent.stream().filter(history -> history.getStartNs() < receipt.timeNs()).toList();
    RequestHistory cause =
        unrefused.stream().filter(RequestHistory::isAccepted).findFirst().orElse(null);
    boolean resultMissing =
        !index.isFinished() && !unrefused.stream().allMatch(RequestHistory::isDecided);
    boolean valid =
        findings.checkThat(
                Promise.MATCHING,
                receipt.report().kind() != ReportKind.FILL,
                () -> "expected no further fill, found " + receipt)
            && findings.checkThat(
                Promise.IDEMPOTENCE,
                cause == null || !isApplied(cause),
                () -> receipt + " is a second effect of " + sent)
            && findings.checkThat(
                Promise.REFUSALS,
                cause != null || resultMissing,
                () -> receipt + " has no accepted cause among " + sent);
    return valid ? cause : null;
  }

  /** Returns whether the stream continues with exactly the reports that the model gives. */
  private boolean replayRequest(RequestHistory history, Linearizer linearizer) {
    linearizer.appendUpdate(Objects.requireNonNull(operationsByRequest.get(history)));
    if (!findings.checkThat(
        Promise.MATCHING,
        rules.permitsDecision(history),
        () -> "expected a rejection of " + history)) {
      return false;
    }
    long epoch = reports.get(reportIndex).epoch();
    checkEpoch(history, epoch);
    long orderId = history.getDecision().orderId();
    List<Report> expected = book.applyRequest(history.getRequest(), orderId, epoch);
    List<Report> actual =
        reports.subList(reportIndex, Math.min(reportIndex + expected.size(), reports.size()));
    reportIndex += expected.size();
    return (index.isFinished() || reportIndex <= reports.size())
        && findings.checkThat(
            Promise.MATCHING,
            expected.getFirst().orderId() == orderId
                && groupBySide(expected).equals(groupBySide(actual)),
            () -> "expected " + expected + " but found " + actual + " for " + history);
  }

  /** The order of the two reports of one fill is unspecified. */
  private static Map<?, List<Report>> groupBySide(List<Report> reports) {
    return reports.stream().collect(Collectors.groupingBy(Report::side));
  }

  private void checkEpoch(RequestHistory history, long epoch) {
    long minEpoch = previousEpoch;
    previousEpoch = epoch;
    findings.checkThat(
        Promise.SETTLEMENT,
        epoch >= minEpoch,
        () -> "epoch " + epoch + " follows epoch " + minEpoch + " at " + history);
    Attempt attempt = history.findDecidedAttempt().orElse(null);
    if (attempt != null && history.getRequest().action() != Action.CANCEL) {
      findings.checkThat(
          Promise.CAUSAL_EPOCHS,
          epoch >= attempt.causeEpoch(),
          () -> attempt + " was applied in epoch " + epoch);
    }
  }

  private boolean isApplied(RequestHistory history) {
    return book.findOrder(RequestKey.of(history.getRequest())) != null;
  }

  private void checkReported(RequestHistory history) {
    findings.checkThat(
        Promise.DURABILITY,
        isApplied(history),
        () -> "no report exists for the accepted " + history);
  }
}
