package com.rivanne.cli.order;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.DepthBook;
import com.rivanne.client.MarketDataListener;
import com.rivanne.client.PriceLevel;
import com.rivanne.client.RivanneClient;
import com.rivanne.client.Trade;
import com.rivanne.client.TradeBust;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.RowWriter;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Timestamps;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rivanne book}. */
@Command(
    name = "book",
    description = "Print price levels, and optionally follow changes and trades.")
public final class BookCommand extends ClusterCommand {
  private static final int DEFAULT_TIMEOUT_SECONDS = 5;
  private static final long FLUSH_INTERVAL_MS = 20;
  private static final List<String> SNAPSHOT_COLUMNS =
      List.of("instrument", "event", "sequence", "side", "price", "quantity");
  static final List<String> EVENT_COLUMNS =
      Stream.concat(SNAPSHOT_COLUMNS.stream(), Stream.of("time")).toList();

  @Option(
      names = "--instrument",
      paramLabel = "SYMBOL",
      description = "Only this instrument; may be repeated (default: all).")
  List<String> symbols = new ArrayList<>();

  @Option(names = "--depth", paramLabel = "N", description = "Only the best N levels of each side.")
  int depth = Integer.MAX_VALUE;

  @Option(
      names = "--follow",
      description = "Keep printing level changes and trades until interrupted.")
  boolean follows;

  @Mixin FormatOption format = new FormatOption();
  @Mixin ConnectionOptions connection = new ConnectionOptions(DEFAULT_TIMEOUT_SECONDS);

  @Override
  public Integer call() throws IOException, InterruptedException {
    InputException.checkMinimum("--depth", depth, 1);
    if (follows && depth != Integer.MAX_VALUE) {
      throw new InputException(
          "--depth cannot be used with --follow, whose changes apply to the whole book");
    }
    try (RivanneClient client =
        connection.connectClient(getClusterDirectory(), ClientOptions.DEFAULT)) {
      List<String> listedSymbols = resolveSymbols(ListingChecks.confirmSymbols(client, symbols));
      if (follows) {
        followBooks(client, listedSymbols);
      } else {
        printBooks(client, listedSymbols);
      }
    }
    return ExitCode.SUCCESS;
  }

  private List<String> resolveSymbols(ReferenceData referenceData) {
    if (symbols.isEmpty()) {
      return referenceData.getInstruments().stream().map(Instrument::symbol).toList();
    }
    SymbolResolver resolver = new SymbolResolver(referenceData);
    return symbols.stream()
        .map(resolver::getInstrumentId)
        .distinct()
        .map(referenceData::getSymbol)
        .toList();
  }

  private void printBooks(RivanneClient client, List<String> listedSymbols)
      throws InterruptedException {
    Map<String, Snapshot> snapshots = new ConcurrentHashMap<>();
    Semaphore arrivals = new Semaphore(0);
    MarketDataListener collector =
        new MarketDataListener() {
          @Override
          public void onSnapshot(DepthBook book) {
            if (snapshots.put(book.getInstrument(), Snapshot.copyOf(book, depth)) == null) {
              arrivals.release();
            }
          }
        };
    client.subscribeMarketData(listedSymbols, collector).join();
    for (int count = 0; count < listedSymbols.size(); count++) {
      if (!arrivals.tryAcquire(connection.timeout.toMillis(), TimeUnit.MILLISECONDS)) {
        List<String> missing =
            listedSymbols.stream()
                .filter(symbol -> !snapshots.containsKey(symbol))
                .limit(5)
                .toList();
        throw new CommandException(
            "no book arrived within --timeout for " + missing + "; see 'rivanne status'");
      }
    }
    try (RowWriter rows = openRows(SNAPSHOT_COLUMNS)) {
      listedSymbols.forEach(symbol -> Objects.requireNonNull(snapshots.get(symbol)).writeTo(rows));
    }
    long auctionCount = snapshots.values().stream().filter(Snapshot::isInAuction).count();
    if (auctionCount > 0) {
      getErr()
          .println(
              "books in an auction show no levels ("
                  + auctionCount
                  + " here); see 'rivanne auction list'");
    }
  }

  private void followBooks(RivanneClient client, List<String> listedSymbols)
      throws InterruptedException {
    EventPrinter printer = new EventPrinter(openRows(EVENT_COLUMNS));
    client.subscribeMarketData(listedSymbols, printer).join();
    var termination = client.getTermination();
    while (!termination.isDone()) {
      Thread.sleep(FLUSH_INTERVAL_MS);
      printer.flushRows();
    }
    termination.join();
  }

  private RowWriter openRows(List<String> columns) {
    return format.getFormat().openRowWriter(getOut(), columns.toArray(String[]::new));
  }

  private record Snapshot(
      String instrument, long sequence, boolean isInAuction, List<PriceLevel> levels) {
    static Snapshot copyOf(DepthBook book, int depth) {
      return new Snapshot(
          book.getInstrument(),
          book.getSequence(),
          book.getState().phase() == TradingPhase.AUCTION,
          Stream.of(Side.values()).flatMap(side -> book.getLevels(side, depth).stream()).toList());
    }

    void writeTo(RowWriter rows) {

      for (PriceLevel level : levels) {
        rows.writeRow(
            instrument,
            "level",
            sequence,
            level.side().getLabel(),
            level.price(),
            level.quantity());
      }
    }
  }

  /** Blocks the client's thread on a slow pipe, which the gateway treats as any slow reader. */
  record EventPrinter(RowWriter rows) implements MarketDataListener {
    @Override
    public synchronized void onSnapshot(DepthBook book) {
      writeBookEvent(book, "clear", null);
      if (!book.getState().equals(TradingState.UNRESTRICTED)) {
        onStateChange(book);
      }
      onIndication(book);
      onOpeningPrice(book);
      if (book.getClosingPrice() != null) {
        onClosingPrice(book);
      }
      Snapshot.copyOf(book, Integer.MAX_VALUE)
          .levels()
          .forEach(level -> onLevelChange(book, level));
    }

    @Override
    public synchronized void onStateChange(DepthBook book) {
      TradingState state = book.getState();
      AuctionType auctionType = state.auctionType();
      writeBookEvent(
          book,
          (auctionType == null ? "" : auctionType.getLabel() + "_") + state.phase().getLabel(),
          null);
      if (state.hasBand()) {
        writeBookEvent(book, "band_lower", Prices.toDecimal(state.lowerPrice()));
        writeBookEvent(book, "band_upper", Prices.toDecimal(state.upperPrice()));
      }
    }

    @Override
    public synchronized void onIndication(DepthBook book) {
      AuctionIndication indication = book.getIndication();
      if (indication != null && indication.hasPrice()) {
        writeIndication(book, "indicative", null, indication.getPrice(), indication.getVolume());
        writeIndication(
            book,
            "surplus",
            indication.getSurplusSide(),
            indication.getPrice(),
            indication.getSurplus());
      } else if (indication != null) {
        writeIndication(book, "best", Side.BUY, indication.buyPrice(), indication.buyQuantity());
        writeIndication(book, "best", Side.SELL, indication.sellPrice(), indication.sellQuantity());
      }
    }

    @Override
    public synchronized void onOpeningPrice(DepthBook book) {
      if (book.getOpeningPrice() != null) {
        writeBookEvent(book, "opening_price", book.getOpeningPrice());
      }
    }

    @Override
    public synchronized void onClosingPrice(DepthBook book) {
      ClosingPrice close = book.getClosingPrice();
      writeBookEvent(book, "closing_price", close == null ? null : Prices.toDecimal(close.price()));
    }

    @Override
    public synchronized void onLevelChange(DepthBook book, PriceLevel level) {
      rows.writeRow(
          book.getInstrument(),
          "level",
          book.getSequence(),
          level.side().getLabel(),
          level.price(),
          level.quantity(),
          Timestamps.formatTime(book.getTime()));
    }

    @Override
    public synchronized void onTrade(Trade trade) {
      rows.writeRow(
          trade.instrument(),
          "trade",
          trade.sequence(),
          Side.getLabelOrNull(trade.aggressorSide()),
          trade.price(),
          trade.quantity(),
          Timestamps.formatTime(trade.time()));
    }

    @Override
    public synchronized void onTradeBust(TradeBust bust) {
      rows.writeRow(
          bust.instrument(),
          "bust",
          bust.sequence(),
          null,
          bust.price(),
          bust.quantity(),
          Timestamps.formatTime(bust.time()));
    }

    synchronized void flushRows() {
      rows.flush();
    }

    private void writeIndication(
        DepthBook book, String event, @Nullable Side side, long price, long quantity) {
      rows.writeRow(
          book.getInstrument(),
          event,
          book.getSequence(),
          Side.getLabelOrNull(side),
          price == Prices.NONE ? null : Prices.toDecimal(price),
          quantity,
          Timestamps.formatTime(book.getTime()));
    }

    private void writeBookEvent(DepthBook book, String event, @Nullable BigDecimal price) {
      rows.writeRow(
          book.getInstrument(),
          event,
          book.getSequence(),
          null,
          price,
          null,
          Timestamps.formatTime(book.getTime()));
    }
  }
}
