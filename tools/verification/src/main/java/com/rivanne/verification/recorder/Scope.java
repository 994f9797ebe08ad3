package com.rivanne.verification.recorder;

import com.rivanne.client.DepthBook;
import com.rivanne.client.MarketDataListener;
import com.rivanne.client.RivanneClient;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Side;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The firms and instruments of a recording, which no other client may use while it runs. */
record Scope(int firstFirm, int lastFirm, List<Instrument> instruments) {
  /** Selects the last {@link Recorder#RESERVED_COUNT} firms and instruments, or all there are. */
  static Scope selectFrom(RivanneClient client) {
    FirmSet firms = client.getPermittedFirms();
    int rangeIndex = firms.getRangeCount() - 1;
    int lastFirm = firms.getLastFirm(rangeIndex);
    List<Instrument> all = client.getReferenceData().getInstruments();
    return new Scope(
        Math.max(firms.getFirstFirm(rangeIndex), lastFirm - Recorder.RESERVED_COUNT + 1),
        lastFirm,
        all.subList(Math.max(0, all.size() - Recorder.RESERVED_COUNT), all.size()));
  }

  /**
   * Fails with {@link BookNotEmptyException} if an instrument has a resting order, whose fills the
   * checker would report as violations.
   */
  CompletableFuture<@Nullable Void> requireEmptyBooks(RivanneClient client) {
    List<String> symbols = instruments.stream().map(Instrument::symbol).toList();
    Set<String> emptySymbols = new HashSet<>();
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    MarketDataListener listener =
        new MarketDataListener() {
          @Override
          public void onSnapshot(DepthBook book) {
            if (Stream.of(Side.values()).anyMatch(side -> !book.getLevels(side, 1).isEmpty())) {
              result.completeExceptionally(new BookNotEmptyException(book.getInstrument()));
            } else if (emptySymbols.add(book.getInstrument())
                && emptySymbols.size() == symbols.size()) {
              result.complete(null);
            }
          }
        };
    return client.subscribeMarketData(symbols, listener).thenCompose(_ -> result);
  }
}
