package com.rivanne.fix.market;

import com.rivanne.fix.market.MarketWatches.RequestId;
import com.rivanne.fix.market.MarketWatches.Watch;
import com.rivanne.fix.message.Fields;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Group;
import quickfix.Message;
import quickfix.field.MDEntryType;
import quickfix.field.MDReqID;
import quickfix.field.MDReqRejReason;
import quickfix.field.MDUpdateType;
import quickfix.field.MsgType;
import quickfix.field.NoMDEntryTypes;
import quickfix.field.NoRelatedSym;
import quickfix.field.SecurityStatusReqID;
import quickfix.field.SubscriptionRequestType;
import quickfix.field.Symbol;

/** Turns SecurityStatusRequests and MarketDataRequests into {@link MarketWatches}. */
public final class MarketRequests {
  private static final String ALL_INSTRUMENTS = "[N/A]";
  private static final int MAX_REQUESTS_PER_INSTRUMENT = 8;

  /** {@code code} is an MDReqRejReason. */
  private record Refusal(char code, String text) {}

  private MarketRequests() {}

  /** Returns the rejection of {@code request}, which then changes nothing, or null. */
  public static @Nullable Message handleRequest(
      Message request, ReferenceData listing, MarketWatches watches) throws FieldNotFound {
    if (Fields.getMessageType(request).equals(MsgType.MARKET_DATA_REQUEST)) {
      return handlePriceRequest(request, listing, watches);
    }
    String id = request.getString(SecurityStatusReqID.FIELD);
    String symbol = Fields.getText(request, Symbol.FIELD, ALL_INSTRUMENTS);
    Refusal refusal =
        updateWatches(request, id, List.of(symbol), () -> new StatusView(id), listing, watches);
    return refusal == null ? null : StatusView.createRejection(id, symbol, refusal.text());
  }

  private static @Nullable Message handlePriceRequest(
      Message request, ReferenceData listing, MarketWatches watches) throws FieldNotFound {
    String id = request.getString(MDReqID.FIELD);
    Set<Character> entryTypes = new HashSet<>();
    for (Group group : request.getGroups(NoMDEntryTypes.FIELD)) {
      entryTypes.add(group.getChar(MDEntryType.FIELD));
    }
    List<String> symbols =
        request.getGroups(NoRelatedSym.FIELD).stream()
            .map(group -> Fields.getText(group, Symbol.FIELD, ALL_INSTRUMENTS))
            .toList();
    Refusal refusal;
    if (!PriceView.ENTRY_TYPES.containsAll(entryTypes)) {
      entryTypes.removeAll(PriceView.ENTRY_TYPES);
      refusal =
          new Refusal(
              MDReqRejReason.UNSUPPORTED_MDENTRYTYPE,
              "MDEntryType (269) must be 4, 5 or A, found " + entryTypes);
    } else if (request.isSetField(MDUpdateType.FIELD)
        && request.getInt(MDUpdateType.FIELD) != MDUpdateType.FULL_REFRESH) {
      refusal =
          new Refusal(
              MDReqRejReason.UNSUPPORTED_MDUPDATETYPE,
              "MDUpdateType (265) must be 0, found " + request.getInt(MDUpdateType.FIELD));
    } else {
      refusal =
          updateWatches(
              request,
              id,
              symbols.isEmpty() ? List.of(ALL_INSTRUMENTS) : symbols,
              () -> new PriceView(id, entryTypes),
              listing,
              watches);
    }
    return refusal == null ? null : PriceView.createRejection(id, refusal.code(), refusal.text());
  }

  private static @Nullable Refusal updateWatches(
      Message request,
      String id,
      List<String> symbols,
      Supplier<MarketView> viewFactory,
      ReferenceData listing,
      MarketWatches watches)
      throws FieldNotFound {
    RequestId requestId = new RequestId(Fields.getMessageType(request), id);
    char requestType = request.getChar(SubscriptionRequestType.FIELD);
    if (requestType == SubscriptionRequestType.DISABLE_PREVIOUS_SNAPSHOT_UPDATE_REQUEST) {
      watches.removeWatches(requestId);
      return null;
    }
    Set<String> selected = new LinkedHashSet<>();
    for (String symbol : new LinkedHashSet<>(symbols)) {
      if (listing.findInstrument(symbol) != null) {
        selected.add(symbol);
      } else if (symbol.equals(ALL_INSTRUMENTS)) {
        listing.getInstruments().stream().map(Instrument::symbol).forEach(selected::add);
      } else {
        return new Refusal(
            MDReqRejReason.UNKNOWN_SYMBOL, Reason.UNKNOWN_INSTRUMENT.getLabel() + ": " + symbol);
      }
    }
    for (String symbol : selected) {
      if (watches.countOtherWatches(symbol, requestId) >= MAX_REQUESTS_PER_INSTRUMENT) {
        return new Refusal(
            MDReqRejReason.INSUFFICIENT_BANDWIDTH,
            symbol + " has " + MAX_REQUESTS_PER_INSTRUMENT + " open requests already");
      }
    }
    boolean continues = requestType == SubscriptionRequestType.SNAPSHOT_UPDATES;
    selected.forEach(
        symbol -> watches.putWatch(symbol, new Watch(requestId, continues, viewFactory.get())));
    return null;
  }
}
