package com.rivanne.fix.market;

import com.rivanne.client.DepthBook;
import com.rivanne.fix.message.Fields;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.BuyVolume;
import quickfix.field.HighPx;
import quickfix.field.LastPx;
import quickfix.field.LowPx;
import quickfix.field.MsgType;
import quickfix.field.SecurityStatusReqID;
import quickfix.field.SecurityTradingStatus;
import quickfix.field.SellVolume;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TradingSessionSubID;
import quickfix.field.UnsolicitedIndicator;

/** Describes an instrument's phase and indicative price as SecurityStatus messages. */
final class StatusView implements MarketView {
  private final String requestId;
  private @Nullable TradingState sentState;
  private long sentPrice;
  private @Nullable AuctionIndication sentIndication;

  StatusView(String requestId) {
    this.requestId = requestId;
  }

  static Message createRejection(String requestId, String symbol, String text) {
    Message message = createStatus(requestId, symbol, SecurityTradingStatus.UNKNOWN_OR_INVALID);
    message.setString(Text.FIELD, text);
    return message;
  }

  @Override
  public List<Message> describeChanges(DepthBook book) {
    List<Message> messages = new ArrayList<>();
    // A band that follows the trades changes no phase.
    TradingState state =
        new TradingState(
            book.getState().phase(), book.getState().auctionType(), Prices.NONE, Prices.NONE);
    long price = findOfficialPrice(book);
    if (!state.equals(sentState) || price != sentPrice) {
      messages.add(describePhase(book.getInstrument(), state, price));
    }
    AuctionIndication indication = book.getIndication();
    if (indication != null && !indication.equals(sentIndication)) {
      messages.add(describeIndication(book.getInstrument(), indication));
    }
    for (Message message : messages) {
      AuctionType auctionType = state.auctionType();
      if (auctionType != null) {
        message.setString(TradingSessionSubID.FIELD, auctionType.getLabel());
      }
      message.setBoolean(UnsolicitedIndicator.FIELD, sentState != null);
      Fields.writeTransactTime(message, book.getTime());
    }
    sentState = state;
    sentPrice = price;
    sentIndication = indication;
    return messages;
  }

  private static long findOfficialPrice(DepthBook book) {
    BigDecimal open = book.getOpeningPrice();
    ClosingPrice close = book.getClosingPrice();
    return switch (book.getState().phase()) {
      case TRADING -> open == null ? Prices.NONE : Prices.toUnits(open);
      case CLOSED -> close == null ? Prices.NONE : close.price();
      case HALTED, AUCTION, DELISTED -> Prices.NONE;
    };
  }

  private Message describePhase(String symbol, TradingState state, long price) {
    Message message = createStatus(requestId, symbol, getStatusCode(state.phase()));
    writePrice(message, LastPx.FIELD, price);
    return message;
  }

  private Message describeIndication(String symbol, AuctionIndication indication) {
    Message message = createStatus(requestId, symbol, SecurityTradingStatus.PRICE_INDICATION);
    if (indication.hasPrice()) {
      writePrice(message, LastPx.FIELD, indication.getPrice());
    } else {
      writePrice(message, LowPx.FIELD, indication.buyPrice());
      writePrice(message, HighPx.FIELD, indication.sellPrice());
    }
    message.setString(BuyVolume.FIELD, Long.toString(indication.buyQuantity()));
    message.setString(SellVolume.FIELD, Long.toString(indication.sellQuantity()));
    return message;
  }

  private static void writePrice(Message message, int tag, long price) {
    if (price != Prices.NONE) {
      message.setString(tag, Prices.formatUnits(price));
    }
  }

  private static int getStatusCode(TradingPhase phase) {
    return switch (phase) {
      case TRADING -> SecurityTradingStatus.READY_TO_TRADE;
      case HALTED -> SecurityTradingStatus.TRADING_HALT;
      case CLOSED, DELISTED -> SecurityTradingStatus.NOT_AVAILABLE_FOR_TRADING;
      case AUCTION -> SecurityTradingStatus.PRE_OPEN;
    };
  }

  private static Message createStatus(String requestId, String symbol, int statusCode) {
    Message message = Fields.createMessage(MsgType.SECURITY_STATUS);
    message.setString(SecurityStatusReqID.FIELD, requestId);
    message.setString(Symbol.FIELD, symbol);
    message.setInt(SecurityTradingStatus.FIELD, statusCode);
    return message;
  }
}
