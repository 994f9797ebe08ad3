package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createMassCancel;
import static com.rivanne.matching.Requests.createReplace;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.PrefetchedRequests;
import com.rivanne.matching.TestShard.Result;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks that a leader's verdicts change no result, however admission, prefetches, refusals, days,
 * snapshots and the start of a cluster version interleave. The oracle applies no verdicts.
 */
class VerdictEquivalenceTest {
  private static final int STEP_COUNT = 8_000;

  private final TestShard leader = createShard();
  private final TestShard follower = createShard();
  private final TestShard oracle = createShard();
  private final List<Channel> channels = List.of(new Channel(), new Channel());
  private final List<OrderRequest> sentRequests = new ArrayList<>();
  private final ByteWriter openRecords = new ByteWriter();
  private final Queue<LogEntry> unappliedEntries = new ArrayDeque<>();
  private SplittableRandom random;
  private boolean drawsExtensions;
  private final List<Long> resultValues = new ArrayList<>(List.of(1L));
  private boolean usesDrafts;
  private boolean drawsRisingIds;
  // The indexes in sentRequests of those that a gateway has refused.
  private final BitSet refusedIndexes = new BitSet();
  // Null if the test's own thread prepares the drafts and flushes the keys.
  private @Nullable ExecutorService otherLoops;
  // Those with entries that were not proposed, in log order.
  private final ArrayDeque<Draft> drafts = new ArrayDeque<>();
  private Runnable keyFlush = () -> {};
  private int draftEntryCount;
  private int closedDay;
  private int archivedDay;

  /** {@code withVerdicts} is null unless the entry has requests. */
  @SuppressWarnings("ArrayRecordComponent")
  private record LogEntry(byte[] withoutVerdicts, byte @Nullable [] withVerdicts) {}

  private enum DraftStage {
    RELEASED,
    PREPARED,
    ACQUIRED
  }

  private static final class Draft {
    final List<byte[]> batches = new ArrayList<>();
    EntryDraft entries;
    DraftStage stage = DraftStage.RELEASED;
    @Nullable CompletableFuture<Void> preparation;
    int proposedBatchCount;
  }

  private static final class Channel {
    final List<byte[]> records = new ArrayList<>();
    final PrefetchedRequests prefetched = new PrefetchedRequests();
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("verdicts.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldGiveTheResultsOfALogWithoutVerdicts(int seed) {
    runSteps(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldGiveTheSameResultsToRequestsWithExtensions(int seed) {
    drawsExtensions = true;
    proposeEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));
    applyEntries(1);
    runSteps(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldGiveTheSameResultsToDraftedRequests(int seed) {
    runStepsWithDrafts(seed);
  }

  /** Long streaks leave the IDs unindexed, and refused requests leave unused IDs among them. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldGiveTheSameResultsToRisingIdsWithGaps(int seed) {
    drawsRisingIds = true;
    runStepsWithDrafts(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldGiveTheSameResultsWhileOtherThreadsPrepareAndFlush(int seed) {
    drawsRisingIds = seed % 4 < 2;
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      otherLoops = executor;
      runStepsWithDrafts(seed);
    }
  }

  private void runStepsWithDrafts(int seed) {
    usesDrafts = true;
    drawsExtensions = seed % 2 == 0;
    leader.setCacheHitProbability(seed % 3 == 0 ? 0 : 0.95);
    proposeEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));
    applyEntries(1);
    runSteps(seed);
    assertThat(encodeState(leader)).isEqualTo(encodeState(follower));
    assertThat(draftEntryCount).isGreaterThan(STEP_COUNT / 100);
  }

  private void runSteps(int seed) {
    random = new SplittableRandom(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      Channel channel = channels.get(drawsRisingIds ? 0 : random.nextInt(channels.size()));
      int action = random.nextInt(16);
      boolean needsBuilder = (action >= 6 && action <= 10) || action == 13;
      if (usesDrafts && needsBuilder && (tryStartDraft(channel) || !drafts.isEmpty())) {
        advanceDraft();
        continue;
      }
      switch (action) {
        case 0, 1, 2, 3, 4, 5 -> sendRequest(channel);
        case 6, 7 -> prefetchRecords(channel);
        case 8, 9, 10 -> admitRecords(channel);
        case 11, 12 -> leader.runSearches();
        case 13 -> proposeRequests();
        case 14 -> applyEntries(random.nextInt(4));
        default -> runRareStep();
      }
    }
    while (!drafts.isEmpty()) {
      leader.runSearches();
      advanceDraft();
    }
    proposeRequests();
    applyEntries(Integer.MAX_VALUE);
    assertThat(oracle.getState().getHistory().getLastSequence()).isGreaterThan(STEP_COUNT / 20);
  }

  private void sendRequest(Channel channel) {
    boolean isRetry = !sentRequests.isEmpty() && random.nextInt(3) == 0;
    int retriedIndex = isRetry ? drawSentIndex() : 0;
    // The resend of a refused request ends a streak, so it is rare.
    isRetry = isRetry && (!refusedIndexes.get(retriedIndex) || random.nextInt(20) == 0);
    OrderRequest request =
        isRetry ? new OrderRequest().copyFrom(sentRequests.get(retriedIndex)) : drawRequest();
    if (!isRetry || random.nextInt(5) == 0) {
      int day = Math.max(0, closedDay + (random.nextInt(3) == 0 ? random.nextInt(-1, 3) : 1));
      request.setTradingDay(day, DaySource.fromCode(random.nextInt(3)));
    }
    if (drawsExtensions && random.nextInt(4) < (isRetry ? 1 : 3)) {
      drawExtension(request);
    }
    if (drawsRisingIds && !isRetry && random.nextInt(5) == 0) {
      refusedIndexes.set(sentRequests.size());
    } else {
      channel.records.add(leader.encodeRecords(List.of(request)).toByteArray());
    }
    sentRequests.add(request);
  }

  private void drawExtension(OrderRequest request) {
    int valueIndex = Math.max(0, resultValues.size() - 1 - random.nextInt(8));
    request
        .setTransactTimeUs(1 + drawSentIndex() / 4)
        .setResolveOnly(random.nextInt(10) == 0)
        .setExpectedOrderId(random.nextBoolean() ? resultValues.get(valueIndex) : 0)
        .clearIgnoredFields();
    if (random.nextInt(4) > 0) {
      request.setTradingDay(request.getTradingDay(), DaySource.TRANSACT_TIME);
    }
  }

  private OrderRequest drawRequest() {
    boolean reusesId = !drawsRisingIds && random.nextInt(5) == 0;
    String id = formatId(reusesId ? drawSentIndex() : sentRequests.size());
    String originalId = formatId(drawSentIndex() + (drawsRisingIds ? 0 : random.nextInt(4)));
    long quantity = random.nextInt(1, 4);
    long price = random.nextInt(99, 102);
    return switch (random.nextInt(20)) {
      case 0 -> createMassCancel(id);
      case 1, 2, 3, 4, 5 -> createCancel(id, originalId);
      case 6, 7, 8 -> createReplace(originalId, createBuy(id, quantity, price));
      case 9, 10, 11, 12, 13 -> createSell(id, quantity, price);
      default -> createBuy(id, quantity, price);
    };
  }

  /** Returns an index whose distance from the end is log-uniform. */
  private int drawSentIndex() {
    return Math.max(0, sentRequests.size() - 1 - random.nextInt(1 << random.nextInt(11)));
  }

  private static String formatId(int index) {
    return (index % 4 == 0 ? "text-" : "") + (index + 1);
  }

  private void prefetchRecords(Channel channel) {
    PrefetchedRequests prefetched = channel.prefetched;
    for (int index = prefetched.getCount();
        index < channel.records.size() && index == prefetched.getCount();
        index++) {
      ByteReader record = new ByteReader(channel.records.get(index));
      leader.getBuilder().prefetchRecords(record, prefetched, Integer.MAX_VALUE);
    }
  }

  private void admitRecords(Channel channel) {
    while (!channel.records.isEmpty()) {
      ByteReader record = new ByteReader(channel.records.getFirst());
      if (leader.getBuilder().addRecords(record, 1, channel.prefetched) == 0) {
        return;
      }
      openRecords.writeBytes(channel.records.removeFirst());
    }
  }

  private boolean tryStartDraft(Channel channel) {
    EntryBuilder builder = leader.getBuilder();
    if (drafts.isEmpty() && random.nextInt(200) == 0) {
      builder.disableDrafts();
    }
    boolean hasRoom =
        drafts.isEmpty() || (drafts.size() == 1 && drafts.getFirst().stage == DraftStage.ACQUIRED);
    if (!hasRoom
        || !builder.enableDrafts()
        || !builder.isEmpty()
        || channel.records.isEmpty()
        || random.nextInt(drafts.isEmpty() ? 8 : 3) == 0) {
      return false;
    }
    // Only the records of a held stream are prefetched, and those are never drafted.
    channel.prefetched.clear();
    Draft draft = new Draft();
    draft.entries = builder.createDraft();
    draft.entries.clear(random.nextInt(1, 200));
    while (!channel.records.isEmpty()) {
      List<byte[]> records = channel.records.subList(0, random.nextInt(channel.records.size()) + 1);
      ByteWriter batch = new ByteWriter();
      records.forEach(batch::writeBytes);
      draft.batches.add(batch.toByteArray());
      draft.entries.addBatch(0, new ByteReader(draft.batches.getLast()), records.size());
      records.clear();
    }
    builder.releaseDraft(draft.entries);
    if (otherLoops != null) {
      draft.preparation = CompletableFuture.runAsync(draft.entries::prepareEntries, otherLoops);
    }
    drafts.add(draft);
    return true;
  }

  private void advanceDraft() {
    Draft draft = random.nextInt(3) == 0 ? drafts.getLast() : drafts.getFirst();
    switch (draft.stage) {
      case RELEASED -> {
        if (draft.preparation == null) {
          draft.entries.prepareEntries();
        } else {
          draft.preparation.join();
        }
        draft.stage = DraftStage.PREPARED;
      }
      case PREPARED -> {
        leader.getBuilder().acquireDraft();
        draft.stage = DraftStage.ACQUIRED;
      }
      case ACQUIRED -> proposeDraftEntry(drafts.getFirst());
    }
  }

  private void proposeDraftEntry(Draft draft) {
    int endBatch = leader.getBuilder().openDraftEntry(draft.entries);
    if (endBatch == EntryBuilder.NO_DRAFT_ENTRY) {
      return;
    }
    draft.batches.subList(draft.proposedBatchCount, endBatch).forEach(openRecords::writeBytes);
    draft.proposedBatchCount = endBatch;
    draftEntryCount++;
    proposeRequests();
    if (!draft.entries.hasEntries()) {
      drafts.removeFirst();
      if (random.nextInt(4) > 0) {
        keyFlush = leader.getBuilder().lendKeyFlush();
        if (otherLoops != null) {
          otherLoops.execute(keyFlush);
        }
      }
    }
  }

  private void proposeRequests() {
    boolean diskFull = random.nextInt(8) == 0;
    unappliedEntries.add(
        new LogEntry(
            ShardEntries.encodeRequests(openRecords, 0, diskFull),
            leader.getBuilder().takeEntry(0, diskFull, 0).toByteArray()));
    openRecords.clear();
  }

  private void runRareStep() {
    // A change of days empties the filter of unused IDs, which must reach several generations.
    switch (random.nextInt(drawsRisingIds ? 400 : 40)) {
      case 0 -> {
        closedDay++;
        proposeSchedule();
      }
      case 1 -> {
        archivedDay = random.nextInt(archivedDay, closedDay + 1);
        proposeSchedule();
      }
      case 2 -> proposeEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));
      case 3, 4, 5 -> follower.restartFromSnapshot();
      default -> keyFlush.run();
    }
  }

  /** Each day has one epoch. */
  private void proposeSchedule() {
    var schedule = new DaySchedule(closedDay, closedDay, archivedDay);
    proposeEntry(ShardEntries.encodeSealEpoch(closedDay, Math.max(0, closedDay - 1), schedule));
  }

  private void proposeEntry(byte[] payload) {
    unappliedEntries.add(new LogEntry(payload, null));
  }

  private void applyEntries(int maxCount) {
    for (int count = 0; count < maxCount && !unappliedEntries.isEmpty(); count++) {
      LogEntry entry = unappliedEntries.remove();
      boolean hasRequests = entry.withVerdicts() != null;
      List<Result> expected = oracle.applyEntry(entry.withoutVerdicts());
      expected.forEach(result -> resultValues.add(result.orderId()));
      for (TestShard shard : List.of(leader, follower)) {
        assertThat(shard.applyEntry(hasRequests ? entry.withVerdicts() : entry.withoutVerdicts()))
            .isEqualTo(expected);
        assertThat(shard.getLastResultDay()).isEqualTo(oracle.getLastResultDay());
        assertThat(shard.getState().getDigest()).isEqualTo(oracle.getState().getDigest());
      }
      if (hasRequests) {
        leader.getBuilder().onEntryApplied();
      }
    }
  }

  private static byte[] encodeState(TestShard shard) {
    return shard.awaitResult(shard.beginSnapshot()).state().toByteArray();
  }

  private static TestShard createShard() {
    return new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V2);
  }
}
