package com.rivanne.load.warmup;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.PackedNets;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.protocol.wire.PackedResults;
import com.rivanne.transport.Acceptor;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A whole venue in memory, owned by one event loop. The generator warms up against it. Tests inject
 * faults by overriding its protected methods.
 */
public class PrivateVenue {
  private static final long TICK_SIZE = 100;

  private final MessageEncoder encoder = new MessageEncoder();
  private final MessageDecoder decoder = new MessageDecoder();
  private final LogonAccepted logon;
  private final List<PrivateMarket> markets = new ArrayList<>();
  private final long[] reportSequences;
  private final List<Connection> subscribers = new ArrayList<>();
  private final Map<Integer, Connection> subscribersByFirm = new HashMap<>();
  private final List<ExecutionReport> reports = new ArrayList<>();
  private final Map<Account, Long> nets = new LinkedHashMap<>();
  private long openEpoch = 1;
  private boolean awaitsSubscriber;

  /** Instruments are dealt to the shards in turn. */
  public PrivateVenue(int shardCount, int instrumentCount, int firmCount) {
    List<Instrument> instruments =
        IntStream.range(0, instrumentCount)
            .mapToObj(id -> new Instrument(id, "S" + id, TICK_SIZE, id % shardCount))
            .toList();
    logon =
        new LogonAccepted(
            1, FirmSet.ofRange(1, firmCount), new ReferenceData(shardCount, instruments));
    reportSequences = new long[shardCount];
    for (Instrument instrument : instruments) {
      int shard = instrument.shard();
      markets.add(new PrivateMarket(shard, () -> ++reportSequences[shard], this::onFill));
    }
  }

  /**
   * Returns the acceptor of clients on {@code loop}. Reports wait for the end of a {@code
   * reportInterval}, or of their epoch.
   */
  public final Acceptor startServing(
      EventLoop loop, Duration epochDuration, Duration reportInterval) {
    loop.scheduleRepeating(epochDuration.toNanos(), this::settleEpoch);
    loop.scheduleRepeating(reportInterval.toNanos(), this::sendReports);
    return _ -> {
      long[] lastSequenceByShard = new long[reportSequences.length];
      return (connection, frame) -> onFrame(connection, frame, lastSequenceByShard);
    };
  }

  /** Closes a session. The venue has no history, so reports and nets wait for its return. */
  public final void closeOldestSubscriber() {
    if (!awaitsSubscriber && !subscribers.isEmpty()) {
      awaitsSubscriber = true;
      subscribers.removeFirst().close();
    }
  }

  protected boolean isBusy(int shard) {
    return false;
  }

  /** Returns whether the result of {@code request}, which has been applied, is sent. */
  protected boolean shouldAnswer(OrderRequest request) {
    return true;
  }

  /** Gets both sides of a fill before they are netted and reported. */
  protected void editFill(List<ExecutionReport> sides) {}

  protected void editNets(Map<Account, Long> epochNets) {}

  /** Makes the venue take every earlier request's retry for a new request. */
  protected final void clearResults() {
    markets.forEach(PrivateMarket::clearResults);
  }

  private void onFrame(Connection connection, ByteReader frame, long[] lastSequenceByShard) {
    switch (decoder.wrap(frame)) {
      case LOGON -> sendMessage(connection, writer -> encoder.writeLogonAccepted(writer, logon, 0));
      case SUBSCRIBE -> {
        awaitsSubscriber = false;
        subscribers.add(connection);
        decoder
            .readSubscribe()
            .firms()
            .streamFirms()
            .forEach(firm -> subscribersByFirm.put(firm, connection));
      }
      case REQUEST, PACKED_REQUESTS -> {
        do {
          onRequest(connection, lastSequenceByShard);
        } while (decoder.hasNextRequest());
      }
      default -> sendMessage(connection, encoder::writeHeartbeat);
    }
  }

  private void onRequest(Connection connection, long[] lastSequenceByShard) {
    OrderRequest request = new OrderRequest();
    long sequence = decoder.readRequest(request);
    int shard = logon.referenceData().findShard(request);
    PrivateMarket.Result result;
    if (isBusy(shard)
        || (decoder.isPredecessorRequired() && sequence > lastSequenceByShard[shard] + 1)) {
      result = new PrivateMarket.Result(Reason.SHARD_QUEUE_FULL, OrderIds.NONE);
    } else {
      lastSequenceByShard[shard] = sequence;
      result = markets.get(request.getInstrumentId()).submitRequest(request);
    }
    if (shouldAnswer(request)) {
      ByteWriter frame = connection.beginOrExtendFrame(PackedReport.MESSAGE_HEADER);
      PackedResults.writeResult(frame, shard, sequence, result.reason(), result.orderId(), 1);
      connection.endFrame();
    }
  }

  private void onFill(ExecutionReport aggressiveSide, ExecutionReport passiveSide) {
    List<ExecutionReport> sides = new ArrayList<>(List.of(aggressiveSide, passiveSide));
    sides.forEach(side -> side.setEpoch(openEpoch));
    editFill(sides);
    for (ExecutionReport side : sides) {
      long sequence = ++reportSequences[OrderIds.getShard(side.getOrderId())];
      reports.add(new ExecutionReport().copyFrom(side).setSequence(sequence));
      long change = side.getSide() == Side.BUY ? side.getQuantity() : -side.getQuantity();
      nets.merge(new Account(side.getFirm(), side.getInstrumentId()), change, Long::sum);
      nets.merge(new Account(side.getFirm(), NetChange.CASH), -change * side.getPrice(), Long::sum);
    }
  }

  private void sendReports() {
    if (awaitsSubscriber) {
      return;
    }
    for (ExecutionReport report : reports) {
      sendElement(
          report.getFirm(),
          PackedReport.MESSAGE_HEADER,
          writer -> PackedReport.writeReport(writer, report));
    }
    reports.clear();
  }

  private void settleEpoch() {
    if (awaitsSubscriber) {
      return;
    }
    sendReports();
    for (int shard = 0; shard < reportSequences.length; shard++) {
      long sequence = ++reportSequences[shard];
      for (Connection subscriber : subscribers) {
        encoder.writeProgress(subscriber.beginFrame(), shard, sequence, openEpoch + 1);
        subscriber.endFrame();
      }
    }
    editNets(nets);
    nets.forEach(
        (account, change) ->
            sendElement(
                account.firm(),
                PackedNets.MESSAGE_HEADER,
                writer ->
                    PackedNets.writeNet(
                        writer, openEpoch, account.firm(), account.asset(), change)));
    nets.clear();
    subscribers.forEach(
        subscriber ->
            sendMessage(subscriber, writer -> encoder.writeEpochSettled(writer, openEpoch)));
    openEpoch++;
  }

  private void sendElement(int firm, long messageHeader, Consumer<ByteWriter> encoding) {
    Connection subscriber = subscribersByFirm.get(firm);
    if (subscriber != null) {
      encoding.accept(subscriber.beginOrExtendFrame(messageHeader));
      subscriber.endFrame();
    }
  }

  private static void sendMessage(Connection connection, Consumer<ByteWriter> encoding) {
    encoding.accept(connection.beginFrame());
    connection.endFrame();
  }

  /** A row of the nets. */
  public record Account(int firm, int asset) {}
}
