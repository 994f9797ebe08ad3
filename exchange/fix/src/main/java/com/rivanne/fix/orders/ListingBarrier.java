package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Query;
import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import quickfix.Message;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassStatusReqType;
import quickfix.field.Symbol;

/**
 * Pauses a session's input at an unlisted symbol until a {@link Query#forListingBarrier} ends,
 * because this gateway may have missed the symbol's addition. Loop-owned.
 */
public final class ListingBarrier {
  private static final char DELIMITER = '\u0001';
  // The MassCancelRequestType or MassStatusReqType for all orders.
  private static final String ALL_ORDERS = "7";
  // Input that stays paused would hide a Logout, and the requests for other shards.
  private static final long MAX_PAUSE_NS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final ClientSession client;
  private final Runnable resumeHandler;
  // The unprocessed messages that had arrived when the latest query started.
  private int coveredMessageCount;
  private long queryStartNs;
  private boolean queryPending;
  private Reason queryReason = Reason.NONE;

  public ListingBarrier(EventLoop loop, ClientSession client, Runnable resumeHandler) {
    this.loop = loop;
    this.client = client;
    this.resumeHandler = resumeHandler;
  }

  public boolean isPausingInput() {
    return queryPending && loop.getTimeNs() - queryStartNs < MAX_PAUSE_NS;
  }

  /** Ends the pause early, with the effect of its timeout. */
  public void endPause() {
    queryStartNs -= MAX_PAUSE_NS;
  }

  /**
   * Returns whether the caller must process {@code text} now, the oldest of {@code
   * heldMessageCount} messages. Call only while input is not paused.
   */
  public boolean tryAdmitMessage(String text, int heldMessageCount) {
    if (coveredMessageCount > 0) {
      coveredMessageCount--;
      return true;
    }
    if (queryPending || !hasUnlistedSymbol(tag -> findField(text, tag))) {
      return true;
    }
    coveredMessageCount = heldMessageCount;
    queryStartNs = loop.getTimeNs();
    queryPending = true;
    queryReason = Reason.NO_LEADER;
    client.submitQuery(
        Query.forListingBarrier(0),
        result -> {
          queryPending = false;
          queryReason = Query.getBarrierReason(result.reason());
          resumeHandler.run();
        });
    return false;
  }

  /** Returns whether the symbol of {@code request} is neither listed nor known not to exist. */
  public boolean mustRefuse(Message request) {
    return queryReason != Reason.NONE && hasUnlistedSymbol(tag -> Fields.getText(request, tag, ""));
  }

  public Message createRefusal(FixRequest request) {
    return Answers.createUnlistedRefusal(request, queryReason);
  }

  /** A placeholder such as NA can be a symbol, except in a request for all orders. */
  private boolean hasUnlistedSymbol(IntFunction<String> valuesByTag) {
    String symbol = valuesByTag.apply(Symbol.FIELD);
    if (symbol.isEmpty() || client.getLogon().referenceData().findInstrument(symbol) != null) {
      return false;
    }
    return !RequestParser.PLACEHOLDERS.contains(symbol)
        || !(valuesByTag.apply(MassCancelRequestType.FIELD).equals(ALL_ORDERS)
            || valuesByTag.apply(MassStatusReqType.FIELD).equals(ALL_ORDERS));
  }

  /** Returns an empty string if the unparsed message lacks {@code tag}. */
  private static String findField(String text, int tag) {
    String prefix = DELIMITER + (tag + "=");
    int prefixIndex = text.indexOf(prefix);
    int endIndex = prefixIndex < 0 ? -1 : text.indexOf(DELIMITER, prefixIndex + 1);
    return endIndex < 0 ? "" : text.substring(prefixIndex + prefix.length(), endIndex);
  }
}
