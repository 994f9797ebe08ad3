package com.rivanne.matching;

import com.rivanne.cluster.control.ControlResponse.RejectionPage;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * The rejections that a shard has given for firms and instruments that could still be added. They
 * are never removed, because the addition can follow any number of days later. A daily quota bounds
 * their growth. Owned by the shard's event loop; changed only by log entries.
 *
 * <p>The instrument's shard stores {@link Reason#UNKNOWN_FIRM}. Shard 0, which logs every addition
 * first, stores {@link Reason#UNKNOWN_INSTRUMENT}, and the addition copies those to the
 * instrument's shard before that opens it.
 *
 * <p>The instrument's shard stores the rejection of an unlisted firm. A shard keeps each rejection
 * for good, at about 250 bytes. An addition copies those of an instrument from shard 0 to the
 * instrument's shard.
 */
public final class ReferenceRejections {
  static final int MAX_DAILY_COUNT_PER_FIRM = 256;
  static final int MAX_DAILY_INSTRUMENT_COUNT = 16_384;
  // Lower, because every shard can reach it.
  static final int MAX_DAILY_FIRM_COUNT = 1_024;

  private static final int FILTER_MASK = (1 << 17) - 1;
  private static final Comparator<Key> KEY_ORDER =
      Comparator.<Key>comparingInt(key -> key.firm)
          .thenComparingInt(key -> key.instrumentId)
          .thenComparing(key -> key.symbol)
          .thenComparing(key -> key.clientOrderId);

  // Append-only, so that an index is a stable cursor. The last element of a key covers the others.
  // With its request and its key.
  private static final int BYTES_PER_REJECTION = 400;

  private final List<ReferenceRejection> rejections = new ArrayList<>();
  private final Map<Key, ReferenceRejection> rejectionsByKey = new TreeMap<>(KEY_ORDER);
  // Let all other requests skip the lookup.
  private final BitSet firms = new BitSet(0);
  private final BitSet instrumentIds = new BitSet(0);
  private final Key lookupKey = new Key();
  private final Int2IntCounterMap dailyCountsByFirm = new Int2IntCounterMap(0);
  private final Int2IntCounterMap dailyCountsByReason = new Int2IntCounterMap(0);
  private int quotaDay;

  /** Mutable, so that a lookup allocates nothing. */
  private static final class Key {
    private final ClientOrderId clientOrderId = new ClientOrderId();
    private int firm;
    private int instrumentId;
    private String symbol = "";

    Key setFields(int newFirm, int newInstrumentId, String newSymbol, ClientOrderId id) {
      firm = newFirm;
      instrumentId = newInstrumentId;
      symbol = newSymbol;
      clientOrderId.copyFrom(id);
      return this;
    }

    Key setFields(ReferenceRejection source) {
      return setFields(
          source.firm(), source.instrumentId(), source.symbol(), source.clientOrderId());
    }
  }

  ReferenceRejections() {}

  public RejectionPage readPage(int firstIndex) {
    int startIndex = Math.min(firstIndex, rejections.size());
    int endIndex = Math.min(startIndex + RejectionPage.MAX_COUNT, rejections.size());
    return new RejectionPage(List.copyOf(rejections.subList(startIndex, endIndex)));
  }

  boolean isEmpty() {
    return rejections.isEmpty();
  }

  /** Returns the rejection that {@code request} may be an attempt of, or null. */
  @Nullable ReferenceRejection findRejection(OrderRequest request, int openDay) {
    ReferenceRejection rejection = findRejectionOfAnyDay(request, request.getClientOrderId());
    return rejection == null || isOfLaterDay(request, rejection, openDay) ? null : rejection;
  }

  @Nullable ReferenceRejection findRejectionOfAnyDay(OrderRequest request, ClientOrderId id) {
    if (firms.isEmpty()
        || !firms.get(request.getFirm() & FILTER_MASK)
        || !instrumentIds.get(request.getInstrumentId() & FILTER_MASK)) {
      return null;
    }
    return rejectionsByKey.get(
        lookupKey.setFields(request.getFirm(), request.getInstrumentId(), "", id));
  }

  /**
   * Returns whether a stored rejection holds for every request that {@code rejection} holds for.
   */
  boolean coversRejection(ReferenceRejection rejection) {
    ReferenceRejection stored = rejectionsByKey.get(lookupKey.setFields(rejection));
    return stored != null
        && stored.tradingDay() >= rejection.tradingDay()
        && stored.transactTimeUs() >= rejection.transactTimeUs();
  }

  boolean hasQuota(ReferenceRejection rejection, int openDay) {
    int maxCount =
        rejection.reason() == Reason.UNKNOWN_FIRM
            ? MAX_DAILY_FIRM_COUNT
            : MAX_DAILY_INSTRUMENT_COUNT;
    return openDay != quotaDay
        || (dailyCountsByFirm.get(rejection.firm()) < MAX_DAILY_COUNT_PER_FIRM
            && dailyCountsByReason.get(rejection.reason().getCode()) < maxCount);
  }

  /** Returns false, and changes nothing, if {@code rejection} is new and exceeds the quota. */
  boolean tryAddRejection(ReferenceRejection rejection, int openDay) {
    if (coversRejection(rejection)) {
      return true;
    }
    if (!hasQuota(rejection, openDay)) {
      return false;
    }
    if (openDay != quotaDay) {
      quotaDay = openDay;
      dailyCountsByFirm.clear();
      dailyCountsByReason.clear();
    }
    dailyCountsByFirm.incrementAndGet(rejection.firm());
    dailyCountsByReason.incrementAndGet(rejection.reason().getCode());
    addRejection(rejection);
    return true;
  }

  /** Adds a rejection that has already counted against a quota. */
  void addRejection(ReferenceRejection rejection) {
    if (coversRejection(rejection)) {
      return;
    }
    rejections.add(
        rejectionsByKey.merge(
            new Key().setFields(rejection),
            rejection,
            (stored, added) -> added.extendTo(stored.tradingDay(), stored.transactTimeUs())));
    if (rejection.instrumentId() != ReferenceRejection.BY_SYMBOL) {
      firms.set(rejection.firm() & FILTER_MASK);
      instrumentIds.set(rejection.instrumentId() & FILTER_MASK);
    }
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    List<ReferenceRejection> captured = List.copyOf(rejections);
    ByteWriter quota = new ByteWriter();
    quota.writeVarInt(quotaDay);
    writeCounts(quota, dailyCountsByFirm);
    writeCounts(quota, dailyCountsByReason);
    return writer -> {
      ListCodec.writeList(writer, captured, ReferenceRejection::writeTo);
      writer.writeBytes(quota);
    };
  }

  void restoreState(ByteReader reader) {
    ListCodec.readList(reader, ReferenceRejection::readFrom).forEach(this::addRejection);
    quotaDay = reader.readVarInt();
    readCounts(reader, dailyCountsByFirm);
    readCounts(reader, dailyCountsByReason);
  }

  long estimateHeapBytes() {
    return (long) rejections.size() * BYTES_PER_REJECTION;
  }

  /** Only a request that proves its day can use the ID of a rejected one again. */
  private static boolean isOfLaterDay(
      OrderRequest request, ReferenceRejection rejection, int openDay) {
    return request.getTradingDay() > rejection.tradingDay()
        && switch (request.getDaySource()) {
          case SESSION, UNKNOWN -> false;
          case CALLER -> true;
          case TRANSACT_TIME ->
              openDay > rejection.tradingDay()
                  && request.getTransactTimeUs() > rejection.transactTimeUs();
        };
  }

  private static void writeCounts(ByteWriter writer, Int2IntCounterMap counts) {
    Map<Integer, Integer> sortedCounts = new TreeMap<>();
    counts.forEach(sortedCounts::put);
    writer.writeVarInt(sortedCounts.size());
    sortedCounts.forEach(
        (key, count) -> {
          writer.writeVarInt(key);
          writer.writeVarInt(count);
        });
  }

  private static void readCounts(ByteReader reader, Int2IntCounterMap counts) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      counts.getAndAdd(reader.readVarInt(), reader.readVarInt());
    }
  }
}
