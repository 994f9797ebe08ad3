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
 * with lost requests, lost results, retries, closes and archivings. The model knows which attempts
 * belong to one request and when it was created, which the shard must infer. Histories with the
 * same closes and archivings share a shard, each as another firm.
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
    SESSION_DAY
  }

  private enum Content {
    ORDER,
    OTHER_ORDER,
    CANCEL
  }

  private enum Loss {
    NONE,
    REQUEST,
    RESULT
  }

  private enum Retry {
    /** The first attempt's bytes, which the network has delayed. */
    DELAYED,
    /** Sent again with the same transact time. */
    RESENT,
    /** Built again for a FIX session, with a new transact time. */
    REBUILT,
    REBUILT_FOR_OTHER_FIX
  }

  /** What happens before a step. */
  private enum DayChange {
    NONE,
    CLOSE,
    ARCHIVE,
    CLOSE_AND_ARCHIVE
  }

  private sealed interface Step {}

  private record Create(Sender sender, Content content, Loss loss) implements Step {}

  private record Repeat(int requestIndex, Retry retry) implements Step {}

  private record Answer(Reason reason, long orderId, int day) {}

  private static final class Request {
    private final Create step;
    private final int day;
    private final OrderRequest firstAttempt = new OrderRequest();
    private @Nullable Answer result;
    // The day in the attempt that got the result. An older copy may belong to an archived day.
    private int resultAttemptDay;
    // Whether the sender has seen a final result. It then builds no new attempt.
    private boolean isAnswered;

    Request(Create step, int day) {
      this.step = step;
      this.day = day;
    }
  }

  /** Numbers requests as a FIX gateway does. */
  private static final class Session {
    private long number = 1L << RequestNumbers.POSITION_BITS;
    private long previousConfirmedNumber;

    void stampRequest(OrderRequest request, long key) {
      Requests.numberRequest(request, ++number, number)
          .setExtensionValue(ExtensionField.SESSION_KEY, key)
          .setExtensionValue(ExtensionField.PREVIOUS_CONFIRMED_NUMBER, previousConfirmedNumber);
    }

    void loseLatestResult() {
      previousConfirmedNumber = number;
      number = (RequestNumbers.getRange(number) + 1) << RequestNumbers.POSITION_BITS;
    }
  }

  private final Map<String, String> examplesByViolation = new TreeMap<>();
  private TestShard shard;
  private int openDay;
  private int archivedDay;
  private long timeUs;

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
              List.of(DayChange.NONE, first, second));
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
          changes);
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
          Stream.of(Loss.values()).forEach(loss -> steps.add(new Create(sender, content, loss)));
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

  private void runHistories(List<List<Step>> histories, List<DayChange> changes) {
    var config = new ShardConfig(histories.size(), TestShard.INSTRUMENTS, ShardLimits.DEFAULT);
    shard = new TestShard(1, config, CLUSTER_VERSION);
    openDay = 1;
    archivedDay = 0;
    timeUs = DAY_US;
    shard.announceDays(0, 0, timeUs);
    List<Firm> firms =
        IntStream.range(0, histories.size()).mapToObj(index -> new Firm(index + 1)).toList();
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
    }
  }

  private final class Firm {
    private final int id;
    private final List<Request> requests = new ArrayList<>();
    private final List<Object> trace = new ArrayList<>();
    private final Session[] sessions = {new Session(), new Session()};
    // Set once the history has two requests that nothing tells apart, or a retry that no firm
    // sends.
    private boolean isAbandoned;

    Firm(int id) {
      this.id = id;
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
                          && (other.day == openDay || step.sender() == Sender.SESSION_DAY));
      if (isAbandoned) {
        return;
      }
      Request request = new Request(step, openDay);
      OrderRequest attempt = request.firstAttempt.copyFrom(createContent(step.content()));
      switch (step.sender()) {
        case FIX, OTHER_FIX -> stampFixRequest(attempt.setTransactTimeUs(timeUs), step.sender());
        case NAMED_DAY -> attempt.setTradingDay(openDay, DaySource.CALLER);
        case SESSION_DAY -> attempt.setTradingDay(openDay, DaySource.SESSION);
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
      if (step.loss() != Loss.NONE && isFix(step.sender())) {
        sessions[step.sender().ordinal()].loseLatestResult();
      }
    }

    /** An engine that has seen all its results can restart its IDs. */
    private boolean mustExecute(Create step) {
      return step.content() != Content.CANCEL
          && step.sender() != Sender.SESSION_DAY
          // A request carries the confirmations of only two ranges.
          && requests.stream().filter(other -> other.step.loss() != Loss.NONE).count() <= 1
          && requests.stream()
              .filter(other -> other.result != null)
              .allMatch(
                  other ->
                      other.result.day() < openDay
                          && (step.sender() == Sender.NAMED_DAY
                              || (other.step.sender() == step.sender()
                                  && other.step.loss() == Loss.NONE)
                              || (other.step.content() != step.content()
                                  && other.step.content() != Content.CANCEL)));
    }

    private void repeatRequest(Request request, Retry retry) {
      OrderRequest attempt = new OrderRequest().copyFrom(request.firstAttempt);
      boolean isRebuilt = retry == Retry.REBUILT || retry == Retry.REBUILT_FOR_OTHER_FIX;
      Sender sender = request.step.sender();
      if (isRebuilt) {
        // A rebuilt request that never arrived is a new one, in all that the venue can know.
        if (request.isAnswered || request.result == null || isForgotten(request)) {
          isAbandoned = true;
          return;
        }
        attempt.setTransactTimeUs(timeUs);
        stampFixRequest(attempt, retry == Retry.REBUILT ? Sender.FIX : Sender.OTHER_FIX);
      } else if (retry == Retry.RESENT && isFix(sender)) {
        stampFixRequest(attempt, sender);
      }
      Answer answer = submitAttempt(request, attempt, isRebuilt);
      request.isAnswered |= answer.reason().getStatus().isFinal();
    }

    /** Of the other interfaces, a shard keeps only the uses of IDs, and only until an archiving. */
    private boolean isForgotten(Request request) {
      return !isFix(request.step.sender())
          && (request.result.day() <= archivedDay
              || request.result.reason() == Reason.DUPLICATE_CLIENT_ORDER_ID
              || request.result.reason() == Reason.CANCELLED_BEFORE_ARRIVAL);
    }

    private Answer submitAttempt(Request request, OrderRequest attempt, boolean isRebuilt) {
      Result result = shard.submitRequest(attempt);
      Answer answer = new Answer(result.reason(), result.orderId(), shard.getLastResultDay());
      trace.add(answer);
      boolean isFinal = answer.reason().getStatus().isFinal();
      Answer first = request.result;
      if (first == null) {
        if (isFinal) {
          checkFirstResult(request, answer);
          isAbandoned |= isResultOfEqualRequest(request, answer);
          request.result = answer;
          request.resultAttemptDay = attempt.getTradingDay();
        }
      } else if (isRebuilt
          || first.day() <= archivedDay
          || attempt.getTradingDay() < Math.min(request.resultAttemptDay, archivedDay + 1)) {
        check(
            answer.reason() != Reason.NONE || isResultOfEqualRequest(request, answer),
            "a retry is executed");
      } else {
        check(
            (answer.reason() == first.reason() && answer.orderId() == first.orderId())
                // Without a day of its own, it cannot be told from a request of the day that has
                // reused its ID.
                || (request.step.sender() == Sender.SESSION_DAY
                    && first.reason() != Reason.NONE
                    && answer.day() > first.day()
                    && (answer.reason() != Reason.NONE || isResultOfEqualRequest(request, answer))),
            "a final result is withdrawn");
      }
      return answer;
    }

    private boolean isResultOfEqualRequest(Request request, Answer answer) {
      return requests.stream()
          .anyMatch(
              other ->
                  other.step.content() == request.step.content() && answer.equals(other.result));
    }

    private void checkFirstResult(Request request, Answer answer) {
      if (answer.reason() != Reason.NONE || isResultOfEqualRequest(request, answer)) {
        return;
      }
      if (request.step.content() == Content.CANCEL) {
        Request order =
            requests.stream()
                .filter(other -> other.result != null && other.result.orderId() == answer.orderId())
                .min(Comparator.comparingInt(other -> other.day))
                .orElseThrow();
        // A session's day says that IDs are unique across days, so the cancel means that order.
        check(
            order.day <= request.day || order.step.sender() == Sender.SESSION_DAY,
            "a cancel hits a later day's order");
      } else {
        check(
            requests.stream().noneMatch(cancel -> hasCancelledFirst(cancel, request)),
            "an order is executed after its cancel");
      }
    }

    private boolean hasCancelledFirst(Request cancel, Request order) {
      return cancel.step.content() == Content.CANCEL
          && cancel.day == order.day
          && requests.indexOf(cancel) > requests.indexOf(order)
          && cancel.result != null
          && cancel.result.reason() == Reason.UNKNOWN_ORDER
          && !(isFix(order.step.sender()) && isForgotten(cancel));
    }

    private void stampFixRequest(OrderRequest request, Sender sender) {
      request.setTradingDay(openDay, DaySource.TRANSACT_TIME);
      sessions[sender.ordinal()].stampRequest(request, 2L * id + sender.ordinal());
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
        examplesByViolation.computeIfAbsent(violation, _ -> trace.toString());
      }
    }
  }

  private static boolean isFix(Sender sender) {
    return sender == Sender.FIX || sender == Sender.OTHER_FIX;
  }
}
