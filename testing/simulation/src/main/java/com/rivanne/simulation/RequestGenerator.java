package com.rivanne.simulation;

import com.rivanne.client.MassCancel;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.simulation.history.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * Draws the requests of all traders. They share it, so a retry, cancel or replace can race with its
 * original through another gateway.
 */
final class RequestGenerator {
  static final String PROBE_ID = "probe";
  static final long MID_PRICE_TICKS = 1000;
  private static final List<TimeInForce> TIMES_IN_FORCE =
      List.of(TimeInForce.DAY, TimeInForce.DAY, TimeInForce.DAY, TimeInForce.IOC, TimeInForce.FOK);

  private final SimulatedCluster cluster;
  private final Choices choices;
  private final List<Request> requests = new ArrayList<>();
  private final List<MassCancel> massCancels = new ArrayList<>();
  private final int priceRangeTicks;
  private int idCount;

  RequestGenerator(SimulatedCluster cluster, Choices choices) {
    this.cluster = cluster;
    this.choices = choices;
    priceRangeTicks = choices.pickOne(List.of(2, 2, 500));
    requests.add(createOrder(createKey()));
  }

  /** Returns the key of an earlier request, which may not have been sent. */
  Request.Key pickKey() {
    return choices.pickRecent(requests).key();
  }

  Request drawRequest() {
    Request earlier = choices.pickRecent(requests);
    Request request =
        switch (choices.drawInt(0, 19)) {
          case 0, 1, 2 -> earlier;
          case 3 -> createConflict(earlier);
          case 4, 5, 6 -> createAmendment(Action.CANCEL, earlier);
          case 7, 8, 9 -> createAmendment(Action.REPLACE, earlier);
          default -> createOrder(createKey());
        };
    requests.add(request);
    return request;
  }

  /** Draws a new mass cancel, or as often an earlier one. */
  MassCancel drawMassCancel() {
    if (!massCancels.isEmpty() && choices.drawPercent(50)) {
      return choices.pickRecent(massCancels);
    }
    Request.Key key = createKey();
    String symbol = cluster.getConfig().instruments().get(key.instrumentId()).symbol();
    massCancels.add(
        MassCancel.forFirm(key.firm(), key.clientOrderId())
            .withInstrument(choices.drawPercent(50) ? symbol : null)
            .withSide(choices.drawPercent(30) ? drawSide() : null));
    return massCancels.getLast();
  }

  /** Returns an order that a healthy shard accepts. */
  static Request createProbe(int instrumentId) {
    return Request.createIocBuy(new Request.Key(1, instrumentId, PROBE_ID), Prices.NONE);
  }

  private Request createOrder(Request.Key key) {
    Side side = drawSide();
    long price = choices.drawPercent(5) ? Prices.NONE : drawPrice();
    return new Request(
        key,
        Action.NEW,
        "",
        side,
        choices.pickOne(
            choices.drawPercent(10)
                ? List.of(TimeInForce.AT_OPEN, TimeInForce.AT_CLOSE)
                : TIMES_IN_FORCE),
        choices.drawPercent(5),
        drawSelfTradePrevention(),
        price,
        drawQuantity());
  }

  /** Reuses a key with another quantity, so that a report shows which content was applied. */
  private static Request createConflict(Request original) {
    return new Request(
        original.key(),
        original.action(),
        original.originalClientOrderId(),
        original.side(),
        original.timeInForce(),
        original.postOnly(),
        original.selfTradePrevention(),
        original.price(),
        original.quantity() + 1);
  }

  private Request createAmendment(Action action, Request original) {
    Request.Key originalKey = original.key();
    Request.Key key =
        new Request.Key(
            originalKey.firm(),
            originalKey.instrumentId(),
            createClientOrderId(originalKey.firm()));
    return new Request(
        key,
        action,
        originalKey.clientOrderId(),
        choices.drawPercent(10) ? drawSide() : original.side(),
        TimeInForce.DAY,
        false,
        drawSelfTradePrevention(),
        original.price() != Prices.NONE && choices.drawPercent(30) ? original.price() : drawPrice(),
        drawQuantity());
  }

  private SelfTradePrevention drawSelfTradePrevention() {
    return choices.drawPercent(30)
        ? choices.pickOne(List.of(SelfTradePrevention.values()))
        : SelfTradePrevention.NONE;
  }

  private Request.Key createKey() {
    ClusterConfig config = cluster.getConfig();
    int firm = choices.drawInt(1, config.firmCount());
    return new Request.Key(
        firm, choices.pickOne(config.instruments()).id(), createClientOrderId(firm));
  }

  /** Mixes rising IDs with lower ones, except for each second firm, whose IDs stay unindexed. */
  private String createClientOrderId(int firm) {
    idCount++;
    return switch (choices.drawInt(0, 3)) {
      case 0 -> Integer.toString(firm % 2 == 0 ? 1_000_000 - idCount : 10_000_000 + idCount);
      case 1 -> "t" + idCount;
      default -> Integer.toString(10_000_000 + idCount);
    };
  }

  private Side drawSide() {
    return choices.drawPercent(50) ? Side.BUY : Side.SELL;
  }

  private long drawPrice() {
    long ticks = MID_PRICE_TICKS + choices.drawInt(-priceRangeTicks, priceRangeTicks);
    return ticks * SimulatedCluster.TICK_SIZE + (choices.drawPercent(2) ? 1 : 0);
  }

  private long drawQuantity() {
    // Zero is invalid.
    return choices.drawInt(0, choices.drawPercent(1) ? 1_000_000 : 20);
  }
}
