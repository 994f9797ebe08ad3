package com.rivanne.matching;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.history.EndedOrder;
import com.rivanne.history.HistoryReader;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.OrderDetails;
import com.rivanne.protocol.wire.OrderTerms;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.QueryResult.Match;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers order queries from the books and the history, without changing either. An answer reflects
 * at least the entries applied before the call. Owned by the shard's event loop.
 *
 * <p>Live orders have no index by order ID, because every order would pay for it. The history
 * translates an order ID to the order's most recent client order ID instead.
 */
public final class OrderQueries {
  // Bounds the work for a chain of rejected requests that name each other.
  private static final int MAX_CHAIN_LOOKUPS = 256;
  // Bounds the work of one query in a loop iteration, and its tasks in the worker's queue.
  private static final int INSTRUMENTS_PER_BATCH = 64;

  private final Markets markets;
  private final OrderStore orders;
  private final ShardHistory history;
  private final HistoryReader reader;
  private final Long2ObjectHashMap<OrderWatch> watchesByOrderId = new Long2ObjectHashMap<>();

  /** Receives the answer to a query on the event loop, possibly during the call. */
  @FunctionalInterface
  public interface Callback {
    /** {@code matches} belong to {@code firm} and are ordered by instrument. */
    void onAnswer(int firm, List<Match> matches);
  }

  OrderQueries(Markets markets, ShardHistory history) {
    this.markets = markets;
    this.orders = markets.getOrders();
    this.history = history;
    reader = history.getReader();
  }

  /** Looks up an order by its order ID, or by the client order ID of any request that it had. */
  public void answerQuery(Query query, Callback callback) {
    reader.runBetweenOrders(new Search(query, callback)::startLookups);
  }

  /** Reads the next page of a listing. {@code term} must differ for every leader of the shard. */
  public void listOrders(Query query, long term, Consumer<QueryResult> callback) {
    new OrderListPage(orders, history, query).readPage(term, callback);
  }

  /** Notes that the request with {@code clientOrderId} replaces or cancels an order. */
  void onOrderChange(long orderId, ClientOrderId clientOrderId) {
    OrderWatch watch = watchesByOrderId.isEmpty() ? null : watchesByOrderId.get(orderId);
    if (watch != null) {
      watch.latestId.copyFrom(clientOrderId);
    }
  }

  private void deferStep(Runnable step) {
    history.runOnLoop(() -> reader.runBetweenOrders(step));
  }

  /**
   * Returns the state in which a bust found a live order, since the bust's report does not state
   * it.
   */
  private static Match restateAtBust(Match latest, OrderDetails details, long openQuantity) {
    long timeUs = Objects.requireNonNull(latest.terms()).timeUs();
    return new Match(
        latest.instrumentId(),
        latest.orderId(),
        OrderStatus.LIVE,
        Reason.NONE,
        details.quantity() - openQuantity,
        latest.tradingDay(),
        new OrderTerms(details.side(), details.price(), openQuantity, timeUs, CancelCause.NONE),
        details);
  }

  /** Tracks the changes of an order that the running searches of the history cannot see. */
  private static final class OrderWatch {
    // Empty until the order is replaced or cancelled.
    final ClientOrderId latestId = new ClientOrderId();
    int searchCount;
  }

  /** One query, which joins one lookup for each instrument that could hold a match. */
  private final class Search {
    private final Query query;
    private final Callback callback;
    private final List<Match> matches = new ArrayList<>();
    private int ownerFirm;
    private int pendingLookupCount;
    private PrimitiveIterator.OfInt remainingInstrumentIds = IntStream.empty().iterator();

    Search(Query query, Callback callback) {
      this.query = query;
      this.callback = callback;
      this.ownerFirm = query.firm();
    }

    void startLookups() {
      if (query.orderId() > OrderIds.NONE) {
        pendingLookupCount++;
        lookUpOrder(query.orderId());
        return;
      }
      if (markets.hasFirm(query.firm()) && !query.clientOrderId().isEmpty()) {
        remainingInstrumentIds =
            markets.getConfig().instruments().stream()
                .mapToInt(InstrumentConfig::id)
                .filter(this::isSelected)
                .iterator();
      }
      startNextBatch();
    }

    private boolean isSelected(int instrumentId) {
      return query.instrumentId() == Query.ANY_INSTRUMENT || query.instrumentId() == instrumentId;
    }

    private void startNextBatch() {
      // Keeps synchronous lookups from finishing the batch early.
      pendingLookupCount++;
      for (int count = 0;
          count < INSTRUMENTS_PER_BATCH && remainingInstrumentIds.hasNext();
          count++) {
        pendingLookupCount++;
        lookUpRequest(remainingInstrumentIds.nextInt());
      }
      finishLookup();
    }

    private void lookUpRequest(int instrumentId) {
      int order = orders.findOrder(query.firm(), instrumentId, query.clientOrderId());
      if (order != OrderStore.NONE && !followsDetailSequence(orders.getOrderId(order))) {
        finishWithLiveOrder(order);
      } else {
        lookUpUse(instrumentId, history.getDays().getOpenDay());
      }
    }

    private boolean followsDetailSequence(long orderId) {
      return query.detailSequence() != Query.NO_DETAILS
          && OrderIds.getReportSequence(orderId) >= query.detailSequence();
    }

    /** An order that follows the query's detailSequence yields to the use of an earlier day. */
    private void lookUpUse(int instrumentId, int day) {
      reader.queryRequest(
          query.firm(),
          instrumentId,
          query.clientOrderId(),
          day,
          decided -> {
            if (decided == null) {
              finishLookup();
            } else if (followsDetailSequence(decided.orderId())
                && day > history.getDays().getArchivedDay() + 1) {
              // Deferred, because the searches of many days could overflow the stack.
              deferStep(() -> lookUpUse(instrumentId, day - 1));
            } else if (decided.orderId() != OrderIds.NONE) {
              lookUpOrder(decided.orderId());
            } else {
              // An accepted request without an order is a mass cancel.
              boolean rejected = decided.reason() != Reason.NONE;
              if (rejected && query.detailSequence() != Query.NO_DETAILS) {
                lookUpNamedOrder(instrumentId);
              }
              finishWithMatch(
                  query.firm(),
                  new Match(
                      instrumentId,
                      OrderIds.NONE,
                      rejected ? OrderStatus.REJECTED : OrderStatus.CANCELLED,
                      decided.reason(),
                      0,
                      decided.tradingDay()));
            }
          });
    }

    /**
     * Adds the order that a rejected cancel or replace left unchanged, or a match with {@link
     * Reason#TIMEOUT} if too many rejections lie between them.
     */
    private void lookUpNamedOrder(int instrumentId) {
      pendingLookupCount++;
      reader.queryNamedOrder(
          query.firm(),
          instrumentId,
          query.clientOrderId(),
          MAX_CHAIN_LOOKUPS,
          orderId -> {
            if (orderId == HistoryReader.CHAIN_TOO_LONG) {
              int day = history.getDays().getOpenDay();
              finishWithMatch(
                  query.firm(),
                  new Match(
                      instrumentId, OrderIds.NONE, OrderStatus.REJECTED, Reason.TIMEOUT, 0, day));
            } else {
              lookUpOrder(orderId);
            }
          });
    }

    private void lookUpOrder(long orderId) {
      OrderWatch watch = watchesByOrderId.computeIfAbsent(orderId, (long _) -> new OrderWatch());
      watch.searchCount++;
      reader.queryEndedOrder(
          orderId,
          recorded -> {
            watch.searchCount--;
            if (watch.searchCount == 0) {
              watchesByOrderId.remove(orderId);
            }
            if (recorded == null) {
              finishLookup();
            } else {
              resolveOrder(recorded, watch.latestId);
            }
          });
    }

    /** {@code recorded} is the order's final state only if it is neither live nor changed since. */
    private void resolveOrder(EndedOrder recorded, ClientOrderId latestId) {
      boolean changed = !latestId.isEmpty();
      int order =
          orders.findOrder(
              recorded.firm(),
              recorded.instrumentId(),
              changed ? latestId : recorded.clientOrderId());
      // A later day may have given the client order ID to another order.
      if (order != OrderStore.NONE && orders.getOrderId(order) == recorded.orderId()) {
        finishWithLiveOrder(order);
      } else if (changed) {
        reader.queryEndedOrder(recorded.orderId(), this::finishWithEndedOrder);
      } else {
        finishWithEndedOrder(recorded);
      }
    }

    private void finishWithEndedOrder(@Nullable EndedOrder ended) {
      if (ended == null
          || history.getDays().isArchived(OrderIds.getReportSequence(ended.orderId()))) {
        // The order's day was archived during the query.
        finishLookup();
        return;
      }
      finishWithMatch(
          ended.firm(),
          new Match(
                  ended.instrumentId(),
                  ended.orderId(),
                  ended.status(),
                  Reason.NONE,
                  ended.filledQuantity(),
                  history.getDays().getDayOfOrder(ended.orderId()))
              .withTerms(new OrderTerms(ended.side(), ended.price(), 0, 0, ended.cancelCause())));
    }

    private void finishWithLiveOrder(int order) {
      finishWithMatch(
          orders.getFirm(order),
          new Match(
                  orders.getInstrumentId(order),
                  orders.getOrderId(order),
                  OrderStatus.LIVE,
                  Reason.NONE,
                  orders.getFilledQuantity(order),
                  history.getDays().getOpenDay())
              .withTerms(
                  new OrderTerms(
                      orders.getSide(order),
                      orders.getPrice(order),
                      orders.getRemainingQuantity(order))));
    }

    private void finishWithMatch(int firm, Match match) {
      if ((query.firm() == firm || query.firm() == Query.ANY_FIRM)
          && isSelected(match.instrumentId())) {
        ownerFirm = firm;
        addMatch(match);
      }
      finishLookup();
    }

    private void addMatch(Match match) {
      if (match.orderId() == OrderIds.NONE) {
        matches.add(match);
        return;
      }
      // Only the history has the time of an order's acceptance, also while the order is live.
      pendingLookupCount++;
      reader.queryOrderTimes(
          LongStream.of(match.orderId()),
          timeUsByOrderId -> {
            addOrder(match.withTime(timeUsByOrderId.applyAsLong(match.orderId())));
            finishLookup();
          });
    }

    private void addOrder(Match match) {
      if (query.detailSequence() == Query.NO_DETAILS) {
        matches.add(match);
        return;
      }
      pendingLookupCount++;
      long lastSequence = history.getLastSequence();
      reader.queryOrderDetails(
          match.orderId(),
          query.detailSequence(),
          details -> {
            long openQuantity =
                history
                    .getRecorder()
                    .getBusts()
                    .findOpenQuantity(match.orderId(), query.detailSequence());
            if (details != null && openQuantity > 0) {
              matches.add(restateAtBust(match, details, openQuantity));
              finishLookup();
              return;
            }
            // Passive fills are not indexed, so the sequence of the last one is not known.
            boolean endsWithPassiveFill =
                details != null
                    && details.cancelCause() == CancelCause.NONE
                    && details.filledQuantity() < match.filledQuantity();
            matches.add(
                match.withDetails(
                    endsWithPassiveFill ? details.withReportSequence(lastSequence) : details));
            finishLookup();
          });
    }

    private void finishLookup() {
      pendingLookupCount--;
      if (pendingLookupCount == 0 && remainingInstrumentIds.hasNext()) {
        deferStep(this::startNextBatch);
      } else if (pendingLookupCount == 0) {
        // A match whose day was archived during the query may lack its time or details.
        matches.removeIf(match -> match.tradingDay() <= history.getDays().getArchivedDay());
        matches.sort(Comparator.comparingInt(Match::instrumentId));
        callback.onAnswer(ownerFirm, matches);
      }
    }
  }
}
