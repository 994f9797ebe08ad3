package com.rivanne.fix.market;

import com.rivanne.client.DepthBook;
import com.rivanne.fix.message.Fields;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quickfix.Group;
import quickfix.Message;
import quickfix.field.MDEntryPx;
import quickfix.field.MDEntrySize;
import quickfix.field.MDEntryType;
import quickfix.field.MDReqID;
import quickfix.field.MDReqRejReason;
import quickfix.field.MsgType;
import quickfix.field.NoMDEntries;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TradeCondition;

/** Describes an instrument's opening price, closing price and imbalance as full refreshes. */
final class PriceView implements MarketView {
  static final Set<Character> ENTRY_TYPES =
      Set.of(MDEntryType.OPENING_PRICE, MDEntryType.CLOSING_PRICE, MDEntryType.IMBALANCE);

  private static final int[] ENTRY_FIELD_ORDER = {
    MDEntryType.FIELD, MDEntryPx.FIELD, MDEntrySize.FIELD, TradeCondition.FIELD, 0
  };
  private static final String MORE_BUYERS = "P";
  private static final String MORE_SELLERS = "Q";

  private final String requestId;
  private final Set<Character> entryTypes;
  private @Nullable List<Entry> sentEntries;

  private record Entry(char type, long price, long surplus, @Nullable Side surplusSide) {}

  PriceView(String requestId, Set<Character> entryTypes) {
    this.requestId = requestId;
    this.entryTypes = entryTypes;
  }

  static Message createRejection(String requestId, char reasonCode, String text) {
    Message message = Fields.createMessage(MsgType.MARKET_DATA_REQUEST_REJECT);
    message.setString(MDReqID.FIELD, requestId);
    message.setChar(MDReqRejReason.FIELD, reasonCode);
    message.setString(Text.FIELD, text);
    return message;
  }

  @Override
  public List<Message> describeChanges(DepthBook book) {
    List<Entry> entries = listEntries(book);
    entries.removeIf(entry -> !entryTypes.contains(entry.type()));
    if (entries.equals(sentEntries)) {
      return List.of();
    }
    sentEntries = entries;
    Message message = Fields.createMessage(MsgType.MARKET_DATA_SNAPSHOT_FULL_REFRESH);
    message.setString(MDReqID.FIELD, requestId);
    message.setString(Symbol.FIELD, book.getInstrument());
    message.setInt(NoMDEntries.FIELD, 0);
    entries.forEach(entry -> message.addGroup(createGroup(entry)));
    return List.of(message);
  }

  private static List<Entry> listEntries(DepthBook book) {
    List<Entry> entries = new ArrayList<>();
    BigDecimal openingPrice = book.getOpeningPrice();
    if (openingPrice != null) {
      entries.add(new Entry(MDEntryType.OPENING_PRICE, Prices.toUnits(openingPrice), 0, null));
    }
    ClosingPrice close = book.getClosingPrice();
    if (close != null) {
      entries.add(new Entry(MDEntryType.CLOSING_PRICE, close.price(), 0, null));
    }
    AuctionIndication indication = book.getIndication();
    if (indication != null && indication.hasPrice()) {
      entries.add(
          new Entry(
              MDEntryType.IMBALANCE,
              indication.getPrice(),
              indication.getSurplus(),
              indication.getSurplusSide()));
    }
    return entries;
  }

  private static Group createGroup(Entry entry) {
    Group group = new Group(NoMDEntries.FIELD, MDEntryType.FIELD, ENTRY_FIELD_ORDER);
    group.setChar(MDEntryType.FIELD, entry.type());
    group.setString(MDEntryPx.FIELD, Prices.formatUnits(entry.price()));
    if (entry.type() == MDEntryType.IMBALANCE) {
      group.setString(MDEntrySize.FIELD, Long.toString(entry.surplus()));
    }
    if (entry.surplusSide() != null) {
      group.setString(
          TradeCondition.FIELD, entry.surplusSide() == Side.BUY ? MORE_BUYERS : MORE_SELLERS);
    }
    return group;
  }
}
