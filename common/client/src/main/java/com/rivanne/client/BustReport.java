package com.rivanne.client;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Timestamps;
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
    return new BustReport(
        source.getEpoch(),
        source.getFirm(),
        referenceData.getSymbol(source.getInstrumentId()),
        source.getOrderId(),
        source.getClientOrderId().toString(),
        source.getSide(),
        Prices.toDecimal(source.getPrice()),
        source.getQuantity(),
        source.getFillSequence(),
        Timestamps.toInstant(source.getTimeUs()));
  }
}
