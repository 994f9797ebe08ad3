package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.history.BlocksPage;
import com.rivanne.cluster.history.BlocksRequest;
import com.rivanne.cluster.history.HistoryResponse;
import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.Provide;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Compares packed blocks of the default size with blocks of version 1. */
@PropertyDefaults(tries = 24, shrinking = ShrinkingMode.OFF)
class PackedBlockTest {
  private static final int STEP_COUNT = 3000;
  private static final long TIME_US = 1_800_000_000_000_000L;

  @Property(seed = "1")
  void shouldDecodeToTheEventsOfVersion1(
      @ForAll long seed, @ForAll("clusterVersions") int version) {
    HistoryModel model = new HistoryModel(seed, STEP_COUNT);

    List<byte[]> packedBlocks = recordBlocks(model, version);

    assertThat(packedBlocks)
        .hasSizeGreaterThan(2)
        .allMatch(block -> block[0] == (version == 2 ? 2 : 4));
    assertThat(formatEvents(packedBlocks)).isEqualTo(formatEvents(recordBlocks(model, 1)));
  }

  @Property(seed = "4")
  void shouldKeepEachRequestsExtension(@ForAll long seed, @ForAll("clusterVersions") int version) {
    HistoryModel model = new HistoryModel(seed, STEP_COUNT);
    SplittableRandom random = new SplittableRandom(seed);
    List<String> recordedRequests = new ArrayList<>();
    for (HistoryModel.Step step : model.steps) {
      if (!step.calls().isEmpty()) {
        recordedRequests.add(
            step.request()
                .setTransactTimeUs(random.nextBoolean() ? 0 : TIME_US + random.nextInt(99) * 1000L)
                .setResolveOnly(random.nextInt(50) == 0)
                .toString());
      }
    }

    List<byte[]> blocks = recordBlocks(model, version);

    assertThat(blocks.getFirst()[0]).isEqualTo((byte) (version == 2 ? 3 : 4));
    assertThat(formatEvents(blocks)).isEqualTo(formatEvents(recordBlocks(model, 1)));
    List<String> decodedRequests = new ArrayList<>();
    for (byte[] block : blocks) {
      assertThat(BlockEncoder.resumeBlock(block, Long.MAX_VALUE).copyBlock()).isEqualTo(block);
      EventDecoder decoder = new EventDecoder(block);
      while (decoder.readNextEvent()) {
        Event event = decoder.getEvent();
        if (event.getType().startsRequest()) {
          OrderRequest request = event.request;
          decodedRequests.add(request.toString());
          assertThat(findRequests(block, request.getFirm(), request.getClientOrderId()::equals))
              .contains(formatRequest(event));
        }
      }
    }
    assertThat(decodedRequests).isEqualTo(recordedRequests);
  }

  /** Replicas compare their stored bytes, so the choice of links is part of the format. */
  @Test
  void shouldKeepTheBytesOfVersion2() {
    CRC32C checksum = new CRC32C();
    for (int seed = 0; seed < 10; seed++) {
      recordBlocks(new HistoryModel(seed, STEP_COUNT), 2).forEach(checksum::update);
    }

    assertThat(checksum.getValue()).isEqualTo(1_128_097_501L);
  }

  @Property(seed = "5")
  void shouldPackTheSameBytesOnAnyThreads(@ForAll long seed) {
    for (byte[] block : recordBlocks(new HistoryModel(seed, STEP_COUNT), 5)) {
      var rows = (EventRows) BlockEncoder.resumeBlock(block, Long.MAX_VALUE);
      List<byte[]> payloads = CompleteBlock.viewPayloads(List.of(new CompleteBlock(rows)));

      List<CompletableFuture<byte[]>> reads =
          Stream.generate(() -> CompletableFuture.supplyAsync(payloads::getFirst))
              .limit(4)
              .toList();

      assertThat(payloads.getFirst()).isEqualTo(block);
      assertThat(reads).allSatisfy(read -> assertThat(read.join()).isEqualTo(block));
    }
  }

  @Property(seed = "2")
  void shouldListEveryUsedIdAndNoOther(@ForAll long seed, @ForAll("clusterVersions") int version) {
    for (byte[] block : recordBlocks(new HistoryModel(seed, STEP_COUNT), version)) {
      EventDecoder decoder = new EventDecoder(block);
      while (decoder.readNextEvent()) {
        OrderRequest request = decoder.getEvent().request;
        ClientOrderId id =
            decoder.getEvent().consumesOriginalId()
                ? request.getOriginalClientOrderId()
                : request.getClientOrderId();
        assertThat(EventDecoder.mightUseId(block, request.getFirm(), id::equals)).isTrue();
        assertThat(EventDecoder.mightUseId(block, 77, id::equals)).isFalse();
      }
      assertThat(EventDecoder.mightUseId(block, 1, ClientOrderId.of("unused")::equals)).isFalse();
    }
  }

  @Property(seed = "3")
  void shouldFindEachRequestAsItIsDecoded(
      @ForAll long seed, @ForAll("clusterVersions") int version) {
    for (byte[] block : recordBlocks(new HistoryModel(seed, STEP_COUNT), version)) {
      EventDecoder decoder = new EventDecoder(block);
      Map<Integer, List<String>> requestsByFirm = new HashMap<>();
      while (decoder.readNextEvent()) {
        Event event = decoder.getEvent();
        if (event.getType().startsRequest()) {
          int firm = event.request.getFirm();
          requestsByFirm.computeIfAbsent(firm, _ -> new ArrayList<>()).add(formatRequest(event));
          ClientOrderId id =
              event.consumesOriginalId()
                  ? event.request.getOriginalClientOrderId()
                  : event.request.getClientOrderId();
          assertThat(findRequests(block, firm, id::equals)).contains(formatRequest(event));
        }
      }
      requestsByFirm.forEach(
          (firm, requests) -> assertThat(findRequests(block, firm, _ -> true)).isEqualTo(requests));
    }
  }

  @Test
  void shouldCompleteARestoredBlockOfVersion1AndPackTheNext() {
    TestReplica replica = new TestReplica(HistoryConfig.DEFAULT, 1, /* clusterVersion= */ 1);
    HistoryModel model = new HistoryModel(1, 1300);
    model.steps.subList(0, 100).forEach(step -> step.applyTo(replica));
    long lastUntimedSequence = replica.history.getLastSequence();
    replica.saveSnapshot();
    replica.losePower();

    replica.history.enableVersion2();
    replica.history.advanceTime(TIME_US);
    replica.history.advanceTime(5);
    model.steps.subList(100, 110).forEach(step -> step.applyTo(replica));
    replica.saveSnapshot();
    replica.losePower();
    model.steps.subList(110, 1300).forEach(step -> step.applyTo(replica));

    List<byte[]> blocks = readBlocks(replica);
    assertThat(blocks).extracting(block -> (int) block[0]).containsExactly(1, 2);
    assertThat(formatEvents(blocks)).isEqualTo(formatEvents(recordBlocks(model, 1)));
    for (byte[] block : blocks) {
      EventDecoder decoder = new EventDecoder(block);
      while (decoder.readNextEvent()) {
        Event event = decoder.getEvent();
        assertThat(event.timeUs).isEqualTo(event.sequence > lastUntimedSequence ? TIME_US : 0);
      }
    }
  }

  @Provide
  Arbitrary<Integer> clusterVersions() {
    return Arbitraries.of(2, 5);
  }

  private static List<String> findRequests(
      byte[] block, int firm, Predicate<ClientOrderId> condition) {
    List<String> requests = new ArrayList<>();
    EventDecoder.visitRequests(
        new ByteReader(block), firm, condition, event -> requests.add(formatRequest(event)));
    return requests;
  }

  private static String formatRequest(Event event) {
    return List.of(
            event.getType(),
            event.sequence,
            event.request,
            event.getReason(),
            event.orderSequence,
            event.consumesOriginalId())
        .toString();
  }

  private static List<byte[]> recordBlocks(HistoryModel model, int clusterVersion) {
    TestReplica replica = new TestReplica(HistoryConfig.DEFAULT, 1, clusterVersion);
    model.steps.forEach(step -> step.applyTo(replica));
    return readBlocks(replica);
  }

  private static List<byte[]> readBlocks(TestReplica replica) {
    var request = new BlocksRequest(TestReplica.SHARD, 0, replica.history.getLastSequence());
    HistoryResponse page =
        replica.awaitCallback(
            callback -> replica.history.getReader().readBlocks(request, callback));
    return ((BlocksPage) page).blocks();
  }

  private static List<String> formatEvents(List<byte[]> blocks) {
    List<String> events = new ArrayList<>();
    for (byte[] block : blocks) {
      EventDecoder decoder = new EventDecoder(block);
      while (decoder.readNextEvent()) {
        Event event = decoder.getEvent();
        events.add(
            List.of(
                    event.getType(),
                    event.sequence,
                    event.epoch,
                    event.request,
                    event.getReason(),
                    event.orderSequence,
                    event.getSide(),
                    event.orderPrice,
                    event.filledQuantity,
                    event.remainingQuantity,
                    event.getCancelCause(),
                    event.fillCount,
                    event.fillSequence,
                    event.fillPrice,
                    event.fillQuantity,
                    event.passiveOrderSequence,
                    event.passiveFirm,
                    event.passiveClientOrderId,
                    event.passiveRemainingQuantity)
                .toString());
      }
    }
    return events;
  }
}
