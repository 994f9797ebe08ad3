package com.rivanne.client;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExtensionCodec;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;

/**
 * FIFO queues of requests that await the answer to their first attempt, for all sessions and shards
 * of one event loop, which owns them. A queue is a {@code long} that the caller stores: it packs
 * the size and both ends of a list that is linked through flat arrays.
 *
 * <p>A final result needs only the 16 bytes of its link, which stay in the CPU cache. The terms are
 * written in slot order, and read only after a failure. See
 * journal/decisions/client/client-sessions.md.
 */
final class InFlightRequests {
  static final long EMPTY_QUEUE = 0;

  private static final int SLOT_BITS = 21;
  private static final int MAX_CAPACITY = 1 << SLOT_BITS;
  private static final int INITIAL_CAPACITY = 64;
  private static final int RING_SLOTS_PER_REQUEST = 4;

  private static final int CORRELATION_ID = 0;
  // FREE, or the next slot plus one.
  private static final int NEXT = 1;
  private static final int LINK_WORDS = 2;
  private static final long FREE = 0;

  private static final int DEADLINE_NS = 0;
  private static final int FIRM_AND_INSTRUMENT = 1;
  private static final int DAY_AND_ATTRIBUTES = 2;
  private static final int PRICE = 3;
  private static final int QUANTITY = 4;
  // Two words, for the own and the original ID: a number, or the negated length of a text.
  private static final int IDS = 5;
  private static final int ID_COUNT = 2;
  private static final int TERM_WORDS = IDS + ID_COUNT;

  private long[] links = new long[LINK_WORDS * INITIAL_CAPACITY];
  private long[] terms = new long[TERM_WORDS * INITIAL_CAPACITY];
  // Empty until an ID is text.
  private byte[] texts = {};
  // Empty until a request has an extension.
  private long[] extensions = {};
  private int capacity = INITIAL_CAPACITY;
  // New requests take the slots below this. After a backlog it shrinks, and fits the cache again.
  private int ringSize = INITIAL_CAPACITY;
  private int requestCount;
  private int lastSlot;

  // Keeps the JIT compiler from removing the loads of prefetchHead.
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  static int getSize(long queue) {
    return (int) (queue >>> (2 * SLOT_BITS));
  }

  boolean hasSpaceFor(int addedCount) {
    return requestCount + addedCount <= MAX_CAPACITY / 2;
  }

  /**
   * Returns {@code queue} with a copy of {@code request} at its end. There must be space. {@code
   * tradingDay} must equal the day of {@code request}, if that has one.
   */
  long addLast(
      long queue, OrderRequest request, int tradingDay, long correlationId, long deadlineNs) {
    int slot = allocateSlot();
    links[LINK_WORDS * slot + CORRELATION_ID] = correlationId;
    links[LINK_WORDS * slot + NEXT] = slot + 1L;
    storeTerms(slot, request, tradingDay, deadlineNs);
    int size = getSize(queue);
    links[LINK_WORDS * (size == 0 ? slot : getTail(queue)) + NEXT] = slot + 1L;
    return packQueue(size + 1, size == 0 ? slot : getHead(queue), slot);
  }

  /** Returns {@code queue}, which must not be empty, without its first request. */
  long removeFirst(long queue) {
    int index = LINK_WORDS * getHead(queue) + NEXT;
    int nextSlot = (int) links[index] - 1;
    links[index] = FREE;
    requestCount--;
    int size = getSize(queue) - 1;
    return size == 0 ? EMPTY_QUEUE : packQueue(size, nextSlot, getTail(queue));
  }

  /** Loads the first link into the CPU cache. The misses of consecutive calls overlap. */
  void prefetchHead(long queue) {
    prefetchSink += links[LINK_WORDS * getHead(queue)];
  }

  long getFirstCorrelationId(long queue) {
    return links[LINK_WORDS * getHead(queue) + CORRELATION_ID];
  }

  long getFirstDeadlineNs(long queue) {
    return terms[TERM_WORDS * getHead(queue) + DEADLINE_NS];
  }

  PendingRequest copyFirst(long queue) {
    PendingRequest pending =
        new PendingRequest(getFirstCorrelationId(queue), getFirstDeadlineNs(queue));
    int slot = getHead(queue);
    int offset = TERM_WORDS * slot;
    int attributes = (int) terms[offset + DAY_AND_ATTRIBUTES];
    pending
        .request
        .setFirm((int) (terms[offset + FIRM_AND_INSTRUMENT] >> Integer.SIZE))
        .setInstrumentId((int) terms[offset + FIRM_AND_INSTRUMENT])
        .setDayStamp((int) (terms[offset + DAY_AND_ATTRIBUTES] >> Integer.SIZE))
        .setAttributes(attributes)
        .setOptions((attributes >> Byte.SIZE) & ~ExtensionCodec.OPTIONS_FLAG)
        .setPrice(terms[offset + PRICE])
        .setQuantity(terms[offset + QUANTITY]);
    if (((attributes >> Byte.SIZE) & ExtensionCodec.OPTIONS_FLAG) != 0) {
      pending.request.loadExtension(extensions, ExtensionField.COUNT * slot);
    }
    loadId(slot, 0, pending.request.getClientOrderId());
    loadId(slot, 1, pending.request.getOriginalClientOrderId());
    return pending;
  }

  private void storeTerms(int slot, OrderRequest request, int tradingDay, long deadlineNs) {
    int offset = TERM_WORDS * slot;
    int attributes =
        request.getAttributes() | (ExtensionCodec.getFlaggedOptions(request) << Byte.SIZE);
    terms[offset + DEADLINE_NS] = deadlineNs;
    terms[offset + FIRM_AND_INSTRUMENT] = packInts(request.getFirm(), request.getInstrumentId());
    terms[offset + DAY_AND_ATTRIBUTES] = packInts(request.getDayStamp() | tradingDay, attributes);
    terms[offset + PRICE] = request.getPrice();
    terms[offset + QUANTITY] = request.getQuantity();
    storeId(slot, 0, request.getClientOrderId());
    storeId(slot, 1, request.getOriginalClientOrderId());
    if (request.hasExtension()) {
      if (extensions.length < ExtensionField.COUNT * capacity) {
        extensions = Arrays.copyOf(extensions, ExtensionField.COUNT * capacity);
      }
      request.storeExtension(extensions, ExtensionField.COUNT * slot);
    }
  }

  private void storeId(int slot, int idIndex, ClientOrderId id) {
    int length = id.getTextLength();
    terms[TERM_WORDS * slot + IDS + idIndex] = id.getNumber() - length;
    if (length > 0) {
      if (texts.length < getTextOffset(capacity, 0)) {
        texts = Arrays.copyOf(texts, getTextOffset(capacity, 0));
      }
      id.copyTextBytes(texts, getTextOffset(slot, idIndex));
    }
  }

  private void loadId(int slot, int idIndex, ClientOrderId emptyId) {
    long word = terms[TERM_WORDS * slot + IDS + idIndex];
    if (word > 0) {
      emptyId.setNumber(word);
    } else if (word < 0) {
      emptyId.setText(texts, getTextOffset(slot, idIndex), (int) -word);
    }
  }

  /** Returns the next free slot in ring order. At least half of the ring's slots are free. */
  private int allocateSlot() {
    if (++requestCount > ringSize / 2) {
      doubleRing();
    }
    int slot = lastSlot;
    do {
      if (++slot == ringSize) {
        slot = 0;
        ringSize =
            Math.max(Math.min(ringSize, RING_SLOTS_PER_REQUEST * requestCount), INITIAL_CAPACITY);
      }
    } while (links[LINK_WORDS * slot + NEXT] != FREE);
    lastSlot = slot;
    return slot;
  }

  private void doubleRing() {
    ringSize = Math.min(2 * ringSize, MAX_CAPACITY);
    if (ringSize > capacity) {
      capacity *= 2;
      links = Arrays.copyOf(links, LINK_WORDS * capacity);
      terms = Arrays.copyOf(terms, TERM_WORDS * capacity);
    }
  }

  private static int getTextOffset(int slot, int idIndex) {
    return (ID_COUNT * slot + idIndex) * ClientOrderId.MAX_LENGTH;
  }

  private static long packInts(int high, int low) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }

  private static long packQueue(int size, int head, int tail) {
    return ((long) size << (2 * SLOT_BITS)) | ((long) tail << SLOT_BITS) | head;
  }

  private static int getHead(long queue) {
    return (int) queue & (MAX_CAPACITY - 1);
  }

  private static int getTail(long queue) {
    return (int) (queue >>> SLOT_BITS) & (MAX_CAPACITY - 1);
  }
}
