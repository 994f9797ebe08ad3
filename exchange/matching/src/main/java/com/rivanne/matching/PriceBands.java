package com.rivanne.matching;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.InstrumentBand;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.Prices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sets, lists and stores the price bands of a shard's markets. Owned by the shard's event loop. */
final class PriceBands {
  private final Markets markets;

  PriceBands(Markets markets) {
    this.markets = markets;
  }

  void setBand(int instrumentId, @Nullable PriceBand band) {
    OrderBook book = markets.getBook(instrumentId);
    if (band == null) {
      markets.setBand(instrumentId, null);
      return;
    }
    long referencePrice =
        band.referencePrice() == Prices.NONE ? book.getLastPrice() : band.referencePrice();
    markets.setBand(instrumentId, new BandGuard(band.withReferencePrice(referencePrice), book));
  }

  List<InstrumentBand> listBands() {
    List<InstrumentBand> bands = new ArrayList<>();
    for (InstrumentConfig instrument : markets.getConfig().instruments()) {
      BandGuard guard = markets.findBand(instrument.id());
      if (guard != null) {
        bands.add(new InstrumentBand(instrument.id(), guard.getBand()));
      }
    }
    return bands;
  }

  /**
   * Call where cluster version 1 ends. Its snapshots lack last prices, so replicas differ in them.
   */
  void clearLastPrices() {
    streamBooks().forEach(book -> book.setLastPrice(Prices.NONE));
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    long[] lastPrices = streamBooks().mapToLong(OrderBook::getLastPrice).toArray();
    List<InstrumentBand> bands = listBands();
    return writer -> {
      Arrays.stream(lastPrices).forEach(writer::writeVarLong);
      ListCodec.writeList(writer, bands, InstrumentBand::writeTo);
    };
  }

  void restoreState(ByteReader reader) {
    streamBooks().forEach(book -> book.setLastPrice(reader.readVarLong()));
    for (InstrumentBand stored : ListCodec.readList(reader, InstrumentBand::readFrom)) {
      OrderBook book = markets.getBook(stored.instrumentId());
      markets.setBand(stored.instrumentId(), new BandGuard(stored.band(), book));
    }
  }

  private Stream<OrderBook> streamBooks() {
    return markets.getConfig().instruments().stream()
        .map(instrument -> markets.getBook(instrument.id()));
  }
}
