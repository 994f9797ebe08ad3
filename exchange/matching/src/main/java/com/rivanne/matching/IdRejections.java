package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.RequestTerms;
import com.rivanne.protocol.Timestamps;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The unnumbered requests that were rejected because another request had their ID, and so have no
 * event. Without a record, an undated retry would select a later reuse of the ID, and a retry with
 * a new transact time would count as new. Cluster version 6. Owned by the shard's event loop;
 * changed only by log entries.
 */
final class IdRejections {
  static final int MAX_COUNT_PER_FIRM = 256;

  private static final int MAX_COUNT = 16_384;
  // With its key and its node.
  private static final int BYTES_PER_REJECTION = 100;
  private static final long NO_VALUE = 0;

  private final IntSupplier archivedDay;
  // The lowest bit of a key is set for an undated request.
  private final Map<Long, Rejection> rejectionsByKey = new TreeMap<>();
  private final Long2LongHashMap countsByFirm = new Long2LongHashMap(NO_VALUE);
  // The last day on which a rejection of the firm exceeded the limits.
  private final Long2LongHashMap unrecordedDaysByFirm = new Long2LongHashMap(NO_VALUE);

  /**
   * @param resultDay of the use that caused the rejection
   * @param givenDay the open day when it was given; the record lasts until that day is archived
   */
  record Rejection(int firm, Reason reason, int resultDay, int givenDay) {
    /** Returns whether {@code request} is the rejected one, and no attempt of a later use. */
    boolean precedes(OrderRequest request, int useSendDay) {
      return request.getDaySource() == DaySource.SESSION
          && request.getTradingDay() <= givenDay
          && givenDay < useSendDay;
    }
  }

  IdRejections(IntSupplier archivedDay) {
    this.archivedDay = archivedDay;
  }

  /** Returns whether {@code request} has neither a named day nor a time that selects its use. */
  static boolean isUndated(OrderRequest request) {
    return !request.isDatedByCaller() && request.getTransactTimeUs() == Timestamps.NONE;
  }

  /** Returns the rejection of an equal undated request, unless its day is archived. */
  @Nullable Rejection findUndatedRejection(OrderRequest request) {
    Rejection stored = isUndated(request) ? findRejection(request, /* isUndated= */ true) : null;
    return stored != null && stored.resultDay() > archivedDay.getAsInt() ? stored : null;
  }

  /** Returns false only if no retained day has rejected an equal request as a duplicate. */
  boolean mightContainRequest(OrderRequest request) {
    return unrecordedDaysByFirm.containsKey(request.getFirm())
        || findRejection(request, /* isUndated= */ true) != null
        || findRejection(request, /* isUndated= */ false) != null;
  }

  /** Returns whether {@link #addRejection} would change anything. */
  boolean needsRecord(OrderRequest request, Reason reason, int openDay) {
    // The history shows an ID that was used up, so these leave capacity for the duplicates.
    if (reason == Reason.CANCELLED_BEFORE_ARRIVAL) {
      return isUndated(request) && hasCapacity(request, /* divisor= */ 2);
    }
    Rejection stored = findRejection(request, isUndated(request));
    return stored == null
        ? hasCapacity(request, /* divisor= */ 1)
            || unrecordedDaysByFirm.get(request.getFirm()) < openDay
        : stored.givenDay() < openDay || isUndated(request);
  }

  /** Call for an undated request only if {@link #findUndatedRejection} has none. */
  void addRejection(OrderRequest request, Reason reason, int resultDay, int openDay) {
    if (!hasCapacity(request, /* divisor= */ 1)) {
      unrecordedDaysByFirm.put(request.getFirm(), openDay);
      return;
    }
    putRejection(
        getKey(request, isUndated(request)),
        new Rejection(request.getFirm(), reason, resultDay, openDay));
  }

  /**
   * Notes that a rejection for the letter case of a symbol has preceded the use of its ID by {@code
   * cancel}. The daily quota of those rejections bounds these records.
   */
  void addLaterCancel(OrderRequest cancel, int openDay) {
    putRejection(
        RequestTerms.hashKey(cancel, cancel.getOriginalClientOrderId()) + openDay,
        new Rejection(cancel.getFirm(), Reason.UNKNOWN_INSTRUMENT, openDay, openDay));
  }

  /** Returns whether {@link #addLaterCancel} had the ID of {@code request} on {@code day}. */
  boolean precedesCancel(OrderRequest request, int day) {
    return rejectionsByKey.containsKey(
        RequestTerms.hashKey(request, request.getClientOrderId()) + day);
  }

  void removeArchivedRejections(int lastArchivedDay) {
    rejectionsByKey.values().removeIf(rejection -> rejection.givenDay() <= lastArchivedDay);
    unrecordedDaysByFirm.values().removeIf(day -> day <= lastArchivedDay);
    countsByFirm.clear();
    rejectionsByKey.values().forEach(this::countRejection);
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    Map<Long, Rejection> captured = new TreeMap<>(rejectionsByKey);
    return LongMaps.captureEntries(unrecordedDaysByFirm)
        .andThen(
            writer -> {
              writer.writeVarInt(captured.size());
              captured.forEach(
                  (key, rejection) -> {
                    writer.writeLong(key);
                    writer.writeVarInt(rejection.firm());
                    writer.writeByte(rejection.reason().getCode());
                    writer.writeVarInt(rejection.resultDay());
                    writer.writeVarInt(rejection.givenDay());
                  });
            });
  }

  void restoreState(ByteReader reader) {
    LongMaps.readEntries(reader, unrecordedDaysByFirm);
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      putRejection(
          reader.readLong(),
          new Rejection(
              reader.readVarInt(),
              Reason.fromCode(reader.readByte()),
              reader.readVarInt(),
              reader.readVarInt()));
    }
  }

  long estimateHeapBytes() {
    return (long) rejectionsByKey.size() * BYTES_PER_REJECTION
        + 2L * (countsByFirm.capacity() + unrecordedDaysByFirm.capacity()) * Long.BYTES;
  }

  private @Nullable Rejection findRejection(OrderRequest request, boolean isUndated) {
    return countsByFirm.containsKey(request.getFirm())
        ? rejectionsByKey.get(getKey(request, isUndated))
        : null;
  }

  private boolean hasCapacity(OrderRequest request, int divisor) {
    return (rejectionsByKey.size() < MAX_COUNT / divisor
            && countsByFirm.get(request.getFirm()) < MAX_COUNT_PER_FIRM / divisor)
        || findRejection(request, isUndated(request)) != null;
  }

  private void putRejection(long key, Rejection rejection) {
    if (rejectionsByKey.put(key, rejection) == null) {
      countRejection(rejection);
    }
  }

  private void countRejection(Rejection rejection) {
    countsByFirm.put(rejection.firm(), countsByFirm.get(rejection.firm()) + 1);
  }

  private static long getKey(OrderRequest request, boolean isUndated) {
    return (RequestTerms.hashRebuiltTerms(request) & ~1L) | (isUndated ? 1 : 0);
  }
}
