package com.rivanne.cli.order;

import com.rivanne.client.MassCancel;
import com.rivanne.client.MassCancelResult;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.protocol.OrderIds;
import java.io.PrintWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A result as {@code order} and {@code replay} print it. */
record ResultRow(
    int firm,
    String clientOrderId,
    String instrument,
    String result,
    String reason,
    @Nullable Long orderId,
    @Nullable Integer tradingDay) {

  static ResultRow of(Result result) {
    Request request = result.request();
    return new ResultRow(
        request.firm(),
        request.clientOrderId(),
        request.instrument(),
        result.getStatus().getLabel(),
        result.reason().getLabel(),
        toOrderIdCell(result.orderId()),
        toDayCell(result.tradingDay()));
  }

  static ResultRow of(MassCancelResult result) {
    MassCancel request = result.request();
    return new ResultRow(
        request.firm(),
        request.clientOrderId(),
        Objects.requireNonNullElse(request.instrument(), ""),
        result.getStatus().getLabel(),
        result.reason().getLabel(),
        null,
        toDayCell(result.tradingDay()));
  }

  static @Nullable Long toOrderIdCell(long orderId) {
    return orderId == OrderIds.NONE ? null : orderId;
  }

  static @Nullable Integer toDayCell(int tradingDay) {
    return tradingDay == 0 ? null : tradingDay;
  }

  static RowWriter openWriter(OutputFormat format, PrintWriter out) {
    return new DatedRowWriter(
        format,
        out,
        "firm",
        "client_order_id",
        "instrument",
        "result",
        "reason",
        "order_id",
        "trading_day");
  }

  ResultRow withInstrument(String symbol) {
    return new ResultRow(firm, clientOrderId, symbol, result, reason, orderId, tradingDay);
  }

  void writeTo(RowWriter writer) {
    writer.writeRow(firm, clientOrderId, instrument, result, reason, orderId, tradingDay);
  }
}
