package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createMassCancel;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.PrefetchedRequests;
import com.rivanne.history.ScreenedRequests;
import com.rivanne.matching.TestShard.Result;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryBuilderTest {
  private static final int ORDER_COUNT = 400;

  private TestShard shard = new TestShard();

  @ParameterizedTest
  @ValueSource(ints = {2, -2})
  void shouldApplyOldRetriesAndLateCancelsWithoutSuspending(int idStep) {
    List<Result> firstResults = new ArrayList<>();
    for (int index = 0; index < ORDER_COUNT; index++) {
      firstResults.add(shard.submitRequest(createTradingOrder(index, idStep)));
    }
    shard.restartFromSnapshot();
    int suspensionCount = shard.getSuspensionCount();

    for (int index = 0; index < ORDER_COUNT; index += 7) {
      String usedId = getId(index, idStep);
      String unusedId = Integer.toString(Integer.parseInt(usedId) + 1);
      assertThat(submitAlone(createTradingOrder(index, idStep))).isEqualTo(firstResults.get(index));
      assertThat(submitAlone(createBuy(usedId, 9, 100)).reason())
          .isEqualTo(Reason.DUPLICATE_CLIENT_ORDER_ID);
      assertThat(submitAlone(createCancel("late" + index, usedId)).reason())
          .isEqualTo(Reason.ORDER_NOT_LIVE);
      assertThat(submitAlone(createCancel("early" + index, unusedId)).reason())
          .isEqualTo(Reason.UNKNOWN_ORDER);
      assertThat(submitAlone(createBuy(unusedId, 1, 100)).reason())
          .isEqualTo(Reason.CANCELLED_BEFORE_ARRIVAL);
    }
    assertThat(shard.getSuspensionCount()).isEqualTo(suspensionCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 100, 500})
  void shouldTellTheGapsOfRefusedOrdersFromUsedIds(int distance) {
    List<Result> firstResults = new ArrayList<>();
    for (int index = 0; index < 3 * ORDER_COUNT; index++) {
      firstResults.add(submitAlone(createTradingOrder(index, 2)));
      int earlierIndex = index - distance;
      if (earlierIndex >= 0 && index % 200 >= 180) {
        String gapId = Integer.toString(Integer.parseInt(getId(earlierIndex, 2)) + 1);
        OrderRequest cancel = createCancel("cancel" + index, gapId);
        Result gapResult = submitAlone(index % 2 == 0 ? cancel : createBuy(gapId, 1, 1));

        assertThat(gapResult.reason())
            .isEqualTo(index % 2 == 0 ? Reason.UNKNOWN_ORDER : Reason.NONE);
        assertThat(submitAlone(createTradingOrder(earlierIndex, 2)))
            .isEqualTo(firstResults.get(earlierIndex));
      }
    }
  }

  @Test
  void shouldReadEachRowOnceWhenAnEntryOfSeveralWindowsIsSuspended() {
    shard.submitAsLeader(
        IntStream.rangeClosed(1, 2000).mapToObj(EntryBuilderTest::createBid).toList());
    List<OrderRequest> requests = new ArrayList<>();
    IntStream.rangeClosed(3001, 3300).mapToObj(EntryBuilderTest::createBid).forEach(requests::add);
    requests.add(RecordWindow.CAPACITY + 4, createMassCancel("5000"));
    ByteReader batch = new ByteReader(shard.encodeRecords(requests).toByteArray());
    for (int count = requests.size(); count > 0; shard.runSearches()) {
      count -= shard.getBuilder().addRecords(batch, count, new PrefetchedRequests());
    }
    byte[] entry = shard.getBuilder().takeEntry(0, false, 0).toByteArray();
    int suspensionCount = shard.getSuspensionCount();

    List<Result> results = shard.applyOwnEntries(List.of(entry));

    assertThat(shard.getSuspensionCount()).isGreaterThan(suspensionCount + 1);
    assertThat(results).hasSameSizeAs(requests).allMatch(result -> result.reason() == Reason.NONE);
    assertThat(shard.getState().getOrders().getOrderCount()).isEqualTo(200);
    assertThat(shard.submitAsLeader(List.of(createBid(3300)))).containsExactly(results.getLast());
  }

  @Test
  void shouldSeeTheRequestsOfEntriesInFlight() {
    List<byte[]> entries =
        List.of(
                createBuy("1", 1, 100),
                createBuy("1", 1, 100),
                createSell("2", 1, 100),
                createCancel("3", "1"),
                createCancel("4", "9"),
                createBuy("9", 1, 100))
            .stream()
            .map(shard::buildEntry)
            .toList();

    List<Result> results = shard.applyOwnEntries(entries);

    assertThat(results.get(1)).isEqualTo(results.getFirst());
    assertThat(results)
        .map(Result::reason)
        .endsWith(Reason.ORDER_NOT_LIVE, Reason.UNKNOWN_ORDER, Reason.CANCELLED_BEFORE_ARRIVAL);
    assertThat(shard.getSuspensionCount()).isZero();
  }

  @Test
  void shouldIgnoreVerdictsFromBeforeADayWasArchived() {
    // Only until cluster version 3 does an archiving free an ID for a session.
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V3);
    shard.submitRequest(createBuy("1", 1, 100).setTradingDay(1));
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 0, new DaySchedule(1, 1, 0)));
    byte[] repeat = shard.buildEntry(createBuy("1", 2, 100).setTradingDay(2, DaySource.SESSION));
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 1, new DaySchedule(1, 1, 1)));

    assertThat(shard.applyOwnEntries(List.of(repeat)))
        .map(Result::reason)
        .containsExactly(Reason.NONE);
  }

  @Test
  void shouldIgnoreVerdictsFromBeforeADayWasClosed() {
    shard.submitRequest(createBuy("1", 1, 100).setTradingDay(1));
    byte[] reuse = shard.buildEntry(createBuy("1", 2, 100).setTradingDay(2));
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 0, new DaySchedule(1, 1, 0)));

    assertThat(shard.applyOwnEntries(List.of(reuse)))
        .map(Result::reason)
        .containsExactly(Reason.NONE);
  }

  @Test
  void shouldHoldARetryUntilAnEntryWithOutdatedVerdictsIsApplied() {
    // Only until cluster version 3 does an archiving free an ID for a session.
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V3);
    shard.submitRequest(createBuy("1", 1, 100).setTradingDay(1));
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 0, new DaySchedule(1, 1, 0)));
    List<OrderRequest> reuse = List.of(createBuy("1", 2, 100).setTradingDay(2, DaySource.SESSION));
    byte[] outdatedRepeat = shard.buildEntry(reuse.getFirst());
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 1, new DaySchedule(1, 1, 1)));

    int addedCount = shard.getBuilder().addRecords(encodeBatch(reuse), 1, new PrefetchedRequests());
    shard.awaitWorkers();
    addedCount += shard.getBuilder().addRecords(encodeBatch(reuse), 1, new PrefetchedRequests());
    Result firstResult = shard.applyOwnEntries(List.of(outdatedRepeat)).getFirst();

    assertThat(addedCount).isZero();
    assertThat(firstResult.reason()).isEqualTo(Reason.NONE);
    assertThat(submitAlone(reuse.getFirst())).isEqualTo(firstResult);
  }

  @Test
  void shouldNotResolveADraftedRetryBehindAnEntryWithOutdatedVerdicts() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V3);
    shard.submitRequest(createBuy("1", 1, 100).setTradingDay(1));
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 0, new DaySchedule(1, 1, 0)));
    EntryBuilder builder = shard.getBuilder();
    assertThat(builder.enableDrafts()).isTrue();
    OrderRequest reuse = createBuy("1", 2, 100).setTradingDay(2, DaySource.SESSION);
    byte[] outdatedRepeat = shard.buildEntry(reuse);
    EntryDraft draft = releaseDraft(List.of(reuse));

    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 1, new DaySchedule(1, 1, 1)));
    draft.prepareEntries();
    List<Result> results = shard.applyOwnEntries(List.of(outdatedRepeat, takeEntry(draft)));

    assertThat(results.getFirst().reason()).isEqualTo(Reason.NONE);
    assertThat(results.getLast()).isEqualTo(results.getFirst());
  }

  @Test
  void shouldNotDraftAsNewAnIdThatAnOutdatedRepeatUsesUp() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V3);
    shard.submitRequest(createBuy("9", 1, 100).setTradingDay(1));
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 0, new DaySchedule(1, 1, 0)));
    assertThat(shard.getBuilder().enableDrafts()).isTrue();
    byte[] outdatedRepeat =
        shard.buildEntry(createCancel("9", "5").setTradingDay(2, DaySource.SESSION));
    EntryDraft draft =
        releaseDraft(List.of(createBuy("5", 1, 100).setTradingDay(2, DaySource.SESSION)));

    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 1, new DaySchedule(1, 1, 1)));
    draft.prepareEntries();

    assertThat(shard.applyOwnEntries(List.of(outdatedRepeat, takeEntry(draft))))
        .map(Result::reason)
        .containsExactly(Reason.UNKNOWN_ORDER, Reason.CANCELLED_BEFORE_ARRIVAL);
  }

  @Test
  void shouldLeaveFewFallingIdsOfADraftToTheShardsLoop() {
    IntStream.range(0, 20).forEach(index -> submitAlone(createTradingOrder(index, -2)));
    EntryDraft draft = releaseDraft(createTradingOrders(20, 120, -2));

    draft.prepareEntries();

    // The small filters of a test have many false positives.
    assertThat(draft.getScreened().getLookupOffset(30, draft.getRecordCount()))
        .isEqualTo(ScreenedRequests.NO_LOOKUP);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, -2})
  void shouldFindTheIdsOfARestoredShardInADraft(int idStep) {
    List<OrderRequest> orders = createTradingOrders(0, ORDER_COUNT, idStep);
    List<Result> firstResults = orders.stream().map(shard::submitRequest).toList();
    shard.restartFromSnapshot();
    EntryDraft draft = releaseDraft(orders);

    draft.prepareEntries();

    assertThat(shard.applyOwnEntries(List.of(takeEntry(draft)))).isEqualTo(firstResults);
  }

  @Test
  void shouldSearchForAnOldRetryWhileADraftIsPrepared() {
    List<Result> firstResults = submitStoredOrders();
    EntryDraft draft = releaseDraft(List.of(createTradingOrder(1, -2)));

    draft.prepareEntries();
    shard.setCacheHitProbability(0);
    shard.getBuilder().acquireDraft();

    assertThat(shard.getBuilder().openDraftEntry(draft)).isEqualTo(1);
    assertThat(shard.applyEntry(shard.getBuilder().takeEntry(0, false, 0).toByteArray()))
        .containsExactly(firstResults.get(1));
  }

  @Test
  void shouldNotAnswerADraftedRetryFromAStoredUseOfAnEarlierDay() {
    Result earlierResult = submitStoredOrders().get(1);
    shard.applyEntry(ShardEntries.encodeSealEpoch(1, 0, new DaySchedule(1, 1, 0)));
    Result result = shard.submitRequest(createTradingOrder(1, -2).setTradingDay(2));
    EntryDraft draft =
        releaseDraft(List.of(createTradingOrder(1, -2).setTradingDay(2, DaySource.SESSION)));

    draft.prepareEntries();

    assertThat(result).isNotEqualTo(earlierResult);
    assertThat(shard.applyOwnEntries(List.of(takeEntry(draft)))).containsExactly(result);
  }

  @Test
  void shouldReadNoClosedFileForADraftOfAStoppedShard() {
    submitStoredOrders();
    EntryDraft draft = releaseDraft(List.of(createTradingOrder(1, -2)));

    shard.restartFromSnapshot();

    assertThatNoException().isThrownBy(draft::prepareEntries);
  }

  @Test
  void shouldReadNoMergedSegmentForADraft() {
    List<Result> firstResults = submitStoredOrders();
    assertThat(shard.getBuilder().enableDrafts()).isTrue();
    List<byte[]> entries =
        createTradingOrders(ORDER_COUNT, 3 * ORDER_COUNT, -2).stream()
            .map(shard::buildEntry)
            .toList();
    EntryDraft draft = releaseDraft(List.of(createTradingOrder(1, -2)));

    shard.applyOwnEntries(entries);
    shard.awaitWorkers();
    draft.prepareEntries();

    assertThat(shard.applyOwnEntries(List.of(takeEntry(draft))))
        .containsExactly(firstResults.get(1));
  }

  @Test
  void shouldFindTheIdsOfAnUnfinishedFlushInADraft() {
    EntryBuilder builder = shard.getBuilder();
    // The first draft completes every flush, because it captures the highest IDs.
    EntryDraft firstDraft = releaseDraft(List.of(createBid(2000)));
    firstDraft.prepareEntries();
    shard.applyOwnEntries(List.of(takeEntry(firstDraft)));
    builder.lendKeyFlush().run();
    builder.lendKeyFlush().run();
    List<OrderRequest> orders =
        IntStream.range(0, 40).mapToObj(index -> createBid(1000 - index)).toList();
    List<byte[]> entries = orders.stream().map(shard::buildEntry).toList();
    List<Result> firstResults = new ArrayList<>(shard.applyOwnEntries(entries.subList(0, 20)));
    Runnable unfinishedFlush = builder.lendKeyFlush();
    firstResults.addAll(shard.applyOwnEntries(entries.subList(20, 40)));
    EntryDraft draft = releaseDraft(orders);

    draft.prepareEntries();
    unfinishedFlush.run();

    assertThat(shard.applyOwnEntries(List.of(takeEntry(draft)))).isEqualTo(firstResults);
  }

  @Test
  void shouldFindTheIdsOfATableThatIsWrittenWhileADraftIsPrepared() {
    List<OrderRequest> orders = createTradingOrders(0, 10, -2);
    List<Result> firstResults = orders.stream().map(shard::submitRequest).toList();
    assertThat(shard.getBuilder().enableDrafts()).isTrue();
    List<byte[]> entries =
        createTradingOrders(10, 200, -2).stream().map(shard::buildEntry).toList();
    EntryDraft draft = releaseDraft(orders);

    for (byte[] entry : entries) {
      shard.applyOwnEntries(List.of(entry));
      shard.awaitWorkers();
      shard.getBuilder().lendKeyFlush().run();
    }
    draft.prepareEntries();

    assertThat(shard.applyOwnEntries(List.of(takeEntry(draft)))).isEqualTo(firstResults);
  }

  @Test
  void shouldNotWaitForOriginalsThatAreFarBackInFlight() {
    List<byte[]> entries = new ArrayList<>();
    // Their fills push the first order's block out of memory.
    for (int index = 0; index < 44; index++) {
      entries.add(shard.buildEntry(createTradingOrder(index, -2)));
    }
    byte[] cancel = shard.buildEntry(createCancel("late", getId(0, -2)));
    byte[] retry = shard.buildEntry(createTradingOrder(0, -2));
    Result firstResult = shard.applyOwnEntries(entries).getFirst();
    shard.awaitWorkers();
    int suspensionCount = shard.getSuspensionCount();

    assertThat(shard.applyOwnEntries(List.of(cancel, retry)))
        .containsExactly(new Result(Reason.ORDER_NOT_LIVE, OrderIds.NONE), firstResult);
    assertThat(shard.getSuspensionCount()).isEqualTo(suspensionCount);
  }

  @Test
  void shouldAnswerFurtherRetriesOfTheLatestRequestsWithoutASearch() {
    submitAlone(createBuy("1", 1, 1));
    submitAlone(createBuy("1", 1, 1));
    List<OrderRequest> orders = createTradingOrders(0, 90, -2);
    List<Result> firstResults = orders.stream().map(this::submitAlone).toList();

    int addedCount =
        shard.getBuilder().addRecords(encodeBatch(orders), orders.size(), new PrefetchedRequests());

    assertThat(addedCount).isEqualTo(orders.size());
    assertThat(shard.applyEntry(shard.getBuilder().takeEntry(0, false, 0).toByteArray()))
        .isEqualTo(firstResults);
  }

  @Test
  void shouldLookUpReferencesToRequestsBeforeASnapshot() {
    byte[] order = shard.buildEntry(createBuy("1", 1, 100).setTimeInForce(TimeInForce.IOC));
    byte[] cancel = shard.buildEntry(createCancel("2", "1"));
    byte[] retry = shard.buildEntry(createBuy("1", 1, 100).setTimeInForce(TimeInForce.IOC));
    List<Result> firstResults = shard.applyEntry(order);

    shard.restartFromSnapshot();

    assertThat(shard.applyEntry(cancel)).map(Result::reason).containsExactly(Reason.ORDER_NOT_LIVE);
    assertThat(shard.applyEntry(retry)).isEqualTo(firstResults);
  }

  @Test
  void shouldTreatTheIdsOfRefusedRequestsInFlightAsUnused() {
    ByteReader orders = encodeBatch(List.of(createBuy("1", 1, 100), createBuy("2", 1, 100)));
    shard.getBuilder().addRecords(orders, 2, new PrefetchedRequests());
    List<byte[]> entries =
        List.of(
            shard.getBuilder().takeEntry(0, /* diskFull= */ true, 0).toByteArray(),
            shard.buildEntry(createCancel("3", "1")),
            shard.buildEntry(createBuy("2", 1, 100)));
    List<Result> results = shard.applyOwnEntries(entries.subList(0, 1));
    byte[] cancelledRetry = shard.buildEntry(createBuy("1", 1, 100));
    results.addAll(shard.applyOwnEntries(List.of(entries.get(1), entries.get(2), cancelledRetry)));

    assertThat(results)
        .map(Result::reason)
        .containsExactly(
            Reason.DISK_FULL,
            Reason.DISK_FULL,
            Reason.UNKNOWN_ORDER,
            Reason.NONE,
            Reason.CANCELLED_BEFORE_ARRIVAL);
  }

  @Test
  void shouldNotReferToAnotherIdWithTheSameHash() {
    List<byte[]> entries =
        List.of(
            shard.buildEntry(createBuy("599949", 1, 100)),
            shard.buildEntry(createCancel("1", "662633")),
            shard.buildEntry(createBuy("662633", 1, 100)));

    assertThat(shard.applyOwnEntries(entries))
        .map(Result::reason)
        .containsExactly(Reason.NONE, Reason.UNKNOWN_ORDER, Reason.CANCELLED_BEFORE_ARRIVAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void shouldNotTrustAPrefetchFromBeforeTheIdWasUsed(int laterOrderCount) {
    PrefetchedRequests prefetched = new PrefetchedRequests();
    // A prefetch before the first applied request is never trusted.
    submitAlone(createBuy("0", 1, 100));
    List<OrderRequest> order = List.of(createBuy("1", 1, 100));
    shard.getBuilder().prefetchRecords(encodeBatch(order), prefetched, 1);
    Result firstResult = submitAlone(order.getFirst());
    IntStream.range(0, laterOrderCount).forEach(index -> submitAlone(createTradingOrder(index, 2)));

    while (shard.getBuilder().addRecords(encodeBatch(order), 1, prefetched) == 0) {
      shard.awaitWorkers();
    }

    assertThat(shard.applyEntry(shard.getBuilder().takeEntry(0, false, 0).toByteArray()))
        .containsExactly(firstResult);
  }

  @Test
  void shouldPrefetchOnlyTheRecordsThatAreNearAdmission() {
    int maxCount = 2 * RecordWindow.CAPACITY;
    List<OrderRequest> orders = createTradingOrders(0, 2 * maxCount, 2);
    ByteReader unprefetched = encodeBatch(orders);
    ByteReader unadded = new ByteReader(unprefetched.getArray());
    PrefetchedRequests prefetched = new PrefetchedRequests();

    for (int remainingCount = orders.size(); remainingCount > 0; ) {
      shard.getBuilder().prefetchRecords(unprefetched, prefetched, maxCount);
      assertThat(prefetched.getCount()).isEqualTo(Math.min(maxCount, remainingCount));
      assertThat(unprefetched.hasRemaining()).isEqualTo(remainingCount > maxCount);
      remainingCount -= shard.getBuilder().addRecords(unadded, remainingCount, prefetched);
    }
  }

  private ByteReader encodeBatch(List<OrderRequest> requests) {
    return new ByteReader(shard.encodeRecords(requests).toByteArray());
  }

  /** Submits orders with falling IDs, and leaves the file of the first open and cached. */
  private List<Result> submitStoredOrders() {
    List<Result> results =
        createTradingOrders(0, ORDER_COUNT, -2).stream().map(shard::submitRequest).toList();
    shard.awaitWorkers();
    shard.setCacheHitProbability(1);
    shard.queryOrder(createTradingOrder(0, -2).getFirm(), 0, getId(0, -2));
    return results;
  }

  private EntryDraft releaseDraft(List<OrderRequest> requests) {
    EntryBuilder builder = shard.getBuilder();
    assertThat(builder.enableDrafts()).isTrue();
    EntryDraft draft = builder.createDraft();
    draft.clear(Integer.MAX_VALUE);
    draft.addBatch(0, encodeBatch(requests), requests.size());
    builder.releaseDraft(draft);
    return draft;
  }

  /** Returns the only entry of a prepared draft. */
  private byte[] takeEntry(EntryDraft draft) {
    EntryBuilder builder = shard.getBuilder();
    builder.acquireDraft();
    while (builder.openDraftEntry(draft) == EntryBuilder.NO_DRAFT_ENTRY) {
      shard.awaitWorkers();
    }
    return builder.takeEntry(0, false, 0).toByteArray();
  }

  private static List<OrderRequest> createTradingOrders(int firstIndex, int endIndex, int idStep) {
    return IntStream.range(firstIndex, endIndex)
        .mapToObj(index -> createTradingOrder(index, idStep))
        .toList();
  }

  private Result submitAlone(OrderRequest request) {
    shard.awaitWorkers();
    return shard.applyOwnEntries(List.of(shard.buildEntry(request))).getFirst();
  }

  /** Each second order fills the one before it. */
  private static OrderRequest createTradingOrder(int index, int idStep) {
    String id = getId(index, idStep);
    return index % 2 == 0 ? createBuy(id, 1, 100) : createSell(id, 1, 100);
  }

  private static String getId(int index, int idStep) {
    return Integer.toString(10_000 + index * idStep);
  }

  private static OrderRequest createBid(int id) {
    return createBuy(Integer.toString(id), 1, 100);
  }
}
