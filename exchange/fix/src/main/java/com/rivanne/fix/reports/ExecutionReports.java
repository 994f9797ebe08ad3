package com.rivanne.fix.reports;

import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Timestamps;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.ExecID;
import quickfix.field.ExecRefID;
import quickfix.field.ExecType;
import quickfix.field.LastLiquidityInd;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.MsgType;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrigClOrdID;
import quickfix.field.SecondaryExecID;
import quickfix.field.Text;
import quickfix.field.TradingSessionSubID;

/** Builds the ExecutionReports of accepted orders. */
public final class ExecutionReports {
  /** The ExecID of a status report, which describes no event. */
  public static final String STATUS_EXEC_ID = "0";

  private ExecutionReports() {}

  /**
   * Describes {@code report}, which {@code order} already includes.
   *
   * @param previousId the order's client order ID before the event
   * @param cancelId the ID of the cancel that caused the event, or an empty string if not known
   */
  static Message describeEvent(
      ExecutionReport report, TrackedOrder order, String previousId, String cancelId) {
    Message message = Fields.createMessage(MsgType.EXECUTION_REPORT);
    order.writeTo(message);
    message.setString(ExecID.FIELD, formatExecId(report, report.getSequence()));
    Fields.writeTransactTime(message, Timestamps.toInstant(report.getTimeUs()));
    switch (report.getKind()) {
      case ACCEPTED -> message.setChar(ExecType.FIELD, ExecType.NEW);
      case REPLACED -> {
        message.setChar(ExecType.FIELD, ExecType.REPLACED);
        message.setString(OrigClOrdID.FIELD, previousId);
      }
      case CANCELLED -> writeCancellation(message, report.getCancelCause(), previousId, cancelId);
      case FILL -> writeFill(message, report);
    }
    return message;
  }

  public static Message describeStatus(FixRequest request, TrackedOrder order) {
    Message message = Fields.createMessage(MsgType.EXECUTION_REPORT);
    order.writeTo(message);
    message.setString(ExecID.FIELD, STATUS_EXEC_ID);
    message.setChar(ExecType.FIELD, ExecType.ORDER_STATUS);
    Fields.writeTransactTime(message, order.getAcceptanceTime());
    if (request.getType().equals(MsgType.ORDER_STATUS_REQUEST)) {
      Fields.copyFields(request.message(), message, OrdStatusReqID.FIELD);
    } else {
      Fields.copyFields(request.message(), message, ClOrdID.FIELD, OrigClOrdID.FIELD);
    }
    return message;
  }

  private static void writeCancellation(
      Message message, CancelCause cause, String previousId, String cancelId) {
    message.setChar(
        ExecType.FIELD, cause == CancelCause.DAY_CLOSED ? ExecType.EXPIRED : ExecType.CANCELED);
    message.setString(Text.FIELD, cause.getLabel());
    if (!cancelId.isEmpty()) {
      message.setString(ClOrdID.FIELD, cancelId);
      message.setString(OrigClOrdID.FIELD, previousId);
    }
  }

  private static String formatExecId(ExecutionReport report, long reportSequence) {
    return Long.toString(
        OrderIds.createOrderId(OrderIds.getShard(report.getOrderId()), reportSequence));
  }

  private static void writeFill(Message message, ExecutionReport fill) {
    message.setChar(ExecType.FIELD, fill.isBust() ? ExecType.TRADE_CANCEL : ExecType.TRADE);
    message.setString(LastPx.FIELD, Prices.formatUnits(fill.getPrice()));
    message.setString(LastQty.FIELD, Long.toString(fill.getQuantity()));
    message.setString(SecondaryExecID.FIELD, Long.toString(fill.getFillSequence()));
    message.setString(TradingSessionSubID.FIELD, Long.toString(fill.getEpoch()));
    if (fill.isBust()) {
      message.setString(ExecRefID.FIELD, formatExecId(fill, fill.getBustedReportSequence()));
    } else if (!fill.isAuctionFill()) {
      // FIX 4.4 has no value for an auction.

      message.setInt(
          LastLiquidityInd.FIELD,
          fill.isAggressor()
              ? LastLiquidityInd.REMOVED_LIQUIDITY
              : LastLiquidityInd.ADDED_LIQUIDITY);
    }
  }
}
