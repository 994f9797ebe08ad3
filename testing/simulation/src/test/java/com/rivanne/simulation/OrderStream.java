package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sessions that send orders to shard 0 at a steady rate, and never retry a refusal. Each has its
 * own credential, because the bursts of the scenario's workload exhaust their credential's queue
 * share.
 */
final class OrderStream {
  private static final Duration LOGON_TIME = Duration.ofMillis(500);

  private final Scenario scenario;
  private final EventLoop loop;
  private final List<Reason> results = new ArrayList<>();
  private final Deque<Long> pendingSendTimesNs = new ArrayDeque<>();
  private long maxLatencyNs;
  private long orderCount;
  private int disconnectCount;
  private boolean stopped;

  /** Successive sessions start at successive gateways. */
  OrderStream(Scenario scenario, int sessionCount, Duration orderInterval) {
    this.scenario = scenario;
    loop = scenario.cluster.startClientHost().getEventLoop(0);
    List<String> tokens =
        IntStream.range(0, sessionCount)
            .mapToObj(index -> scenario.issueToken("stream-" + index))
            .toList();
    loop.execute(
        () -> {
          SessionGroup group = new SessionGroup(loop);
          tokens.forEach(token -> startSession(group, token, orderInterval));
        });
    scenario.runFor(Duration.ofSeconds(1));
  }

  void stopSending() {
    stopped = true;
  }

  void clearResults() {
    results.clear();
    maxLatencyNs = 0;
  }

  int getDisconnectCount() {
    return disconnectCount;
  }

  /** Also counts the wait of the orders that have no result yet. */
  void assertAllFinalWithin(Duration maxLatency, int minResultCount) {
    assertThat(results).hasSizeGreaterThan(minResultCount);
    assertThat(results.stream().distinct()).allMatch(reason -> reason.getStatus().isFinal());
    long pendingNs =
        pendingSendTimesNs.isEmpty() ? 0 : loop.getTimeNs() - pendingSendTimesNs.getFirst();
    assertThat(Duration.ofNanos(Math.max(maxLatencyNs, pendingNs))).isLessThan(maxLatency);
  }

  private void startSession(SessionGroup group, String token, Duration orderInterval) {
    SessionListener listener =
        new SessionListener() {
          @Override
          public void onResult(long sendTimeNs, Reason reason, long orderId) {
            results.add(reason);
            pendingSendTimesNs.remove(sendTimeNs);
            maxLatencyNs = Math.max(maxLatencyNs, loop.getTimeNs() - sendTimeNs);
          }

          @Override
          public void onDisconnect(String reason) {
            disconnectCount++;
          }
        };
    ClientSession session =
        group.openSession(
            scenario.cluster.getClientPorts(),
            token,
            ClientOptions.DEFAULT.withRetryRefusals(false),
            listener);
    loop.schedule(
        LOGON_TIME.toNanos(),
        () -> loop.scheduleRepeating(orderInterval.toNanos(), () -> submitOrder(session)));
  }

  private void submitOrder(ClientSession session) {
    if (stopped) {
      return;
    }
    OrderRequest order = RequestGenerator.createProbe(0).toOrderRequest();
    order.getClientOrderId().setText("order-" + ++orderCount);
    long nowNs = loop.getTimeNs();
    pendingSendTimesNs.add(nowNs);
    assertThat(session.submitRequest(order, nowNs)).isNull();
  }
}
