package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.client.CancelOnDisconnect;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.Request;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.Role;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Checks cancel-on-disconnect on a cluster without other faults or orders. Sessions that stay
 * connected, or return in time, keep their orders while event loops of matching nodes stall, and
 * lose them when they close. Requests meanwhile make shards hot, so that stalled loops hold other
 * loops' sockets.
 */
final class PresenceChecks {
  private static final int FIRM = 1;
  private static final int STALL_COUNT = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(20);
  // Longer than a node waits for gateways after its pause, and than a link's silence.
  private static final Duration RECOVERY_DURATION = Duration.ofSeconds(4);
  private static final CancelOnDisconnect RETURNING_SESSION =
      new CancelOnDisconnect(Duration.ofMillis(400), "returning");
  private static final ClientOptions OPTIONS = ClientOptions.DEFAULT.withRetryRefusals(true);

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private final RivanneClient observer;
  private final List<RivanneClient> owners = new ArrayList<>();
  private final List<Long> orderIds = new ArrayList<>();
  private int requestCount;
  private boolean sendsLoad;

  PresenceChecks(RunContext run, SimulatedCluster cluster) {
    this.run = run;
    this.cluster = cluster;
    choices = run.createChoices();
    observer = connectClient(cluster.getClientPorts(), OPTIONS);
  }

  void checkPresence() {
    var leastPeriod = new CancelOnDisconnect(Duration.ofMillis(1), null);
    cluster.getClientPorts().forEach(port -> submitRestingOrders(connectOwner(port, leastPeriod)));
    Endpoint.ClientPort port = choices.pickOne(cluster.getClientPorts());
    submitRestingOrders(connectOwner(port, RETURNING_SESSION));
    sendsLoad = true;
    sendLoad(choices.pickOne(cluster.getConfig().instruments()).symbol());
    for (int count = 0; count < STALL_COUNT; count++) {
      run.simulator().runFor(choices.drawDuration(1000, 1500));
      owners.removeLast().close();
      run.simulator().runFor(choices.drawDuration(10, 100));
      Runnable repair = stallLoops();
      connectOwner(port, RETURNING_SESSION);
      run.simulator().runFor(Duration.ofMillis(choices.drawInt(1000, 7000)));
      repair.run();
    }
    sendsLoad = false;
    run.simulator().runFor(RECOVERY_DURATION);
    checkStatuses(OrderStatus.LIVE, "a stalled loop cancels no order of a connected session");

    owners.forEach(RivanneClient::close);
    run.simulator().runFor(Duration.ofSeconds(1));
    checkStatuses(OrderStatus.CANCELLED, "the orders of a closed session are cancelled in time");
    run.coverage().addCount("orders kept through stalled loops", orderIds.size());
  }

  private RivanneClient connectOwner(Endpoint.ClientPort gateway, CancelOnDisconnect setting) {
    owners.add(connectClient(List.of(gateway), OPTIONS.withCancelOnDisconnect(setting)));
    return owners.getLast();
  }

  private void submitRestingOrders(RivanneClient owner) {
    for (InstrumentConfig instrument : cluster.getConfig().instruments()) {
      Request order =
          Request.createLimitOrder(
              FIRM, createId(), instrument.symbol(), Side.SELL, new BigDecimal(999), 1);
      Result result = awaitResult(owner.submitRequest(order));
      // The run can have left a control that rejects it.
      if (result.reason() == Reason.NONE) {
        orderIds.add(result.orderId());
      }
    }
  }

  private void sendLoad(String symbol) {
    if (sendsLoad) {
      var _ = observer.submitRequest(Request.createCancel(FIRM, createId(), symbol, createId()));
      run.schedule(REQUEST_INTERVAL, () -> sendLoad(symbol));
    }
  }

  /** Stalls at most one loop of each matching node, until the returned task runs. */
  private Runnable stallLoops() {
    List<Runnable> repairs = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes(Role.MATCHING)) {
      SimulatedHost host = node.getHost();
      if (choices.drawPercent(host.getEventLoops().size() > 1 ? 75 : 15)) {
        int loopIndex = choices.drawInt(0, host.getEventLoops().size() - 1);
        run.traceEvent("loop " + loopIndex + " of " + node.getName() + " stalls");
        repairs.add(host.stallLoop(loopIndex));
      }
    }
    return () -> repairs.forEach(Runnable::run);
  }

  private void checkStatuses(OrderStatus expected, String rule) {
    for (long orderId : orderIds) {
      var order = awaitResult(observer.queryOrders(OrderQuery.ofOrderId(FIRM, orderId))).getFirst();
      checkRule(order.status() == expected, rule, order);
    }
  }

  private String createId() {
    return "presence-" + requestCount++;
  }

  private RivanneClient connectClient(List<Endpoint.ClientPort> ports, ClientOptions options) {
    EventLoop loop = cluster.startClientHost().getEventLoop(0);
    return awaitResult(RivanneClient.connect(loop, ports, SimulatedCluster.TOKEN, options));
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    run.simulator().runUntil(future::isDone, TIMEOUT);
    return future.join();
  }
}
