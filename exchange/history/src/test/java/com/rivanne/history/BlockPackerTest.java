package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Packs any events into a block of version 4 or 5. */
@PropertyDefaults(tries = 100, shrinking = ShrinkingMode.OFF)
class BlockPackerTest {
  @Property(seed = "1", tries = 1000)
  void shouldDecodeToThePackedEvents(@ForAll long seed) {
    List<String> expectedEvents = new ArrayList<>();
    byte[] block = packEvents(seed, event -> expectedEvents.add(formatEvent(event)));

    assertThat(decodeEvents(block)).isEqualTo(expectedEvents);
    assertThat(BlockEncoder.resumeBlock(block, Long.MAX_VALUE).copyBlock()).isEqualTo(block);
  }

  @Property(seed = "2")
  void shouldFindEachRequestByItsIds(@ForAll long seed) {
    List<OrderRequest> requests = new ArrayList<>();
    List<String> expectedUses = new ArrayList<>();
    byte[] block =
        packEvents(
            seed,
            event -> {
              if (event.getType().startsRequest()) {
                OrderRequest request = new OrderRequest().copyFrom(event.request);
                if (event.consumesOriginalId()) {
                  request.getClientOrderId().copyFrom(request.getOriginalClientOrderId());
                }
                requests.add(request);
                expectedUses.add(formatUse(event));
              }
            });

    for (int index = 0; index < requests.size(); index += 5) {
      ClientOrderId id = requests.get(index).getClientOrderId();
      List<String> foundUses = new ArrayList<>();
      EventDecoder.visitRequests(
          new ByteReader(block),
          requests.get(index).getFirm(),
          id::equals,
          event -> foundUses.add(formatUse(event)));
      assertThat(foundUses).contains(expectedUses.get(index));
      assertThat(expectedUses).containsSubsequence(foundUses);
    }
  }

  @Property(seed = "4", tries = 300)
  void shouldScanExactlyTheIdsOfEachFirm(@ForAll long seed) {
    Map<Integer, List<String>> idsByFirm = new HashMap<>();
    byte[] block =
        packEvents(
            seed,
            event -> {
              EventType type = event.getType();
              OrderRequest request = event.request;
              if (type.startsRequest() || type == EventType.CONTINUATION) {
                List<String> ids =
                    idsByFirm.computeIfAbsent(request.getFirm(), _ -> new ArrayList<>());
                ids.add(request.getClientOrderId().toString());
                if (type == EventType.REJECTED && request.hasOriginalId()) {
                  ids.add(request.getOriginalClientOrderId().toString());
                }
              }
            });

    idsByFirm.forEach(
        (firm, expectedIds) -> {
          Set<String> scannedIds = new HashSet<>(Set.of(""));
          EventDecoder.mightUseId(
              block,
              firm,
              id -> {
                scannedIds.add(id.toString());
                return false;
              });
          String lastId = expectedIds.getLast();
          expectedIds.add("");
          assertThat(scannedIds).isEqualTo(new HashSet<>(expectedIds));
          assertThat(EventDecoder.mightUseId(block, firm, id -> id.toString().equals(lastId)))
              .isTrue();
        });
  }

  @Property(seed = "3")
  void shouldNotDependOnTheBlocksThatAThreadPackedBefore(@ForAll long seed) throws Exception {
    FutureTask<byte[]> firstBlock = new FutureTask<>(() -> packEvents(seed, _ -> {}));
    Thread.ofPlatform().start(firstBlock);
    packEvents(seed + 1, _ -> {});

    assertThat(packEvents(seed, _ -> {})).isEqualTo(firstBlock.get());
  }

  @Test
  void shouldPackTheLargestBlock() {
    SplittableRandom random = new SplittableRandom(1);
    EventRows rows = new EventRows(EventFormat.UUID_VERSION);
    rows.startBlock(1, 0);
    Event event = new Event();
    event.setType(EventType.REJECTED);
    event.setRejection(Reason.UNKNOWN_ORDER, /* namesEarlierDay= */ false);
    OrderRequest request = event.request.setAction(Action.REPLACE);
    List<String> expectedEvents = new ArrayList<>();
    while (event.sequence < OrderIndexes.OWN_COUNT) {
      event.timeUs = ++event.sequence;
      request.setFirm(random.nextInt()).setInstrumentId((int) event.sequence);
      request.setPrice(random.nextLong()).setQuantity(random.nextLong());
      request.getClientOrderId().setText("a%039d".formatted(event.sequence));
      request.getOriginalClientOrderId().setText("b%039d".formatted(event.sequence));
      rows.writeEvent(event);
      expectedEvents.add(formatEvent(event));
    }

    assertThat(decodeEvents(rows.copyBlock())).isEqualTo(expectedEvents);
  }

  /**
   * Replicas compare their stored bytes, so the choice of links and masks is part of the format.
   */
  @Test
  void shouldKeepTheBytesOfVersion4() {
    CRC32C checksum = new CRC32C();
    for (int seed = 0; seed < 100; seed++) {
      checksum.update(packEvents(seed, EventFormat.MASKED_VERSION, /* hasUuids= */ false, _ -> {}));
    }

    assertThat(checksum.getValue()).isEqualTo(3_425_331_191L);
  }

  @ParameterizedTest
  @CsvSource({"4, 24, 26", "5, 16, 18"})
  void shouldStoreAUuidIn128BitsFromVersion5On(int version, int minBytes, int maxBytes) {
    SplittableRandom random = new SplittableRandom(1);
    EventRows rows = new EventRows(version);
    rows.startBlock(1, 0);
    Event event = new Event();
    event.setType(EventType.REJECTED);
    event.setRejection(Reason.UNKNOWN_ORDER, /* namesEarlierDay= */ false);
    while (event.sequence++ < OrderIndexes.OWN_COUNT) {
      UUID uuid = new UUID(random.nextLong(), random.nextLong());
      event.request.getClientOrderId().setText(uuid.toString().replace("-", ""));
      rows.writeEvent(event);
    }

    assertThat(rows.copyBlock().length / OrderIndexes.OWN_COUNT).isBetween(minBytes, maxBytes);
  }

  private static byte[] packEvents(long seed, Consumer<Event> listener) {
    int version = seed % 3 == 0 ? EventFormat.MASKED_VERSION : EventFormat.UUID_VERSION;
    return packEvents(seed, version, /* hasUuids= */ seed % 2 == 0, listener);
  }

  private static byte[] packEvents(
      long seed, int version, boolean hasUuids, Consumer<Event> listener) {
    EventRows rows = new EventRows(version);
    RandomEvents events = new RandomEvents(seed, hasUuids, listener.andThen(rows::writeEvent));
    rows.startBlock(events.firstSequence, 0);
    events.generateBlock();
    return rows.copyBlock();
  }

  private static List<String> decodeEvents(byte[] block) {
    List<String> decodedEvents = new ArrayList<>();
    for (EventDecoder decoder = new EventDecoder(block); decoder.readNextEvent(); ) {
      decodedEvents.add(formatEvent(decoder.getEvent()));
    }
    return decodedEvents;
  }

  private static String formatUse(Event event) {
    FirstUse use = new FirstUse().setToOwnId(event, 0);
    return List.of(use.getRequest(), use.getReason(), use.getResultValue(0), use.getSendDay())
        .toString();
  }

  /** Lists the fields that are valid for the event's type. */
  private static String formatEvent(Event event) {
    EventType type = event.getType();
    List<Object> fields =
        new ArrayList<>(List.of(type, event.sequence, event.epoch, event.timeUs, event.fillCount));
    Collections.addAll(fields, event.getReason(), event.orderSequence);
    OrderRequest request = event.request;
    if (type == EventType.AUCTION_FILL) {
      Collections.addAll(
          fields, request.getFirm(), request.getInstrumentId(), request.getClientOrderId());
    } else if (type != EventType.GAP && type != EventType.PADDING) {
      Collections.addAll(fields, request, event.lateRequestDay, event.consumesOriginalId());
    }
    if (event.orderSequence != 0) {
      Collections.addAll(
          fields, event.getSide(), event.orderPrice, event.filledQuantity, event.remainingQuantity);
    }
    if (type.isFill()) {
      Collections.addAll(fields, event.fillSequence, event.fillPrice, event.fillQuantity);
      Collections.addAll(fields, event.passiveOrderSequence, event.passiveFirm);
      Collections.addAll(fields, event.passiveClientOrderId, event.passiveRemainingQuantity);
    } else if (type == EventType.CANCELLED || type == EventType.EXPIRED) {
      fields.add(event.getCancelCause());
    } else if (type == EventType.MASS_CANCELLED) {
      fields.add(event.cancelledOrderCount);
    }
    return fields.toString();
  }
}
