package com.rivanne.simulation;

import com.rivanne.client.ClientOptions;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.Subscription;
import java.util.ArrayList;
import java.util.List;

/**
 * Traders that send orders for the firms and instruments that {@link SimulatedOperator} adds,
 * before, during and after the additions, and that repeat each other's orders.
 */
final class AdditionRacers {
  private static final int TRADER_COUNT = 2;
  // Below a firm's daily quota of rejections.
  private static final int MAX_REQUEST_COUNT = 60;

  private final RunContext run;
  private final ClusterConfig initial;
  private final Choices choices;
  private final List<Request> requests = new ArrayList<>();
  private final Workload workload;

  AdditionRacers(RunContext run, ClusterConfig initial, Workload workload) {
    this.workload = workload;
    this.run = run;
    this.initial = initial;
    choices = run.createChoices();
  }

  void start() {
    for (int index = 0; index < TRADER_COUNT; index++) {
      var subscription = new Subscription(FirmSet.of(1), ReportTopic.NETS.getMask());
      ClientOptions options =
          ClientOptions.DEFAULT.withRequestTimeout(choices.drawDuration(100, 4000));
      scheduleRequest(workload.addTrader(subscription, options));
    }
  }

  private void scheduleRequest(Trader trader) {
    run.schedule(
        choices.drawDuration(1, 300),
        () -> {
          if (workload.isStopped()) {
            return;
          }
          // One at a time, because a request that waits for shard 0 can be overtaken.
          if (trader.getClient().isUsable() && trader.isIdle()) {
            trader.submitRequest(drawRequest());
          }
          scheduleRequest(trader);
        });
  }

  private Request drawRequest() {
    if (!requests.isEmpty() && (requests.size() == MAX_REQUEST_COUNT || choices.drawPercent(60))) {
      return choices.pickOne(requests);
    }
    // An offset of 0 selects the last initial firm or instrument.
    int addedCount = SimulatedOperator.ADDED_SYMBOLS.size();
    var key =
        new Request.Key(
            initial.firmCount() + choices.drawInt(0, addedCount),
            initial.instruments().size() - 1 + choices.drawInt(0, addedCount),
            "race" + requests.size());
    requests.add(Request.createIocBuy(key, Prices.NONE));
    return requests.getLast();
  }
}
