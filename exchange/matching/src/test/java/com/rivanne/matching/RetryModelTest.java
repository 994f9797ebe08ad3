package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.TestShard.Result;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.RequestNumbers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Runs every short history, and a seeded sample of longer ones, of requests under one order ID,
 * with lost requests, lost and late results, retries, refusals, closes and archivings. The longer
 * ones add fast clocks and an upgrade. The model knows which attempts belong to one request and
 * when it was created, which the shard must infer. Histories with the same closes and archivings
 * share a shard, each as another firm.
 */
class RetryModelTest {
  private static final int CLUSTER_VERSION =
      Integer.getInteger("retryModel.clusterVersion", ClusterVersions.LATEST);
  // Few enough to fit the shard's bounded tables.
  private static final int FIRM_COUNT = 1_000;
  private static final long DAY_US = 86_400_000_000L;

  private enum Sender {
    FIX,
    OTHER_FIX,
    NAMED_DAY,
    SESSION_DAY,
    UNKNOWN_DAY
  }

  private enum Content {
    ORDER,
    OTHER_ORDER,
    CANCEL
  }

  private enum Loss {
    NONE,
    REQUEST,
    RESULT,
    /** A FIX engine confirms the result only after its application has retried. */
    LATE_RESULT
  }

  private enum Retry {
    /** The first attempt's bytes, which the network has delayed. */
    DELAYED,
    /** Sent again with the same transact time. */
    RESENT,
    /** Built again for a FIX session, with a new transact time. */
    REBUILT,
    REBUILT_FOR_OTHER_FIX,
    /** As {@link #REBUILT}, on a connection that has not yet confirmed the last close. */
    REBUILT_IN_TRANSIT
  }

  /** What happens before a step. */
  private enum DayChange {
    NONE,
    CLOSE,
    ARCHIVE,
    CLOSE_AND_ARCHIVE
  }

  private enum Variant {
    PLAIN,
    FAST_CLOCK,
    /** Cluster version 5 decides the first step. */
    UPGRADE
  }

  private sealed interface Step {}

  private record Create(Sender sender, Content content, Loss loss) implements Step {}

  private record Repeat(int requestIndex, Retry retry) implements Step {}

  private record Answer(Reason reason, long orderId, int day) {}

  private static final class Request {
    private final Create step;
    private final boolean precedesUpgrade;
    private final int firstDay;
    // The day of the last creation, which for a request without a result can be a rebuilt retry.
    private int day;
    private final OrderRequest firstAttempt = new OrderRequest();
    private @Nullable Answer result;
    // The day in the attempt that got the result. An older copy may belong to an archived day.
    private int resultAttemptDay;
    private int resultOpenDay;
    // An attempt with the first transact time or day then selects another use, or none.
    private boolean hasRebuiltResult;
    private boolean hasVersion5Result;
    private boolean isRepeated;
    private boolean hasRefusal;
    private long resultSessionKey;
    // The last day that refused a rebuilt retry while the shard had a record of the result.
    private int refusalDay;
    // Whether the sender has seen a final result. It then builds no new attempt.
    private boolean isAnswered;

    Request(Create step, int day, boolean precedesUpgrade) {
      this.precedesUpgrade = precedesUpgrade;
      firstDay = day;
      this.step = step;
      this.day = day;
    }
  }

  /** Numbers requests as a FIX gateway does. */
  private static final class Session {
    private long number = 1L << RequestNumbers.POSITION_BITS;
    private long previousConfirmedNumber;
    // The first number whose confirmation is late, if any.
    private long lateNumber = Long.MAX_VALUE;
    private boolean hasResultInRange;

    void stampRequest(OrderRequest request, long key) {
      Requests.numberRequest(request, ++number, Math.min(number, lateNumber))
          .setExtensionValue(ExtensionField.SESSION_KEY, key)
          .setExtensionValue(ExtensionField.PREVIOUS_CONFIRMED_NUMBER, previousConfirmedNumber);
    }

    void endRequest(Loss loss) {
      if (loss == Loss.NONE || loss == Loss.LATE_RESULT) {
        hasResultInRange = true;
        lateNumber = loss == Loss.NONE ? lateNumber : Math.min(number, lateNumber);
        return;
      }
      if (hasResultInRange) {
        previousConfirmedNumber = Math.min(number, lateNumber);
      }
      number = (RequestNumbers.getRange(number) + 1) << RequestNumbers.POSITION_BITS;
      lateNumber = Long.MAX_VALUE;
      hasResultInRange = false;
    }
  }

  private final Map<String, String> examplesByViolation = new TreeMap<>();
  private TestShard shard;
  private int openDay;
  private int archivedDay;
  private long timeUs;
  private boolean precedesUpgrade;

  @Test
  void shouldKeepPromisesInEveryHistoryOfThreeSteps() {
    List<List<Step>> histories = new ArrayList<>();
    for (Step first : listNextSteps(List.of())) {
      for (Step second : listNextSteps(List.of(first))) {
        listNextSteps(List.of(first, second))
            .forEach(third -> histories.add(List.of(first, second, third)));
      }
    }
    for (DayChange first : DayChange.values()) {
      for (DayChange second : DayChange.values()) {
        for (int start = 0; start < histories.size(); start += FIRM_COUNT) {
          runHistories(
              histories.subList(start, Math.min(start + FIRM_COUNT, histories.size())),
              List.of(DayChange.NONE, first, second),
              Variant.PLAIN);
        }
      }
    }
    assertThat(examplesByViolation).isEmpty();
  }

  @Test
  void shouldKeepPromisesInLongerHistories() {
    var random = new SplittableRandom(1);
    for (int run = 0; run < Integer.getInteger("retryModel.runCount", 100); run++) {
      List<DayChange> changes =
          random
              .ints(6, 0, DayChange.values().length)
              .mapToObj(i -> DayChange.values()[i])
              .toList();
      runHistories(
          Stream.generate(() -> drawHistory(changes.size(), random)).limit(FIRM_COUNT).toList(),
          changes,
          Variant.values()[run % Variant.values().length]);
    }
    assertThat(examplesByViolation).isEmpty();
  }

  private static List<Step> drawHistory(int stepCount, SplittableRandom random) {
    List<Step> history = new ArrayList<>();
    while (history.size() < stepCount) {
      boolean repeats = !history.isEmpty() && random.nextBoolean();
      List<Step> steps =
          listNextSteps(history).stream()
              .filter(step -> step instanceof Repeat == repeats)
              .toList();
      history.add(steps.get(random.nextInt(steps.size())));
    }
    return history;
  }

  private static List<Step> listNextSteps(List<Step> history) {
    List<Step> steps = new ArrayList<>();
    for (Sender sender : Sender.values()) {
      for (Content content : Content.values()) {
        // The other first steps are symmetric to these.
        if (!history.isEmpty() || (sender != Sender.OTHER_FIX && content != Content.OTHER_ORDER)) {
          Stream.of(Loss.values())
              .filter(loss -> loss != Loss.LATE_RESULT || isFix(sender))
              .forEach(loss -> steps.add(new Create(sender, content, loss)));
        }
      }
    }
    long requestCount = history.stream().filter(Create.class::isInstance).count();
    for (int index = 0; index < requestCount; index++) {
      for (Retry retry : Retry.values()) {
        steps.add(new Repeat(index, retry));
      }
    }
    return steps;
  }

  private void runHistories(List<List<Step>> histories, List<DayChange> changes, Variant variant) {
    var config = new ShardConfig(histories.size(), TestShard.INSTRUMENTS, ShardLimits.DEFAULT);
    precedesUpgrade = variant == Variant.UPGRADE;
    shard = new TestShard(1, config, precedesUpgrade ? ClusterVersions.V5 : CLUSTER_VERSION);
    openDay = 1;
    archivedDay = 0;
    timeUs = DAY_US;
    shard.announceDays(0, 0, timeUs);
    List<Firm> firms =
        IntStream.range(0, histories.size())
            .mapToObj(index -> new Firm(index + 1, variant))
            .toList();
    for (int stepIndex = 0; stepIndex < changes.size(); stepIndex++) {
      DayChange change = changes.get(stepIndex);
      timeUs += 1_000_000;
      if (change == DayChange.CLOSE || change == DayChange.CLOSE_AND_ARCHIVE) {
        shard.announceDays(openDay++, archivedDay, timeUs);
        timeUs += DAY_US;
      }
      if (change == DayChange.ARCHIVE || change == DayChange.CLOSE_AND_ARCHIVE) {
        archivedDay = Math.min(archivedDay + 1, openDay - 1);
      }
      shard.announceDays(openDay - 1, archivedDay, timeUs);
      if (change != DayChange.NONE) {
        shard.restartFromSnapshot();
      }
      for (Firm firm : firms) {
        firm.runStep(change, histories.get(firm.id - 1).get(stepIndex));
      }
      shard.takeReports();
      if (precedesUpgrade) {
        precedesUpgrade = false;
        shard.applyEntry(ShardEntries.encodeRaiseVersion(CLUSTER_VERSION));
      }
    }
  }

  private final class Firm {
    private final int id;
    private final long clockLeadUs;
    private final List<Request> requests = new ArrayList<>();
    private final List<Object> trace = new ArrayList<>();
    private final Session[] sessions = {new Session(), new Session()};
    // Set once the history has two requests that nothing tells apart, or a retry that no firm
    // sends.
    private boolean isAbandoned;
    private long lastSessionKey;

    Firm(int id, Variant variant) {
      this.id = id;
      clockLeadUs = variant == Variant.FAST_CLOCK ? DAY_US / 24 : 0;
      trace.add(variant);
    }

    void runStep(DayChange change, Step step) {
      trace.add(change);
      trace.add(step);
      if (isAbandoned) {
        return;
      }
      switch (step) {
        case Create create -> createRequest(create);
        case Repeat repeat -> repeatRequest(requests.get(repeat.requestIndex()), repeat.retry());
      }
    }

    private void createRequest(Create step) {
      // A firm that reuses an ID and its terms within a day, or without a day, means a retry.
      isAbandoned =
          requests.stream()
              .anyMatch(
                  other ->
                      other.step.content() == step.content()
                          && (other.day == openDay || isUndated(step.sender())));
      if (isAbandoned) {
        return;
      }
      Request request = new Request(step, openDay, precedesUpgrade);
      OrderRequest attempt = request.firstAttempt.copyFrom(createContent(step.content()));
      switch (step.sender()) {
        case FIX, OTHER_FIX ->
            stampFixRequest(attempt.setTransactTimeUs(timeUs + clockLeadUs), step.sender());
        case NAMED_DAY -> attempt.setTradingDay(openDay, DaySource.CALLER);
        case SESSION_DAY -> attempt.setTradingDay(openDay, DaySource.SESSION);
        case UNKNOWN_DAY -> attempt.setTradingDay(openDay, DaySource.UNKNOWN);
      }
      boolean mustExecute = mustExecute(step);
      requests.add(request);
      if (step.loss() != Loss.REQUEST) {
        Answer answer = submitAttempt(request, attempt, /* isRebuilt= */ false);
        request.isAnswered = step.loss() == Loss.NONE && request.result != null;
        check(
            !mustExecute || (answer.reason() == Reason.NONE && answer.day() == openDay),
            "a new order is not executed");
      }
      if (isFix(step.sender()) && !precedesUpgrade) {
        sessions[step.sender().ordinal()].endRequest(step.loss());
      }
    }

    /** An order that cannot be the retry of any earlier request must trade. */
    private boolean mustExecute(Create step) {
      return step.content() != Content.CANCEL
          && !isUndated(step.sender())
          && requests.stream()
              .allMatch(
                  other ->
                      (other.result == null || other.resultOpenDay < openDay)
                          && (step.sender() == Sender.NAMED_DAY || !mayRepeat(step, other)));
    }

    private boolean mayRepeat(Create step, Request other) {
      if (other.result == null) {
        return other.hasRefusal && other.step.content() == step.content();
      }
      if (hasLostHash(other)) {
        return other.isRepeated;
      }
      boolean isConfirmed =
          other.step.sender() == step.sender()
              && other.step.loss() == Loss.NONE
              && !other.hasRefusal
              && (other.precedesUpgrade
                  ? hasAllReports(step.sender()) && other.result.reason() == Reason.NONE
                  : requests.stream().noneMatch(late -> late.step.loss() == Loss.LATE_RESULT));
      // The order of a cancel that came first has any terms, and no result.
      return other.step.content() == Content.CANCEL
          ? other.result.reason() != Reason.NONE && !isConfirmed
          : other.step.content() == step.content() && !isConfirmed;
    }

    private void repeatRequest(Request request, Retry retry) {
      OrderRequest attempt = new OrderRequest().copyFrom(request.firstAttempt);
      boolean isRebuilt = retry != Retry.DELAYED && retry != Retry.RESENT;
      Sender sender = request.step.sender();
      // No connection outlasts an upgrade.
      isAbandoned =
          isRebuilt ? request.isAnswered : retry == Retry.DELAYED && request.precedesUpgrade;
      if (isAbandoned) {
        return;
      }
      if (isRebuilt) {
        sender = retry == Retry.REBUILT_FOR_OTHER_FIX ? Sender.OTHER_FIX : Sender.FIX;
        stampFixRequest(attempt.setTransactTimeUs(timeUs + clockLeadUs), sender);
        if (retry == Retry.REBUILT_IN_TRANSIT) {
          attempt.setTradingDay(Math.max(request.day, openDay - 1), DaySource.TRANSACT_TIME);
        }
      } else if (retry == Retry.RESENT && isFix(sender)) {
        stampFixRequest(attempt, sender);
      } else if (retry == Retry.RESENT && sender == Sender.UNKNOWN_DAY) {
        attempt.setTradingDay(openDay, DaySource.UNKNOWN);
      }
      request.isRepeated = true;
      Answer answer = submitAttempt(request, attempt, isRebuilt);
      request.isAnswered |= answer.reason().getStatus().isFinal();
      if (isFix(sender) && retry != Retry.DELAYED) {
        Session session = sessions[sender.ordinal()];
        session.endRequest(Loss.NONE);
        if (isRebuilt
            && session.lateNumber == getNumber(request.firstAttempt)
            && isOnlyLate(request)) {
          session.lateNumber = Long.MAX_VALUE;
        }
      }
    }

    private boolean isOnlyLate(Request request) {
      return requests.stream()
          .allMatch(other -> other.equals(request) == (other.step.loss() == Loss.LATE_RESULT));
    }

    private Answer submitAttempt(Request request, OrderRequest attempt, boolean isRebuilt) {
      Result result = shard.submitRequest(attempt);
      Answer answer = new Answer(result.reason(), result.orderId(), shard.getLastResultDay());
      trace.add(answer);
      lastSessionKey = attempt.getExtensionValue(ExtensionField.SESSION_KEY);
      boolean isFinal = answer.reason().getStatus().isFinal();
      request.hasRefusal |= !isFinal;
      Answer first = request.result;
      if (first == null) {
        if (isFinal) {
          request.day = isRebuilt ? openDay : request.day;
          checkFirstResult(request, answer, isRebuilt);
          isAbandoned |= isResultOfEqualRequest(request, answer);
          request.result = answer;
          request.resultOpenDay = openDay;
          request.resultAttemptDay = attempt.getTradingDay();
          request.hasRebuiltResult = isRebuilt;
          request.resultSessionKey = lastSessionKey;
          request.hasVersion5Result = precedesUpgrade;
        }
      } else if (isRebuilt && isFinal && answer.day() > first.day() && isForgotten(request)) {
        isAbandoned = true;
      } else if (isRebuilt
          || request.hasRebuiltResult
          || first.day() <= archivedDay
          || attempt.getTradingDay() < Math.min(request.resultAttemptDay, archivedDay + 1)) {
        check(
            answer.reason() != Reason.NONE || isResultOfEqualRequest(request, answer),
            "a retry is executed");
      } else {
        check(
            (answer.reason() == first.reason() && answer.orderId() == first.orderId())
                || isAttemptOfEqualRequest(request, attempt),
            "a final result is withdrawn");
      }
      if (isRebuilt && !isFinal && first != null && !hasLostHash(request)) {
        request.refusalDay = openDay;
      }
      return answer;
    }

    /** Cluster version 5 keeps no hash. */
    private boolean hasLostHash(Request request) {
      return request.hasVersion5Result && request.resultOpenDay <= archivedDay;
    }

    /** A refusal protects a request without a record, but a cancel only until the close. */
    private boolean isForgotten(Request request) {
      if (request.refusalDay == 0) {
        return hasLostHash(request);
      }
      return request.step.content() == Content.CANCEL
          && request.refusalDay < openDay
          && (hasLostHash(request) || request.step.loss() == Loss.LATE_RESULT);
    }

    /** An undated attempt is also that of an equal request, if that one's day may be its own. */
    private boolean isAttemptOfEqualRequest(Request request, OrderRequest attempt) {
      return isUndated(request.step.sender())
          && requests.stream()
              .anyMatch(
                  other ->
                      !other.equals(request)
                          && other.step.content() == request.step.content()
                          && other.result != null
                          && (request.step.sender() == Sender.UNKNOWN_DAY
                              || other.firstDay
                                  <= Math.max(attempt.getTradingDay(), request.resultOpenDay)));
    }

    private boolean isResultOfEqualRequest(Request request, Answer answer) {
      return requests.stream()
          .anyMatch(
              other ->
                  other.step.content() == request.step.content() && answer.equals(other.result));
    }

    private void checkFirstResult(Request request, Answer answer, boolean isRebuilt) {
      if (answer.reason() != Reason.NONE || isResultOfEqualRequest(request, answer)) {
        return;
      }
      if (request.step.content() == Content.CANCEL) {
        Request order =
            requests.stream()
                .filter(other -> other.result != null && other.result.orderId() == answer.orderId())
                .min(Comparator.comparingInt(other -> other.day))
                .orElseThrow();
        check(
            order.firstDay <= request.day || meansOnlyUse(request, order),
            "a cancel hits a later day's order");
      } else {
        check(
            requests.stream().noneMatch(cancel -> hasCancelledFirst(cancel, request, isRebuilt)),
            "an order is executed after its cancel");
      }
    }

    /**
     * A cancel without a day or a time has the bytes of a new one if no retained day had the ID.
     */
    private boolean meansOnlyUse(Request cancel, Request order) {
      return (cancel.step.sender() == Sender.UNKNOWN_DAY
              || (cancel.step.sender() == Sender.SESSION_DAY && isUndated(order.step.sender())))
          && requests.stream()
              .noneMatch(
                  other ->
                      other.step.content() != Content.CANCEL
                          && other.result != null
                          && other.resultOpenDay < openDay
                          && (other.resultOpenDay > archivedDay
                              || cancel.step.sender() != Sender.UNKNOWN_DAY));
    }

    private boolean hasCancelledFirst(Request cancel, Request order, boolean isRebuilt) {
      boolean followsCancel = isRebuilt || requests.indexOf(order) > requests.indexOf(cancel);
      return cancel.step.content() == Content.CANCEL
          && cancel.day == order.firstDay
          && cancel.result != null
          && cancel.result.reason() == Reason.UNKNOWN_ORDER
          && !isForgottenRejection(cancel)
          // A session that has confirmed the cancel sends a later day's order with the same bytes.
          && !(followsCancel && cancel.result.day() < openDay && isConfirmedByLastSender(cancel))
          // After an archiving, a confirmed cancel cannot tell an order from the next day's.
          && (cancel.result.day() > archivedDay
              || !(isFix(cancel.step.sender()) || cancel.hasRebuiltResult)
              || !followsCancel);
    }

    private boolean isConfirmedByLastSender(Request request) {
      // A FIX cancel of cluster version 5 has no session, and counts as confirmed by every one.
      if (request.hasVersion5Result) {
        return isFix(request.step.sender()) && lastSessionKey != 0;
      }
      return request.resultSessionKey == lastSessionKey && request.step.loss() != Loss.RESULT;
    }

    /** Cluster version 5 keeps no hash, and a rejection has no report. */
    private boolean isForgottenRejection(Request request) {
      return request.precedesUpgrade
          && request.result.reason() != Reason.NONE
          && request.result.day() <= archivedDay;
    }

    /** The other session has started after the upgrade. */
    private boolean hasAllReports(Sender sender) {
      return sender == Sender.FIX
          && requests.stream()
              .allMatch(other -> other.result == null || other.step.loss() == Loss.NONE);
    }

    private void stampFixRequest(OrderRequest request, Sender sender) {
      request.setTradingDay(openDay, DaySource.TRANSACT_TIME);
      if (!precedesUpgrade) {
        sessions[sender.ordinal()].stampRequest(request, 2L * id + sender.ordinal());
        request.setExtensionValue(
            ExtensionField.CONFIRMED_SEQUENCE,
            hasAllReports(sender) ? shard.getState().getHistory().getLastSequence() : 0);
      }
    }

    private OrderRequest createContent(Content content) {
      OrderRequest request =
          content == Content.CANCEL
              ? createCancel("2", "1")
              : createBuy("1", 1 + content.ordinal(), 100);
      return request.setFirm(id);
    }

    private void check(boolean holds, String violation) {
      if (!holds) {
        isAbandoned = true;
        examplesByViolation.merge(
            violation,
            trace.toString(),
            (old, added) -> added.length() < old.length() ? added : old);
      }
    }
  }

  private static long getNumber(OrderRequest request) {
    return request.getExtensionValue(ExtensionField.REQUEST_NUMBER);
  }

  private static boolean isUndated(Sender sender) {
    return sender == Sender.SESSION_DAY || sender == Sender.UNKNOWN_DAY;
  }

  private static boolean isFix(Sender sender) {
    return sender == Sender.FIX || sender == Sender.OTHER_FIX;
  }
}
