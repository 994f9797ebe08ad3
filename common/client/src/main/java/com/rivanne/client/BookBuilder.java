package com.rivanne.client;

import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Timestamps;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/** Turns the market events of a {@link ClientSession} into books and trades. Not thread-safe. */
public final class BookBuilder {
  private static final MarketDataListener NO_LISTENER = new MarketDataListener() {};

  private final Int2ObjectHashMap<DepthBook> booksByInstrument = new Int2ObjectHashMap<>();
  private final BitSet completeBooks = new BitSet();
  private final Map<String, Long> tradeCountsBySymbol = new HashMap<>();

  /** Applies {@code event} of the instrument {@code symbol}, and tells {@code listener}. */
  public void applyEvent(MarketEvent event, String symbol, MarketDataListener listener) {
    int instrumentId = event.getInstrumentId();
    MarketEvent.Kind kind = event.getKind();
    if (kind == MarketEvent.Kind.TRADE) {
      reportSkippedTrades(symbol, event.getSequence() - 1, event.getSequence(), listener);
      BigDecimal price = Prices.toDecimal(event.getPrice());
      listener.onTrade(
          new Trade(
              symbol,
              event.getSequence(),
              event.getAggressorSide(),
              price,
              event.getQuantity(),
              Timestamps.toInstant(event.getTimeUs())));
    } else if (kind == MarketEvent.Kind.BUST) {
      listener.onTradeBust(
          new TradeBust(
              symbol,
              event.getSequence(),
              Prices.toDecimal(event.getPrice()),
              event.getQuantity(),
              Timestamps.toInstant(event.getTimeUs())));
    } else if (kind == MarketEvent.Kind.SNAPSHOT_START) {
      booksByInstrument.put(instrumentId, new DepthBook(symbol));
      completeBooks.clear(instrumentId);
      if (event.getPrice() == MarketEvent.HAS_TRADE_COUNT) {
        reportSkippedTrades(symbol, event.getQuantity(), event.getQuantity(), listener);
      }
    } else {
      DepthBook book = booksByInstrument.get(instrumentId);
      if (book != null) {
        updateBook(book, event, listener);
      }
    }
  }

  /** Forgets all other books, whose events are then ignored until their next snapshots. */
  public void retainBooks(Set<String> symbols) {
    booksByInstrument.values().removeIf(book -> !symbols.contains(book.getInstrument()));
    tradeCountsBySymbol.keySet().retainAll(symbols);
  }

  /** Reports a gap unless the trades through {@code earlierCount} were delivered. */
  private void reportSkippedTrades(
      String symbol, long earlierCount, long tradeCount, MarketDataListener listener) {
    Long deliveredCount = tradeCountsBySymbol.put(symbol, tradeCount);
    if (deliveredCount != null && deliveredCount < earlierCount) {
      listener.onTradeGap(symbol, deliveredCount + 1, earlierCount);
    }
  }

  private void updateBook(DepthBook book, MarketEvent event, MarketDataListener listener) {
    book.setPosition(event.getSequence(), event.getTimeUs());
    if (event.getKind() == MarketEvent.Kind.SNAPSHOT_END) {
      completeBooks.set(event.getInstrumentId());
      listener.onSnapshot(book);
      return;
    }
    MarketDataListener target = completeBooks.get(event.getInstrumentId()) ? listener : NO_LISTENER;
    switch (event.getKind()) {
      case STATE -> {
        book.setState(event.getState());
        target.onStateChange(book);
      }
      case INDICATION_BUY -> book.beginIndication(event.getPrice(), event.getQuantity());
      case INDICATION_SELL -> {
        book.completeIndication(event.getPrice(), event.getQuantity());
        target.onIndication(book);
      }
      case OPENING_PRICE -> {
        book.setOpeningPrice(event.getPrice());
        target.onOpeningPrice(book);
      }
      case CLOSING_PRICE -> {
        book.setClosingPrice(event.getClosingPrice());
        target.onClosingPrice(book);
      }
      default -> {
        book.setQuantity(event.getSide(), event.getPrice(), event.getQuantity());
        BigDecimal price = Prices.toDecimal(event.getPrice());
        target.onLevelChange(book, new PriceLevel(event.getSide(), price, event.getQuantity()));
      }
    }
  }
}
