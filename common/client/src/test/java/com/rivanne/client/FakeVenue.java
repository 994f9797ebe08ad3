package com.rivanne.client;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Two simulated gateways in front of a model of duplicate detection, send order and reports. */
final class FakeVenue {
  static final String TOKEN = "secret";
  static final FirmSet FIRMS = FirmSet.ofRange(1, 10);
  static final int SHARD_COUNT = 2;
  static final int NETS_PER_EPOCH = 5;
  private static final ReferenceData REFERENCE_DATA =
      new ReferenceData(
          SHARD_COUNT, List.of(new Instrument(0, "AAA", 100, 0), new Instrument(1, "BBB", 100, 1)));

  /** The applied requests, in the order of application. */
  final Map<String, Long> orderIdsByClientId = new LinkedHashMap<>();

  final List<Logon> logons = new ArrayList<>();
  final List<Subscribe> subscriptions = new ArrayList<>();

  /** Returns the reason to refuse an attempt before duplicate detection, or {@link Reason#NONE}. */
  Function<OrderRequest, Reason> refusalPolicy = _ -> Reason.NONE;

  /** The gateways announce it before the answer to a query. */
  ReferenceData shardListing = REFERENCE_DATA;

  /** What the gateways list at a logon. */
  ReferenceData logonListing = REFERENCE_DATA;

  Reason queryReason = Reason.NONE;
  int eventsPerInterval = 1;
  int heartbeatCount;
  int standbyMessageCount;
  boolean resultsDropped;

  /** While not null, gets each attempt as a task that decides it without an answer. */
  List<Runnable> delayedAttempts;

  /** The gateways send nothing to the sessions of these streams. */
  final Set<Long> silencedStreamIds = new HashSet<>();

  /** A shard that sends no reports, or -1. */
  int leaderlessShard = -1;

  int attemptCount;
  int openConnectionCount;
  int acceptedConnectionCount;
  long lastReportSequence;
  long settledEpoch;
  final Map<Integer, BitSet> marketInstrumentIdsByShard = new HashMap<>();

  private final Simulator simulator;
  private final SimulatedHost[] hosts = new SimulatedHost[2];
  private final Map<List<Long>, Long> highestSequenceByStream = new HashMap<>();
  private final MessageEncoder encoder = new MessageEncoder();
  private final MessageDecoder decoder = new MessageDecoder();
  private final List<Session> subscribedSessions = new ArrayList<>();
  private int currentNodeId;

  FakeVenue(Simulator simulator) {
    this.simulator = simulator;
    startGateways();
  }

  List<Endpoint.ClientPort> getGateways() {
    return List.of(simulator.getClientPort(0), simulator.getClientPort(1));
  }

  SimulatedHost getGateway(int index) {
    return hosts[index];
  }

  /** Returns the gateway that accepted the latest logon. */
  SimulatedHost getCurrentGateway() {
    return hosts[currentNodeId];
  }

  /** Starts each gateway that is dead, and resumes each that is paused. */
  void startGateways() {
    for (int nodeId : List.of(0, 1)) {
      if (hosts[nodeId] == null || !hosts[nodeId].isAlive()) {
        hosts[nodeId] = simulator.startNode(nodeId, 1);
        hosts[nodeId].listenForClients(0, connection -> new Session(nodeId, connection));
      } else if (hosts[nodeId].isPaused()) {
        hosts[nodeId].resumeProcess();
      }
    }
  }

  /** Tells each subscription that all reports through {@link #lastReportSequence} were sent. */
  void sendProgress() {
    for (Session session : subscribedSessions) {
      hosts[session.nodeId].getEventLoop(0).execute(session::sendProgress);
    }
  }

  void killGateways() {
    List.of(hosts).forEach(SimulatedHost::killProcess);
  }

  private final class Session implements ConnectionHandler {
    private final int nodeId;
    private final Connection connection;
    private final long[] reportSequences = new long[SHARD_COUNT];
    private long streamId;
    private long sentNetCount;
    private int announcedCount = logonListing.getInstruments().size();
    private EventLoop.Timer streamTimer = () -> {};

    Session(int nodeId, Connection connection) {
      this.nodeId = nodeId;
      this.connection = connection;
      openConnectionCount++;
      acceptedConnectionCount++;
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      switch (decoder.wrap(frame)) {
        case LOGON -> onLogon(decoder.readLogon());
        case STANDBY -> {
          standbyMessageCount++;
          sendMessage(encoder::writeHeartbeat);
        }
        case HEARTBEAT -> {
          heartbeatCount++;
          sendMessage(encoder::writeHeartbeat);
        }
        case REQUEST, PACKED_REQUESTS -> {
          do {
            onRequest();
          } while (decoder.hasNextRequest());
        }
        case SUBSCRIBE -> onSubscribe(decoder.readSubscribe());
        case SUBSCRIBE_MARKET_DATA -> {
          var subscription = decoder.readSubscribeMarketData();
          marketInstrumentIdsByShard.put(subscription.shard(), subscription.instrumentIds());
        }
        case UNLISTED_REQUEST -> onQuery(decoder.readUnlistedRequest());
        case QUERY -> onQuery(decoder.readQuery());
        default -> throw new AssertionError("client sent a gateway message");
      }
    }

    @Override
    public void onClose(Connection source, String reason) {
      streamTimer.cancel();
      openConnectionCount--;
    }

    private void onLogon(Logon logon) {
      logons.add(logon);
      if (!logon.token().equals(TOKEN)) {
        var error = new SessionError(SessionError.Code.INVALID_CREDENTIAL, "unknown token");
        sendMessage(writer -> encoder.writeSessionError(writer, error));
        return;
      }
      streamId = logon.streamId();
      currentNodeId = nodeId;
      var accepted = new LogonAccepted(1, FIRMS, logonListing);
      sendMessage(writer -> encoder.writeLogonAccepted(writer, accepted, logon.referenceDigest()));
    }

    private void onRequest() {
      OrderRequest request = new OrderRequest();
      long sequence = decoder.readRequest(request);
      boolean requiresPredecessor = decoder.isPredecessorRequired();
      attemptCount++;
      if (delayedAttempts != null) {
        delayedAttempts.add(() -> decideRequest(request, sequence, requiresPredecessor));
        return;
      }
      Reason reason = decideRequest(request, sequence, requiresPredecessor);
      long orderId =
          orderIdsByClientId.getOrDefault(request.getClientOrderId().toString(), OrderIds.NONE);
      if (!resultsDropped) {
        sendMessage(
            writer ->
                encoder.writeResult(
                    writer, shardListing.findShard(request), sequence, reason, orderId, 0));
      }
    }

    private Reason decideRequest(OrderRequest request, long sequence, boolean requiresPredecessor) {
      Reason refusal =
          FIRMS.contains(request.getFirm()) ? refusalPolicy.apply(request) : Reason.NOT_AUTHORIZED;
      return refusal == Reason.NONE
          ? applyRequest(request, sequence, requiresPredecessor)
          : refusal;
    }

    private Reason applyRequest(OrderRequest request, long sequence, boolean requiresPredecessor) {
      int shard = shardListing.findShard(request);
      String id = request.getClientOrderId().toString();
      List<Long> stream = List.of(streamId, (long) shard);
      long highestSequence = highestSequenceByStream.getOrDefault(stream, 0L);
      if (requiresPredecessor ? sequence == highestSequence + 1 : sequence > highestSequence) {
        highestSequenceByStream.put(stream, sequence);
        orderIdsByClientId.putIfAbsent(
            id, OrderIds.createOrderId(shard, orderIdsByClientId.size() + 1L));
      }
      return orderIdsByClientId.containsKey(id) ? Reason.NONE : Reason.OUT_OF_ORDER;
    }

    private void onQuery(Query query) {
      if (queryReason == Reason.NONE && shardListing.getInstruments().size() > announcedCount) {
        var update = new LogonAccepted(1, FIRMS, shardListing);
        sendMessage(
            writer ->
                encoder.writeLogonUpdate(
                    writer,
                    update,
                    update.referenceData().getInstruments().stream()
                        .skip(announcedCount)
                        .toList()));
        announcedCount = shardListing.getInstruments().size();
      }
      Long orderId = orderIdsByClientId.get(query.clientOrderId().toString());
      List<QueryResult.Match> matches =
          orderId == null
              ? List.of()
              : List.of(
                  new QueryResult.Match(
                      OrderIds.getShard(orderId), orderId, OrderStatus.LIVE, Reason.NONE, 0, 1));
      ReferenceRejection rejection = query.rejection();
      boolean isStored =
          queryReason == Reason.NONE
              && rejection != null
              && !shardListing.hasInstrument(rejection.instrumentId())
              && shardListing.findInstrument(rejection.symbol()) == null;
      Reason reason = isStored ? Reason.UNKNOWN_INSTRUMENT : queryReason;
      sendMessage(
          writer ->
              encoder.writeQueryResult(writer, new QueryResult(query.queryId(), reason, matches)));
    }

    private void sendProgress() {
      for (int shard : List.of(0, 1)) {
        reportSequences[shard] = lastReportSequence;
        sendMessage(writer -> encoder.writeProgress(writer, shard, lastReportSequence, 0));
      }
    }

    private void onSubscribe(Subscribe subscribe) {
      subscriptions.add(subscribe);
      subscribedSessions.removeIf(earlier -> earlier.streamId == streamId);
      subscribedSessions.add(this);
      for (int shard : List.of(0, 1)) {
        long requested = subscribe.reportSequences()[shard];
        reportSequences[shard] =
            requested == Subscribe.FROM_NOW ? lastReportSequence : Math.max(0, requested);

        sendMessage(writer -> encoder.writeProgress(writer, shard, reportSequences[shard], 0));
      }
      long epoch =
          subscribe.settledEpoch() == Subscribe.FROM_NOW
              ? settledEpoch
              : Math.max(0, subscribe.settledEpoch());
      sendMessage(writer -> encoder.writeEpochSettled(writer, epoch));
      sentNetCount = epoch * NETS_PER_EPOCH;
      streamTimer =
          hosts[nodeId]
              .getEventLoop(0)
              .scheduleRepeating(
                  TimeUnit.MILLISECONDS.toNanos(20),
                  () -> IntStream.range(0, eventsPerInterval).forEach(_ -> sendNextEvents()));
    }

    /**
     * Sends each shard's next fill, whose epoch is its sequence, and the next net, whose change is
     * its number.
     */
    private void sendNextEvents() {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        if (reportSequences[shard] < lastReportSequence && shard != leaderlessShard) {
          long sequence = ++reportSequences[shard];
          ExecutionReport report = new ExecutionReport().setKind(ReportKind.FILL).setPrice(125_000);
          report.setInstrumentId(shard).setOrderId(OrderIds.createOrderId(shard, 1));
          report.setSequence(sequence).setFillSequence(sequence).setEpoch(sequence);
          sendMessage(writer -> encoder.writeReport(writer, report));
        }
      }
      long epoch = sentNetCount / NETS_PER_EPOCH + 1;
      if (epoch <= settledEpoch) {
        sentNetCount++;
        sendMessage(writer -> encoder.writeNet(writer, epoch, 1, NetChange.CASH, 0, sentNetCount));
        if (sentNetCount % NETS_PER_EPOCH == 0) {
          sendMessage(writer -> encoder.writeEpochSettled(writer, epoch));
        }
      }
    }

    private void sendMessage(Consumer<ByteWriter> encoding) {
      if (!silencedStreamIds.contains(streamId)) {
        encoding.accept(connection.beginFrame());
        connection.endFrame();
      }
    }
  }
}
