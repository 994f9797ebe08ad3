package com.rivanne.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.ClosingPriceSource;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuctionEventsTest {
  private static final TradingState CLOSING_AUCTION =
      new TradingState(TradingPhase.AUCTION, AuctionType.CLOSING, 10, 20);
  private static final ClosingPrice CLOSING_PRICE =
      new ClosingPrice(15, ClosingPriceSource.PREVIOUS_CLOSE);

  @Test
  void decodesEventsOfAnAuction() {
    List<MarketEvent> events = listEvents(createEvents());

    assertThat(events.get(0).getState()).isEqualTo(CLOSING_AUCTION);
    assertThat(events.subList(1, 3)).extracting(MarketEvent::getQuantity).containsExactly(70L, 40L);
    assertThat(events.get(3).getAggressorSide()).isNull();
    assertThat(events.get(4).getClosingPrice()).isEqualTo(CLOSING_PRICE);
  }

  @Test
  void decodesADelistingThatEarlierSchemaVersionsGetAsAHalt() {
    var delisted = new TradingState(TradingPhase.DELISTED, 10, 20);
    ByteWriter writer = new ByteWriter();
    MarketEvent.appendState(writer, 1, 5, delisted, 9);
    MarketData data = MarketData.wrap(0, 3, writer);

    assertThat(listEvents(data).getFirst().getState()).isEqualTo(delisted);
    assertThat(listEvents(EarlierSchemas.convertMarketData(data, 1)).getFirst().getState())
        .isEqualTo(new TradingState(TradingPhase.HALTED, 10, 20));
  }

  @Test
  void earlierSchemaVersionsGetOnlyCodesThatTheyKnow() {
    List<MarketEvent> events = listEvents(EarlierSchemas.convertMarketData(createEvents(), 1));

    assertThat(events)
        .extracting(MarketEvent::getKind)
        .containsExactly(MarketEvent.Kind.STATE, MarketEvent.Kind.TRADE, MarketEvent.Kind.STATE);
    assertThat(events.get(0).getState()).isEqualTo(new TradingState(TradingPhase.TRADING, 10, 20));
    assertThat(events.get(2).getState().phase()).isEqualTo(TradingPhase.HALTED);
    assertThat(listEvents(EarlierSchemas.convertMarketData(createEvents(), 0)))
        .extracting(MarketEvent::getKind)
        .containsExactly(MarketEvent.Kind.TRADE);
  }

  @Test
  void onlyTheBuyerOfAnAuctionFillIsPrimary() {
    for (Side side : Side.values()) {
      int attributes =
          new ExecutionReport()
              .setKind(ReportKind.FILL)
              .setSide(side)
              .setAuctionFill(true)
              .getAttributes();
      ExecutionReport fill = new ExecutionReport().setAttributes(attributes);

      assertThat(fill.isAuctionFill()).isTrue();
      assertThat(fill.isAggressor()).isFalse();
      assertThat(fill.getCancelCause()).isEqualTo(CancelCause.NONE);
      assertThat(fill.isPrimaryFill()).isEqualTo(side == Side.BUY);
    }
  }

  private static MarketData createEvents() {
    ByteWriter writer = new ByteWriter();
    MarketEvent.appendState(writer, 1, 5, CLOSING_AUCTION, 9);
    MarketEvent.appendIndication(writer, 1, 5, AuctionIndication.createAtPrice(15, 70, 40), 9);
    MarketEvent.appendTrade(writer, 1, 1, null, 15, 40, 9);
    MarketEvent.appendClosingPrice(writer, 1, 5, CLOSING_PRICE, 9);
    MarketEvent.appendState(writer, 1, 5, new TradingState(TradingPhase.CLOSED, 0, 0), 9);
    return MarketData.wrap(0, 3, writer);
  }

  private static List<MarketEvent> listEvents(MarketData data) {
    return IntStream.range(0, data.eventCount())
        .mapToObj(index -> data.getEvent(index, new MarketEvent()))
        .toList();
  }
}
