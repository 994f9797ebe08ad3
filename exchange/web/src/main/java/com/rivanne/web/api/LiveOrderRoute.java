package com.rivanne.web.api;

import com.rivanne.client.ClientException;
import com.rivanne.client.LiveOrder;
import com.rivanne.client.OrderLister;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Timestamps;
import com.rivanne.web.server.WebException;
import com.rivanne.web.server.WebResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists a firm's live orders. Thread-safe. */
final class LiveOrderRoute {
  private static final int MAX_ORDERS = 100_000;

  // Bounds the memory of the lists that are being built.
  private final ReadQueue reads = new ReadQueue();

  private record OrderBody(
      String instrument,
      String orderId,
      String clientOrderId,
      String side,
      @Nullable String price,
      long quantity,
      long remainingQuantity,
      @Nullable String time) {}

  private record ListBody(List<OrderBody> orders, String reportCursor) {}

  CompletableFuture<WebResponse> listOrders(Caller caller, Fields fields) {
    fields.allowFields(List.of("firm", "instrument"));
    return caller.resolveScope(fields).thenCompose(scope -> listOrders(caller, scope));
  }

  private CompletableFuture<WebResponse> listOrders(Caller caller, Caller.Scope scope) {
    int firm = scope.firm();
    String symbol = scope.instrument().map(Instrument::symbol).orElse(null);
    return reads
        .submitRead(
            caller.credential(),
            caller.requestScope(),
            () -> caller.client().listOrders(firm, symbol, MAX_ORDERS))
        .thenApply(
            list ->
                WebResponse.ofJson(
                    new ListBody(
                        list.orders().stream().map(LiveOrderRoute::describeOrder).toList(),
                        list.cursor().toString())))
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(translateFailure(failure)));
  }

  private static Throwable translateFailure(Throwable failure) {
    return failure.getCause() instanceof ClientException cause
            && cause.getQueryReason() == OrderLister.TOO_MANY_ORDERS
        ? WebException.ofBadRequest(
            "the list exceeds "
                + MAX_ORDERS
                + " orders; name an instrument, or use the Java client")
        : failure;
  }

  private static OrderBody describeOrder(LiveOrder order) {
    return new OrderBody(
        order.instrument(),
        Long.toString(order.orderId()),
        order.clientOrderId(),
        order.side().getLabel(),
        order.price().signum() == 0 ? null : order.price().toPlainString(),
        order.quantity(),
        order.remainingQuantity(),
        Timestamps.formatTime(order.time()));
  }
}
