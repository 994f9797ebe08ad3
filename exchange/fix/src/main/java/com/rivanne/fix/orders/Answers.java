package com.rivanne.fix.orders;

import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.fix.reports.ExecutionReports;
import com.rivanne.fix.reports.TrackedOrder;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.LeavesQty;
import quickfix.field.MassCancelRejectReason;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassCancelResponse;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TotalAffectedOrders;

/** Builds the answers that do not come from the report stream. */
public final class Answers {
  private static final String NO_ORDER_ID = "NONE";

  private Answers() {}

  /**
   * Returns the final rejection of {@code request}.
   *
   * @param order the existing order that the request names, if any
   */
  static Message createRejection(
      FixRequest request, Reason reason, String text, @Nullable TrackedOrder order) {
    Message answer =
        switch (request.getType()) {
          case MsgType.ORDER_SINGLE,
              MsgType.ORDER_STATUS_REQUEST,
              MsgType.ORDER_MASS_STATUS_REQUEST ->
              createOrderRejection(request, reason);
          case MsgType.ORDER_MASS_CANCEL_REQUEST -> createMassCancelReport(request, reason, 0);
          default -> createCancelRejection(request, reason, order);
        };
    answer.setString(Text.FIELD, text);
    if (order != null && request.getType().equals(MsgType.ORDER_SINGLE)) {
      order.writeTo(answer);
      Fields.copyFields(request.message(), answer, ClOrdID.FIELD);
    } else if (order != null) {
      order.writeStatus(answer);
    }
    return answer;
  }

  /** Returns the answer to a new order that did nothing, and whose ClOrdID no live order has. */
  static Message createOrderRefusal(FixRequest request, Reason reason) {
    return createRejection(request, reason, describeRefusal(reason), null);
  }

  /** Refuses a request for a symbol that has no live order as far as this gateway knows. */
  static Message createUnlistedRefusal(FixRequest request, Reason reason) {
    return request.getType().equals(MsgType.ORDER_SINGLE) && !request.isPossibleDuplicate()
        ? createOrderRefusal(request, reason)
        : createBusinessRefusal(request, reason);
  }

  /** Returns the answer to an attempt whose result is not final. It states no order's status. */
  static Message createBusinessRefusal(FixRequest request, Reason reason) {
    if (request.isPossibleDuplicate() && !request.isStatusRequest()) {
      return createUnknownOutcome(request, reason.getLabel());
    }
    return createBusinessRejection(
        request, BusinessRejectReason.APPLICATION_NOT_AVAILABLE, describeRefusal(reason));
  }

  /** Returns the answer to a request of which an earlier copy may have been executed. */
  public static Message createUnknownOutcome(FixRequest request, String cause) {
    return createBusinessRejection(
        request,
        BusinessRejectReason.APPLICATION_NOT_AVAILABLE,
        ResultStatus.UNKNOWN.getLabel() + ": " + cause);
  }

  public static Message createBusinessRejection(FixRequest request, int reasonCode, String text) {
    Message answer = Fields.createMessage(MsgType.BUSINESS_MESSAGE_REJECT);
    if (!request.precedesReset()) {
      answer.setInt(RefSeqNum.FIELD, request.sequence());
    }
    answer.setString(RefMsgType.FIELD, request.getType());
    request
        .message()
        .getOptionalString(ClOrdID.FIELD)
        .ifPresent(id -> answer.setString(BusinessRejectRefID.FIELD, id));
    answer.setInt(BusinessRejectReason.FIELD, reasonCode);
    answer.setString(Text.FIELD, text);
    return answer;
  }

  static Message createMassCancelReport(FixRequest request, Reason reason, long cancelledCount) {
    Message answer = createAnswer(MsgType.ORDER_MASS_CANCEL_REPORT, request);
    Fields.copyFields(
        request.message(),
        answer,
        MassCancelRequestType.FIELD,
        Symbol.FIELD,
        quickfix.field.Side.FIELD);
    if (reason == Reason.NONE) {
      answer.setString(
          MassCancelResponse.FIELD, Fields.getText(answer, MassCancelRequestType.FIELD, ""));
      answer.setString(TotalAffectedOrders.FIELD, Long.toString(cancelledCount));
    } else {
      answer.setChar(
          MassCancelResponse.FIELD,
          MassCancelResponse.CANCEL_REQUEST_REJECTED_SEE_MASSCANCELREJECTREASON);
      // FIX 4.4 requires a reason. Its "other", 99, fails QuickFIX/J's check for one character.
      answer.setInt(MassCancelRejectReason.FIELD, reason == Reason.UNKNOWN_INSTRUMENT ? 1 : 0);
    }
    return answer;
  }

  private static String describeRefusal(Reason reason) {
    return reason.getStatus().getLabel() + ": " + reason.getLabel();
  }

  private static Message createOrderRejection(FixRequest request, Reason reason) {
    Message answer = createAnswer(MsgType.EXECUTION_REPORT, request);
    Fields.copyFields(
        request.message(),
        answer,
        Account.FIELD,
        Symbol.FIELD,
        quickfix.field.Side.FIELD,
        OrderQty.FIELD,
        Price.FIELD,
        OrdStatusReqID.FIELD);
    boolean status = request.isStatusRequest();
    String execId =
        "R" + request.getHeaderSequence() + "-" + Fields.getText(answer, ClOrdID.FIELD, "");
    answer.setString(ExecID.FIELD, status ? ExecutionReports.STATUS_EXEC_ID : execId);
    answer.setChar(ExecType.FIELD, status ? ExecType.ORDER_STATUS : ExecType.REJECTED);
    answer.setChar(OrdStatus.FIELD, OrdStatus.REJECTED);
    IntStream.of(CumQty.FIELD, LeavesQty.FIELD, AvgPx.FIELD).forEach(tag -> answer.setInt(tag, 0));
    answer.setInt(
        OrdRejReason.FIELD,
        switch (reason) {
          case UNKNOWN_INSTRUMENT -> OrdRejReason.UNKNOWN_SYMBOL;
          case INSTRUMENT_HALTED, MARKET_CLOSED, INSTRUMENT_DELISTED ->
              OrdRejReason.EXCHANGE_CLOSED;
          case NOTIONAL_TOO_LARGE,
              BOOK_FULL,
              PRICE_BAND,
              FIRM_QUANTITY_LIMIT,
              FIRM_VALUE_LIMIT,
              CREDIT_LIMIT ->
              OrdRejReason.ORDER_EXCEEDS_LIMIT;
          case UNKNOWN_ORDER -> OrdRejReason.UNKNOWN_ORDER;
          case DUPLICATE_CLIENT_ORDER_ID -> OrdRejReason.DUPLICATE_ORDER;
          case CANCELLED_BEFORE_ARRIVAL -> OrdRejReason.STALE_ORDER;
          case CONFLICTING_OPTIONS, NOT_ALLOWED_IN_PHASE ->
              OrdRejReason.UNSUPPORTED_ORDER_CHARACTERISTIC;
          case INVALID_QUANTITY -> OrdRejReason.INCORRECT_QUANTITY;
          case UNKNOWN_FIRM, NOT_AUTHORIZED -> OrdRejReason.UNKNOWN_ACCOUNT;
          default -> OrdRejReason.OTHER;
        });
    return answer;
  }

  private static Message createCancelRejection(
      FixRequest request, Reason reason, @Nullable TrackedOrder order) {
    Message answer = createAnswer(MsgType.ORDER_CANCEL_REJECT, request);
    Fields.copyFields(request.message(), answer, Account.FIELD, OrigClOrdID.FIELD);
    answer.setChar(OrdStatus.FIELD, OrdStatus.REJECTED);
    answer.setChar(
        CxlRejResponseTo.FIELD,
        request.getType().equals(MsgType.ORDER_CANCEL_REQUEST)
            ? CxlRejResponseTo.ORDER_CANCEL_REQUEST
            : CxlRejResponseTo.ORDER_CANCEL_REPLACE_REQUEST);
    answer.setInt(
        CxlRejReason.FIELD,
        switch (reason) {
          case ORDER_NOT_LIVE, UNKNOWN_ORDER, UNKNOWN_INSTRUMENT -> explainWrongId(order);
          case DUPLICATE_CLIENT_ORDER_ID -> CxlRejReason.DUPLICATE_CLORDID_RECEIVED;
          default -> CxlRejReason.OTHER;
        });
    return answer;
  }

  /** Returns the CxlRejReason for an OrigClOrdID that is not the current ID of a live order. */
  private static int explainWrongId(@Nullable TrackedOrder order) {
    if (order == null) {
      return CxlRejReason.UNKNOWN_ORDER;
    }
    return order.isLive() ? CxlRejReason.OTHER : CxlRejReason.TOO_LATE_TO_CANCEL;
  }

  private static Message createAnswer(String messageType, FixRequest request) {
    Message answer = Fields.createMessage(messageType);
    answer.setString(OrderID.FIELD, NO_ORDER_ID);
    Fields.copyFields(request.message(), answer, ClOrdID.FIELD);
    return answer;
  }
}
