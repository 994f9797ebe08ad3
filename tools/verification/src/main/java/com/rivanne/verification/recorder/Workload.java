package com.rivanne.verification.recorder;

import com.rivanne.client.MassCancel;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.Report;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ResultStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decides what the traders send. Every request that was ever unknown is retried until its result is
 * final, so the checker never has to guess. Most refused requests are dropped, so that an effect of
 * one stands out. Owned by the recorder's event loop.
 */
final class Workload {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(10);
  private static final int RECENT_REQUEST_COUNT = 50;
  private static final int MAX_UNRESOLVED_COUNT = 20_000;
  private static final int MAX_RETRY_DELAY_MS = 2000;
  private static final double MASS_CANCELS_PER_TICK = 0.03;

  private final RecorderContext context;
  private final RequestGenerator generator;
  private final List<RecordedClient> traders;
  private final double requestsPerTick;
  private final List<Request> sentRequests = new ArrayList<>();
  private final List<MassCancel> sentMassCancels = new ArrayList<>();
  private double requestBudget;
  private int unresolvedCount;
  private boolean stopped;

  Workload(
      RecorderContext context, RequestGenerator generator, List<RecordedClient> traders, int rate) {
    this.context = context;
    this.generator = generator;
    this.traders = traders;
    requestsPerTick = rate * (TICK_INTERVAL.toNanos() / 1e9);
  }

  void startSending() {
    traders.forEach(trader -> trader.setReportHandler(report -> respondToReport(trader, report)));
    onTick();
  }

  void stopSending() {
    stopped = true;
  }

  boolean isResolved() {
    return unresolvedCount == 0;
  }

  /** Sends {@code request} through any traders until it has a final result. */
  void sendUntilFinal(Request request, Runnable finalResultHandler) {
    runOnAnyTrader(
        trader ->
            trader.submitRequest(
                request,
                result -> {
                  if (result.isFinal()) {
                    finalResultHandler.run();
                  } else {
                    scheduleRetry(request, finalResultHandler);
                  }
                }));
  }

  private void onTick() {
    if (stopped) {
      return;
    }
    List<RecordedClient> connectedTraders = findConnectedTraders();
    if (!connectedTraders.isEmpty() && unresolvedCount < MAX_UNRESOLVED_COUNT) {
      requestBudget += requestsPerTick;
      while (requestBudget > 0) {
        runAction(context.drawElement(connectedTraders));
      }
      if (context.drawChance(MASS_CANCELS_PER_TICK)) {
        sendMassCancel();
      }
    }
    context.scheduleTask(TICK_INTERVAL, this::onTick);
  }

  private void runAction(RecordedClient trader) {
    switch (sentRequests.isEmpty() ? -1 : context.random.nextInt(12)) {
      case 0, 1, 2 -> sendRequest(trader, generator.createAmendment(drawSentRequest()));
      case 3, 4 -> sendRequest(trader, drawSentRequest());
      case 5 -> sendRequest(trader, generator.createIdReuse(drawSentRequest()));
      case 6, 7, 8 -> trader.queryOrders(createQuery(drawSentRequest()));
      default -> sendPipeline(trader);
    }
  }

  /** Sends a new mass cancel, or as often one of any age. */
  private void sendMassCancel() {
    sentMassCancels.add(
        sentMassCancels.isEmpty() || context.drawChance(0.5)
            ? generator.createMassCancel()
            : context.drawElement(sentMassCancels));
    unresolvedCount++;
    cancelUntilFinal(sentMassCancels.getLast());
  }

  private void cancelUntilFinal(MassCancel request) {
    runOnAnyTrader(
        trader ->
            trader.cancelOrders(
                request,
                result -> {
                  if (result.isFinal()) {
                    unresolvedCount--;
                  } else {
                    context.scheduleTask(drawRetryDelay(), () -> cancelUntilFinal(request));
                  }
                }));
  }

  private void runOnAnyTrader(Consumer<RecordedClient> action) {
    context.runWhen(
        () -> traders.stream().anyMatch(RecordedClient::isConnected),
        () -> action.accept(context.drawElement(findConnectedTraders())));
  }

  private Duration drawRetryDelay() {
    return Duration.ofMillis(context.random.nextInt(MAX_RETRY_DELAY_MS));
  }

  /** Sends requests for one instrument whose outcome depends on their order. */
  private void sendPipeline(RecordedClient trader) {
    String symbol = generator.drawInstrument();
    sendRequest(trader, generator.createOrder(symbol));
    while (context.drawChance(0.75)) {
      sendRequest(
          trader,
          context.drawChance(0.3)
              ? generator.createAmendment(sentRequests.getLast())
              : generator.createOrder(symbol));
    }
  }

  private void respondToReport(RecordedClient trader, Report report) {
    if (stopped || !trader.isConnected() || report.kind() != ReportKind.FILL) {
      return;
    }
    if (requestBudget > -requestsPerTick && context.drawChance(0.05)) {
      sendRequest(trader, generator.createOrder(generator.drawInstrument()));
      trader.queryOrders(OrderQuery.ofOrderId(report.firm(), report.orderId()));
    }
  }

  private void sendRequest(RecordedClient trader, Request request) {
    requestBudget--;
    unresolvedCount++;
    sentRequests.add(request);
    trader.submitRequest(request, this::onFirstResult);
  }

  private void onFirstResult(Result result) {
    boolean unknown = result.getStatus() == ResultStatus.UNKNOWN;
    if (unknown || (!result.isFinal() && context.drawChance(0.2))) {
      scheduleRetry(result.request(), () -> unresolvedCount--);
    } else {
      unresolvedCount--;
    }
    // Another trader may use a gateway that still follows a deposed leader.
    RecordedClient observer = context.drawElement(traders);
    if (stopped || !observer.isConnected()) {
      return;
    }
    if (context.drawChance(0.15)) {
      observer.queryOrders(createQuery(result.request()));
    } else if (unknown && context.drawChance(0.1)) {
      sendRequest(observer, generator.createAmendment(result.request()));
    }
  }

  private void scheduleRetry(Request request, Runnable finalResultHandler) {
    context.scheduleTask(drawRetryDelay(), () -> sendUntilFinal(request, finalResultHandler));
  }

  private OrderQuery createQuery(Request request) {
    OrderQuery query = OrderQuery.ofClientOrderId(request.firm(), request.clientOrderId());
    return context.drawChance(0.02) ? query : query.withInstrument(request.instrument());
  }

  /** Draws a request that may still be in flight, or one of any age. */
  private Request drawSentRequest() {
    int count = sentRequests.size();
    int firstIndex = context.drawChance(0.6) ? Math.max(0, count - RECENT_REQUEST_COUNT) : 0;
    return context.drawElement(sentRequests.subList(firstIndex, count));
  }

  private List<RecordedClient> findConnectedTraders() {
    return traders.stream().filter(RecordedClient::isConnected).toList();
  }
}
