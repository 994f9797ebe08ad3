package com.rivanne.matching;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.auction.Market;
import com.rivanne.matching.book.BookObserver;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The configuration, markets and resting orders of a shard. Owned by the shard's event loop. */
final class Markets {
  private final OrderStore orders;
  private ShardConfig config = ShardConfig.EMPTY;
  // Copies from config, which save each request a chain of loads.
  private int firmCount;
  private int uncontendedOrderCount;
  // Indexed by instrument ID; null for the instruments of other shards.
  private OrderBook[] booksById = {};
  private Market[] marketsById = {};
  // In the order of the configuration.
  private final List<Market> markets = new ArrayList<>();
  // Indexed by instrument ID. Empty until a band is set, so that it needs no CPU cache.
  private @Nullable BandGuard[] bandsById = {};

  Markets(long hashSeed) {
    orders = new OrderStore(hashSeed);
  }

  boolean isConfigured() {
    return config.firmCount() > 0;
  }

  /** Opens an empty market for each instrument, unless the shard is configured already. */
  void applyConfig(ShardConfig newConfig) {
    if (isConfigured()) {
      return;
    }
    config = new ShardConfig(0, List.of(), newConfig.limits());
    extendConfig(newConfig.firmCount(), newConfig.instruments());
  }

  /** Raises the firm count, and opens an empty market for each instrument that has none. */
  void extendConfig(int minFirmCount, List<InstrumentConfig> instruments) {
    int maxId = instruments.stream().mapToInt(InstrumentConfig::id).max().orElse(-1);
    booksById = Arrays.copyOf(booksById, Math.max(booksById.length, maxId + 1));
    marketsById = Arrays.copyOf(marketsById, booksById.length);
    List<InstrumentConfig> allInstruments = new ArrayList<>(config.instruments());
    for (InstrumentConfig instrument : instruments) {
      if (!hasMarket(instrument.id())) {
        booksById[instrument.id()] = new OrderBook(orders, instrument.tickSize());
        marketsById[instrument.id()] = new Market(instrument.id(), booksById[instrument.id()]);
        markets.add(marketsById[instrument.id()]);
        allInstruments.add(instrument);
      }
    }
    firmCount = Math.max(minFirmCount, firmCount);
    config = new ShardConfig(firmCount, allInstruments, config.limits());
    uncontendedOrderCount = config.limits().getUncontendedOrderCount();
  }

  /** The instrument must have no orders. */
  void setTickSize(int instrumentId, long tickSize) {
    getBook(instrumentId).setTickSize(tickSize);
    List<InstrumentConfig> instruments = new ArrayList<>(config.instruments());
    instruments.replaceAll(
        listed -> listed.id() == instrumentId ? listed.withTickSize(tickSize) : listed);
    config = new ShardConfig(firmCount, instruments, config.limits());
  }

  ShardConfig getConfig() {
    return config;
  }

  OrderStore getOrders() {
    return orders;
  }

  boolean hasFirm(int firm) {
    return firm >= 1 && firm <= firmCount;
  }

  boolean hasMarket(int instrumentId) {
    return findBook(instrumentId) != null;
  }

  Reason validateReferences(OrderRequest request, int shard) {
    if (!hasMarket(request.getInstrumentId()) && ReferenceData.getWildcardShard(request) != shard) {
      return Reason.UNKNOWN_INSTRUMENT;
    }
    return hasFirm(request.getFirm()) ? Reason.NONE : Reason.UNKNOWN_FIRM;
  }

  /** Returns the books by instrument ID, with null for those of other shards. Do not modify it. */
  OrderBook[] getBooks() {
    return booksById;
  }

  OrderBook getBook(int instrumentId) {
    return booksById[instrumentId];
  }

  @Nullable OrderBook findBook(int instrumentId) {
    return instrumentId < booksById.length ? booksById[instrumentId] : null;
  }

  /** Returns a live view, in the order of the configuration. */
  List<Market> getMarkets() {
    return Collections.unmodifiableList(markets);
  }

  Market getMarket(int instrumentId) {
    return marketsById[instrumentId];
  }

  @Nullable Market findMarket(int instrumentId) {
    return instrumentId < marketsById.length ? marketsById[instrumentId] : null;
  }

  /** Returns what market data shows of an instrument, which need not be open yet. */
  TradingState getTradingState(int instrumentId) {
    Market market = findMarket(instrumentId);
    if (market == null) {
      return TradingState.UNRESTRICTED;
    }
    TradingPhase phase = market.getPhase();
    AuctionType auctionType = phase == TradingPhase.AUCTION ? market.getAuctionType() : null;
    BandGuard band = findBand(instrumentId);
    return band == null
        ? new TradingState(phase, auctionType, Prices.NONE, Prices.NONE)
        : band.getState(phase, auctionType);
  }

  void publishState(int instrumentId) {
    OrderBook book = getBook(instrumentId);
    BookObserver observer = book.getObserver();
    if (observer != null) {
      observer.onStateChange(book.getLevelChangeCount(), getTradingState(instrumentId));
    }
  }

  @Nullable BandGuard findBand(int instrumentId) {
    return instrumentId < bandsById.length ? bandsById[instrumentId] : null;
  }

  void setBand(int instrumentId, @Nullable BandGuard band) {
    if (instrumentId >= bandsById.length) {
      bandsById = Arrays.copyOf(bandsById, booksById.length);
    }
    bandsById[instrumentId] = band;
  }

  /** Returns whether the limits allow one more resting order of {@code firm}. */
  boolean hasCapacity(int firm) {
    int orderCount = orders.getOrderCount();
    // The shard's count bounds the firm's, which is more expensive to read.
    return orderCount < uncontendedOrderCount
        || config.limits().admitsOrder(orderCount, orders.getOrderCount(firm), firmCount);
  }

  /** Returns the live order that a cancel or a replace names, or {@link OrderStore#NONE}. */
  int findOriginalOrder(OrderRequest request) {
    return orders.findOrder(
        request.getFirm(), request.getInstrumentId(), request.getOriginalClientOrderId());
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    ShardConfig capturedConfig = config;
    Supplier<OrderStore> capturedOrders = orders.captureCopy();
    long[] counters =
        config.instruments().stream()
            .map(instrument -> getBook(instrument.id()))
            .flatMapToLong(book -> LongStream.of(book.getFillCount(), book.getLevelChangeCount()))
            .toArray();
    return writer -> {
      capturedConfig.writeTo(writer);
      RestingOrderCodec.writeOrders(capturedOrders.get(), writer);
      for (long counter : counters) {
        writer.writeVarLong(counter);
      }
    };
  }

  /**
   * Reads the start of the output of {@link #captureState}, and returns the least heap of its
   * books.
   */
  static long estimateRestoredBytes(ByteReader reader) {
    int bookCount = ShardConfig.readFrom(reader).instruments().size();
    return OrderStore.estimateMinHeapBytes(reader.readVarInt(), bookCount);
  }

  /** Loads the output of {@link #captureState} into this unconfigured instance. */
  void restoreState(ByteReader reader) {
    restoreState(reader, RestingOrderCodec::readOrders);
  }

  /** As {@link #restoreState}, for releases up to 0.3.0. */
  void restoreLegacyState(ByteReader reader) {
    restoreState(reader, RestingOrderCodec::readLegacyOrders);
  }

  private void restoreState(ByteReader reader, BiConsumer<ByteReader, Markets> readOrders) {
    applyConfig(ShardConfig.readFrom(reader));
    readOrders.accept(reader, this);
    for (InstrumentConfig instrument : config.instruments()) {
      OrderBook book = getBook(instrument.id());
      book.setFillCount(reader.readVarLong());
      book.setLevelChangeCount(reader.readVarLong());
    }
  }
}
