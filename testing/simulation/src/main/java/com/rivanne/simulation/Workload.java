package com.rivanne.simulation;

import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ReportCursor;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.Subscription;
import java.util.ArrayList;
import java.util.List;

/** Traders with various retry policies and subscriptions, which act in random bursts. */
final class Workload {
  private static final int TRADER_COUNT = 4;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private final RequestGenerator generator;
  private final List<Trader> traders = new ArrayList<>();
  private final int maxPauseMs;
  private boolean stopped;

  Workload(RunContext run, SimulatedCluster cluster) {
    this.run = run;
    this.cluster = cluster;
    choices = run.createChoices();
    generator = new RequestGenerator(cluster, choices);
    maxPauseMs = choices.pickOne(List.of(100, 300, 2000));
  }

  List<Trader> getTraders() {
    return traders;
  }

  /** Returns the cursor of the first trader that has subscribed. */
  ReportCursor findCursor() {
    return traders.stream()
        .map(Trader::getClient)
        .filter(SimulatedClient::isUsable)
        .findFirst()
        .orElseThrow()
        .getSession()
        .getCursor();
  }

  void start() {
    int firmCount = cluster.getConfig().firmCount();
    for (int index = 0; index < TRADER_COUNT; index++) {
      ClientOptions options =
          new ClientOptions(
              /* retryRefusals= */ index % 2 == 0,
              choices.drawDuration(100, 4000),
              choices.drawDuration(100, 1000),
              choices.pickOne(List.of(16, 256)),
              choices.drawDuration(400, 2000),
              index == 0 || choices.drawPercent(30)
                  ? new CancelOnDisconnect(choices.drawDuration(10, 1000), null)
                  : null,
              false);
      int firstFirm = choices.drawInt(1, firmCount);
      FirmSet firms = FirmSet.ofRange(firstFirm, choices.drawInt(firstFirm, firmCount));
      scheduleAction(
          addTrader(new Subscription(firms, choices.drawInt(1, ReportTopic.ALL_MASK)), options));
    }
  }

  /** As {@link #start}, for a run with a {@link SimulatedOperator}. */
  void startWithAdditionRacers() {
    start();
    new AdditionRacers(run, cluster.getConfig(), this).start();
  }

  boolean isStopped() {
    return stopped;
  }

  void stop() {
    stopped = true;
  }

  /** Replaces each cancel-on-disconnect session by one that has no orders. */
  void endMonitoredSessions() {
    traders.stream()
        .map(Trader::getClient)
        .filter(client -> client.cancelsOnDisconnect() && client.isUsable())
        .forEach(SimulatedClient::restartSession);
  }

  /** Adds a trader that acts only when it is called. */
  Trader addTrader(Subscription subscription, ClientOptions options) {
    var client = new SimulatedClient(cluster, run.history(), subscription, options);
    traders.add(new Trader(traders.size(), run, cluster, client));
    return traders.getLast();
  }

  private void scheduleAction(Trader trader) {
    run.schedule(
        choices.drawDuration(0.1, maxPauseMs),
        () -> {
          if (!stopped) {
            performAction(trader);
            scheduleAction(trader);
          }
        });
  }

  private void performAction(Trader trader) {
    if (!trader.getClient().isUsable()) {
      return;
    }
    if (choices.drawInt(0, 299) == 0) {
      run.coverage().countEvent("session resumed from a cursor");
      trader.getClient().restartSession();
    } else if (choices.drawPercent(3)) {
      trader.cancelOrders(generator.drawMassCancel());
    } else if (choices.drawPercent(20)) {
      trader.queryRequest(generator.pickKey(), choices);
    } else {
      for (int count = choices.drawInt(1, choices.drawPercent(1) ? 200 : 3); count > 0; count--) {
        Request request = generator.drawRequest();
        // A burst keeps its send order only for the instruments that its client knows.
        if (trader.getReferenceData().hasInstrument(request.key().instrumentId())) {
          trader.submitRequest(request);
        }
      }
    }
  }
}
