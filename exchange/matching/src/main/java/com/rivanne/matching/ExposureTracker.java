package com.rivanne.matching;

import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.matching.credit.ExposureTable;
import com.rivanne.matching.credit.ShardCredit;
import com.rivanne.matching.credit.TradedValues;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import com.rivanne.settlement.ShardEpochs;
import java.util.BitSet;
import java.util.Collections;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Turns a shard's orders and fills into the exposures of the firms that have a credit limit. Owned
 * by the shard's event loop.
 *
 * <p>A resting order counts at its limit price. A market order or a sell that enters an auction can
 * trade above that, so it counts at least at the reference price until the auction ends.
 */
final class ExposureTracker implements ShardCredit.OpenOrders {
  private static final int BUY = Side.BUY.getCode();
  private static final int SELL = Side.SELL.getCode();

  private final Markets markets;
  private final OrderStore orders;

  private final ShardCredit credit;
  private final ExposureTable table;
  private final TradedValues tradedValues;
  // By instrument and order ID, the prices of the orders that count above their limit price.
  private final Int2ObjectHashMap<Long2LongHashMap> auctionPrices = new Int2ObjectHashMap<>();

  // The last epoch that can have fills from before cluster version 5.
  private long upgradeEpoch;
  private boolean hasVersion6Rules;
  // The price at which the order that is being added was checked, or NONE if it rested before.
  private long admittedPrice = Prices.NONE;

  ExposureTracker(Markets markets, ShardEpochs epochs, LongSupplier clockUs) {
    this.markets = markets;
    orders = markets.getOrders();
    credit = new ShardCredit(epochs, clockUs);
    table = credit.getTable();
    tradedValues = credit.getTradedValues();
  }

  /** Returns {@code price} times {@code quantity}, or {@code SATURATED} if that is less. */
  static long computeValue(long price, long quantity) {
    return Limits.isValidNotional(price, quantity) || price < SATURATED / quantity
        ? price * quantity
        : SATURATED;
  }

  void setRules(ShardRules rules) {
    hasVersion6Rules = rules.hasVersion6Rules();
    if (hasVersion6Rules) {
      credit.enableVersion6(this);
    }
  }

  /** Makes the next order that enters an auction count at {@code price}. */
  void setAdmittedPrice(long price) {
    admittedPrice = price;
  }

  ShardCredit getCredit() {
    return credit;
  }

  TradedValues getTradedValues() {
    return tradedValues;
  }

  /** Applies {@code limits} to those of {@code firms} that the shard lists. */
  void setLimits(CreditLimits limits, FirmSet firms) {
    credit.setLimits(limits, firms.limitTo(markets.getConfig().firmCount()), this);
  }

  /** Call once the shard lists more than {@code previousFirmCount} firms. */
  void addFirms(int previousFirmCount) {
    int firmCount = markets.getConfig().firmCount();
    if (firmCount > previousFirmCount && !credit.getLimits().isEmpty()) {
      setLimits(credit.getLimits(), FirmSet.ofRange(previousFirmCount + 1, firmCount));
    }
  }

  /** Call once every order of the day has expired. */
  void startDay() {
    auctionPrices.clear();
    credit.startDay();
  }

  /** Call once {@code order} rests in {@code book}. */
  void addOrder(int order, OrderBook book) {
    if (table.isEmpty() || !table.isLimited(orders.getFirm(order))) {
      return;
    }
    long price = book.isCollecting() ? assignAuctionPrice(order) : orders.getPrice(order);
    changeOpenValue(order, computeValue(price, orders.getRemainingQuantity(order)));
  }

  /** Call before {@code order} loses {@code quantity} without a fill. */
  void removeQuantity(int order, long quantity) {
    if (!table.isEmpty()) {
      changeOpenValue(order, -computeValue(getCountedPrice(order), quantity));
    }
  }

  /** Call before {@code order} leaves its book without a fill. */
  void removeOrder(int order) {
    if (!table.isEmpty()) {
      removeQuantity(order, orders.getRemainingQuantity(order));
      removeAuctionPrice(order);
    }
  }

  /** Records a fill at the limit price of the order that rested. */
  void addFill(OrderRequest incoming, long value) {
    table.changeCommittedValue(incoming.getFirm(), incoming.getSideCode(), value);
  }

  void addAuctionFill(int buyOrder, int sellOrder, long price, long quantity) {
    if (!table.isEmpty()) {
      fillAuctionOrder(buyOrder, BUY, price, quantity);
      fillAuctionOrder(sellOrder, SELL, price, quantity);
    }
  }

  /**
   * Takes a busted fill of the open day out of both firms' exposures. Call right after the epoch
   * has got its reversal.
   */
  void reverseFill(BustedFill fill) {
    tradedValues.skipLastFill();
    if (fill.epoch() > upgradeEpoch) {
      table.subtractFill(fill.buyer().firm(), BUY, fill.price() * fill.quantity());
      table.subtractFill(fill.seller().firm(), SELL, fill.price() * fill.quantity());
    }
  }

  /**
   * Call when cluster version 5 starts in {@code epoch}. An earlier snapshot has no traded values,
   * so the fills that a replica has replayed must not count either.
   */
  void startAfterUpgrade(long epoch) {
    upgradeEpoch = epoch;
    credit.startDay();
  }

  /**
   * Call after a change of phase. The sells that outlast an auction return to their limit prices.
   */
  void updatePhase(int instrumentId) {
    OrderBook book = markets.getBook(instrumentId);
    Long2LongHashMap prices = book.isCollecting() ? null : auctionPrices.remove(instrumentId);
    if (prices == null || prices.isEmpty()) {
      return;
    }
    long highestPrice = Collections.max(prices.values());
    for (int order = book.findBestOrder(Side.SELL);
        order != OrderStore.NONE && orders.getPrice(order) < highestPrice;
        order = book.findNextOrder(order)) {
      long excess = prices.get(orders.getOrderId(order)) - orders.getPrice(order);
      changeOpenValue(
          order, -computeValue(Math.max(0, excess), orders.getRemainingQuantity(order)));
    }
  }

  /** Returns the price at which a resting order of a limited firm counts. */
  long getCountedPrice(int order) {
    Long2LongHashMap prices =
        auctionPrices.isEmpty() ? null : auctionPrices.get(orders.getInstrumentId(order));
    return Math.max(
        orders.getPrice(order), prices == null ? 0 : prices.get(orders.getOrderId(order)));
  }

  long estimateHeapBytes() {
    return credit.estimateHeapBytes();
  }

  /** Returns an encoder of this class's own state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    long epoch = upgradeEpoch;
    Consumer<ByteWriter> header = writer -> writer.writeVarLong(epoch);
    var copies = new TreeMap<Integer, Long2LongHashMap>();
    auctionPrices.forEach((id, prices) -> copies.put(id, new Long2LongHashMap(prices)));
    return header.andThen(
        writer ->
            copies.forEach(
                (instrumentId, prices) ->
                    new TreeMap<>(prices)
                        .forEach(
                            (orderId, price) -> {
                              writer.writeVarInt(instrumentId);
                              writer.writeVarLong(orderId);
                              writer.writeVarLong(price);
                            })));
  }

  /** Reads to the end of {@code reader}. */
  void restoreState(ByteReader reader) {
    upgradeEpoch = reader.readVarLong();
    while (reader.hasRemaining()) {
      putAuctionPrice(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
    }
  }

  @Override
  public void addOrders(BitSet firms) {
    admittedPrice = Prices.NONE;
    visitOrders(firms, order -> addOrder(order, markets.getBook(orders.getInstrumentId(order))));
  }

  @Override
  public void removeOrders(BitSet firms) {
    visitOrders(firms, this::removeOrder);
  }

  private void visitOrders(BitSet firms, IntConsumer visitor) {
    for (int order = 0; order < orders.getHandleLimit() && !firms.isEmpty(); order++) {
      if (orders.isLive(order) && firms.get(orders.getFirm(order))) {
        visitor.accept(order);
      }
    }
  }

  private long assignAuctionPrice(int order) {
    int instrumentId = orders.getInstrumentId(order);
    long price = orders.getPrice(order);
    long referencePrice = markets.getMarket(instrumentId).getPrices().getReferencePrice();
    if (hasVersion6Rules) {
      // A saturated value could not be taken back in parts.
      long maxPrice = SATURATED / orders.getRemainingQuantity(order) - 1;
      referencePrice =
          Math.min(maxPrice, admittedPrice == Prices.NONE ? referencePrice : admittedPrice);
    }
    if (referencePrice <= price || (price != Prices.NONE && orders.getSide(order) == Side.BUY)) {
      removeAuctionPrice(order);
      return price;
    }
    putAuctionPrice(instrumentId, orders.getOrderId(order), referencePrice);
    return referencePrice;
  }

  private void putAuctionPrice(int instrumentId, long orderId, long price) {
    auctionPrices
        .computeIfAbsent(instrumentId, _ -> new Long2LongHashMap(Prices.NONE))
        .put(orderId, price);
  }

  private void removeAuctionPrice(int order) {
    Long2LongHashMap prices =
        auctionPrices.isEmpty() ? null : auctionPrices.get(orders.getInstrumentId(order));
    if (prices != null) {
      prices.remove(orders.getOrderId(order));
    }
  }

  private void fillAuctionOrder(int order, int side, long price, long quantity) {
    long countedValue = computeValue(getCountedPrice(order), quantity);
    table.changeCommittedValue(orders.getFirm(order), side, price * quantity - countedValue);
  }

  private void changeOpenValue(int order, long change) {
    table.changeCommittedValue(orders.getFirm(order), orders.getSide(order).getCode(), change);
  }
}
