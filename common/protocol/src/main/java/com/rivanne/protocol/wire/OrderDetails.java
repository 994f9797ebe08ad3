package com.rivanne.protocol.wire;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Side;
import java.math.BigInteger;

/**
 * An order's terms and fills before some report. Unless that report is of a replace, the totals
 * omit the passive fills since the order's latest request, all of which were at {@code price}. They
 * include every auction fill.
 *
 * @param cancelClientOrderId the ID of the cancel that ended the order, or an empty string
 * @param filledValue the sum of price times quantity over {@code filledQuantity}, in units of
 *     0.0001
 * @param cancelCause why the order was cancelled, or {@link CancelCause#NONE}
 * @param reportSequence for the latest details, a sequence after which the match reflects no report
 */
public record OrderDetails(
    String clientOrderId,
    String cancelClientOrderId,
    Side side,
    long price,
    long quantity,
    long filledQuantity,
    BigInteger filledValue,
    CancelCause cancelCause,
    long reportSequence) {
  public OrderDetails withReportSequence(long value) {
    return new OrderDetails(
        clientOrderId,
        cancelClientOrderId,
        side,
        price,
        quantity,
        filledQuantity,
        filledValue,
        cancelCause,
        value);
  }

  OrderDetails withCancelCause(CancelCause value) {
    return new OrderDetails(
        clientOrderId,
        cancelClientOrderId,
        side,
        price,
        quantity,
        filledQuantity,
        filledValue,
        value,
        reportSequence);
  }
}
