package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.client.DepthBook;
import com.rivanne.client.MarketDataListener;
import com.rivanne.client.PriceLevel;
import com.rivanne.client.Trade;
import com.rivanne.client.TradeBust;
import com.rivanne.cluster.history.Bust;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Timestamps;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.simulation.history.Report;
import com.rivanne.verification.check.ExpectedAuction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks what market data readers receive against each other and against the firms' reports. */
public final class MarketDataChecker {
  private record Position(String instrument, long sequence) {}

  private final Map<Position, List<PriceLevel>> levelsByPosition = new HashMap<>();
  private final Set<Trade> trades = new LinkedHashSet<>();
  // Those with a price, by symbol.
  private final Map<String, Set<AuctionIndication>> indications = new HashMap<>();
  private final List<Reader> readers = new ArrayList<>();
  // By symbol, the last trade of the days that may be archived, with their busts.
  private final Map<String, Long> archivableSequences = new HashMap<>();

  public Reader addReader() {
    readers.add(new Reader());
    return readers.getLast();
  }

  /** Returns whether every reader has every book, with the orders that {@code reports} leave. */
  public boolean areBooksCurrent(List<Report> reports, ReferenceData referenceData) {
    BookChecker model = new BookChecker();
    model.checkReports(reports);
    return referenceData.getInstruments().stream()
        .allMatch(
            instrument -> {
              List<PriceLevel> expected = model.getLevels(instrument.id());
              return readers.stream()
                  .map(reader -> reader.books.get(instrument.symbol()))
                  .allMatch(book -> book != null && listLevels(book).equals(expected));
            });
  }

  /**
   * Returns whether every reader that follows an instrument's trades has those of {@code reports}.
   */
  public boolean haveReceivedTrades(List<Report> reports, IntFunction<String> symbols) {
    return readers.stream()
        .allMatch(
            reader ->
                reports.stream()
                    .allMatch(
                        report ->
                            reader.tradeSequences.getOrDefault(
                                    symbols.apply(report.instrumentId()), Long.MAX_VALUE)
                                >= report.fillSequence()));
  }

  /**
   * Permits one gap that ends with the last trade of {@code archivedReports}, to readers without a
   * trade of that instrument. {@link #haveReceivedTrades} cannot tell whether those are behind.
   */
  public void allowArchiving(List<Report> archivedReports, IntFunction<String> symbols) {
    Map<String, Long> lastSequences = new HashMap<>();
    for (Report report : archivedReports) {
      lastSequences.merge(symbols.apply(report.instrumentId()), report.fillSequence(), Math::max);
    }
    archivableSequences.putAll(lastSequences);
    lastSequences.forEach(
        (symbol, sequence) ->
            readers.stream()
                .filter(reader -> !reader.tradeSequences.containsKey(symbol))
                .forEach(reader -> reader.resumePositions.add(new Position(symbol, sequence + 1))));
  }

  public void checkTrades(List<Report> reports, ReferenceData referenceData) {
    Set<Trade> unexplained = new LinkedHashSet<>(trades);
    reports.stream()
        .filter(Report::isPrimaryFill)
        .map(
            fill ->
                new Trade(
                    referenceData.getSymbol(fill.instrumentId()),
                    fill.fillSequence(),
                    fill.auctionFill() ? null : fill.side(),
                    Prices.toDecimal(fill.price()),
                    fill.quantity(),
                    Timestamps.toInstant(fill.timeUs())))
        .forEach(unexplained::remove);
    checkRule(unexplained.isEmpty(), "P2: every public trade is a fill", unexplained);
  }

  /** Returns whether every reader has the busts of its trades, unless an archive may have them. */
  public boolean haveReceivedBusts(Collection<Bust> busts, ReferenceData referenceData) {
    return busts.stream()
        .map(
            bust ->
                new Position(
                    referenceData.getSymbol(bust.fill().instrumentId()), bust.fill().sequence()))
        .filter(
            trade -> trade.sequence() > archivableSequences.getOrDefault(trade.instrument(), 0L))
        .allMatch(
            trade ->
                readers.stream()
                    .allMatch(
                        reader ->
                            !reader.receivedTrades.contains(trade)
                                || reader.busts.containsKey(trade)));
  }

  public void checkBusts(Collection<Bust> busts, ReferenceData referenceData) {
    Set<TradeBust> expected =
        busts.stream()
            .map(
                bust ->
                    new TradeBust(
                        referenceData.getSymbol(bust.fill().instrumentId()),
                        bust.fill().sequence(),
                        Prices.toDecimal(bust.fill().price()),
                        bust.fill().quantity(),
                        Timestamps.toInstant(bust.timeUs())))
            .collect(Collectors.toSet());
    for (Reader reader : readers) {
      reader.busts.forEach(
          (trade, bust) ->
              checkRule(
                  expected.contains(bust)
                      || trade.sequence()
                          <= archivableSequences.getOrDefault(trade.instrument(), 0L),
                  "every public bust is one that the operator caused",
                  bust));
    }
  }

  public int getIndicationCount() {
    return indications.values().stream().mapToInt(Set::size).sum();
  }

  /** Checks that each indicative price is that of some state of its book. */
  public void checkIndications(List<Report> reports, ReferenceData referenceData) {
    BookChecker model = new BookChecker();
    for (Report report : reports) {
      model.applyReport(report);
      Set<AuctionIndication> unexplained =
          indications.get(referenceData.getSymbol(report.instrumentId()));
      if (unexplained != null && !unexplained.isEmpty()) {
        ExpectedAuction auction = model.createAuction(report.instrumentId());
        unexplained.removeIf(indication -> isIndicationOf(auction, indication));
      }
    }
    checkRule(
        indications.values().stream().allMatch(Set::isEmpty),
        "an indication is what the auction would have done",
        indications);
  }

  private static boolean isIndicationOf(ExpectedAuction auction, AuctionIndication indication) {
    long price = indication.getPrice();
    if (auction.sumQuantity(Side.BUY, price) != indication.buyQuantity()
        || auction.sumQuantity(Side.SELL, price) != indication.sellQuantity()) {
      return false;
    }
    ExpectedAuction.PriceInterval interval = auction.findPriceInterval();
    return interval != null && interval.findNearestPrice(price) == price;
  }

  private static List<PriceLevel> listLevels(DepthBook book) {
    return Stream.of(Side.values())
        .flatMap(side -> book.getLevels(side, Integer.MAX_VALUE).stream())
        .toList();
  }

  /** The listener of one client. */
  public final class Reader implements MarketDataListener {
    private final Map<String, DepthBook> books = new HashMap<>();
    private final Map<String, Long> bookSequences = new HashMap<>();
    private final Map<String, Long> tradeSequences = new HashMap<>();
    private final Set<Position> resumePositions = new LinkedHashSet<>();
    private final Set<Position> receivedTrades = new HashSet<>();
    private final Map<Position, TradeBust> busts = new LinkedHashMap<>();
    private int snapshotCount;

    private Reader() {}

    public int getSnapshotCount() {
      return snapshotCount;
    }

    @Override
    public void onSnapshot(DepthBook book) {
      snapshotCount++;
      long previous = bookSequences.getOrDefault(book.getInstrument(), 0L);
      checkRule(
          book.getSequence() >= previous, "a book never goes back", previous, book.getSequence());
      recordBook(book);
    }

    @Override
    public void onLevelChange(DepthBook book, PriceLevel level) {
      long previous = bookSequences.getOrDefault(book.getInstrument(), -1L);
      checkRule(
          book.getSequence() == previous + 1,
          "level changes have no gap",
          previous,
          book.getSequence());
      recordBook(book);
    }

    @Override
    public void onTrade(Trade trade) {
      Long previous = tradeSequences.put(trade.instrument(), trade.sequence());
      checkRule(
          previous == null || trade.sequence() == previous + 1,
          "P2: public trades have no gap or repeat",
          trade);
      trades.add(trade);
      receivedTrades.add(new Position(trade.instrument(), trade.sequence()));
    }

    @Override
    public void onTradeBust(TradeBust bust) {
      checkRule(
          busts.put(new Position(bust.instrument(), bust.sequence()), bust) == null,
          "public busts have no repeat",
          bust);
    }

    @Override
    public void onTradeGap(String instrument, long firstSequence, long lastSequence) {
      checkRule(
          resumePositions.contains(new Position(instrument, lastSequence + 1)),
          "P2: only archived public trades are skipped",
          instrument,
          firstSequence,
          lastSequence);
      Long previous = tradeSequences.put(instrument, lastSequence);
      checkRule(
          firstSequence <= lastSequence && (previous == null || firstSequence == previous + 1),
          "P2: a gap in public trades starts after the last delivered trade",
          instrument,
          firstSequence,
          lastSequence);
    }

    @Override
    public void onIndication(DepthBook book) {
      AuctionIndication indication = Objects.requireNonNull(book.getIndication());
      checkRule(
          book.getState().phase() == TradingPhase.AUCTION,
          "only an auction has an indication",
          book.getState(),
          indication);
      if (indication.hasPrice()) {
        indications.computeIfAbsent(book.getInstrument(), _ -> new HashSet<>()).add(indication);
      }
    }

    private void recordBook(DepthBook book) {
      List<PriceLevel> bids = book.getLevels(Side.BUY, 1);
      List<PriceLevel> offers = book.getLevels(Side.SELL, 1);
      checkRule(
          bids.isEmpty()
              || offers.isEmpty()
              || bids.getFirst().price().compareTo(offers.getFirst().price()) < 0,
          "a public book is never crossed",
          bids,
          offers);
      books.put(book.getInstrument(), book);
      bookSequences.put(book.getInstrument(), book.getSequence());
      var position = new Position(book.getInstrument(), book.getSequence());
      List<PriceLevel> levels = listLevels(book);
      List<PriceLevel> first = levelsByPosition.computeIfAbsent(position, _ -> levels);
      checkRule(
          first.equals(levels),
          "all readers have one book at one sequence",
          position,
          first,
          levels);
    }
  }
}
