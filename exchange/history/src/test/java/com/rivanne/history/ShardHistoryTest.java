package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.history.BlocksPage;
import com.rivanne.cluster.history.BlocksRequest;
import com.rivanne.cluster.history.DigestPage;
import com.rivanne.cluster.history.DigestRequest;
import com.rivanne.cluster.history.HistoryResponse;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.storage.CorruptDataException;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardHistoryTest {
  private final TestReplica replica = new TestReplica(HistoryConfig.SMALL, 1);

  @Test
  void shouldNotSuspendForAnOldRetryThatWasPrefetched() {
    long orderId = acceptOrder(replica, createOrder(1));
    acceptOrders(replica, 2, 500);
    assertThat(replica.history.getRequests().findResult(createOrder(2))).isEqualTo(Lookup.PENDING);

    prefetchOrder(1);
    replica.runAllTasks();

    assertThat(replica.history.getRequests().findResult(createOrder(1))).isEqualTo(Lookup.FOUND);
    assertThat(replica.history.getRequests().getFoundOrderId()).isEqualTo(orderId);
  }

  @Test
  void shouldAdmitOldRetriesWithoutAWorkerIfTheirFilesAreCachedAndCreditLasts() {
    acceptOrders(replica, 1, 2000);
    // Opens the files.
    LongStream.range(1, 2000).filter(id -> id % 50 == 0).forEach(this::findOrderId);
    replica.runAllTasks();
    replica.disk.setCacheHitProbability(1);
    VerdictWriter verdicts =
        replica.history.getRequests().createVerdictWriter(() -> {}, _ -> false);
    OrderRequest[] requests = new OrderRequest[64];
    Arrays.setAll(requests, index -> createOrder(1001 + 17L * index));
    verdicts.startWindow(requests, requests.length);

    assertThat(verdicts.addRequest(0, requests[0], new PrefetchedRequests())).isTrue();
    assertThat(verdicts.addRequest(1, requests[1], new PrefetchedRequests())).isTrue();
    assertThat(verdicts.addRequest(2, requests[2], new PrefetchedRequests())).isFalse();

    assertThat(replica.history.getRequests().findResult(requests[2])).isEqualTo(Lookup.PENDING);
    assertThat(findOrderId(1035)).isEqualTo(OrderIds.createOrderId(TestReplica.SHARD, 1035));
  }

  @Test
  void shouldResolveAReferenceToARepeatWithoutASearch() {
    acceptOrders(replica, 1, 500);
    long orderId = findOrderId(20);
    RequestIndex requests = replica.history.getRequests();
    requests.finishRequest(createOrder(20));
    Verdict reference = new Verdict();
    reference.setOwnUse(Verdict.OwnUse.REFERENCE);
    reference.distance = 1;
    ByteWriter verdicts = new ByteWriter();
    verdicts.writeVarInt(replica.history.getDays().getOpenDay());
    verdicts.writeVarInt(replica.history.getDays().getArchivedDay());
    verdicts.writeVarInt(0);
    reference.writeTo(verdicts);

    requests.startVerdicts(new ByteReader(verdicts.toByteArray()));

    assertThat(requests.findResult(createOrder(20))).isEqualTo(Lookup.FOUND);
    assertThat(requests.getFoundOrderId()).isEqualTo(orderId);
  }

  @Test
  void shouldDistinguishIdsWithTheSameHashAndDiscardAnOutdatedPrefetch() {
    long[] ids = {599_949, 662_633};
    assertThat(hashId(ids[0])).isEqualTo(hashId(ids[1]));
    long higherOrderId = acceptOrder(replica, createOrder(ids[1]));
    acceptOrders(replica, 1, 200);
    prefetchOrder(ids[0]);
    replica.runAllTasks();

    long lowerOrderId = acceptOrder(replica, createOrder(ids[0]));
    acceptOrders(replica, 201, 400);

    assertThat(findOrderId(ids[0])).isEqualTo(lowerOrderId);
    assertThat(findOrderId(ids[1])).isEqualTo(higherOrderId);
  }

  @Test
  void shouldReadEachBlockOnlyAFewTimesInARetryStorm() {
    acceptOrders(replica, 1, 500);
    replica.suspensionCount = 0;

    // Six blocks, visited in turn as by interleaved clients.
    for (long offset = 0; offset < 16; offset++) {
      for (long id = 16 + offset; id < 112; id += 16) {
        assertThat(findOrderId(id)).isEqualTo(OrderIds.createOrderId(TestReplica.SHARD, id));
      }
    }

    assertThat(replica.suspensionCount).isLessThanOrEqualTo(6 * 3);
  }

  @Test
  void shouldLoadTheBlocksOfALargeStormInsteadOfSearchingThem() {
    int blockCount = 1000;
    int orderCount = 16 * blockCount;
    TestReplica leader =
        new TestReplica(
            new HistoryConfig(
                HistoryConfig.SMALL.layout(), 2, 3, 6, 2, 8, orderCount, 100_000, 1000),
            1);
    acceptOrders(leader, 1, orderCount + 100);
    leader.runAllTasks();
    // Successive retries are far apart, as are those of one client among many.
    OrderRequest[] retries = new OrderRequest[orderCount];
    Arrays.setAll(retries, index -> createOrder(1 + index * 7919L % orderCount));

    TestReplica.prefetchRequests(leader.history, retries);
    int taskCount = 0;
    while (leader.runOneTask()) {
      taskCount++;
    }

    // Loading a block takes one task on a worker and one on the loop.
    assertThat(taskCount).isLessThan(2 * blockCount + 200);
    for (OrderRequest retry : retries) {
      assertThat(leader.history.getRequests().findResult(retry)).isEqualTo(Lookup.FOUND);
      assertThat(leader.history.getRequests().getFoundOrderId())
          .isEqualTo(
              OrderIds.createOrderId(TestReplica.SHARD, retry.getClientOrderId().getNumber()));
    }
  }

  @Test
  void shouldSkipByTheTimeOfARestoreAndReadAcrossTheGap() {
    long timeUs = 1_800_000_000_000_000L;
    long previousOrderId = 0;
    // Moves the gap through every position in a page of the digest.
    for (int orderCount = 1; orderCount < 300; orderCount += 5) {
      TestReplica restored = new TestReplica(HistoryConfig.SMALL, orderCount);
      acceptOrders(restored, 1, orderCount);
      restored.history.skipSequences(RestoreRounds.markAsRestore(1));
      restored.saveSnapshot();
      restored.losePower();
      restored.history.advanceTime(timeUs + orderCount * 1_000_000L);
      long orderId = acceptOrder(restored, createOrder(1000));
      assertThat(orderId).isGreaterThan(previousOrderId);
      acceptOrders(restored, 1001, 1100);
      previousOrderId = acceptOrder(restored, createOrder(1101));
      restored.saveSnapshot();
      restored.losePower();

      assertThat(
              restored.awaitLookup(
                  () -> restored.history.getRequests().findResult(createOrder(1000))))
          .isEqualTo(Lookup.FOUND);
      assertThat(restored.history.getRequests().getFoundOrderId()).isEqualTo(orderId);
      long lastSequence = restored.history.getLastSequence();
      DigestScan singlePage = new DigestScan(new DigestRequest(TestReplica.SHARD, 0, lastSequence));
      for (long after = 0; after < lastSequence; ) {
        BlocksPage page = readBlocks(restored, after, lastSequence);
        page.blocks().forEach(singlePage::visitBlock);
        after = page.throughSequence();
      }
      assertThat(computeDigest(restored, lastSequence)).isEqualTo(singlePage.createPage().digest());
    }
  }

  @Test
  void shouldNotRepeatTheBlockBeforeARestoreGapInTheNextPage() {
    acceptOrders(replica, 1, 10);

    replica.history.skipSequences(RestoreRounds.markAsRestore(1));
    replica.history.advanceTime(1_800_000_000_000_000L);
    acceptOrders(replica, 11, 20);
    long sequenceBeforeGap = readBlocks(replica, 0, 10).throughSequence();

    assertThat(readBlocks(replica, sequenceBeforeGap, replica.history.getLastSequence()).blocks())
        .isNotEmpty()
        .allMatch(block -> new EventDecoder(block).getNextSequence() > sequenceBeforeGap);
  }

  private static BlocksPage readBlocks(
      TestReplica source, long afterSequence, long throughSequence) {
    var request = new BlocksRequest(TestReplica.SHARD, afterSequence, throughSequence);
    return (BlocksPage)
        source.<HistoryResponse>awaitCallback(
            callback -> source.history.getReader().readBlocks(request, callback));
  }

  @Test
  void shouldIgnoreCachedResultsFromBeforeARestore() {
    acceptOrder(replica, createOrder(1000));
    replica.saveSnapshot();
    acceptOrders(replica, 1, 100);
    LongStream.rangeClosed(1, 5).forEach(id -> assertThat(findOrderId(id)).isPositive());

    replica.losePower();

    acceptOrders(replica, 1, 100);
  }

  @Test
  void shouldAnswerTheFirstLateCancelOnALeaderWithoutASearch() {
    acceptOrders(replica, 1, 500);
    prefetchOrder(501);

    long orderId = replica.history.getRecorder().beginOrder(createOrder(501));
    replica
        .history
        .getRecorder()
        .appendFill(1, 100, 1, Trades.createParty(orderId, 1, ClientOrderId.of(2), 0));
    replica.history.getRecorder().finishOrder(false);

    assertThat(findOriginal(2)).isEqualTo(Lookup.FOUND);
    assertThat(findOriginal(3)).isEqualTo(Lookup.PENDING);
    replica.losePower();
    assertThat(findOriginal(2)).isEqualTo(Lookup.ABSENT);
  }

  @Test
  void shouldAnswerLateCancelsOfOrdersThatNeverRestedWithoutASearch() {
    acceptOrders(replica, 1, 500);
    prefetchOrder(501);

    replica.history.getRecorder().beginOrder(createOrder(501).setTimeInForce(TimeInForce.IOC));
    replica.history.getRecorder().finishOrder(false);
    replica.history.getRecorder().appendRejected(createOrder(502), Reason.BOOK_FULL);
    acceptOrders(replica, 503, 1000);

    assertThat(findOriginal(501)).isEqualTo(Lookup.FOUND);
    assertThat(findOriginal(502)).isEqualTo(Lookup.FOUND);
    assertThat(findOriginal(503)).isEqualTo(Lookup.PENDING);
  }

  @Test
  void shouldAnswerLateCancelsFromABlockInWhichTwoSearchesHaveEnded() {
    acceptOrders(replica, 1, 500);
    assertThat(replica.awaitLookup(() -> findOriginal(2))).isEqualTo(Lookup.FOUND);
    acceptOrders(replica, 501, 900);
    assertThat(replica.awaitLookup(() -> findOriginal(3))).isEqualTo(Lookup.FOUND);

    replica.runAllTasks();

    assertThat(findOriginal(4)).isEqualTo(Lookup.FOUND);
    assertThat(findOriginal(100)).isEqualTo(Lookup.PENDING);
  }

  @Test
  void shouldKeepEndedIdsOnAFollowerOnlyWhileAHotShardHasLateCancels() {
    EventRecorder recorder = replica.history.getRecorder();
    acceptOrders(replica, 1, 5000);
    for (int id = 5001; id <= 5100; id++) {
      OrderRequest cancel = createOrder(id).setAction(Action.CANCEL).setPrice(0).setQuantity(0);
      cancel.getOriginalClientOrderId().setNumber(1);
      recorder.appendRejected(cancel, Reason.ORDER_NOT_LIVE);
    }
    recorder.appendRejected(createOrder(5101), Reason.BOOK_FULL);

    acceptOrders(replica, 5102, 10_000);

    assertThat(findOriginal(5101)).isEqualTo(Lookup.FOUND);

    replica.history.advanceTime(EndedIdCache.RETENTION_US);
    acceptOrders(replica, 10_001, 15_000);

    assertThat(findOriginal(5101)).isEqualTo(Lookup.PENDING);
  }

  @Test
  void shouldFreeTheEndedIdsOfAFormerLeader() {
    prefetchOrder(1);
    replica.history.getRecorder().appendRejected(createOrder(1), Reason.BOOK_FULL);

    acceptOrders(replica, 2, 5000);

    assertThat(findOriginal(1)).isEqualTo(Lookup.PENDING);
  }

  @Test
  void shouldSuspendWhileTheWriterIsBehind() {
    long id = 1;
    for (;
        id < 1000 && replica.history.getRequests().findResult(createOrder(id)) == Lookup.ABSENT;
        id++) {
      acceptOrder(replica, createOrder(id));
    }
    assertThat(HistoryConfig.SMALL.layout().getBlockNumber(id))
        .isEqualTo(HistoryConfig.SMALL.maxUnwrittenBlockCount());

    OrderRequest waitingOrder = createOrder(id);
    assertThat(replica.awaitLookup(() -> replica.history.getRequests().findResult(waitingOrder)))
        .isEqualTo(Lookup.ABSENT);
  }

  @Test
  void shouldFindTheEndOfASweepAcrossManyBlocks() {
    long orderId = replica.history.getRecorder().beginOrder(createOrder(1).setQuantity(1000));
    for (int fill = 1; fill <= 300; fill++) {
      replica
          .history
          .getRecorder()
          .appendFill(fill, 100, 1, Trades.createParty(orderId, 2, ClientOrderId.of(fill), 0));
    }
    replica.history.getRecorder().finishOrder(false);
    acceptOrders(replica, 2, 200);

    EndedOrder order =
        replica.awaitCallback(
            callback -> replica.history.getReader().queryEndedOrder(orderId, callback));

    assertThat(order.status()).isEqualTo(OrderStatus.CANCELLED);
    assertThat(order.filledQuantity()).isEqualTo(300);
  }

  @Test
  void shouldReportACorruptIndexInsteadOfMissingADuplicate() {
    acceptOrder(replica, createOrder(1000));
    assertLookupFindsCorruption("ids-", ".runs");
  }

  @Test
  void shouldReportACorruptSpanInsteadOfMissingADuplicate() {
    assertLookupFindsCorruption("spans-", ".blocks");
  }

  @Test
  void shouldFindRisingIdsWithoutIndexEntries() {
    LongStream.rangeClosed(1, 1000).forEach(id -> acceptOrder(replica, createOrder(3 * id)));
    replica.saveSnapshot();
    replica.losePower();

    assertThat(replica.disk.listPaths()).noneMatch(path -> path.endsWith(".runs"));
    for (long id = 1; id <= 1000; id++) {
      assertThat(findOrderId(3 * id)).isEqualTo(OrderIds.createOrderId(TestReplica.SHARD, id));
    }
    LongStream.rangeClosed(1, 1000).forEach(id -> acceptOrder(replica, createOrder(3 * id - 1)));
  }

  @Test
  void shouldReportACorruptBlockInsteadOfMissingADuplicate() {
    assertLookupFindsCorruption("events-", ".blocks");
  }

  @Test
  void shouldRefuseToRestoreACorruptIndex() {
    acceptOrder(replica, createOrder(1000));
    acceptOrders(replica, 1, 300);
    replica.saveSnapshot();
    replica.disk.flipRandomBit(path -> path.endsWith(".runs"));

    assertThatThrownBy(replica::losePower).isInstanceOf(CorruptDataException.class);
    assertThat(replica.disk.getOpenFileCount()).isZero();
  }

  @Test
  void shouldRefuseASnapshotWithAnotherLayout() {
    ByteReader state = new ByteReader(replica.saveSnapshot());
    HistoryConfig config = HistoryConfig.SMALL.withHashSeed(9);

    assertThatThrownBy(
            () ->
                ShardHistory.restore(
                    replica,
                    Runnable::run,
                    new RetryCache(0),
                    replica.getDirectory(),
                    config,
                    state))
        .hasMessageContaining("hashSeed=9");
  }

  @Test
  void shouldGiveEqualDigestsExactlyForEqualPrefixes() {
    TestReplica diverged = new TestReplica(HistoryConfig.SMALL, 2);
    acceptOrders(replica, 1, 500);
    acceptOrders(diverged, 1, 299);
    acceptOrder(diverged, createOrder(300).setQuantity(11));
    acceptOrders(diverged, 301, 340);

    for (long sequence = 1; sequence <= 340; sequence++) {
      assertThat(computeDigest(replica, sequence) == computeDigest(diverged, sequence))
          .as("sequence %d", sequence)
          .isEqualTo(sequence < 300);
    }
  }

  private void assertLookupFindsCorruption(String filePrefix, String fileSuffix) {
    acceptOrders(replica, 1, 300);
    replica.saveSnapshot();
    String path =
        replica.disk.listPaths().stream()
            .filter(name -> name.contains(filePrefix) && name.endsWith(fileSuffix))
            .sorted()
            .findFirst()
            .orElseThrow();
    String fileName = path.substring(path.lastIndexOf('/') + 1);
    int byteCount = replica.readFilesAsHex().get(fileName).length() / 2;
    IntStream.range(0, byteCount).forEach(position -> replica.disk.flipBit(path, position));

    assertThat(replica.history.getRequests().findResult(createOrder(10))).isEqualTo(Lookup.PENDING);
    replica.runAllTasks();

    assertThat(replica.corruptFileNames).containsExactly(fileName);
    assertThat(replica.history.getRequests().findResult(createOrder(10))).isEqualTo(Lookup.PENDING);
  }

  private void prefetchOrder(long id) {
    TestReplica.prefetchRequests(replica.history, createOrder(id));
  }

  private Lookup findOriginal(long id) {
    OrderRequest cancel = createOrder(1000);
    cancel.getOriginalClientOrderId().setNumber(id);
    return replica.history.getRequests().findOriginal(cancel);
  }

  private long findOrderId(long id) {
    assertThat(replica.awaitLookup(() -> replica.history.getRequests().findResult(createOrder(id))))
        .isEqualTo(Lookup.FOUND);
    return replica.history.getRequests().getFoundOrderId();
  }

  private static long hashId(long id) {
    return new KeyHasher(HistoryConfig.SMALL.layout().hashSeed())
        .hashRequestKey(1, 0, ClientOrderId.of(id));
  }

  private static long computeDigest(TestReplica source, long throughSequence) {
    long digest = 0;
    for (long after = 0; after < throughSequence; ) {
      DigestRequest request = new DigestRequest(TestReplica.SHARD, after, throughSequence);
      DigestPage page =
          source.awaitCallback(
              callback -> source.history.getReader().computeDigest(request, callback));
      assertThat(page.throughSequence()).isGreaterThan(after);
      after = page.throughSequence();
      digest += page.digest();
    }
    return digest;
  }

  private static void acceptOrders(TestReplica target, long firstId, long lastId) {
    LongStream.rangeClosed(firstId, lastId).forEach(id -> acceptOrder(target, createOrder(id)));
    target.runAllTasks();
  }

  private static long acceptOrder(TestReplica target, OrderRequest order) {
    assertThat(target.awaitLookup(() -> target.history.getRequests().findResult(order)))
        .isEqualTo(Lookup.ABSENT);
    long orderId = target.history.getRecorder().beginOrder(order);
    target.history.getRecorder().finishOrder(true);
    return orderId;
  }

  private static OrderRequest createOrder(long id) {
    OrderRequest order = new OrderRequest().setFirm(1).setPrice(100).setQuantity(10);
    order.getClientOrderId().setNumber(id);
    return order;
  }
}
