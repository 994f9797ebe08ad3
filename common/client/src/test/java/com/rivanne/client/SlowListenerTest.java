package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.ReportTopic;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowListenerTest {
  private static final int EVENT_COUNT = 400;
  private static final int CALLBACK_MS = 25;

  private final ClientFixture fixture = new ClientFixture(1);
  private final EventLoop loop = fixture.clientHost.getEventLoop(0);
  // Simulated time stands still within an iteration, so the listener advances the client's clock.
  private long listenerTimeMs;
  private final List<Long> flushTimesMs = new ArrayList<>(List.of(0L));

  @Test
  void shouldSendHeartbeatsWhileOneIterationDeliversABacklog() {
    RivanneClient client = connectClient();
    fixture.venue.lastReportSequence = EVENT_COUNT / FakeVenue.SHARD_COUNT;
    fixture.venue.eventsPerInterval = EVENT_COUNT;
    ReportListener listener =
        new ReportListener() {
          @Override
          public void onReport(Report report, ReportCursor cursor) {
            listenerTimeMs += CALLBACK_MS;
          }
        };

    var _ =
        client.subscribe(
            FakeVenue.FIRMS, Set.of(ReportTopic.FILLS), ReportCursor.BEGINNING, listener);

    assertHeartbeatsDuringCallbacks();
  }

  @Test
  void shouldSendHeartbeatsBetweenSlowQueryCallbacks() {
    RivanneClient client = connectClient();

    for (int index = 0; index < EVENT_COUNT; index++) {
      var _ =
          client
              .searchOrders(OrderQuery.ofClientOrderId(1, "id-" + index))
              .whenComplete((_, _) -> listenerTimeMs += CALLBACK_MS);
    }

    assertHeartbeatsDuringCallbacks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldSendHeartbeatsBetweenSlowCallbacksForAnUnlistedSymbol(boolean isOrder) {
    RivanneClient client = connectClient();

    for (int index = 0; index < EVENT_COUNT; index++) {
      CompletableFuture<?> future =
          isOrder
              ? client.submitRequest(ClientFixture.createOrder("id-" + index, "TYPO"))
              : client.searchOrders(OrderQuery.ofClientOrderId(1, "id").withInstrument("TYPO"));
      var _ = future.whenComplete((_, _) -> listenerTimeMs += CALLBACK_MS);
    }

    assertHeartbeatsDuringCallbacks();
  }

  private RivanneClient connectClient() {
    var options = ClientOptions.DEFAULT.withCancelOnDisconnect(CancelOnDisconnect.DEFAULT);
    return fixture.awaitValue(
        RivanneClient.connect(
            createLoopProxy(), fixture.venue.getGateways(), FakeVenue.TOKEN, options));
  }

  private void assertHeartbeatsDuringCallbacks() {
    fixture.runUntil(() -> listenerTimeMs == CALLBACK_MS * EVENT_COUNT);
    fixture.runForMs(10);

    flushTimesMs.add(listenerTimeMs);
    for (int index = 1; index < flushTimesMs.size(); index++) {
      assertThat(flushTimesMs.get(index) - flushTimesMs.get(index - 1)).isLessThan(1_000);
    }
    assertThat(fixture.venue.heartbeatCount).isGreaterThanOrEqualTo(10);
  }

  private EventLoop createLoopProxy() {
    return createProxy(
        EventLoop.class,
        (_, method, arguments) -> {
          Object result = method.invoke(loop, arguments);
          return switch (method.getName()) {
            case "getTimeNs" -> (long) result + TimeUnit.MILLISECONDS.toNanos(listenerTimeMs);
            case "connect" -> createConnectionProxy(result);
            default -> result;
          };
        });
  }

  private Connection createConnectionProxy(Object connection) {
    return createProxy(
        Connection.class,
        (_, method, arguments) -> {
          if (method.getName().equals("flushFrames")) {
            flushTimesMs.add(listenerTimeMs);
          }
          return method.invoke(connection, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
