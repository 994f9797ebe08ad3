package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.MessageType;
import com.rivanne.protocol.wire.PackedNets;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.protocol.wire.PackedRequests;
import com.rivanne.protocol.wire.PackedResults;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Speaks the client protocol without the library's retries and filters, and records all input. */
final class TestClient implements ConnectionHandler {
  final List<Result> results = new ArrayList<>();
  final List<ExecutionReport> reports = new ArrayList<>();
  final List<Net> nets = new ArrayList<>();
  final List<QueryResult> queryResults = new ArrayList<>();
  final long[] cursors = {Subscribe.FROM_NOW, Subscribe.FROM_NOW};
  final Connection connection;
  long settledEpoch = Subscribe.FROM_NOW;
  int heartbeatCount;
  int logonAcceptedCount;
  boolean usesPackedMessages;
  boolean loggedOn;
  boolean closed;
  SessionError.@Nullable Code errorCode;
  String errorMessage = "";

  private final MessageEncoder encoder = new MessageEncoder();
  private final MessageDecoder decoder = new MessageDecoder();

  int auctionFillCount;

  TestClient(EventLoop loop, Endpoint gateway) {
    connection = loop.connect(gateway, this);
  }

  void sendFrame(Consumer<ByteWriter> payloadWriter) {
    payloadWriter.accept(connection.beginFrame());
    connection.endFrame();
  }

  void sendLogon(String token, long streamId, long highestFillEpoch) {
    sendFrame(frame -> encoder.writeLogon(frame, new Logon(token, streamId, highestFillEpoch, 0)));
  }

  void sendStandby(String token) {
    sendFrame(frame -> encoder.writeStandby(frame, token));
  }

  void sendHeartbeat() {
    sendFrame(encoder::writeHeartbeat);
  }

  /** Sends an order whose sequence and client order ID are both {@code number}. */
  void sendOrder(int firm, int instrumentId, long number) {
    sendRequest(createOrder(firm, instrumentId, number), number, false);
  }

  static OrderRequest createOrder(int firm, int instrumentId, long number) {
    OrderRequest request = new OrderRequest().setFirm(firm).setInstrumentId(instrumentId);
    request.setPrice(100).setQuantity(1).getClientOrderId().setNumber(number);
    return request;
  }

  void sendRequest(OrderRequest request, long sequence, boolean requiresPredecessor) {
    if (usesPackedMessages && PackedRequests.canPack(request, sequence)) {
      ByteWriter frame = connection.beginOrExtendFrame(PackedRequests.MESSAGE_HEADER);
      PackedRequests.writeRequest(frame, request, 0, sequence, requiresPredecessor);
      connection.endFrame();
    } else {
      sendFrame(frame -> encoder.writeRequest(frame, request, sequence, requiresPredecessor));
    }
  }

  void sendOrders(int firm, int instrumentId, long firstNumber, long lastNumber) {
    LongStream.rangeClosed(firstNumber, lastNumber)
        .forEach(number -> sendOrder(firm, instrumentId, number));
  }

  void sendSubscribe(FirmSet firms, int topicMask, long afterEpoch, long... afterSequences) {
    Subscribe subscribe =
        new Subscribe(firms, topicMask, afterSequences, afterEpoch, usesPackedMessages, true);
    sendFrame(frame -> encoder.writeSubscribe(frame, subscribe));
  }

  void subscribeFromNow(FirmSet firms) {
    long now = Subscribe.FROM_NOW;
    sendSubscribe(firms, ReportTopic.ALL_MASK, now, now, now);
  }

  void sendQuery(int firm, int instrumentId, long orderId, ClientOrderId id) {
    sendQuery(new Query(77, firm, instrumentId, orderId, id));
  }

  void sendQuery(Query query) {
    sendFrame(frame -> encoder.writeQuery(frame, query));
  }

  List<Reason> getReasons() {
    return results.stream().map(Result::reason).toList();
  }

  List<Long> getReportSequences(int shard) {
    return reports.stream()
        .filter(report -> OrderIds.getShard(report.getOrderId()) == shard)
        .map(ExecutionReport::getSequence)
        .toList();
  }

  @Override
  public void onFrame(Connection source, ByteReader frame) {
    MessageType type = decoder.wrap(frame);
    switch (type) {
      case LOGON_ACCEPTED -> {
        loggedOn = true;
        logonAcceptedCount++;
      }
      case HEARTBEAT -> heartbeatCount++;
      case QUERY_RESULT -> queryResults.add(decoder.readQueryResult());
      case REPORT -> {
        ExecutionReport report = new ExecutionReport();
        decoder.readReport(report);
        recordReport(report);
      }
      case NET -> {
        NetChange net = new NetChange();
        decoder.readNet(net);
        recordNet(net);
      }
      case PACKED_REPORTS -> recordPackedElements(frame);
      case PACKED_NETS -> {
        while (frame.hasRemaining()) {
          recordNet(PackedNets.readNet(frame, new NetChange()));
        }
      }
      case RESULT -> {
        var result = decoder.readResult();
        results.add(
            new Result(result.sequence(), Reason.fromCode(result.reason()), result.orderId()));
      }
      case PROGRESS -> {
        var progress = decoder.readProgress();
        assertThat(progress.reportSequence()).isGreaterThanOrEqualTo(cursors[progress.shard()]);
        cursors[progress.shard()] = progress.reportSequence();
      }
      case EPOCH_SETTLED -> {
        long epoch = decoder.readEpochSettled();
        assertThat(epoch).isGreaterThan(settledEpoch);
        settledEpoch = epoch;
      }
      case SESSION_ERROR -> {
        SessionError error = decoder.readSessionError();
        errorCode = error.code();
        errorMessage = error.message();
      }
      default -> throw new AssertionError("unexpected " + type);
    }
  }

  @Override
  public void onClose(Connection source, String reason) {
    closed = true;
  }

  private void recordPackedElements(ByteReader frame) {
    assertThat(usesPackedMessages).isTrue();
    while (frame.hasRemaining()) {
      if (PackedResults.isResultNext(frame)) {
        PackedResults.readResult(
            frame,
            (_, sequence, reason, orderId, _) ->
                results.add(new Result(sequence, reason, orderId)));
      } else {
        recordReport(new PackedReport().readFrom(frame).unpackReport());
      }
    }
  }

  private void recordReport(ExecutionReport report) {
    auctionFillCount += report.isAuctionFill() ? 1 : 0;
    int shard = OrderIds.getShard(report.getOrderId());
    assertThat(report.getSequence()).isGreaterThan(cursors[shard]);
    cursors[shard] = report.getSequence();
    reports.add(report);
  }

  private void recordNet(NetChange net) {
    assertThat(net.getEpoch()).isGreaterThan(settledEpoch);
    nets.add(
        new Net(net.getEpoch(), net.getFirm(), net.getAsset(), net.getChange().longValueExact()));
  }

  record Result(long sequence, Reason reason, long orderId) {}

  record Net(long epoch, int firm, int asset, long change) {}
}
