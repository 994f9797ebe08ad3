package com.rivanne.client;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The reversal of one side of a fill, which the operator has busted. The order keeps its status and
 * its filled quantity.
 *
 * @param epoch the epoch in which the reversal settles
 * @param clientOrderId this and the later fields, except the time, are those of the fill's {@link
 *     Report}
 */
public record BustReport(
    long epoch,
    int firm,
    String instrument,
    long orderId,
    String clientOrderId,
    Side side,
    BigDecimal price,
    long quantity,
    long fillSequence,
    @Nullable Instant time) {
  static BustReport copyOf(ExecutionReport source, ReferenceData referenceData) {
    Report fill = Report.copyOf(source, referenceData);
    return new BustReport(
        fill.epoch(),
        fill.firm(),
        fill.instrument(),
        fill.orderId(),
        fill.clientOrderId(),
        fill.side(),
        fill.price(),
        fill.quantity(),
        fill.fillSequence(),
        fill.time());
  }
}
