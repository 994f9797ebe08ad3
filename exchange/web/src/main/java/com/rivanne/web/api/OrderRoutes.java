package com.rivanne.web.api;

import com.rivanne.client.MassCancel;
import com.rivanne.client.MassCancelResult;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.OrderState;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Timestamps;
import com.rivanne.web.server.WebException;
import com.rivanne.web.server.WebResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends and queries orders. Order IDs are strings, because JavaScript rounds 64-bit numbers. */
final class OrderRoutes {
  private static final int MAX_BATCH_REQUESTS = 1_000;
  // The heap that a parsed request and its futures take until the batch is answered.
  private static final int BYTES_PER_PENDING_REQUEST = 768;

  private OrderRoutes() {}

  private record ResultBody(
      int firm,
      String clientOrderId,
      String instrument,
      String result,
      @Nullable String reason,
      @Nullable String orderId,
      @Nullable Integer tradingDay) {}

  private record Submission(Request request, int tradingDay) {}

  private record BatchBody(List<ResultBody> results) {}

  private record MassCancelBody(
      String result, @Nullable String reason, long cancelledCount, @Nullable Integer tradingDay) {}

  private record OrderBody(
      String instrument,
      @Nullable String orderId,
      String status,
      @Nullable String reason,
      long filledQuantity,
      int tradingDay,
      @Nullable String side,
      @Nullable String price,
      long remainingQuantity,
      @Nullable String cancelCause,
      @Nullable String time) {}

  private record OrdersBody(List<OrderBody> orders, @Nullable Integer archivedThroughDay) {}

  static CompletableFuture<WebResponse> submitRequest(Caller caller, Fields fields) {
    RivanneClient client = caller.getTradingClient();
    Submission submission = parseSubmission(caller, fields);
    return sendRequest(
        client,
        submission,
        result -> WebResponse.ofJson(getHttpStatus(result.reason()), describeResult(result)));
  }

  /** Parses every request before it sends the first. */
  static CompletableFuture<WebResponse> submitBatch(Caller caller, Fields fields) {
    RivanneClient client = caller.getTradingClient();
    fields.allowFields(List.of("requests"));
    List<Submission> submissions =
        fields.getObjects("requests", MAX_BATCH_REQUESTS).stream()
            .map(element -> parseSubmission(caller, element))
            .toList();
    caller.requestScope().reserveBytes(submissions.size() * BYTES_PER_PENDING_REQUEST);
    List<CompletableFuture<ResultBody>> results =
        submissions.stream()
            .map(submission -> sendRequest(client, submission, OrderRoutes::describeResult))
            .toList();
    return AsyncLoop.collectAll(results).thenApply(BatchBody::new).thenApply(WebResponse::ofJson);
  }

  static CompletableFuture<WebResponse> cancelOrders(Caller caller, Fields fields) {
    RivanneClient client = caller.getTradingClient();
    fields.allowFields(List.of("firm", "client_order_id", "instrument", "side", "trading_day"));
    int tradingDay = caller.getTradingDay(fields);
    var request =
        new MassCancel(
            caller.getFirm(fields),
            fields.getClientOrderId("client_order_id"),
            fields.hasField("instrument") ? fields.getString("instrument") : null,
            fields.hasField("side") ? fields.getEnum("side", List.of(Side.values())) : null);
    return client
        .cancelOrders(request, tradingDay)
        .exceptionally(_ -> new MassCancelResult(request, Reason.TIMEOUT, 0))
        .thenApply(
            result ->
                WebResponse.ofJson(
                    getHttpStatus(result.reason()),
                    new MassCancelBody(
                        result.getStatus().getLabel(),
                        formatReason(result.reason()),
                        result.cancelledOrderCount(),
                        formatDay(result.tradingDay()))));
  }

  static CompletableFuture<WebResponse> queryOrders(Caller caller, Fields fields) {
    fields.allowFields(List.of("firm", "client_order_id", "order_id", "instrument"));
    if (fields.hasField("client_order_id") == fields.hasField("order_id")) {
      throw WebException.ofBadRequest("expected either client_order_id or order_id");
    }
    return caller.resolveScope(fields).thenCompose(scope -> queryOrders(caller, fields, scope));
  }

  private static CompletableFuture<WebResponse> queryOrders(
      Caller caller, Fields fields, Caller.Scope scope) {
    int firm = scope.firm();
    OrderQuery query =
        fields.hasField("order_id")
            ? OrderQuery.ofOrderId(firm, fields.getLong("order_id", 1, Long.MAX_VALUE))
            : OrderQuery.ofClientOrderId(firm, fields.getClientOrderId("client_order_id"));
    return caller
        .client()
        .searchOrders(
            scope.instrument().map(Instrument::symbol).map(query::withInstrument).orElse(query))
        .thenApply(
            matches ->
                WebResponse.ofJson(
                    new OrdersBody(
                        matches.orders().stream().map(OrderRoutes::describeOrder).toList(),
                        formatDay(matches.archivedDay()))));
  }

  private static Submission parseSubmission(Caller caller, Fields fields) {
    return new Submission(
        RequestParser.parseRequest(caller.getFirm(fields), fields), caller.getTradingDay(fields));
  }

  /** If the session ends, as it does at a revocation, the request may have been applied. */
  private static <T> CompletableFuture<T> sendRequest(
      RivanneClient client, Submission submission, Function<Result, T> formatter) {
    Request request = submission.request();
    return client
        .submitRequest(request, submission.tradingDay())
        .handle(
            (result, failure) ->
                formatter.apply(
                    failure == null ? result : new Result(request, Reason.TIMEOUT, OrderIds.NONE)));
  }

  private static HttpResponseStatus getHttpStatus(Reason reason) {
    return switch (reason.getStatus()) {
      case ACCEPTED -> HttpResponseStatus.OK;
      case REJECTED -> HttpResponseStatus.UNPROCESSABLE_ENTITY;
      case BUSY -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
      case UNKNOWN ->
          reason.isUndecidable() ? HttpResponseStatus.CONFLICT : HttpResponseStatus.GATEWAY_TIMEOUT;
    };
  }

  private static ResultBody describeResult(Result result) {
    Request request = result.request();
    return new ResultBody(
        request.firm(),
        request.clientOrderId(),
        request.instrument(),
        result.getStatus().getLabel(),
        formatReason(result.reason()),
        formatOrderId(result.orderId()),
        formatDay(result.tradingDay()));
  }

  private static OrderBody describeOrder(OrderState order) {
    return new OrderBody(
        order.instrument(),
        formatOrderId(order.orderId()),
        order.status().getLabel(),
        formatReason(order.reason()),
        order.filledQuantity(),
        order.tradingDay(),
        order.side() == null ? null : order.side().getLabel(),
        order.price() == null ? null : order.price().toPlainString(),
        order.remainingQuantity(),
        order.cancelCause() == CancelCause.NONE ? null : order.cancelCause().getLabel(),
        Timestamps.formatTime(order.time()));
  }

  private static @Nullable Integer formatDay(int day) {
    return day == 0 ? null : day;
  }

  private static @Nullable String formatReason(Reason reason) {
    return reason == Reason.NONE ? null : reason.getLabel();
  }

  private static @Nullable String formatOrderId(long orderId) {
    return orderId == OrderIds.NONE ? null : Long.toString(orderId);
  }
}
