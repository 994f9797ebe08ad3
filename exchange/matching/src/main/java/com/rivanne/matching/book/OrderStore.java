package com.rivanne.matching.book;

import com.rivanne.codec.BitMixer;
import com.rivanne.collections.ClientOrderIdPool;
import com.rivanne.collections.RecordPool;
import com.rivanne.matching.table.HashIndex;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.MatchedTrade;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The live orders of all books of a shard, as 64-byte records behind int handles, indexed by firm,
 * instrument and most recent client order ID. Not thread-safe.
 *
 * <p>Handles and the hash seed differ between replicas, so neither may affect a result.
 */
public final class OrderStore {
  public static final int NONE = RecordPool.NONE;
  public static final long NO_SESSION = 0;

  /** The buffer of a snapshot doubles as it grows, and its content is then copied. */
  public static final int ENCODED_COPY_COUNT = 3;

  // Each link has its own word, so that relinking a neighbor is a store that waits for no load.
  // The links of NONE absorb the stores for a missing neighbor.
  private static final int PREVIOUS = 0;
  private static final int NEXT = 1;
  // Zero in a free record.
  private static final int REMAINING_QUANTITY = 2;
  private static final int ORDER_ID = 3;
  private static final int FIRM_AND_INSTRUMENT = 4;
  private static final int CLIENT_ORDER_ID = 5;
  // The price, negated for a sell order, above the high half of the key's hash.
  private static final int RANK = 6;
  // The total quantity, below the low half of the key's hash and the code of the time in force.
  private static final int QUANTITY = 7;
  private static final int WORD_COUNT = 8;
  private static final int HALF_HASH_BITS = 16;
  private static final long HALF_HASH_MASK = (1L << HALF_HASH_BITS) - 1;
  private static final int QUANTITY_BITS = 40;
  private static final int TIME_IN_FORCE_SHIFT = QUANTITY_BITS + HALF_HASH_BITS;

  // Beyond this, each new order adds some records to the counts by firm.
  private static final int MAX_UNCOUNTED_ORDERS = 1 << 18;
  private static final int COUNTED_RECORDS_PER_ORDER = 16;

  // An order's share of the session IDs and the index by firm.
  private static final long AUXILIARY_BYTES_PER_ORDER = 32;
  // In a snapshot, without the text of its ID.
  private static final long ENCODED_BYTES_PER_ORDER = 32;
  // Less than the estimates count for an order: its record, a copy, and half of its 4 index slots.
  private static final long MIN_BYTES_PER_ORDER =
      (2 * WORD_COUNT + 2) * Long.BYTES + AUXILIARY_BYTES_PER_ORDER;
  // A firm dominates a shard with more than this many orders, and this fraction of all.
  private static final int DOMINANT_ORDER_COUNT = 256;
  private static final int DOMINANT_SHARE_DIVISOR = 4;
  // A store with fewer free records is not worth compacting.
  private static final int MIN_RELEASED_RECORDS = 64;
  // Bounds the pause of a compaction, which must stay below the election timeout.
  private static final int MAX_MOVED_ORDERS = 1 << 19;

  private final long hashMultiplier;
  private RecordPool records;
  private ClientOrderIdPool clientOrderIds;
  private final HashIndex keyIndex = new HashIndex();
  private final LevelMemory levelMemory = new LevelMemory();
  private final SweepPreloader sweepPreloader = new SweepPreloader(this);
  private final KeyMatcher keyMatcher = new KeyMatcher();
  private final ClientOrderId storedId = new ClientOrderId();
  private int orderCount;
  private FirmOrderCounts firmOrderCounts = new FirmOrderCounts();
  // The counts cover the handles below this. It is 0 in a small shard, whose total count is enough
  // to show that no firm is at its limit.
  private int countedHandleLimit;
  // Null unless a mass cancel has needed it recently.
  private @Nullable FirmOrderIndex firmIndex;
  // By handle. Null until an order has a session.
  private long @Nullable [] sessionIds;
  private boolean handlesPinned;

  // Only written, so that the compiler cannot remove the loads.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /** A secret {@code hashSeed} keeps clients from choosing IDs that collide in the index. */
  public OrderStore(long hashSeed) {
    this(BitMixer.mixBits(hashSeed) | 1, new RecordPool(WORD_COUNT), new ClientOrderIdPool());
  }

  private OrderStore(long hashMultiplier, RecordPool records, ClientOrderIdPool clientOrderIds) {
    this.hashMultiplier = hashMultiplier;
    this.records = records;
    this.clientOrderIds = clientOrderIds;
  }

  /** Returns the live order whose most recent ID is {@code clientOrderId}, or {@link #NONE}. */
  public int findOrder(int firm, int instrumentId, ClientOrderId clientOrderId) {
    long firmAndInstrument = packInts(firm, instrumentId);
    int hash = hashKey(firmAndInstrument, clientOrderId);
    int order = keyIndex.guessEntry(hash);
    return hasKey(order, firmAndInstrument, clientOrderId)
        ? order
        : searchIndex(hash, firmAndInstrument, clientOrderId);
  }

  public void setClientOrderId(int order, ClientOrderId clientOrderId) {
    long[] page = records.getWritablePage(order);
    int offset = getOffset(order);
    removeKey(order, page, offset);
    addKey(order, page, offset, clientOrderId);
  }

  public int getOrderCount() {
    return orderCount;
  }

  public int getOrderCount(int firm) {
    extendFirmCounts(Integer.MAX_VALUE);
    return firmOrderCounts.getCount(firm);
  }

  /** Returns whether {@code request} could add a resting order to those of a dominant firm. */
  public boolean extendsDominantFirm(OrderRequest request) {
    return request.getAction() == Action.NEW
        && request.getTimeInForce() != TimeInForce.IOC
        && !request.isFillOrKill()
        && request.getFirm() > 0
        && getOrderCount(request.getFirm())
            > Math.max(DOMINANT_ORDER_COUNT, orderCount / DOMINANT_SHARE_DIVISOR);
  }

  /** Returns the heap of the orders and their books. Only compaction releases most of it. */
  public long estimateHeapBytes() {
    return estimatePoolBytes()
        + keyIndex.estimateHeapBytes()
        + levelMemory.estimateHeapBytes()
        + orderCount * AUXILIARY_BYTES_PER_ORDER;
  }

  /** Returns the further heap that {@link #captureCopy} and the encoding of the copy need. */
  public long estimateSnapshotBytes() {
    long textCount = estimateTextCount();
    long encodedBytes = orderCount * ENCODED_BYTES_PER_ORDER + textCount * ClientOrderId.MAX_LENGTH;
    return estimatePoolBytes() + ENCODED_COPY_COUNT * encodedBytes;
  }

  /** Returns the heap of the records that a backup copies, which exceeds that of their encoding. */
  public long estimateCopyBytes() {
    return (long) getHandleLimit() * WORD_COUNT * Long.BYTES
        + (long) estimateTextCount() * ClientOrderId.MAX_LENGTH;
  }

  /** Returns a lower bound of {@link #estimateHeapBytes} plus {@link #estimateCopyBytes}. */
  public static long estimateMinHeapBytes(int orderCount, int bookCount) {
    return orderCount * MIN_BYTES_PER_ORDER + bookCount * LevelMemory.BOOK_BYTES;
  }

  LevelMemory getLevelMemory() {
    return levelMemory;
  }

  SweepPreloader getSweepPreloader() {
    return sweepPreloader;
  }

  /** Prevents compaction while the caller keeps handles across two tasks of the event loop. */
  public void setHandlesPinned(boolean pinned) {
    handlesPinned = pinned;
  }

  /**
   * Moves the orders to new pools of their own size, if at least half of the records are free, the
   * pause is short and no handles are pinned. No order's handle increases, so a descending scan
   * misses none. A copy from {@link #captureCopy} keeps the old pools, which are never written
   * again. In any case, empty books release their grown windows.
   *
   * @param findBook returns the book of an instrument ID
   * @return the number of moved orders, which is 0 if nothing was done
   */
  public int compactOrders(IntFunction<@Nullable OrderBook> findBook) {
    levelMemory.shrinkEmptyBooks();
    int freeCount = getHandleLimit() - orderCount;
    if (handlesPinned
        || orderCount > MAX_MOVED_ORDERS
        || freeCount < Math.max(orderCount, MIN_RELEASED_RECORDS)) {
      return 0;
    }
    int[] newHandles = new int[getHandleLimit()];
    for (int order = NONE + 1, liveCount = 0; liveCount < orderCount; order++) {
      newHandles[order] = isLive(order) ? ++liveCount : NONE;
    }
    OrderStore source = new OrderStore(hashMultiplier, records, clientOrderIds);
    source.sessionIds = sessionIds;
    records = new RecordPool(WORD_COUNT);
    clientOrderIds = new ClientOrderIdPool();
    keyIndex.removeAllEntries();
    firmOrderCounts = new FirmOrderCounts();
    countedHandleLimit = 0;
    firmIndex = null;
    sessionIds = null;
    for (int order = NONE + 1; order < newHandles.length; order++) {
      if (newHandles[order] != NONE) {
        int newOrder = copyOrder(source, order, newHandles);
        if (getPrevious(newOrder) == NONE) {
          Objects.requireNonNull(findBook.apply(getInstrumentId(newOrder)))
              .remapQueue(getRank(newOrder), newHandles);
        }
      }
    }
    return orderCount;
  }

  /** Returns a bound above the handle of every live order. */
  public int getHandleLimit() {
    return records.getIndexLimit();
  }

  /** Returns the index by firm, which may be incomplete. Valid until the next order is created. */
  public FirmOrderIndex getFirmIndex() {
    if (firmIndex == null) {
      firmIndex = new FirmOrderIndex(this);
    }
    return firmIndex;
  }

  public boolean hasFirmIndex() {
    return firmIndex != null;
  }

  public void dropFirmIndex() {
    firmIndex = null;
  }

  /** Reads the first {@code count} of {@code handles}, and their neighbors, into the CPU cache. */
  public void preloadCancellations(int[] handles, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += preloadOrder(handles[index]);
    }
    for (int index = 0; index < count; index++) {
      sum += preloadNeighbors(handles[index]) + preloadText(handles[index]);
    }
    loadSink = sum;
  }

  /** Returns the cancel-on-disconnect session that owns the order, or {@link #NO_SESSION}. */
  public long getSessionId(int order) {
    return sessionIds != null && order < sessionIds.length ? sessionIds[order] : NO_SESSION;
  }

  public void setSessionId(int order, long sessionId) {
    if (sessionIds == null || order >= sessionIds.length) {
      if (sessionId == NO_SESSION) {
        return;
      }
      sessionIds = Arrays.copyOf(sessionIds == null ? new long[0] : sessionIds, 2 * order + 1);
    }
    sessionIds[order] = sessionId;
  }

  public long getOrderId(int order) {
    return getWord(order, ORDER_ID);
  }

  public int getFirm(int order) {
    return (int) (getWord(order, FIRM_AND_INSTRUMENT) >> Integer.SIZE);
  }

  public int getInstrumentId(int order) {
    return (int) getWord(order, FIRM_AND_INSTRUMENT);
  }

  /** Copies the current state of {@code order} to {@code party}. */
  public void loadParty(int order, MatchedTrade.Party party) {
    long[] page = records.getPage(order);
    int offset = getOffset(order);
    party.setOrder(
        (int) (page[offset + FIRM_AND_INSTRUMENT] >> Integer.SIZE),
        page[offset + ORDER_ID],
        page[offset + REMAINING_QUANTITY]);
    clientOrderIds.loadId(page[offset + CLIENT_ORDER_ID], party.getClientOrderId());
  }

  /** Copies the order's most recent client order ID into {@code target}, and returns it. */
  public ClientOrderId loadClientOrderId(int order, ClientOrderId target) {
    return clientOrderIds.loadId(getWord(order, CLIENT_ORDER_ID), target);
  }

  public Side getSide(int order) {
    return Side.fromCode(OrderBook.getSideCode(getRank(order)));
  }

  /** Returns the limit price, or {@code Prices.NONE} for a market order. */
  public long getPrice(int order) {
    return Math.abs(getRank(order)) & ~OrderBook.MARKET_RANK;
  }

  public TimeInForce getTimeInForce(int order) {
    return TimeInForce.fromCode((int) (getWord(order, QUANTITY) >>> TIME_IN_FORCE_SHIFT));
  }

  /** Returns whether the order is not a limit order for the day, and so ends with its auction. */
  public boolean isAuctionOnly(int order) {
    return getPrice(order) == Prices.NONE || getTimeInForce(order) != TimeInForce.DAY;
  }

  /** Returns the total quantity, fills included. */
  public long getQuantity(int order) {
    return getWord(order, QUANTITY) & ((1L << QUANTITY_BITS) - 1);
  }

  public long getRemainingQuantity(int order) {
    return getWord(order, REMAINING_QUANTITY);
  }

  public long getFilledQuantity(int order) {
    return getQuantity(order) - getRemainingQuantity(order);
  }

  /**
   * Captures the orders as {@link RecordPool#captureCopy} does. The copy has no index, and is read
   * with {@link #visitOrders} and the getters.
   */
  public Supplier<OrderStore> captureCopy() {
    Supplier<RecordPool> capturedRecords = records.captureCopy();
    Supplier<ClientOrderIdPool> capturedIds = clientOrderIds.captureCopy();
    int capturedCount = orderCount;
    long[] capturedSessionIds = sessionIds == null ? null : sessionIds.clone();
    return () -> {
      OrderStore copy = new OrderStore(hashMultiplier, capturedRecords.get(), capturedIds.get());
      copy.orderCount = capturedCount;
      copy.sessionIds = capturedSessionIds;
      return copy;
    };
  }

  /**
   * Visits every order by instrument, price and time priority. The sequence is the same on every
   * replica, and adding the orders to empty books in this sequence rebuilds them.
   */
  public void visitOrders(IntConsumer visitor) {
    for (int head : QueueSorter.listSortedHeads(this)) {
      for (int order = head; order != NONE; order = getNext(order)) {
        visitor.accept(order);
      }
    }
  }

  int hashOriginalKey(OrderRequest request) {
    return hashKey(
        packInts(request.getFirm(), request.getInstrumentId()), request.getOriginalClientOrderId());
  }

  HashIndex getKeyIndex() {
    return keyIndex;
  }

  /** Reads a record, which may be free or NONE, into the CPU cache. */
  long preloadOrder(int order) {
    return getRemainingQuantity(order);
  }

  /** Reads the records that the next {@code count} new orders would take into the CPU cache. */
  long preloadFreeRecords(int count) {
    return records.preloadFreeRecords(count);
  }

  /** Reads what a preloaded record refers to: its successor, and the text of its ID. */
  long preloadReferences(int order) {
    return preloadOrder(getNext(order)) + preloadText(order);
  }

  long preloadNeighbors(int order) {
    return preloadOrder(getPrevious(order)) + preloadOrder(getNext(order));
  }

  long preloadText(int order) {
    return clientOrderIds.preloadId(getWord(order, CLIENT_ORDER_ID));
  }

  int createOrder(
      long orderId, OrderRequest request, long rank, long remainingQuantity, int previous) {
    int order = records.allocateRecord();
    long[] page = records.getWritablePage(order);
    int offset = getOffset(order);
    page[offset + PREVIOUS] = previous;
    page[offset + NEXT] = NONE;
    page[offset + REMAINING_QUANTITY] = remainingQuantity;
    page[offset + ORDER_ID] = orderId;
    page[offset + FIRM_AND_INSTRUMENT] = packInts(request.getFirm(), request.getInstrumentId());
    page[offset + RANK] = rank << HALF_HASH_BITS;
    page[offset + QUANTITY] = request.getQuantity();
    addKey(order, page, offset, request.getClientOrderId());
    orderCount++;
    setSessionId(order, NO_SESSION);
    if (firmIndex != null && !firmIndex.offerOrder(order, request.getFirm())) {
      firmIndex = null;
    }
    if (order < countedHandleLimit) {
      firmOrderCounts.incrementCount(request.getFirm());
    }
    if (orderCount > MAX_UNCOUNTED_ORDERS) {
      extendFirmCounts(countedHandleLimit + COUNTED_RECORDS_PER_ORDER);
    }
    return order;
  }

  void reduceQuantity(int order, long reduction) {
    setWord(order, QUANTITY, getWord(order, QUANTITY) - reduction);
    takeQuantity(order, reduction);
  }

  void setTimeInForce(int order, TimeInForce value) {
    long otherBits = getWord(order, QUANTITY) & ((1L << TIME_IN_FORCE_SHIFT) - 1);
    setWord(order, QUANTITY, otherBits | ((long) value.getCode() << TIME_IN_FORCE_SHIFT));
  }

  long getRank(int order) {
    return getWord(order, RANK) >> HALF_HASH_BITS;
  }

  int getPrevious(int order) {
    return (int) getWord(order, PREVIOUS);
  }

  int getNext(int order) {
    return (int) getWord(order, NEXT);
  }

  void setPrevious(int order, int previous) {
    setWord(order, PREVIOUS, previous);
  }

  void setNext(int order, int next) {
    setWord(order, NEXT, next);
  }

  /** Subtracts up to {@code maxQuantity} from the remaining quantity, and returns that before. */
  long takeQuantity(int order, long maxQuantity) {
    long[] page = records.getWritablePage(order);
    int offset = getOffset(order) + REMAINING_QUANTITY;
    long quantity = page[offset];
    page[offset] = quantity - Math.min(quantity, maxQuantity);
    return quantity;
  }

  /** Deletes an order whose remaining quantity is zero. */
  void deleteOrder(int order) {
    long[] page = records.getPage(order);
    int offset = getOffset(order);
    removeKey(order, page, offset);
    if (order < countedHandleLimit) {
      firmOrderCounts.decrementCount(getFirm(order));
    }
    orderCount--;
    records.releaseRecord(order);
  }

  /** Returns the handle of the copy. {@code newHandles} is indexed by those of {@code source}. */
  private int copyOrder(OrderStore source, int sourceOrder, int[] newHandles) {
    int order = records.allocateRecord();
    for (int word = 0; word < WORD_COUNT; word++) {
      setWord(order, word, source.getWord(sourceOrder, word));
    }
    setPrevious(order, newHandles[source.getPrevious(sourceOrder)]);
    setNext(order, newHandles[source.getNext(sourceOrder)]);
    ClientOrderId id = source.loadClientOrderId(sourceOrder, storedId);
    addKey(order, records.getWritablePage(order), getOffset(order), id);
    setSessionId(order, source.getSessionId(sourceOrder));
    return order;
  }

  private long estimatePoolBytes() {
    return records.estimateHeapBytes(orderCount)
        + clientOrderIds.estimateHeapBytes(estimateTextCount());
  }

  private int estimateTextCount() {
    return Math.min(orderCount, clientOrderIds.getPeakTextCount());
  }

  private void extendFirmCounts(int handleLimit) {
    for (; countedHandleLimit < Math.min(handleLimit, getHandleLimit()); countedHandleLimit++) {
      if (isLive(countedHandleLimit)) {
        firmOrderCounts.incrementCount(getFirm(countedHandleLimit));
      }
    }
  }

  /** Returns whether a handle below {@link #getHandleLimit} is that of a live order. */
  public boolean isLive(int order) {
    return getRemainingQuantity(order) > 0;
  }

  private int searchIndex(int hash, long firmAndInstrument, ClientOrderId clientOrderId) {
    keyMatcher.firmAndInstrument = firmAndInstrument;
    keyMatcher.expectedId.copyFrom(clientOrderId);
    return keyIndex.findEntry(hash, keyMatcher);
  }

  private boolean hasKey(int order, long firmAndInstrument, ClientOrderId clientOrderId) {
    long[] page = records.getPage(order);
    int offset = getOffset(order);
    long idReference = page[offset + CLIENT_ORDER_ID];
    return page[offset + REMAINING_QUANTITY] > 0
        && page[offset + FIRM_AND_INSTRUMENT] == firmAndInstrument
        && (clientOrderId.isNumber()
            ? idReference == clientOrderId.getNumber()
            : clientOrderIds.loadId(idReference, storedId).equals(clientOrderId));
  }

  /** Stores {@code id} and its hash in the record at {@code offset}, whose other fields are set. */
  private void addKey(int order, long[] page, int offset, ClientOrderId id) {
    int hash = hashKey(page[offset + FIRM_AND_INSTRUMENT], id);
    page[offset + RANK] = (page[offset + RANK] & ~HALF_HASH_MASK) | (hash >>> HALF_HASH_BITS);
    page[offset + QUANTITY] =
        (page[offset + QUANTITY] & ~(HALF_HASH_MASK << QUANTITY_BITS))
            | ((hash & HALF_HASH_MASK) << QUANTITY_BITS);
    page[offset + CLIENT_ORDER_ID] = clientOrderIds.storeId(id);
    keyIndex.addEntry(hash, order);
  }

  private void removeKey(int order, long[] page, int offset) {
    long lowHalf = (page[offset + QUANTITY] >>> QUANTITY_BITS) & HALF_HASH_MASK;
    keyIndex.removeEntry((int) ((page[offset + RANK] << HALF_HASH_BITS) | lowHalf), order);
    clientOrderIds.releaseId(page[offset + CLIENT_ORDER_ID]);
  }

  private int hashKey(long firmAndInstrument, ClientOrderId clientOrderId) {
    return (int) clientOrderId.computeHash(hashMultiplier * firmAndInstrument);
  }

  private long getWord(int order, int word) {
    return records.getPage(order)[getOffset(order) + word];
  }

  private void setWord(int order, int word, long value) {
    records.getWritablePage(order)[getOffset(order) + word] = value;
  }

  private static int getOffset(int order) {
    return RecordPool.getOffset(order, WORD_COUNT);
  }

  private static long packInts(int high, int low) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }

  /** The key of the current lookup, held in fields so that a lookup does not allocate. */
  private final class KeyMatcher implements IntPredicate {
    final ClientOrderId expectedId = new ClientOrderId();
    long firmAndInstrument;

    @Override
    public boolean test(int order) {
      return hasKey(order, firmAndInstrument, expectedId);
    }
  }
}
