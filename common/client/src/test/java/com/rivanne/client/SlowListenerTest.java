package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.MarketData;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowListenerTest {
  private static final int EVENT_COUNT = 400;
  private static final int CALLBACK_MS = 25;
  private static final ClientOptions MONITORED =
      ClientOptions.DEFAULT.withCancelOnDisconnect(CancelOnDisconnect.DEFAULT);

  private final ClientFixture fixture = new ClientFixture(1);
  private final EventLoop loop = fixture.clientHost.getEventLoop(0);
  // Simulated time stands still within an iteration, so the listener advances the client's clock.
  private long listenerTimeMs;
  private ClientOptions options = MONITORED;
  private final List<Long> flushTimesMs = new ArrayList<>(List.of(0L));
  private final List<Long> deliveredSequences = new ArrayList<>();
  private final List<RivanneClient> clients = new ArrayList<>();
  private final List<Connection> connections = new ArrayList<>();
  private final List<ConnectionHandler> handlers = new ArrayList<>();
  private final SessionGroup group = new SessionGroup(createLoopProxy());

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

  @Test
  void shouldReconnectWithinTheGracePeriodDuringAFrameOfReports() {
    ByteWriter frame = subscribeToReportBacklog();
    fixture.venue.getCurrentGateway().killProcess();

    assertReconnectDuringFrame(frame);

    fixture.runUntil(() -> deliveredSequences.size() >= EVENT_COUNT);
    assertAllEventsDelivered();
  }

  @Test
  void shouldReconnectWithinTheGracePeriodDuringAFrameOfTrades() {
    subscribeToTrades();
    fixture.venue.getCurrentGateway().killProcess();

    assertReconnectDuringFrame(encodeTrades(1, EVENT_COUNT - 1));

    fixture.runForMs(100);
    deliverFrame(encodeTrades(EVENT_COUNT, EVENT_COUNT));
    fixture.runUntil(() -> deliveredSequences.size() >= EVENT_COUNT);
    assertAllEventsDelivered();
  }

  @Test
  void shouldLeaveASilentGatewayDuringAFrameOfReports() {
    ByteWriter frame = subscribeToReportBacklog();
    fixture.venue.getCurrentGateway().pauseProcess();

    deliverFrame(frame);
    fixture.runUntil(() -> connections.size() > 1);

    // The grace period starts after 3 s of silence.
    assertThat(listenerTimeMs)
        .isLessThan(3_000 + CancelOnDisconnect.DEFAULT.gracePeriod().toMillis());
  }

  @Test
  void shouldKeepTheSessionOnAnotherGatewayUntilTheBacklogHasEnded() {
    ByteWriter frame = subscribeToReportBacklog();
    var silentGateway = fixture.venue.getCurrentGateway();
    silentGateway.pauseProcess();

    deliverFrame(frame);
    fixture.runUntil(() -> fixture.venue.getCurrentGateway() != silentGateway);

    assertThat(listenerTimeMs).isLessThan(3_000);
    fixture.runUntil(() -> deliveredSequences.size() >= EVENT_COUNT);
    fixture.runForMs(15_000);
    assertAllEventsDelivered();
    assertThat(fixture.venue.logons).extracting(Logon::gracePeriodMs).containsOnly(2_000);
    assertThat(fixture.venue.logons.stream().map(Logon::sessionId).distinct()).hasSize(1);
    assertThat(fixture.venue.openConnectionCount).isEqualTo(2);
    fixture.venue.startGateways();
    fixture.runUntil(() -> fixture.venue.openConnectionCount == 1);
  }

  @Test
  void shouldCloseBothConnectionsWithTheClient() {
    ByteWriter frame = subscribeToReportBacklog();
    deliverFrame(frame);
    fixture.runUntil(() -> fixture.venue.openConnectionCount == 2);

    clients.getFirst().close();

    fixture.runUntil(() -> fixture.venue.openConnectionCount == 0);
    assertThat(deliveredSequences).hasSizeLessThan(EVENT_COUNT);
  }

  @Test
  void shouldDeliverSlicedFramesOfTradesInOrder() {
    subscribeToTrades();
    ConnectionHandler handler = handlers.getLast();

    loop.execute(
        () -> {
          for (int first = 1; first < EVENT_COUNT; first += 100) {
            byte[] frame = encodeTrades(first, first + 99).toByteArray();
            handler.onFrame(connections.getLast(), new ByteReader(frame));
          }
        });

    fixture.runUntil(() -> deliveredSequences.size() >= EVENT_COUNT);
    assertAllEventsDelivered();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReconnectDuringTheBacklogOfAnotherSession(boolean pauseGateway) {
    List<ClientSession> sessions = new ArrayList<>();
    SessionListener listener =
        new SessionListener() {
          @Override
          public void onReport(ExecutionReport report) {
            recordSlowCallback(report.getFillSequence());
          }
        };
    var gateways = fixture.venue.getGateways();
    loop.execute(() -> group.openSession(gateways, FakeVenue.TOKEN, MONITORED, listener));
    fixture.runForMs(100);
    var failingGateway = fixture.venue.getCurrentGateway();
    loop.execute(
        () ->
            sessions.add(
                group.openSession(gateways, FakeVenue.TOKEN, ClientOptions.DEFAULT, listener)));
    fixture.runForMs(100);
    int topicMask = ReportTopic.FILLS.getMask();
    loop.execute(
        () -> sessions.getFirst().subscribe(FakeVenue.FIRMS, topicMask, ReportCursor.BEGINNING));
    fixture.runForMs(100);

    deliverFrame(encodeReportBacklog());
    if (pauseGateway) {
      failingGateway.pauseProcess();
    } else {
      failingGateway.killProcess();
    }
    fixture.runUntil(() -> fixture.venue.logons.size() == 3);

    assertThat(listenerTimeMs).isLessThan(pauseGateway ? 3_000 : 1_000);
    fixture.runUntil(() -> deliveredSequences.size() >= EVENT_COUNT);
    assertAllEventsDelivered();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldTimeOutARequestAndAQueryOnTimeBehindTheBacklog(boolean dropResults) {
    ByteWriter frame = subscribeToReportBacklog();
    fixture.venue.resultsDropped = dropResults;
    deliverFrame(frame);

    var result = clients.getFirst().submitRequest(ClientFixture.createOrder("A", "AAA"));
    var matches = clients.getFirst().queryOrders(OrderQuery.ofClientOrderId(1, "A"));
    fixture.runForMs(1);
    listenerTimeMs += 20_000;
    fixture.runForMs(200);

    assertThat(result).isDone();
    assertThat(result.join().reason()).isEqualTo(Reason.TIMEOUT);
    assertThat(matches).isCompletedExceptionally();
    fixture.runUntil(() -> deliveredSequences.size() >= EVENT_COUNT);
    fixture.venue.resultsDropped = false;
    assertAcceptedOnce(clients.getFirst());
  }

  @ParameterizedTest
  @CsvSource({
    "false, 1000, NONE",
    "false, 20000, TIMEOUT",
    "true, 1000, NONE",
    "true, 20000, TIMEOUT"
  })
  void shouldTimeOutARequestWhoseAnswerWaitsInTheSocketOnlyAfterItsTimeouts(
      boolean useOtherSession, int listenerDelayMs, Reason expectedReason) {
    options = ClientOptions.DEFAULT;
    RivanneClient otherClient = connectClient();
    var otherGateway = fixture.venue.getCurrentGateway();
    ByteWriter frame = subscribeToReportBacklog();
    RivanneClient trader = useOtherSession ? otherClient : clients.getLast();
    var traderGateway = useOtherSession ? otherGateway : fixture.venue.getCurrentGateway();
    // To the client, the delayed answer equals one that waits behind the reports in its socket.
    traderGateway.pauseProcess();
    var result = trader.submitRequest(ClientFixture.createOrder("A", "AAA"));
    fixture.runForMs(1);

    deliverFrame(frame);
    listenerTimeMs += listenerDelayMs;
    fixture.runForMs(100);
    traderGateway.resumeProcess();

    assertThat(fixture.awaitValue(result).reason()).isEqualTo(expectedReason);
    assertAcceptedOnce(trader);
  }

  private void assertAcceptedOnce(RivanneClient trader) {
    var retry = trader.submitRequest(ClientFixture.createOrder("A", "AAA"));
    assertThat(fixture.awaitValue(retry).reason()).isEqualTo(Reason.NONE);
    assertThat(fixture.awaitValue(trader.queryOrders(OrderQuery.ofClientOrderId(1, "A"))))
        .hasSize(1);
  }

  @Test
  void shouldTimeOutARequestOfASilentConnectionDuringTheSlowReadsOfAnotherSession() {
    assertTimeoutDuringSlowReads(/* traderReceivesFrames= */ false);
  }

  @Test
  void shouldTimeOutARequestOfAOneWayConnectionDuringTheSlowReadsOfAnotherSession() {
    assertTimeoutDuringSlowReads(/* traderReceivesFrames= */ true);
  }

  private void assertTimeoutDuringSlowReads(boolean traderReceivesFrames) {
    options = ClientOptions.DEFAULT.withHeartbeatTimeout(Duration.ofMinutes(1));
    var gateways = fixture.venue.getGateways().subList(0, 1);
    RivanneClient trader =
        fixture.awaitValue(RivanneClient.connect(group, gateways, FakeVenue.TOKEN, options));
    var traderGateway = fixture.venue.getCurrentGateway();
    fixture.awaitValue(trader.subscribeMarketData(List.of("AAA"), new MarketDataListener() {}));
    subscribeToTrades();
    traderGateway.pauseProcess();
    var result = trader.submitRequest(ClientFixture.createOrder("A", "AAA"));

    // The default timeouts of a request add up to 16 s, and a tick takes about 0.8 s.
    for (int sequence = 1; listenerTimeMs < 30_000; sequence++) {
      ByteWriter frame = encodeTrades(sequence, sequence);
      if (traderReceivesFrames) {
        var reader = new ByteReader(frame.toByteArray());
        loop.execute(() -> handlers.getFirst().onFrame(connections.getFirst(), reader));
      }
      deliverFrame(frame);
      listenerTimeMs += 300;
      fixture.runForMs(20);
    }

    assertThat(result).isDone();
    assertThat(result.join().reason()).isEqualTo(Reason.TIMEOUT);
  }

  private void subscribeToTrades() {
    MarketDataListener listener =
        new MarketDataListener() {
          @Override
          public void onTrade(Trade trade) {
            recordSlowCallback(trade.sequence());
          }
        };
    fixture.awaitValue(connectClient().subscribeMarketData(List.of("AAA"), listener));
    // An instrument's events start with its snapshot.
    ByteWriter events = new ByteWriter();
    MarketEvent.appendTo(events, MarketEvent.Kind.SNAPSHOT_START, 0, 0, Side.BUY, 0, 0, 1);
    MarketEvent.appendTo(events, MarketEvent.Kind.SNAPSHOT_END, 0, 0, Side.BUY, 0, 0, 1);
    ByteWriter frame = new ByteWriter();
    new MessageEncoder().writeMarketData(frame, MarketData.wrap(0, 0, events));
    // The answer to the heartbeat that precedes the subscription arrives first.
    fixture.runForMs(10);
    deliverFrame(frame);
    fixture.runForMs(100);
  }

  /** Returns the frame with which a gateway would send the whole backlog. */
  private ByteWriter subscribeToReportBacklog() {
    ReportListener listener =
        new ReportListener() {
          @Override
          public void onReport(Report report, ReportCursor cursor) {
            recordSlowCallback(report.fillSequence());
          }
        };
    fixture.awaitValue(
        connectClient()
            .subscribe(
                FakeVenue.FIRMS, Set.of(ReportTopic.FILLS), ReportCursor.BEGINNING, listener));
    fixture.runForMs(100);
    return encodeReportBacklog();
  }

  private ByteWriter encodeReportBacklog() {
    fixture.venue.lastReportSequence = EVENT_COUNT;
    fixture.venue.leaderlessShard = 1;
    ByteWriter frame = new ByteWriter();
    frame.writeLong(PackedReport.MESSAGE_HEADER);
    ExecutionReport fill =
        new ExecutionReport().setKind(ReportKind.FILL).setOrderId(OrderIds.createOrderId(0, 1));
    for (long sequence = 1; sequence <= EVENT_COUNT; sequence++) {
      PackedReport.writeReport(frame, fill.setSequence(sequence).setFillSequence(sequence));
    }
    return frame;
  }

  private static ByteWriter encodeTrades(long firstSequence, long lastSequence) {
    ByteWriter events = new ByteWriter();
    for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
      MarketEvent.appendTo(events, MarketEvent.Kind.TRADE, 0, sequence, Side.BUY, 100, 1, 1);
    }
    ByteWriter frame = new ByteWriter();
    new MessageEncoder().writeMarketData(frame, MarketData.wrap(0, lastSequence, events));
    return frame;
  }

  private void recordSlowCallback(long sequence) {
    deliveredSequences.add(sequence);
    listenerTimeMs += CALLBACK_MS;
  }

  private void deliverFrame(ByteWriter frame) {
    loop.execute(
        () ->
            handlers.getLast().onFrame(connections.getLast(), new ByteReader(frame.toByteArray())));
    fixture.runForMs(1);
  }

  private void assertReconnectDuringFrame(ByteWriter frame) {
    int logonCount = fixture.venue.logons.size();
    deliverFrame(frame);
    assertThat(deliveredSequences).isNotEmpty();
    fixture.runUntil(() -> fixture.venue.logons.size() > logonCount);
    assertThat(listenerTimeMs).isLessThan(CancelOnDisconnect.DEFAULT.gracePeriod().toMillis());
  }

  private void assertAllEventsDelivered() {
    assertThat(deliveredSequences)
        .isEqualTo(LongStream.rangeClosed(1, EVENT_COUNT).boxed().toList());
  }

  private RivanneClient connectClient() {
    clients.add(
        fixture.awaitValue(
            RivanneClient.connect(group, fixture.venue.getGateways(), FakeVenue.TOKEN, options)));
    return clients.getLast();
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
            case "connect" -> {
              handlers.add((ConnectionHandler) arguments[1]);
              connections.add(createConnectionProxy(result));
              yield connections.getLast();
            }
            default -> result;
          };
        });
  }

  private Connection createConnectionProxy(Object connection) {
    AtomicBoolean writeFailed = new AtomicBoolean();
    return createProxy(
        Connection.class,
        (_, method, arguments) -> {
          if (method.getName().equals("flushFrames")) {
            flushTimesMs.add(listenerTimeMs);
            writeFailed.compareAndSet(false, !fixture.venue.getCurrentGateway().isAlive());
          }
          return method.getName().equals("isClosed")
              ? writeFailed.get()
              : method.invoke(connection, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
