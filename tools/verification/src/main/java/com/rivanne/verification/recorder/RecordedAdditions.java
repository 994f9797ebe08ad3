package com.rivanne.verification.recorder;

import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.protocol.Side;
import com.rivanne.verification.event.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;

/**
 * Adds a firm and an instrument at random times. One client keeps repeating one order of each such
 * pair, through its failovers, and the orders that it has sent while an addition was running. Owned
 * by the recorder's event loop.
 */
public final class RecordedAdditions {
  private static final int RACING_ORDER_COUNT = 4;
  private static final int MAX_PAUSE_MS = 10_000;
  private static final Duration ORDER_INTERVAL = Duration.ofMillis(200);

  private final RecorderContext context;
  private final ClientCredential credential;
  private final Scope scope;
  private final List<Request> orders = new ArrayList<>();
  private final List<Request> racingOrders = new ArrayList<>();
  private boolean stopped;
  private boolean adding;

  RecordedAdditions(RecorderContext context, ClientCredential credential, Scope scope) {
    this.context = context;
    this.credential = credential;
    this.scope = scope;
  }

  /** Returns the symbol that an adder must give the instrument with {@code instrumentId}. */
  public static String getAddedSymbol(int instrumentId) {
    return "ADDED" + instrumentId;
  }

  void startAdding(int maxCount, IntFunction<CompletableFuture<?>> adder) {
    context.handleCompletion(
        RivanneClient.connect(
            context.loop, credential.gateways(), credential.token(), ClientOptions.DEFAULT),
        client -> {
          scheduleAddition(client, maxCount, adder);
          repeatOrder(client);
        },
        _ -> context.scheduleTask(ORDER_INTERVAL, () -> startAdding(maxCount, adder)));
  }

  void stop() {
    stopped = true;
  }

  /** Returns false until the client has learned of the last addition. */
  boolean isIdle() {
    return !adding;
  }

  private void scheduleAddition(
      RivanneClient client, int maxCount, IntFunction<CompletableFuture<?>> adder) {
    context.scheduleTask(
        Duration.ofMillis(context.random.nextInt(MAX_PAUSE_MS)),
        () -> {
          adding = !stopped && orders.size() < maxCount;
          if (adding) {
            sendRacingOrders(client);
            repeatAddition(
                adder,
                () -> awaitAddition(client, () -> scheduleAddition(client, maxCount, adder)));
          }
        });
  }

  /** Names the firm that is added next, with the next instrument or the last added one. */
  private void sendRacingOrders(RivanneClient client) {
    int firm = scope.lastFirm() + orders.size() + 1;
    int nextId = scope.instruments().getLast().id() + orders.size() + 1;
    for (int index = 0; index < RACING_ORDER_COUNT; index++) {
      String symbol = getAddedSymbol(orders.isEmpty() ? nextId : nextId - index % 2);
      racingOrders.add(Request.createMarketOrder(firm, "race" + index, symbol, Side.BUY, 1));
      submitRacingOrder(client, racingOrders.getLast());
    }
  }

  private void submitRacingOrder(RivanneClient client, Request order) {
    submitOrder(
        client,
        order,
        (timeNs, result) ->
            new Event.AdditionRaced(timeNs, order, result.reason(), result.orderId()));
  }

  private void submitOrder(
      RivanneClient client, Request order, BiFunction<Long, Result, Event> eventFactory) {
    context.handleCompletion(
        client.submitRequest(order),
        result -> context.recordEvent(timeNs -> eventFactory.apply(timeNs, result)),
        failure -> {
          throw new IllegalStateException("submitRequest failed for " + order, failure);
        });
  }

  private void repeatAddition(IntFunction<CompletableFuture<?>> adder, Runnable continuation) {
    context.handleCompletion(
        adder.apply(orders.size() + 1),
        _ -> continuation.run(),
        _ -> context.scheduleTask(ORDER_INTERVAL, () -> repeatAddition(adder, continuation)));
  }

  private void awaitAddition(RivanneClient client, Runnable continuation) {
    int firm = scope.lastFirm() + orders.size() + 1;
    int instrumentId = scope.instruments().getLast().id() + orders.size() + 1;
    context.runWhen(
        () ->
            client.getPermittedFirms().contains(firm)
                && client.getReferenceData().hasInstrument(instrumentId),
        () -> {
          String symbol = client.getReferenceData().getSymbol(instrumentId);
          orders.add(Request.createMarketOrder(firm, "first", symbol, Side.BUY, 1));
          adding = false;
          continuation.run();
        });
  }

  private void repeatOrder(RivanneClient client) {
    if (!orders.isEmpty()) {
      Request order = context.drawElement(orders);
      submitOrder(
          client,
          order,
          (timeNs, result) ->
              new Event.AdditionUsed(timeNs, order.firm(), result.reason(), result.orderId()));
      submitRacingOrder(client, context.drawElement(racingOrders));
    }
    if (!stopped) {
      context.scheduleTask(ORDER_INTERVAL, () -> repeatOrder(client));
    }
  }
}
