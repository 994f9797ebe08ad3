package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createMassCancel;
import static com.rivanne.matching.Requests.createReplace;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.Lookup;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import com.rivanne.protocol.Timestamps;
import com.rivanne.protocol.wire.QueryResult.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TradingDaysTest {
  private TestShard shard = new TestShard();
  private int openDay = 1;
  private int archivedDay;

  private record Answer(Reason reason, long value, int day) {}

  @ParameterizedTest
  @ValueSource(strings = {"7", "order-7"})
  void shouldAskForTheDayUnlessIdIsAboveTheArchivedOnes(String id) {
    submitUndated(createOrder(id));
    closeDay();
    Answer highest = submitUndated(createOrder(id + "00"));
    archiveThrough(1);
    shard.restartFromSnapshot();

    assertThat(submitUndated(createOrder(id)))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
    assertThat(submitUndated(createOrder(id + "00"))).isEqualTo(highest);
    assertAccepted(submitUndated(createOrder(id + "0")), 2);
    assertAccepted(submitUndated(createOrder(id).setFirm(2)), 2);
    Answer named = submitNamed(createOrder(id), 2);
    assertAccepted(named, 2);
    assertThat(submitUndated(createOrder(id))).isEqualTo(named);
  }

  @Test
  void shouldRefuseARequestWhosePredecessorWasUndecidable() {
    submitUndated(createOrder("5"));
    closeDay();
    archiveThrough(1);
    RequestRecord first = new RequestRecord().setStreamPosition(77, 1, false);
    first.getRequest().copyFrom(createOrder("1")).setTradingDay(2, DaySource.SESSION);
    RequestRecord second = new RequestRecord().setStreamPosition(77, 2, true);
    second.getRequest().copyFrom(createOrder("6")).setTradingDay(2, DaySource.SESSION);

    assertThat(shard.submitRecord(first).reason()).isEqualTo(Reason.TRADING_DAY_REQUIRED);
    assertThat(shard.submitRecord(second).reason()).isEqualTo(Reason.OUT_OF_ORDER);
    assertThat(shard.submitRecord(second.setStreamPosition(77, 2, false)).reason())
        .isEqualTo(Reason.NONE);
  }

  @Test
  void shouldNotRejectArchivedRepeatForWhatLaterRequestsDid() {
    submitUndated(createOrder("1"));
    submitUndated(createOrder("2"));
    closeDay();
    archiveThrough(1);
    submitUndated(createCancel("3", "1"));
    submitNamed(createOrder("2").setQuantity(9), 2);

    for (String id : List.of("1", "2")) {
      assertThat(submitUndated(createOrder(id)))
          .isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
      assertThat(submitNamed(createOrder(id), 1))
          .isEqualTo(createRefusal(Reason.TRADING_DAY_ARCHIVED));
    }
  }

  @Test
  void shouldNotExecuteArchivedIdAgainWithTheSessionsDay() {
    submitRequest(createOrder("900").setTradingDay(1, DaySource.SESSION));
    closeDay();
    archiveThrough(1);

    assertThat(submitRequest(createOrder("900").setTradingDay(2, DaySource.SESSION)))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
    assertThat(submitRequest(createOrder("900").setTradingDay(1, DaySource.SESSION)))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_ARCHIVED));
    assertAccepted(submitRequest(createOrder("901").setTradingDay(2, DaySource.SESSION)), 2);
  }

  @ParameterizedTest
  @EnumSource
  void shouldNotRejectRequestThatAnArchivedDayExecuted(DaySource source) {
    OrderRequest order = createOrder("1").setTradingDay(1, source);
    assertAccepted(submitRequest(order), 1);
    closeDay();
    archiveThrough(1);

    assertThat(submitRequest(order).reason().getStatus()).isEqualTo(ResultStatus.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldKeepRejectionOfFutureDayUntilThatDayIsArchived(boolean idUsed) {
    if (idUsed) {
      submitNamed(createOrder("1").setQuantity(9), 1);
    }
    Answer rejection = new Answer(Reason.TRADING_DAY_NOT_OPEN, 0, 1);
    assertThat(submitNamed(createOrder("1"), 3)).isEqualTo(rejection);

    for (int day = 1; day <= 2; day++) {
      closeDay();
      assertThat(submitNamed(createOrder("1"), 3)).isEqualTo(rejection);
      archiveThrough(day);
      shard.restartFromSnapshot();
      assertThat(submitNamed(createOrder("1"), 3)).isEqualTo(rejection);
    }

    assertAccepted(submitNamed(createOrder("1").setQuantity(2), 3), 3);
    assertThat(submitNamed(createOrder("1"), 3)).isEqualTo(rejection);
    closeDay();
    archiveThrough(3);
    assertThat(submitNamed(createOrder("1"), 3))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_ARCHIVED));
  }

  @ParameterizedTest
  @EnumSource(names = {"SESSION", "UNKNOWN"})
  void shouldNotGiveARetryTheRejectionOfAnEqualRequestForAFutureDay(DaySource source) {
    Answer acceptance = submitUndated(createOrder("1"));
    Answer rejection = submitNamed(createOrder("1"), 2);
    closeDay();

    assertThat(submitRequest(createOrder("1").setTradingDay(2, source))).isEqualTo(acceptance);
    assertThat(submitNamed(createOrder("1"), 2)).isEqualTo(rejection);
    archiveThrough(1);
    assertThat(submitRequest(createOrder("1").setTradingDay(2, source)))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
    assertThat(submitNamed(createOrder("1"), 2)).isEqualTo(rejection);
  }

  @Test
  void shouldPassRisingIdsAfterAnArchivedMassCancelWithAHigherId() {
    submitUndated(createOrder("A-1"));
    submitUndated(createMassCancel("M-1"));
    shard.restartFromSnapshot();
    submitUndated(createOrder("A-2"));
    closeDay();
    submitUndated(createOrder("A-4"));
    archiveThrough(1);
    shard.restartFromSnapshot();

    assertAccepted(submitUndated(createOrder("A-3")), 2);
    for (OrderRequest retry :
        List.of(createOrder("A-1"), createOrder("A-2"), createMassCancel("M-1"))) {
      assertThat(submitUndated(retry)).isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
    }
  }

  @Test
  void shouldRefuseFutureRequestWhoseRejectionCannotBeKept() {
    for (int id = 1; id <= 256; id++) {
      assertThat(submitNamed(createOrder("" + id), 2).reason())
          .isEqualTo(Reason.TRADING_DAY_NOT_OPEN);
    }

    assertThat(submitNamed(createOrder("257"), 2)).isEqualTo(createRefusal(Reason.RATE_LIMITED));
    assertThat(submitNamed(createOrder("257").setFirm(2), 2).reason())
        .isEqualTo(Reason.TRADING_DAY_NOT_OPEN);
  }

  @ParameterizedTest
  @EnumSource(names = {"SESSION", "UNKNOWN"})
  void shouldExecuteNewIdsFromSessionThatMissedAnArchivedClose(DaySource source) {
    submitUndated(createOrder("1"));
    closeDay();
    archiveThrough(1);
    submitUndated(createOrder("2"));

    for (OrderRequest request :
        List.of(
            createReplace("2", createOrder("3")),
            createCancel("4", "3"),
            createOrder("5"),
            createMassCancel("6"))) {
      Answer first = submitRequest(request.setTradingDay(1, source));
      assertAccepted(first, 2);
      assertThat(submitRequest(request)).isEqualTo(first);
    }
  }

  @Test
  void shouldNotChangeTodaysOrderIfYesterdaysOrderNeverArrived() {
    closeDay();
    submitNamed(createOrder("1"), 2);
    long lateOrderId = submitNamed(createOrder("2"), 1).value();

    assertThat(submitNamed(createReplace("1", createBuy("3", 900, 500)), 1).reason())
        .isEqualTo(Reason.ORDER_NOT_LIVE);
    assertThat(submitNamed(createCancel("4", "1"), 1).reason()).isEqualTo(Reason.ORDER_NOT_LIVE);
    assertThat(submitNamed(createCancel("5", "2"), 1).value()).isEqualTo(lateOrderId);
    assertAccepted(submitNamed(createCancel("6", "1"), 2), 2);
  }

  @Test
  void shouldReplayEntriesOfVersionThreeWithTheirResults() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V3);
    assertThat(submitNamed(createOrder("9"), 2).reason()).isEqualTo(Reason.TRADING_DAY_NOT_OPEN);
    closeDay();

    assertAccepted(submitNamed(createOrder("9"), 2), 2);
    submitNamed(createOrder("8"), 2);
    assertAccepted(submitNamed(createCancel("10", "8"), 1), 2);
    archiveThrough(1);
    shard.restartFromSnapshot();
    assertAccepted(submitRequest(createOrder("5").setTradingDay(2, DaySource.SESSION)), 2);
    assertThat(submitRequest(createOrder("11").setTradingDay(1, DaySource.SESSION)))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_ARCHIVED));
  }

  @ParameterizedTest
  @EnumSource(names = {"SESSION", "UNKNOWN"})
  void shouldExecuteYesterdaysIdOnlyIfCallerNamesToday(DaySource source) {
    submitNamed(createOrder("1"), 1);
    Answer first = submitNamed(createMassCancel("2"), 1);
    closeDay();
    submitNamed(createOrder("1"), 2);
    submitNamed(createOrder("3"), 2);

    assertThat(first).isEqualTo(new Answer(Reason.NONE, 1, 1));
    assertThat(submitRequest(createMassCancel("2").setTradingDay(2, source))).isEqualTo(first);
    assertThat(submitNamed(createMassCancel("2"), 2)).isEqualTo(new Answer(Reason.NONE, 2, 2));
    assertThat(submitNamed(createMassCancel("2"), 1)).isEqualTo(first);
  }

  @ParameterizedTest
  @EnumSource
  void shouldAnswerRetryOfLateRequestAfterItsSendDayIsArchived(DaySource source) {
    closeDay();
    Answer first = submitRequest(createOrder("late").setTradingDay(1, source));
    archiveThrough(1);
    shard.restartFromSnapshot();

    assertAccepted(first, 2);
    assertThat(submitRequest(createOrder("late").setTradingDay(1, source))).isEqualTo(first);
    assertThat(submitNamed(createOrder("late"), 2)).isEqualTo(first);
  }

  @Test
  void shouldGiveUndatedRepeatFromOutdatedSessionTheFirstResult() {
    closeDay();
    Answer first = submitUndated(createOrder("1"));
    archiveThrough(1);

    assertAccepted(first, 2);
    assertThat(submitRequest(createOrder("1").setTradingDay(1, DaySource.UNKNOWN)))
        .isEqualTo(first);
  }

  @Test
  void shouldDecideUndatedRequestFromOutdatedSessionByItsId() {
    submitUndated(createOrder("1"));
    closeDay();
    archiveThrough(1);

    assertThat(submitRequest(createOrder("1").setTradingDay(1, DaySource.UNKNOWN)))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
    Answer first = submitRequest(createOrder("2").setTradingDay(1, DaySource.UNKNOWN));
    assertAccepted(first, 2);
    shard.restartFromSnapshot();
    assertThat(submitUndated(createOrder("2"))).isEqualTo(first);
  }

  @Test
  void shouldAskForTheDayIfOutdatedSessionCancelsAnArchivedId() {
    submitNamed(createOrder("1"), 1);
    submitNamed(createOrder("2"), 1);
    closeDay();
    archiveThrough(1);
    assertAccepted(submitNamed(createOrder("2"), 2), 2);

    for (OrderRequest cancel : List.of(createCancel("3", "1"), createCancel("4", "2"))) {
      assertThat(submitRequest(cancel.setTradingDay(1, DaySource.UNKNOWN)))
          .isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
    }
    assertThat(submitNamed(createOrder("1"), 1))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_ARCHIVED));
  }

  @Test
  void shouldNotApplyYesterdaysCancelToTodaysOrder() {
    long expiredId = submitNamed(createOrder("1"), 1).value();
    closeDay();
    long liveId = submitNamed(createOrder("1"), 2).value();
    long otherId = submitNamed(createOrder("5"), 2).value();

    assertThat(submitNamed(createCancel("2", "1"), 1).reason()).isEqualTo(Reason.ORDER_NOT_LIVE);
    // It may mean an order of day 1 that never arrived.
    assertThat(submitRequest(createCancel("6", "5").setTradingDay(1, DaySource.SESSION)).reason())
        .isEqualTo(Reason.TRADING_DAY_REQUIRED);
    assertThat(submitRequest(createCancel("6", "5").setTradingDay(2, DaySource.SESSION)).value())
        .isEqualTo(otherId);
    assertThat(shard.queryOrder(1, 0, "1"))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("terms")
        .containsExactly(new Match(0, liveId, OrderStatus.LIVE, Reason.NONE, 0, 2));
    assertThat(shard.queryOrder(1, expiredId))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("terms")
        .containsExactly(new Match(0, expiredId, OrderStatus.CANCELLED, Reason.NONE, 0, 1));
  }

  @Test
  void shouldUseYesterdaysIdUpForTodayAndKeepItsResult() {
    Answer first = submitNamed(createOrder("1"), 1);
    closeDay();

    assertThat(submitNamed(createCancel("2", "1"), 2).reason()).isEqualTo(Reason.ORDER_NOT_LIVE);
    shard.restartFromSnapshot();

    assertThat(submitNamed(createOrder("1"), 2))
        .isEqualTo(new Answer(Reason.CANCELLED_BEFORE_ARRIVAL, 0, 2));
    assertThat(submitUndated(createOrder("1"))).isEqualTo(first);
    assertThat(shard.queryOrder(1, 0, "1"))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("terms")
        .containsExactly(
            new Match(0, 0, OrderStatus.REJECTED, Reason.CANCELLED_BEFORE_ARRIVAL, 0, 2));
  }

  @Test
  void shouldKeepRulesOfVersionOneUntilTheVersionEntry() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V1);
    submitRequest(createOrder("7").setTradingDay(1, DaySource.SESSION));
    closeDay();
    OrderRequest late = createOrder("8").setTradingDay(1, DaySource.SESSION);
    assertAccepted(submitRequest(late), 2);
    archiveThrough(1);
    shard.restartFromSnapshot();
    assertThat(submitRequest(late)).isEqualTo(createRefusal(Reason.TRADING_DAY_ARCHIVED));

    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V2));

    assertThat(submitUndated(createOrder("7")))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
    assertAccepted(submitUndated(createOrder("9")), 2);
  }

  /** Few IDs over many days, so that caches, verdicts and segments all hold several uses. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void shouldSelectTheSameUseAsAListOfAllUses(long seed) {
    record Use(int id, int sendDay, Answer answer) {}
    SplittableRandom random = new SplittableRandom(seed);
    List<Use> uses = new ArrayList<>();
    for (int step = 0; step < 4_000; step++) {
      switch (random.nextInt(900)) {
        case 0, 1 -> closeDay();
        case 2 -> archiveThrough(random.nextInt(archivedDay, openDay));
        case 3 -> shard.restartFromSnapshot();
        default -> {}
      }
      int id = random.nextInt(1, 100 + step / 20);
      int day = Math.max(1, openDay - random.nextInt(5) / 2);
      DaySource source = DaySource.fromCode(random.nextInt(3));
      List<Use> retained =
          uses.stream().filter(use -> use.id() == id && use.answer().day() > archivedDay).toList();
      Use selected =
          retained.stream()
              .filter(use -> use.answer().day() >= day)
              .findFirst()
              .orElse(source == DaySource.CALLER || retained.isEmpty() ? null : retained.getLast());
      boolean provablyNew =
          uses.stream().noneMatch(use -> use.id() >= id && use.answer().day() <= archivedDay);

      Answer answer = submitRequest(createOrder(Integer.toString(id)).setTradingDay(day, source));

      boolean repeatsUse = selected != null && selected.sendDay() <= day;
      boolean boundToDay =
          source == DaySource.CALLER || (source == DaySource.SESSION && !provablyNew);
      if (boundToDay && day <= archivedDay && !repeatsUse) {
        assertThat(answer).isEqualTo(createRefusal(Reason.TRADING_DAY_ARCHIVED));
      } else if (selected != null) {
        assertThat(answer).isEqualTo(selected.answer());
      } else if (source != DaySource.CALLER && !provablyNew) {
        assertThat(answer).isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
      } else {
        assertAccepted(answer, openDay);
        assertThat(uses).noneMatch(use -> use.answer().value() == answer.value());
        uses.add(new Use(id, day, answer));
      }
    }
  }

  @Test
  void shouldKeepRejectionsOfTheOpenDayForIdsThatNoArchivedDayHad() {
    submitUndated(createOrder("900"));
    closeDay();
    submitUndated(createCancel("2", "1"));
    submitUndated(createOrder("3").setQuantity(9));
    shard.restartFromSnapshot();
    archiveThrough(1);

    for (DaySource source : List.of(DaySource.UNKNOWN, DaySource.SESSION)) {
      assertThat(submitRequest(createOrder("1").setTradingDay(2, source)))
          .isEqualTo(new Answer(Reason.CANCELLED_BEFORE_ARRIVAL, 0, 2));
      assertThat(submitRequest(createOrder("3").setTradingDay(2, source)))
          .isEqualTo(new Answer(Reason.DUPLICATE_CLIENT_ORDER_ID, 0, 2));
    }
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void shouldNotRejectAnArchivedOrderWhoseIdIsSentAgain(boolean namesDay, boolean archivesFirst) {
    assertAccepted(submitUndated(createOrder("1")), 1);
    assertAccepted(submitUndated(createOrder("2")), 1);
    closeDay();
    archiveThrough(archivesFirst ? 1 : 0);
    DaySource source = namesDay ? DaySource.CALLER : DaySource.UNKNOWN;
    submitRequest(createCancel("3", "1").setTradingDay(2, source));
    submitRequest(createOrder("2").setQuantity(9).setTradingDay(2, source));
    shard.restartFromSnapshot();
    archiveThrough(1);

    for (String id : List.of("1", "2")) {
      assertThat(submitUndated(createOrder(id)))
          .isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
    }
  }

  @Test
  void shouldKeepARejectionOfTheOpenDayAfterTheFirmHasNamedADay() {
    submitUndated(createOrder("900"));
    closeDay();
    submitNamed(createOrder("3").setQuantity(9), 2);
    Answer rejection = submitUndated(createOrder("3"));
    archiveThrough(1);

    assertThat(submitUndated(createOrder("3"))).isEqualTo(rejection);
  }

  @Test
  void shouldKeepARejectionUntilItsDayIsArchivedIfTheFirmNamesADayAfterIt() {
    submitUndated(createOrder("900"));
    closeDay();
    submitUndated(createCancel("2", "1"));
    Answer rejection = submitUndated(createOrder("1"));
    assertThat(rejection).isEqualTo(new Answer(Reason.CANCELLED_BEFORE_ARRIVAL, 0, 2));
    submitNamed(createOrder("4"), 2);
    closeDay();
    shard.restartFromSnapshot();
    archiveThrough(1);

    assertThat(submitUndated(createOrder("1"))).isEqualTo(rejection);
    assertThat(submitUndated(createOrder("1").setQuantity(9)))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
    archiveThrough(2);
    assertThat(submitUndated(createOrder("1")))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"3", "901"})
  void shouldGiveEveryRejectedRequestTheSameAnswerBeforeAndAfterAnArchiving(String id) {
    submitUndated(createOrder("900"));
    closeDay();
    submitNamed(createOrder(id), 2);
    Supplier<List<Answer>> submitDuplicates =
        () ->
            IntStream.range(2, 302)
                .mapToObj(quantity -> submitUndated(createOrder(id).setQuantity(quantity)))
                .toList();
    List<Answer> answers = submitDuplicates.get();
    archiveThrough(1);

    assertThat(submitDuplicates.get()).isEqualTo(answers);
    int rejectionCount = id.equals("3") ? 256 : 300;
    assertThat(answers.subList(0, rejectionCount))
        .containsOnly(new Answer(Reason.DUPLICATE_CLIENT_ORDER_ID, 0, 2));
    assertThat(answers.subList(rejectionCount, 300))
        .allMatch(createRefusal(Reason.TRADING_DAY_REQUIRED)::equals);
    assertThat(submitNamed(createOrder(id).setQuantity(301), 2)).isEqualTo(answers.getFirst());
  }

  @Test
  void shouldGiveARejectionOutsideTheLogOnlyOnceItIsRecorded() {
    submitUndated(createOrder("900"));
    closeDay();
    submitNamed(createOrder("3"), 2);
    OrderRequest duplicate = createOrder("3").setQuantity(9).setTradingDay(2, DaySource.UNKNOWN);

    assertThat(findRecordedReasons(duplicate)).isEmpty();
    assertThat(shard.getState().needsLogEntry(duplicate)).isTrue();

    submitRequest(duplicate);
    assertThat(findRecordedReasons(duplicate)).containsExactly(Reason.DUPLICATE_CLIENT_ORDER_ID);
  }

  private List<Reason> findRecordedReasons(OrderRequest request) {
    List<Reason> reasons = new ArrayList<>();
    while (shard.getState().reportRecordedResult(request, (reason, _, _) -> reasons.add(reason))
        == Lookup.PENDING) {
      shard.runSearches();
    }
    return reasons;
  }

  /** Cluster version 1 stored neither the rejection nor the highest archived ID. */
  @Test
  void shouldRepeatARejectionOfVersionOneOnlyForANamedDay() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V1);
    submitRequest(createOrder("1").setTradingDay(1, DaySource.SESSION));
    closeDay();
    archiveThrough(1);
    submitRequest(createOrder("2").setTradingDay(2, DaySource.SESSION));
    OrderRequest duplicate = createOrder("2").setQuantity(9).setTradingDay(2, DaySource.SESSION);
    Answer rejection = submitRequest(duplicate);
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));

    assertThat(submitUndated(duplicate)).isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
    assertThat(submitNamed(duplicate, 2)).isEqualTo(rejection);
  }

  @Test
  void shouldNotApplyTheRejectionOfALaterDayToAnArchivedOrderWithEqualTerms() {
    Answer first = submitUndated(createOrder("5"));
    closeDay();
    submitNamed(createOrder("5").setQuantity(9), 2);
    assertThat(submitUndated(createOrder("5"))).isEqualTo(first);
    archiveThrough(1);

    assertThat(submitRequest(createOrder("5").setTradingDay(1, DaySource.UNKNOWN)))
        .isEqualTo(createRefusal(Reason.TRADING_DAY_REQUIRED));
    assertThat(submitUndated(createOrder("5")).reason()).isEqualTo(Reason.TRADING_DAY_REQUIRED);
  }

  @Test
  void shouldKeepTheRejectionOfARequestThatCarriesTheArchivedDay() {
    submitUndated(createOrder("900"));
    closeDay();
    submitNamed(createOrder("5").setQuantity(9), 2);
    Answer rejection = submitUndated(createOrder("5"));
    OrderRequest lateOrder = createOrder("5").setTradingDay(1, DaySource.UNKNOWN);
    assertThat(submitRequest(lateOrder)).isEqualTo(rejection);
    shard.restartFromSnapshot();
    archiveThrough(1);

    assertThat(submitRequest(lateOrder)).isEqualTo(rejection);
  }

  private static OrderRequest createOrder(String id) {
    return createBuy(id, 1, 100);
  }

  private static Answer createRefusal(Reason reason) {
    return new Answer(reason, 0, 0);
  }

  private static void assertAccepted(Answer answer, int day) {
    assertThat(answer).isEqualTo(new Answer(Reason.NONE, answer.value(), day));
  }

  private Answer submitNamed(OrderRequest request, int day) {
    return submitRequest(request.setTradingDay(day));
  }

  private Answer submitUndated(OrderRequest request) {
    return submitRequest(request.setTradingDay(openDay, DaySource.UNKNOWN));
  }

  private Answer submitRequest(OrderRequest request) {
    TestShard.Result result = shard.submitRequest(request);
    return new Answer(result.reason(), result.orderId(), shard.getLastResultDay());
  }

  private void closeDay() {
    openDay++;
    announceSchedule();
  }

  private void archiveThrough(int day) {
    archivedDay = day;
    announceSchedule();
  }

  private void announceSchedule() {
    shard.announceDays(openDay - 1, archivedDay, Timestamps.NONE);
  }
}
