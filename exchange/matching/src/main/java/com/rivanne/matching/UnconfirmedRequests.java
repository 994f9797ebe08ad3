package com.rivanne.matching;

import com.rivanne.codec.BitMixer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.RequestNumbers;
import com.rivanne.protocol.RequestTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of the decided requests whose sessions have not confirmed their results. Only such a
 * request has a retry with a new transact time. A hash stays until a later request of its session
 * carries the confirmation, so it outlasts the archiving of its day. Owned by the shard's event
 * loop; changed only by log entries.
 *
 * <p>Above {@link #MAX_WEIGHT}, the longest queues are evicted. A firm with many requests in one
 * keeps a single hash that matches all its requests, until the last of them is confirmed. Other
 * requests move into Bloom filters, which nothing confirms. So the limit can refuse a new request,
 * but never lets a retry execute.
 */
final class UnconfirmedRequests {
  static final int MAX_WEIGHT = 1 << 20;

  // In requests, which weigh 1 each.
  private static final int QUEUE_WEIGHT = 8;
  // A queue grows by doubling.
  private static final int BYTES_PER_WEIGHT = 36;
  // That many hashes give a filter a false positive rate of 2%.
  private static final int MAX_FILTERED_COUNT = 4096;
  private static final int FILTER_COUNT = 1024;
  private static final int FILTER_BITS_LOG2 = 15;
  private static final int FILTER_PROBE_COUNT = 4;

  private final Long2ObjectHashMap<RequestQueue> queuesByKey = new Long2ObjectHashMap<>();
  // Of the requests of closed days.
  private final Long2LongCounterMap closedCountsByHash = new Long2LongCounterMap(0);
  // Of the requests that were refused as possible retries.
  private final LongHashSet refusedHashes = new LongHashSet();
  // Those of them that the next close removes: cancels, and the requests that have since got a
  // final result, which a queue then has too.
  private final LongHashSet expiringHashes = new LongHashSet();
  // Indexed by firm, modulo the length.
  private @Nullable BitSet[] filters = {};
  private int weight;

  /** The requests of one range of one session, oldest first. */
  private static final class RequestQueue {
    // No firm, request number or hash is 0.
    private static final long NO_VALUE = 0;
    private static final int WORDS_PER_REQUEST = 3;

    private final long key;
    // The number, the hash and the firm of each request.
    private final LongArrayQueue words = new LongArrayQueue(NO_VALUE);
    // That many of the oldest requests are of closed days.
    private int closedCount;

    RequestQueue(long key) {
      this.key = key;
    }

    int getCount() {
      return words.size() / WORDS_PER_REQUEST;
    }

    long[] copyWords() {
      long[] copy = new long[words.size()];
      LongArrayQueue.LongIterator iterator = words.iterator();
      Arrays.setAll(copy, _ -> iterator.nextValue());
      return copy;
    }
  }

  /** Returns whether {@code request} has what {@link #addRequest} needs. */
  static boolean isNumbered(OrderRequest request) {
    return request.getExtensionValue(ExtensionField.SESSION_KEY) != 0
        && request.getExtensionValue(ExtensionField.REQUEST_NUMBER) != 0;
  }

  /** Adds a numbered request that has got a final result. */
  void addRequest(OrderRequest request) {
    long hash = hashTerms(request);
    if (!refusedHashes.isEmpty() && refusedHashes.contains(hash)) {
      expiringHashes.add(hash);
    }
    addHash(request, hash);
  }

  /** Adds the original ID that a numbered request has used up, for any terms. */
  void addUsedUpId(OrderRequest request) {
    addHash(request, hashId(request, request.getOriginalClientOrderId()));
  }

  /**
   * Makes {@link #mightRepeatClosedDay} hold for {@code request} until the close after its final
   * result. Its sender may answer the refusal with another retry, on any day, after its engine has
   * confirmed the first result. The refusal of a cancel or mass cancel ends at the next close, so
   * that an engine that sends an equal one each day is not refused for good.
   */
  void addRefusal(OrderRequest request) {
    long hash = hashTerms(request);
    if (refusedHashes.size() >= MAX_WEIGHT && !refusedHashes.contains(hash)) {
      addToFilter(request.getFirm(), hash);
      return;
    }
    refusedHashes.add(hash);
    if (request.hasTerms()) {
      expiringHashes.remove(hash);
    } else {
      expiringHashes.add(hash);
    }
  }

  boolean containsRefusal(OrderRequest request) {
    return !refusedHashes.isEmpty() && refusedHashes.contains(hashTerms(request));
  }

  /** Removes the requests that the session of {@code request} has confirmed. */
  void applyConfirmations(OrderRequest request) {
    removeConfirmedRequests(request, ExtensionField.CONFIRMED_NUMBER);
    removeConfirmedRequests(request, ExtensionField.PREVIOUS_CONFIRMED_NUMBER);
  }

  /** Returns false only if no unconfirmed request of a closed day decides {@code request}. */
  boolean mightRepeatClosedDay(OrderRequest request) {
    BitSet filter = filters.length == 0 ? null : filters[request.getFirm() % FILTER_COUNT];
    return (filter != null || !closedCountsByHash.isEmpty() || !refusedHashes.isEmpty())
        && (mightContain(hashTerms(request), filter)
            || mightContain(hashId(request, request.getClientOrderId()), filter)
            || closedCountsByHash.get(hashFirm(request.getFirm())) > 0);
  }

  void endDay() {
    expiringHashes.forEachLong(refusedHashes::remove);
    expiringHashes.clear();
    for (RequestQueue queue : listQueues()) {
      if (queue.getCount() == 0) {
        removeQueue(queue);
      } else {
        closeRequests(queue, queue.getCount());
      }
    }
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    ByteWriter state = new ByteWriter();
    state.writeVarInt(queuesByKey.size());
    for (RequestQueue queue : listQueues()) {
      state.writeLong(queue.key);
      state.writeVarInt(queue.closedCount);
      state.writeVarInt(queue.getCount());
      queue.words.forEachLong(state::writeVarLong);
    }
    state.writeVarInt(filters.length);
    for (BitSet filter : filters) {
      state.writeByteArray(filter == null ? new byte[0] : filter.toByteArray());
    }
    for (LongHashSet hashes : List.of(refusedHashes, expiringHashes)) {
      state.writeVarInt(hashes.size());
      hashes.stream().sorted().forEach(state::writeLong);
    }
    return writer -> writer.writeBytes(state);
  }

  void restoreState(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      RequestQueue queue = getQueue(reader.readLong());
      int closedCount = reader.readVarInt();
      for (int requestCount = reader.readCount(); requestCount > 0; requestCount--) {
        appendRequest(queue, reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
      }
      closeRequests(queue, closedCount);
    }
    filters = new BitSet[reader.readCount()];
    for (int index = 0; index < filters.length; index++) {
      byte[] bits = reader.readByteArray();
      filters[index] = bits.length == 0 ? null : BitSet.valueOf(bits);
    }
    for (LongHashSet hashes : List.of(refusedHashes, expiringHashes)) {
      for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
        hashes.add(reader.readLong());
      }
    }
  }

  long estimateHeapBytes() {
    return (long) weight * BYTES_PER_WEIGHT
        + (2L * closedCountsByHash.capacity()
                + refusedHashes.capacity()
                + expiringHashes.capacity())
            * Long.BYTES
        + ((long) filters.length << FILTER_BITS_LOG2) / Byte.SIZE;
  }

  private void addHash(OrderRequest request, long hash) {
    long number = request.getExtensionValue(ExtensionField.REQUEST_NUMBER);
    appendRequest(getQueue(getQueueKey(request, number)), number, hash, request.getFirm());
    if (weight > MAX_WEIGHT) {
      evictLongestQueues();
    }
  }

  private void appendRequest(RequestQueue queue, long number, long hash, long firm) {
    queue.words.addLong(number);
    queue.words.addLong(hash);
    queue.words.addLong(firm);
    weight++;
  }

  private void removeConfirmedRequests(OrderRequest request, ExtensionField field) {
    long confirmedNumber = request.getExtensionValue(field);
    RequestQueue queue = queuesByKey.get(getQueueKey(request, confirmedNumber));
    while (queue != null
        && queue.getCount() > 0
        && RequestNumbers.isConfirmed(queue.words.peekLong(), confirmedNumber)) {
      removeOldestRequest(queue);
    }
  }

  private void removeOldestRequest(RequestQueue queue) {
    queue.words.pollLong();
    long hash = queue.words.pollLong();
    queue.words.pollLong();
    weight--;
    if (queue.closedCount > 0) {
      queue.closedCount--;
      closedCountsByHash.decrementAndGet(hash);
    }
  }

  /** Frees a quarter of the capacity, so that the sort is rare. */
  private void evictLongestQueues() {
    List<RequestQueue> queues =
        listQueues().stream()
            .sorted(Comparator.comparingInt(RequestQueue::getCount).reversed())
            .toList();
    for (int index = 0; index < queues.size() && weight > MAX_WEIGHT / 4 * 3; index++) {
      evictQueue(queues.get(index));
    }
  }

  private void evictQueue(RequestQueue queue) {
    long[] words = queue.copyWords();
    boolean hasClosedRequests = queue.closedCount > 0;
    Long2LongCounterMap countsByFirm = new Long2LongCounterMap(0);
    for (int index = 0; index < words.length; index += RequestQueue.WORDS_PER_REQUEST) {
      long firm = words[index + 2];
      countsByFirm.addAndGet(firm, words[index + 1] == hashFirm(firm) ? MAX_FILTERED_COUNT + 1 : 1);
      removeOldestRequest(queue);
    }
    removeQueue(queue);

    Map<Long, Long> lastNumbersByFirm = new TreeMap<>();
    for (int index = 0; index < words.length; index += RequestQueue.WORDS_PER_REQUEST) {
      long firm = words[index + 2];
      if (countsByFirm.get(firm) > MAX_FILTERED_COUNT) {
        lastNumbersByFirm.merge(firm, words[index], Math::max);
      } else {
        addToFilter((int) firm, words[index + 1]);
      }
    }
    if (!lastNumbersByFirm.isEmpty()) {
      RequestQueue summary = getQueue(queue.key);
      lastNumbersByFirm.forEach(
          (firm, number) -> appendRequest(summary, number, hashFirm(firm), firm));
      closeRequests(summary, hasClosedRequests ? summary.getCount() : 0);
    }
  }

  private void closeRequests(RequestQueue queue, int closedCount) {
    long[] words = queue.copyWords();
    for (; queue.closedCount < closedCount; queue.closedCount++) {
      closedCountsByHash.incrementAndGet(
          words[queue.closedCount * RequestQueue.WORDS_PER_REQUEST + 1]);
    }
  }

  private RequestQueue getQueue(long key) {
    RequestQueue queue = queuesByKey.get(key);
    if (queue == null) {
      queue = new RequestQueue(key);
      queuesByKey.put(key, queue);
      weight += QUEUE_WEIGHT;
    }
    return queue;
  }

  private void removeQueue(RequestQueue emptyQueue) {
    queuesByKey.remove(emptyQueue.key);
    weight -= QUEUE_WEIGHT;
  }

  /** Sorts them, so that nothing depends on the map's history. */
  private List<RequestQueue> listQueues() {
    return queuesByKey.values().stream()
        .sorted(Comparator.comparingLong(queue -> queue.key))
        .toList();
  }

  private void addToFilter(int firm, long hash) {
    if (filters.length == 0) {
      filters = new BitSet[FILTER_COUNT];
    }
    BitSet filter = filters[firm % FILTER_COUNT];
    if (filter == null) {
      filter = new BitSet(1 << FILTER_BITS_LOG2);
      filters[firm % FILTER_COUNT] = filter;
    }
    for (int probe = 0; probe < FILTER_PROBE_COUNT; probe++) {
      filter.set(getFilterBit(hash, probe));
    }
  }

  private boolean mightContain(long hash, @Nullable BitSet filter) {
    boolean isInFilter = filter != null;
    for (int probe = 0; filter != null && probe < FILTER_PROBE_COUNT; probe++) {
      isInFilter &= filter.get(getFilterBit(hash, probe));
    }
    return isInFilter || closedCountsByHash.get(hash) > 0 || refusedHashes.contains(hash);
  }

  private static int getFilterBit(long hash, int probe) {
    return (int) (hash >>> (1 + probe * FILTER_BITS_LOG2)) & ((1 << FILTER_BITS_LOG2) - 1);
  }

  private static long getQueueKey(OrderRequest request, long number) {
    return BitMixer.mixBits(request.getExtensionValue(ExtensionField.SESSION_KEY))
        + RequestNumbers.getRange(number);
  }

  private static long hashTerms(OrderRequest request) {
    return RequestTerms.hashRebuiltTerms(request) | 1;
  }

  private static long hashFirm(long firm) {
    return BitMixer.mixBits(firm) | 1;
  }

  private static long hashId(OrderRequest request, ClientOrderId id) {
    return RequestTerms.hashKey(request, id) | 1;
  }
}
