package com.rivanne.verification.check;

import com.rivanne.client.MassCancel;
import com.rivanne.client.Request;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.verification.event.Event;
import com.rivanne.verification.event.Restriction;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** When the mass cancels and the operator's restrictions of a record can have been in effect. */
final class ControlTimeline {
  private final List<BulkCancel> bulkCancels = new ArrayList<>();
  private final List<Period> periods = new ArrayList<>();

  /**
   * A mass cancel, a block or a close, which emptied its scope at some time from startNs to endNs.
   */
  record BulkCancel(
      Object source, CancelCause cause, Predicate<Request> scope, long startNs, long endNs) {}

  /** A restriction, from the first send of its setting to the success of its lifting. */
  record Period(Event.RestrictionChanged set, long liftSentNs, long liftedNs) {
    boolean isPossible(long startNs, long endNs) {
      return set.sentNs() < endNs && liftedNs > startNs;
    }

    boolean isCertain(long startNs, long endNs) {
      return set.timeNs() < startNs && liftSentNs > endNs;
    }
  }

  /** Also checks that the retries of each mass cancel agree. */
  ControlTimeline(RecordIndex index, Findings findings) {
    index.findEvents(Event.MassCancelled.class).stream()
        .collect(
            Collectors.groupingBy(
                Event.MassCancelled::request, LinkedHashMap::new, Collectors.toList()))
        .forEach((request, calls) -> addMassCancel(request, calls, findings));
    for (Event.DayClosed close : index.findEvents(Event.DayClosed.class)) {
      bulkCancels.add(
          new BulkCancel(close, CancelCause.DAY_CLOSED, _ -> true, close.sentNs(), close.timeNs()));
    }
    Map<Restriction, Event.RestrictionChanged> inForce = new LinkedHashMap<>();
    for (Event.RestrictionChanged change : index.findEvents(Event.RestrictionChanged.class)) {
      Restriction restriction = change.restriction();
      Event.RestrictionChanged set =
          change.inForce() ? inForce.put(restriction, change) : inForce.remove(restriction);
      if (set != null) {
        periods.add(new Period(set, change.sentNs(), change.timeNs()));
      }
      if (change.inForce() && restriction.reason() == Reason.FIRM_BLOCKED) {
        bulkCancels.add(
            new BulkCancel(
                change,
                CancelCause.FIRM_BLOCKED,
                restriction::forbidsRequest,
                change.sentNs(),
                change.timeNs()));
      }
    }
    inForce.values().forEach(set -> periods.add(new Period(set, Long.MAX_VALUE, Long.MAX_VALUE)));
  }

  List<BulkCancel> getBulkCancels() {
    return bulkCancels;
  }

  /**
   * Returns the bands that were in force for {@code history}, either possibly or {@code certainly}.
   */
  List<Restriction> findBands(RequestHistory history, boolean certainly) {
    return streamRestrictions(history, streamPeriods(history), certainly)
        .filter(restriction -> restriction.reason() == Reason.PRICE_BAND)
        .toList();
  }

  /** As {@link #findBands}, for whether the instrument of {@code history} was in an auction. */
  boolean isInAuction(RequestHistory history, boolean certainly) {
    return streamRestrictions(
            history,
            streamPeriods(history.getRequest().instrument(), Reason.NOT_ALLOWED_IN_PHASE),
            certainly)
        .findAny()
        .isPresent();
  }

  /**
   * As {@link #findBands}, for the value of a sell at the reference price of an auction, or 0. A
   * replace can count at less, and a day close changes that price to an unknown one.
   */
  long computeAuctionSellValue(RequestHistory history, boolean certainly) {
    Request request = history.getRequest();
    if (request.side() != Side.SELL
        || request.action() == Action.CANCEL
        || (certainly && request.action() == Action.REPLACE)) {
      return 0;
    }
    long unknownValue = certainly ? 0 : Long.MAX_VALUE;
    return streamPeriods(request.instrument(), Reason.NOT_ALLOWED_IN_PHASE)
        .flatMapToLong(
            auction ->
                streamRestrictions(history, Stream.of(auction), certainly)
                    .mapToLong(
                        start ->
                            mayCloseDayDuring(auction)
                                ? unknownValue
                                : start.limit() * request.quantity()))
        .max()
        .orElse(0);
  }

  /** Streams the periods of one kind of restriction of an instrument, oldest first. */
  Stream<Period> streamPeriods(String symbol, Reason reason) {
    return periods.stream()
        .filter(
            period ->
                period.set().restriction().reason() == reason
                    && period.set().restriction().instrument().equals(symbol));
  }

  /** Returns whether a day close can have changed the reference price during {@code auction}. */
  boolean mayCloseDayDuring(Period auction) {
    return bulkCancels.stream()
        .anyMatch(
            cancel ->
                cancel.cause() == CancelCause.DAY_CLOSED
                    && auction.isPossible(cancel.startNs(), cancel.endNs()));
  }

  /** As {@link #findBands}, for whether {@code value} exceeds a value limit of the firm. */
  boolean exceedsValueLimit(RequestHistory history, long value, boolean certainly) {
    return value > 0
        && streamRestrictions(history, periods.stream(), certainly)
            .anyMatch(
                restriction ->
                    restriction.reason() == Reason.FIRM_VALUE_LIMIT
                        && restriction.firm() == history.getRequest().firm()
                        && value > restriction.limit());
  }

  private static Stream<Restriction> streamRestrictions(
      RequestHistory history, Stream<Period> candidates, boolean certainly) {
    long endNs = history.getDecision().timeNs();
    return candidates
        .filter(
            period ->
                certainly
                    ? period.isCertain(history.getStartNs(), endNs)
                    : period.isPossible(history.getStartNs(), endNs))
        .map(period -> period.set().restriction());
  }

  /** Returns whether the rejection of {@code history} can be due to a restriction. */
  boolean explainsRejection(RequestHistory history, boolean isReduction) {
    return streamApplicablePeriods(history, isReduction)
        .anyMatch(
            period ->
                period.set().restriction().reason() == history.getDecision().reason()
                    && period.isPossible(history.getStartNs(), history.getDecision().timeNs()));
  }

  /** Returns whether a restriction forbade {@code history} from its send until {@code endNs}. */
  boolean requiresRejection(RequestHistory history, long endNs, boolean isReduction) {
    return streamApplicablePeriods(history, isReduction)
        .anyMatch(
            period ->
                period.set().restriction().forbidsRequest(history.getRequest())
                    && period.isCertain(history.getStartNs(), endNs));
  }

  private void addMassCancel(
      MassCancel request, List<Event.MassCancelled> calls, Findings findings) {
    List<Event.MassCancelled> accepted =
        calls.stream().filter(call -> call.reason() == Reason.NONE).toList();
    findings.checkThat(
        Promise.IDEMPOTENCE,
        accepted.stream().map(Event.MassCancelled::cancelledOrderCount).distinct().count() <= 1,
        () -> "the counts differ among " + accepted);
    bulkCancels.add(
        new BulkCancel(
            request,
            CancelCause.MASS_CANCEL,
            order ->
                order.firm() == request.firm()
                    && (request.instrument() == null
                        || order.instrument().equals(request.instrument()))
                    && (request.side() == null || order.side() == request.side()),
            calls.stream().mapToLong(Event.MassCancelled::sentNs).min().orElseThrow(),
            accepted.isEmpty() ? Long.MAX_VALUE : accepted.getFirst().timeNs()));
  }

  private Stream<Period> streamApplicablePeriods(RequestHistory history, boolean isReduction) {
    return streamPeriods(history)
        .filter(period -> !(isReduction && period.set().restriction().concernsInstrument()));
  }

  private Stream<Period> streamPeriods(RequestHistory history) {
    Request request = history.getRequest();
    return request.action() == Action.CANCEL
        ? Stream.empty()
        : periods.stream().filter(period -> period.set().restriction().mayForbidRequest(request));
  }
}
