package com.rivanne.verification.check;

import com.rivanne.client.Report;
import com.rivanne.client.Request;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.verification.event.Event;
import com.rivanne.verification.event.Restriction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replays one instrument's accepted requests on a {@link ModelBook}, in the order of the reference
 * stream, and compares every report, result and query. Stops at the first wrong report, after which
 * the real book is unknown. Used once.
 */
final class InstrumentCheck {
  private static final Set<CancelCause> UNSOLICITED_CAUSES =
      EnumSet.of(
          CancelCause.MASS_CANCEL,
          CancelCause.DISCONNECT,
          CancelCause.FIRM_BLOCKED,
          CancelCause.DAY_CLOSED,
          CancelCause.PRICE_BAND);
  // The causes with which an incoming order can end.
  private static final Set<CancelCause> OWN_CAUSES =
      EnumSet.of(CancelCause.UNFILLED, CancelCause.SELF_TRADE, CancelCause.PRICE_BAND);

  private final String symbol;
  private final RecordIndex index;
  private final ControlTimeline controls;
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
  // No later report can have happened before this time.
  private long latestStartNs;

  InstrumentCheck(
      RecordIndex index, ControlTimeline controls, Instrument instrument, Findings findings) {
    symbol = instrument.symbol();
    this.controls = controls;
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
    rules = new AnswerRules(instrument, book, controls, requests);
  }

  void checkInstrument(List<Event.Queried> queries) {
    queries.forEach(rules::addObservation);
    Linearizer linearizer = new Linearizer(createOperations(queries), findings);
    while (reportIndex < reports.size()) {
      if (!replayNextChange(linearizer)) {
        return;
      }
    }
    if (index.isFinished()) {
      requests.stream().filter(RequestHistory::isAccepted).forEach(this::checkReported);
      linearizer.appendReadsEndingBefore(Long.MAX_VALUE);
    }
  }

  /** Returns false if the real book is unknown from here on. */
  private boolean replayNextChange(Linearizer linearizer) {
    if (UNSOLICITED_CAUSES.contains(reports.get(reportIndex).cancelCause())) {
      return replayCancellation(receipts.get(reportIndex++), linearizer);
    }
    if (reports.get(reportIndex).auctionFill()
        || reports.get(reportIndex).cancelCause() == CancelCause.UNFILLED) {
      return replayUncross(receipts.get(reportIndex), linearizer);
    }
    // The orders that a request cancels to prevent self-trades precede its own first report.
    int ownIndex = reportIndex;
    while (ownIndex < reports.size() - 1
        && reports.get(ownIndex).cancelCause() == CancelCause.SELF_TRADE) {
      ownIndex++;
    }
    RequestHistory cause = findCause(receipts.get(ownIndex));
    return cause != null && replayRequest(cause, linearizer);
  }

  private boolean replayCancellation(Event.ReportReceived receipt, Linearizer linearizer) {
    Report report = receipt.report();
    ModelOrder order = book.findOrder(report.orderId());
    long startNs = order == null ? Long.MAX_VALUE : findCauseStartNs(order, report.cancelCause());
    boolean caused = startNs < receipt.timeNs();
    // A cause is recorded once it has a result, which an unfinished record may lack.
    findings.checkThat(
        Promise.CANCELLATIONS, caused || !index.isFinished(), () -> receipt + " has no cause");
    if (order == null || !caused) {
      return false;
    }
    linearizer.appendReadsEndingBefore(startNs);
    Report expected = book.cancelOrder(order, report.epoch(), report.cancelCause());
    return findings.checkThat(
        Promise.MATCHING,
        expected.equals(report.withTime(null)),
        () -> "expected " + expected + " but found " + report);
  }

  /** Returns whether the stream continues with exactly the reports of an auction's end. */
  private boolean replayUncross(Event.ReportReceived receipt, Linearizer linearizer) {
    ControlTimeline.Period auction =
        controls
            .streamPeriods(symbol, Reason.NOT_ALLOWED_IN_PHASE)
            .filter(
                period ->
                    period.liftedNs() > latestStartNs && period.liftSentNs() < receipt.timeNs())
            .findFirst()
            .orElse(null);
    findings.checkThat(
        Promise.MATCHING,
        auction != null || !index.isFinished(),
        () -> receipt + " is the end of no auction");
    if (auction == null) {
      return false;
    }
    linearizer.appendReadsEndingBefore(auction.liftSentNs());
    Report first = receipt.report();
    // The reference after a day close can be the closing price of an earlier recording.
    long referencePrice =
        controls.mayCloseDayDuring(auction)
            ? Prices.toUnits(first.price())
            : auction.set().restriction().limit();
    List<Report> expected = book.uncrossOrders(referencePrice, first.epoch());
    List<Report> actual = takeReports(Math.max(1, expected.size()));
    return (index.isFinished() || reportIndex <= reports.size())
        && findings.checkThat(
            Promise.MATCHING,
            expected.equals(removeTimes(actual)),
            () -> "expected " + expected + " but found " + actual + " at the end of " + auction);
  }

  /** Returns the next reports, which are fewer than {@code count} at the end of the stream. */
  private List<Report> takeReports(int count) {
    reportIndex += count;
    return reports.subList(reportIndex - count, Math.min(reportIndex, reports.size()));
  }

  /** While an auction starts or ends, the reports show whether it has collected a request. */
  private boolean isCollected(RequestHistory history) {
    if (controls.isInAuction(history, true) || book.needsUncross()) {
      return true;
    }
    Request request = history.getRequest();
    if (request.action() == Action.CANCEL || !controls.isInAuction(history, false)) {
      return false;
    }
    Report first = reports.get(reportIndex);
    Report next = reports.get(Math.min(reportIndex + 1, reports.size() - 1));
    boolean wasMatched =
        first.cancelCause() == CancelCause.SELF_TRADE
            || (next.kind() == ReportKind.FILL && !next.auctionFill())
            || (next.orderId() == first.orderId() && OWN_CAUSES.contains(next.cancelCause()));
    return request.timeInForce() == TimeInForce.AT_OPEN
        || (request.timeInForce() == TimeInForce.DAY && !wasMatched);
  }

  /** Returns when the earliest possible cause of a cancellation started, or Long.MAX_VALUE. */
  private long findCauseStartNs(ModelOrder resting, CancelCause cause) {
    Request order = resting.terms;
    if (cause == CancelCause.PRICE_BAND) {
      return controls
          .streamPeriods(symbol, Reason.PRICE_BAND)
          .filter(
              band ->
                  band.liftedNs() > latestStartNs
                      && band.set().restriction().forbidsRequest(order)
                      && book.isBestOrder(resting))
          .mapToLong(band -> band.set().sentNs())
          .min()
          .orElse(Long.MAX_VALUE);
    }
    if (cause == CancelCause.DISCONNECT) {
      return index.isMonitored(order) ? latestStartNs : Long.MAX_VALUE;
    }
    return controls.getBulkCancels().stream()
        .filter(
            cancel ->
                cancel.cause() == cause
                    && cancel.scope().test(order)
                    && cancel.endNs() > latestStartNs)
        .mapToLong(ControlTimeline.BulkCancel::startNs)
        .min()
        .orElse(Long.MAX_VALUE);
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
    for (ControlTimeline.BulkCancel cancel : controls.getBulkCancels()) {
      if (cancel.endNs() != Long.MAX_VALUE) {
        operations.add(
            new Operation(
                cancel.source(),
                cancel.startNs(),
                cancel.endNs(),
                false,
                () -> !book.hasRestingOrder(cancel.scope())));
      }
    }
    controls
        .streamPeriods(symbol, Reason.NOT_ALLOWED_IN_PHASE)
        .filter(auction -> auction.liftedNs() != Long.MAX_VALUE)
        .forEach(
            auction ->
                operations.add(
                    new Operation(
                        auction,
                        auction.liftSentNs(),
                        auction.liftedNs(),
                        false,
                        () -> !book.needsUncross())));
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
    latestStartNs = Math.max(latestStartNs, history.getStartNs());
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
    List<Report> expected =
        book.applyRequest(
            history.getRequest(), orderId, epoch, selectBand(history), isCollected(history));
    List<Report> actual = takeReports(expected.size());
    Report firstOwnReport =
        expected.stream()
            .dropWhile(report -> report.cancelCause() == CancelCause.SELF_TRADE)
            .findFirst()
            .orElseThrow();
    return (index.isFinished() || reportIndex <= reports.size())
        && findings.checkThat(
            Promise.MATCHING,
            firstOwnReport.orderId() == orderId
                && groupBySide(expected).equals(groupBySide(removeTimes(actual))),
            () -> "expected " + expected + " but found " + actual + " for " + history);
  }

  /**
   * Returns the band to apply. One that was being set or lifted applies only if the order's end
   * shows it. All bands of an instrument in a record are equal.
   */
  private @Nullable Restriction selectBand(RequestHistory history) {
    Request request = history.getRequest();
    if (request.type() != OrderType.MARKET || controls.findBands(history, false).isEmpty()) {
      return null;
    }
    CancelCause cause =
        reports.subList(reportIndex, reports.size()).stream()
            .filter(
                report ->
                    report.orderId() == history.getDecision().orderId()
                        && report.remainingQuantity() == 0)
            .map(Report::cancelCause)
            .findFirst()
            .orElse(CancelCause.NONE);
    boolean showsBand =
        cause == CancelCause.PRICE_BAND
            || (cause == CancelCause.SELF_TRADE && book.canFillWithoutBand(request));
    return controls.findBands(history, !showsBand).stream().findFirst().orElse(null);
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

  /** The model has no clock, and {@link TimeCheck} checks the times. */
  private static List<Report> removeTimes(List<Report> reports) {
    return reports.stream().map(report -> report.withTime(null)).toList();
  }
}
