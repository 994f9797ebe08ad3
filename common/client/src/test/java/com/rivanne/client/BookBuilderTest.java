package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.MarketEvent.Kind;
import com.rivanne.protocol.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BookBuilderTest implements MarketDataListener {
  private final BookBuilder builder = new BookBuilder();
  private final List<String> gaps = new ArrayList<>();

  @Test
  void shouldReportTradesThatASnapshotOrALaterTradeSkips() {
    applyEvent(Kind.SNAPSHOT_START, 0, 5);
    applyEvent(Kind.TRADE, 6, 1);
    applyEvent(Kind.SNAPSHOT_START, 0, 6);
    applyEvent(Kind.TRADE, 9, 1);
    applyEvent(Kind.SNAPSHOT_START, 0, 12);
    builder.retainBooks(Set.of());
    applyEvent(Kind.SNAPSHOT_START, 0, 20);

    assertThat(gaps).containsExactly("A 7-8", "A 10-12");
  }

  @Test
  void shouldNotReportAGapAfterASnapshotOfAnEarlierRelease() {
    applyEvent(Kind.SNAPSHOT_START, 0, 0, 0);
    applyEvent(Kind.TRADE, 4, 1);
    applyEvent(Kind.SNAPSHOT_START, 0, 0, 0);
    applyEvent(Kind.TRADE, 5, 1);

    assertThat(gaps).isEmpty();
  }

  @Override
  public void onTradeGap(String instrument, long firstSequence, long lastSequence) {
    gaps.add(instrument + " " + firstSequence + "-" + lastSequence);
  }

  private void applyEvent(Kind kind, long sequence, long quantity) {
    applyEvent(kind, sequence, 1, quantity);
  }

  private void applyEvent(Kind kind, long sequence, long price, long quantity) {
    ByteWriter writer = new ByteWriter();
    MarketEvent.appendTo(writer, kind, 0, sequence, Side.BUY, price, quantity, 1);
    builder.applyEvent(new MarketEvent().wrap(writer.getArray(), 0, writer.getLength()), "A", this);
  }
}
