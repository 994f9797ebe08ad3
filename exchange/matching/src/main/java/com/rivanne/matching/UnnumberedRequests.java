package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.RequestTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The hashes of each firm's first requests over the interfaces that confirm no results. They
 * outlast the archiving of their days, so that a retry with a new transact time is still
 * recognized. Of a firm beyond the limits, the shard keeps no further hash. Owned by the shard's
 * event loop; changed only by log entries.
 *
 * <p>A firm has two ID spaces, because its numeric and its text IDs are ranked separately.
 */
final class UnnumberedRequests {
  static final int MAX_COUNT_PER_SPACE = 1_024;

  private static final int MAX_COUNT = 8_192;
  // Only a firm with numbered requests needs its hashes, so others cannot use this capacity up.
  private static final int MAX_COUNT_WITH_NUMBERED_FIRMS = 65_536;
  private static final long NO_VALUE = 0;

  private final LongHashSet hashes = new LongHashSet();
  private final Long2LongHashMap countsBySpace = new Long2LongHashMap(NO_VALUE);
  private final Long2LongHashMap lastDaysByFirm = new Long2LongHashMap(NO_VALUE);
  private final BitSet numberedFirms = new BitSet(0);
  private final BitSet unrecordedSpaces = new BitSet(0);

  /** Returns false if {@link #addRequest} would ignore {@code request}. */
  boolean isRecording(OrderRequest request) {
    return !unrecordedSpaces.get(getSpace(request, request.getClientOrderId()));
  }

  void addNumberedFirm(int firm) {
    numberedFirms.set(firm);
  }

  /**
   * Adds a request that has got a final result.
   *
   * @param usesUpId whether it has used its original ID up, for any terms
   */
  void addRequest(OrderRequest request, boolean usesUpId, int openDay) {
    if (!isRecording(request)) {
      return;
    }
    int space = getSpace(request, request.getClientOrderId());
    boolean isNumberedFirm = numberedFirms.get(request.getFirm());
    if (countsBySpace.get(space) >= MAX_COUNT_PER_SPACE
        || hashes.size() >= (isNumberedFirm ? MAX_COUNT_WITH_NUMBERED_FIRMS : MAX_COUNT)) {
      unrecordedSpaces.set(space);
      return;
    }
    lastDaysByFirm.put(request.getFirm(), openDay);
    addHash(space, RequestTerms.hashRebuiltTerms(request));
    if (usesUpId) {
      addHash(space, RequestTerms.hashKey(request, request.getOriginalClientOrderId()));
    }
  }

  /** Returns whether a recorded request has the terms of {@code request}, or has used its ID up. */
  boolean containsRequest(OrderRequest request) {
    return lastDaysByFirm.containsKey(request.getFirm())
        && (hashes.contains(RequestTerms.hashRebuiltTerms(request))
            || hashes.contains(RequestTerms.hashKey(request, request.getClientOrderId())));
  }

  /** Returns false only if no unnumbered request of {@code openDay} had the original ID. */
  boolean mightHaveOriginalOn(OrderRequest request, int openDay) {
    return lastDaysByFirm.get(request.getFirm()) == openDay
        || unrecordedSpaces.get(getSpace(request, request.getOriginalClientOrderId()));
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    ByteWriter state = new ByteWriter();
    state.writeByteArray(numberedFirms.toByteArray());
    state.writeByteArray(unrecordedSpaces.toByteArray());
    state.writeVarInt(hashes.size());
    long[] capturedHashes = new long[hashes.size()];
    LongHashSet.LongIterator iterator = hashes.iterator();
    Arrays.setAll(capturedHashes, _ -> iterator.nextValue());
    return LongMaps.captureEntries(countsBySpace)
        .andThen(LongMaps.captureEntries(lastDaysByFirm))
        .andThen(writer -> writer.writeBytes(state))
        .andThen(writer -> Arrays.stream(capturedHashes).sorted().forEach(writer::writeLong));
  }

  void restoreState(ByteReader reader) {
    LongMaps.readEntries(reader, countsBySpace);
    LongMaps.readEntries(reader, lastDaysByFirm);
    numberedFirms.or(BitSet.valueOf(reader.readByteArray()));
    unrecordedSpaces.or(BitSet.valueOf(reader.readByteArray()));
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      hashes.add(reader.readLong());
    }
  }

  long estimateHeapBytes() {
    long slotCount = (long) countsBySpace.capacity() + lastDaysByFirm.capacity();
    return (2 * slotCount + hashes.capacity()) * Long.BYTES
        + (numberedFirms.size() + unrecordedSpaces.size()) / Byte.SIZE;
  }

  private void addHash(int space, long hash) {
    if (hashes.add(hash)) {
      countsBySpace.put(space, countsBySpace.get(space) + 1);
    }
  }

  /** The firm of a request may be invalid. */
  private static int getSpace(OrderRequest request, ClientOrderId id) {
    return (2 * request.getFirm() + (id.isNumber() ? 0 : 1)) & Integer.MAX_VALUE;
  }
}
