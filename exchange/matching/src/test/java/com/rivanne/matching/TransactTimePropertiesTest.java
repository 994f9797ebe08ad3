package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.matching.TestShard.Result;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Timestamps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends orders that reuse IDs, repeat each other and come from clocks that step, across closes,
 * archives and snapshots. A naive model that scans every earlier request gives each result.
 */
class TransactTimePropertiesTest {
  private static final int BATCH_COUNT = 1_200;

  private final TestShard shard = new TestShard();
  private final List<Attempt> attempts = new ArrayList<>();
  private final List<Use> uses = new ArrayList<>();
  private final Set<Message> executedMessages = new HashSet<>();
  private final Map<Duplicate, Integer> earliestDaysByDuplicate = new HashMap<>();
  private final Set<String> outcomes = new HashSet<>();
  private SplittableRandom random;
  private long clockUs = 1_000_000;
  private long requestNumber;
  private int lastId;
  private int openDay = 1;
  private int archivedDay;

  private record Message(int firm, int id, long quantity, long transactTimeUs) {}

  private record Attempt(Message message, int day) {}

  private record Duplicate(Use use, long quantity) {}

  private record Use(Message message, int day, long orderId) {}

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("transactTime.seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesTheModelAndExecutesNoMessageTwice(int seed) {
    random = new SplittableRandom(seed);
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      List<Attempt> sent =
          IntStream.range(0, random.nextInt(1, 6)).mapToObj(_ -> drawAttempt()).toList();
      List<Result> results = shard.submitRequests(sent.stream().map(this::toRequest).toList());
      for (int index = 0; index < sent.size(); index++) {
        checkResult(sent.get(index), results.get(index));
      }
      runRareStep();
    }
    assertThat(outcomes)
        .containsExactlyInAnyOrder("executed", "closed day", "open day", "ambiguous", "archived");
  }

  private Attempt drawAttempt() {
    int stampedDay = Math.max(1, openDay - (random.nextInt(6) == 0 ? random.nextInt(3) : 0));
    if (!attempts.isEmpty() && random.nextInt(3) == 0) {
      int age = random.nextInt(Math.min(attempts.size(), 1 << random.nextInt(12)));
      return new Attempt(attempts.get(attempts.size() - 1 - age).message(), stampedDay);
    }
    clockUs += random.nextInt(100) == 0 ? random.nextInt(-150, 150) : random.nextInt(2);
    int id = random.nextInt(8) == 0 ? random.nextInt(1, 300) : ++lastId;
    return new Attempt(
        new Message(random.nextInt(1, 3), id, random.nextInt(1, 3), clockUs), stampedDay);
  }

  private OrderRequest toRequest(Attempt attempt) {
    Message message = attempt.message();
    OrderRequest order = createBuy(Integer.toString(message.id()), message.quantity(), 100);
    // The session confirms each result at once. RetryModelTest loses results.
    return Requests.numberRequest(order, ++requestNumber, requestNumber)
        .setFirm(message.firm())
        .setTransactTimeUs(message.transactTimeUs())
        .setTradingDay(attempt.day(), DaySource.TRANSACT_TIME);
  }

  private void checkResult(Attempt attempt, Result actual) {
    Message message = attempt.message();
    assertThat(actual).as("%s on day %d", attempt, openDay).isEqualTo(decide(attempt, actual));
    attempts.add(new Attempt(message, openDay));
  }

  /** Takes only the ID of a new order from {@code actual}. */
  private Result decide(Attempt attempt, Result actual) {
    Message message = attempt.message();
    int firstDay = findCoveringDay(message, attempt.day());
    List<Use> firmUses =
        uses.stream().filter(use -> use.message().firm() == message.firm()).toList();
    List<Use> candidates =
        firmUses.stream()
            .filter(use -> use.message().id() == message.id())
            .filter(use -> use.day() >= firstDay && use.day() > archivedDay)
            .toList();
    for (Use use : candidates.reversed()) {
      if (use.message().transactTimeUs() == message.transactTimeUs()) {
        return repeatResult(use, message, firstDay);
      }
    }
    if (!candidates.isEmpty()) {
      Use use = candidates.getFirst();
      boolean isCertain =
          use.message().quantity() == message.quantity()
              ? use.day() == openDay && firstDay > archivedDay
              : findCoveringDay(message, openDay) <= use.day();
      return isCertain ? repeatResult(use, message, firstDay) : requireDay("ambiguous");
    }
    if (mayBeArchived(message, firstDay)) {
      return requireDay("archived");
    }
    outcomes.add("executed");
    assertThat(executedMessages.add(message)).as("first execution of %s", message).isTrue();
    assertThat(uses).noneMatch(use -> use.orderId() == actual.orderId());
    uses.add(new Use(message, openDay, actual.orderId()));
    return new Result(Reason.NONE, actual.orderId());
  }

  private int findCoveringDay(Message message, int latestDay) {
    return attempts.stream()
        .filter(earlier -> earlier.message().firm() == message.firm())
        .filter(earlier -> earlier.message().transactTimeUs() >= message.transactTimeUs())
        .mapToInt(Attempt::day)
        .reduce(latestDay, Math::min);
  }

  private boolean mayBeArchived(Message message, int firstDay) {
    return firstDay <= archivedDay && mayBeUsedThrough(message, archivedDay);
  }

  private boolean mayBeUsedThrough(Message message, int day) {
    return uses.stream()
        .filter(use -> use.message().firm() == message.firm())
        .anyMatch(use -> use.day() <= day && use.message().id() >= message.id());
  }

  private Result repeatResult(Use use, Message message, int firstDay) {
    if (use.message().quantity() != message.quantity()) {
      var duplicate = new Duplicate(use, message.quantity());
      int earliestDay = earliestDaysByDuplicate.getOrDefault(duplicate, Integer.MAX_VALUE);
      if (mayBeArchived(message, firstDay) && firstDay < earliestDay) {
        return requireDay("archived");
      }
      if (firstDay < use.day()) {
        earliestDaysByDuplicate.merge(duplicate, firstDay, Math::min);
      }
    }
    outcomes.add(use.day() < openDay ? "closed day" : "open day");
    return use.message().quantity() == message.quantity()
        ? new Result(Reason.NONE, use.orderId())
        : new Result(Reason.DUPLICATE_CLIENT_ORDER_ID, OrderIds.NONE);
  }

  private Result requireDay(String outcome) {
    outcomes.add(outcome);
    return new Result(Reason.TRADING_DAY_REQUIRED, OrderIds.NONE);
  }

  private void runRareStep() {
    switch (random.nextInt(160)) {
      case 0, 1 -> {
        openDay++;
        lastId = random.nextBoolean() ? 0 : lastId;
      }
      case 2 -> archivedDay = random.nextInt(archivedDay, openDay);
      case 3, 4 -> shard.restartFromSnapshot();
      default -> {
        return;
      }
    }
    shard.announceDays(openDay - 1, archivedDay, Timestamps.NONE);
  }
}
