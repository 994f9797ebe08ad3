package com.rivanne.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rivanne.client.ClientException;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.MarketDataListener;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.ReportListener;
import com.rivanne.client.Request;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.MarketData;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.PackedNets;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.protocol.wire.SubscribeMarketData;
import com.rivanne.protocol.wire.SwapCheckpoint;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.Connection;
import com.rivanne.transport.FrameDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class ClientProtocolFuzzTest {
  static Stream<Object> createClientFrames() {
    MessageEncoder encoder = new MessageEncoder();
    return Seeds.addMutations(
        FrameList.recordFrames(
            frames -> {
              frames.addFrame(
                  frame ->
                      encoder.writeLogon(
                          frame, new Logon(MinimalCluster.FIRST_FIRM_TOKEN, 1, 0, 0)));
              frames.addFrame(
                  frame ->
                      encoder.writeSubscribe(
                          frame,
                          new Subscribe(FirmSet.of(1), ReportTopic.ALL_MASK, new long[1], 0)));
              List<OrderRequest> requests = SampleOrders.createRequests();
              for (int index = 0; index < requests.size(); index++) {
                encoder.writeRequest(frames.beginFrame(), requests.get(index), index + 1L, false);
                frames.endFrame();
              }
              frames.addFrame(
                  frame ->
                      encoder.writeQuery(
                          frame, new Query(1, 1, 0, OrderIds.NONE, ClientOrderId.of(1))));
              frames.addFrame(
                  frame ->
                      encoder.writeQuery(
                          frame,
                          new Query(
                              2,
                              Query.ANY_FIRM,
                              0,
                              OrderIds.createOrderId(0, 1),
                              new ClientOrderId())));
              Query unlisted =
                  Query.forRejection(
                      new ReferenceRejection(
                          Reason.UNKNOWN_INSTRUMENT,
                          1,
                          ReferenceRejection.BY_SYMBOL,
                          "NEW",
                          ClientOrderId.of("a"),
                          2,
                          3));
              frames.addFrame(frame -> encoder.writeQuery(frame, unlisted));
              var marketData = new SubscribeMarketData(0, 0, BitSet.valueOf(new long[] {1}));
              frames.addFrame(frame -> encoder.writeSubscribeMarketData(frame, marketData));
              frames.addFrame(
                  frame ->
                      encoder.writeSwapCheckpoint(frame, new SwapCheckpoint("a", 0, new byte[2])));
              frames.addFrame(encoder::writeHeartbeat);
            }));
  }

  static Stream<Object> createGatewayFrames() {
    MessageEncoder encoder = new MessageEncoder();
    long orderId = OrderIds.createOrderId(0, 1);
    ExecutionReport report =
        new ExecutionReport()
            .setKind(ReportKind.FILL)
            .setSequence(1)
            .setOrderId(orderId)
            .setFirm(1);
    report.getClientOrderId().setText("text");
    ByteWriter events = new ByteWriter();
    for (MarketEvent.Kind kind : MarketEvent.Kind.values()) {
      MarketEvent.appendTo(events, kind, 0, 1, Side.BUY, 100, 5, 9);
    }
    var match = new QueryResult.Match(0, orderId, OrderStatus.FILLED, Reason.NONE, 1, 1);
    return Seeds.addMutations(
        FrameList.recordFrames(
            frames -> {
              frames.addFrame(frame -> encoder.writeResult(frame, 0, 1, Reason.NONE, orderId, 1));
              frames.addFrame(
                  frame -> encoder.writeResult(frame, 0, 2, Reason.OUT_OF_ORDER, OrderIds.NONE, 0));
              frames.addFrame(frame -> encoder.writeReport(frame, report));
              frames.addFrame(frame -> encoder.writeProgress(frame, 0, 2, 2));
              frames.addFrame(frame -> encoder.writeNet(frame, 1, 1, 0, 0, 5));
              frames.addFrame(frame -> encoder.writeEpochSettled(frame, 1));
              frames.addFrame(
                  frame ->
                      encoder.writeQueryResult(
                          frame, new QueryResult(1, Reason.NONE, List.of(match))));
              frames.addFrame(
                  frame -> encoder.writeMarketData(frame, MarketData.wrap(0, 1, events)));
              sendLogonAccepted(frames);
              frames.addFrame(
                  frame ->
                      encoder.writeSessionError(
                          frame, new SessionError(SessionError.Code.TIMEOUT, "timeout")));
            }));
  }

  @MethodSource("createClientFrames")
  @FuzzTest
  void shouldKeepServingAndRevealNoOtherFirm(byte[] input) {
    MinimalCluster cluster = new MinimalCluster();
    FrameList.sendFrames(input, cluster.connectClient((_, frame) -> assertOnlyFirstFirm(frame)));
    cluster.assertStillServing();
  }

  @MethodSource("createGatewayFrames")
  @FuzzTest
  void shouldEndClientOnlyWithClientException(byte[] input) {
    Simulator simulator = new Simulator(1);
    List<Connection> connections = new ArrayList<>();
    simulator
        .startNode(0, 1)
        .listenForClients(
            0,
            connection -> {
              connections.add(connection);
              sendLogonAccepted(connection);
              return (_, _) -> {};
            });
    var logon =
        RivanneClient.connect(
            simulator.startClient(1).getEventLoop(0),
            List.of(simulator.getClientPort(0)),
            "token",
            ClientOptions.DEFAULT.withRetryRefusals(input.length % 2 == 0));
    simulator.runUntil(logon::isDone, Duration.ofSeconds(1));
    RivanneClient client = logon.join();
    Request order = Request.createMarketOrder(1, "1", "RV", Side.BUY, 1);
    List<CompletableFuture<?>> futures =
        List.of(
            client.getTermination(),
            client.subscribeMarketData(List.of("RV"), new MarketDataListener() {}),
            client.submitRequest(order),
            client.submitRequest(order.toCancel("2")),
            client.queryOrders(OrderQuery.ofClientOrderId(1, "1")),
            client.subscribe(
                FirmSet.of(1),
                Set.of(ReportTopic.values()),
                ReportCursor.BEGINNING,
                new ReportListener() {}));
    simulator.runFor(Duration.ofMillis(5));

    FrameList.sendFrames(input, connections.getFirst());
    simulator.runFor(Duration.ofMillis(100));

    for (CompletableFuture<?> future : futures) {
      if (future.isCompletedExceptionally()) {
        assertThat(future.exceptionNow()).isInstanceOf(ClientException.class);
      }
    }
  }

  @MethodSource({"createClientFrames", "createGatewayFrames"})
  @FuzzTest
  void shouldDecodeOrRefuseEveryClientMessage(byte[] input) {
    MessageDecoder decoder = new MessageDecoder();
    FrameList.decodeFrames(
        input,
        frame -> {
          switch (decoder.wrap(frame)) {
            case REQUEST, PACKED_REQUESTS -> assertLeaderReadsSameRequest(decoder);
            case LOGON -> decoder.readLogon();
            case LOGON_ACCEPTED -> decoder.readLogonAccepted(_ -> null);
            case SESSION_ERROR -> decoder.readSessionError();
            case RESULT -> decoder.readResult();
            case SUBSCRIBE -> decoder.readSubscribe();
            case REPORT -> decoder.readReport(new ExecutionReport());
            case PACKED_REPORTS -> new PackedReport().readFrom(frame).unpackReport();
            case PACKED_NETS -> PackedNets.readNet(frame, new NetChange());
            case PROGRESS -> decoder.readProgress();
            case NET -> decoder.readNet(new NetChange());
            case EPOCH_SETTLED -> decoder.readEpochSettled();
            case SUBSCRIBE_MARKET_DATA -> decoder.readSubscribeMarketData();
            case MARKET_DATA -> decoder.readMarketData();
            case SWAP_CHECKPOINT -> decoder.readSwapCheckpoint();
            case CHECKPOINT -> decoder.readCheckpoint();
            case QUERY -> decoder.readQuery();
            case QUERY_RESULT -> decoder.readQueryResult();
            case UNLISTED_REQUEST -> decoder.readUnlistedRequest();
            case CLUSTER_IDENTITY -> decoder.readClusterId();
            case GATEWAY_LIST -> decoder.readGatewayList();
            case PRESENCE -> decoder.readPresence();
            case STANDBY -> decoder.readStandbyToken();
            case CREDIT_QUERY -> decoder.readCreditQuery();
            case CREDIT_USAGE -> decoder.readCreditUsage();
            case HEARTBEAT -> {}
          }
        });
  }

  /** A record that a leader refuses would close the link that all sessions of a loop share. */
  private static void assertLeaderReadsSameRequest(MessageDecoder decoder) {
    RequestRecord sent = new RequestRecord();
    sent.setStreamPosition(
        1, decoder.readRequest(sent.getRequest()), decoder.isPredecessorRequired());
    // A gateway forwards only existing firms and instruments.
    sent.getRequest().setFirm(1).setInstrumentId(0);
    byte[] bytes = Seeds.encodeBytes(sent::writeTo);
    RequestRecord received = new RequestRecord();
    assertThatCode(() -> received.readFrom(new ByteReader(bytes))).doesNotThrowAnyException();
    assertThat(Seeds.encodeBytes(received::writeTo)).isEqualTo(bytes);
  }

  static Stream<Object> createStreams() {
    return Seeds.addMutations(new byte[] {2, 0, 0, 0, 7, 7, 0, 0, 0, 0, 1, 0, 0, 0, 9});
  }

  @MethodSource("createStreams")
  @FuzzTest
  void shouldFindSameFramesAtAnyReadSize(byte[] input) {
    assertThat(splitStream(input, 3)).isEqualTo(splitStream(input, input.length));
  }

  private static List<String> splitStream(byte[] stream, int readBytes) {
    FrameDecoder decoder = new FrameDecoder(200, 64);
    List<String> frames = new ArrayList<>();
    try {
      for (int offset = 0; offset < stream.length; offset += readBytes) {
        decoder.getBuffer().writeBytes(stream, offset, Math.min(readBytes, stream.length - offset));
        for (ByteReader frame = decoder.pollFrame(); frame != null; frame = decoder.pollFrame()) {
          frames.add(Arrays.toString(frame.readBytes(frame.getRemaining())));
        }
        decoder.trimBuffer();
      }
    } catch (MalformedDataException exception) {
      frames.add(exception.getMessage());
    }
    return frames;
  }

  private static void sendLogonAccepted(Connection connection) {
    ReferenceData referenceData = new ReferenceData(1, List.of(new Instrument(0, "RV", 1, 0)));
    new MessageEncoder()
        .writeLogonAccepted(
            connection.beginFrame(), new LogonAccepted(0, FirmSet.of(1), referenceData), 0);
    connection.endFrame();
  }

  private static void assertOnlyFirstFirm(ByteReader frame) {
    MessageDecoder decoder = new MessageDecoder();
    switch (decoder.wrap(frame)) {
      case REPORT -> {
        ExecutionReport report = new ExecutionReport();
        decoder.readReport(report);
        assertThat(report.getFirm()).isOne();
      }
      case NET -> {
        NetChange net = new NetChange();
        decoder.readNet(net);
        assertThat(net.getFirm()).isOne();
      }
      // The shard's first order belongs to firm 2.
      case QUERY_RESULT ->
          assertThat(decoder.readQueryResult().matches())
              .noneMatch(match -> match.orderId() == OrderIds.createOrderId(0, 1));
      default -> {}
    }
  }
}
