package com.rivanne.load;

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
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.transport.Connection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A whole venue behind one simulated gateway, with hooks for faults. Reports are held back until
 * their epoch ends, so results always overtake them.
 */
final class FakeVenue {
  private static final int SHARD_COUNT = 4;
  private static final LogonAccepted LOGON =
      new LogonAccepted(
          0,
          FirmSet.ofRange(1, 200),
          new ReferenceData(
              SHARD_COUNT,
              IntStream.range(0, SHARD_COUNT)
                  .mapToObj(id -> new Instrument(id, "S" + id, 100, id))
                  .toList()));

  /** Edits the two sides of each fill before they are netted and reported. */
  Consumer<List<ExecutionReport>> fillFault = _ -> {};

  /** Edits the nets of each epoch. */
  Consumer<Map<Account, Long>> netsFault = _ -> {};

  Predicate<OrderRequest> dropsResult = _ -> false;
  boolean detectsDuplicates = true;
  boolean isBusy;

  private final MessageEncoder encoder = new MessageEncoder();
  private final MessageDecoder decoder = new MessageDecoder();
  private final List<FakeMarket> markets =
      IntStream.range(0, SHARD_COUNT)
          .mapToObj(shard -> new FakeMarket(shard, this::onFill))
          .toList();
  private final Map<Connection, FirmSet> subscriptions = new LinkedHashMap<>();
  private final List<ExecutionReport> reports = new ArrayList<>();
  private final Map<Account, Long> nets = new LinkedHashMap<>();
  private long openEpoch = 1;

  FakeVenue(SimulatedHost host) {
    host.listenForClients(
        0,
        _ -> {
          long[] lastSequenceByShard = new long[SHARD_COUNT];
          return (connection, frame) -> onFrame(connection, frame, lastSequenceByShard);
        });
    host.getEventLoop(0).scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(100), this::settleEpoch);
  }

  private void onFrame(Connection connection, ByteReader frame, long[] lastSequenceByShard) {
    switch (decoder.wrap(frame)) {
      case LOGON -> sendMessage(connection, writer -> encoder.writeLogonAccepted(writer, LOGON, 0));
      case SUBSCRIBE -> subscriptions.put(connection, decoder.readSubscribe().firms());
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
    int shard = request.getInstrumentId();
    FakeMarket.Result result;
    if (isBusy || (decoder.isPredecessorRequired() && sequence > lastSequenceByShard[shard] + 1)) {
      result = new FakeMarket.Result(Reason.SHARD_QUEUE_FULL, OrderIds.NONE);
    } else {
      lastSequenceByShard[shard] = sequence;
      result = markets.get(shard).submitRequest(request);
    }
    if (!detectsDuplicates) {
      markets.get(shard).clearResults();
    }
    if (!dropsResult.test(request)) {
      sendMessage(
          connection,
          writer ->
              encoder.writeResult(writer, shard, sequence, result.reason(), result.orderId(), 1));
    }
  }

  private void onFill(ExecutionReport aggressiveSide, ExecutionReport passiveSide) {
    List<ExecutionReport> sides = new ArrayList<>(List.of(aggressiveSide, passiveSide));
    sides.forEach(side -> side.setEpoch(openEpoch));
    fillFault.accept(sides);
    for (ExecutionReport side : sides) {
      long sequence = markets.get(side.getInstrumentId()).takeReportSequence();
      reports.add(new ExecutionReport().copyFrom(side).setSequence(sequence));
      long change = side.getSide() == Side.BUY ? side.getQuantity() : -side.getQuantity();
      nets.merge(new Account(side.getFirm(), side.getInstrumentId()), change, Long::sum);
      nets.merge(new Account(side.getFirm(), NetChange.CASH), -change * side.getPrice(), Long::sum);
    }
  }

  private void settleEpoch() {
    netsFault.accept(nets);
    subscriptions.forEach(this::sendEpoch);
    reports.clear();
    nets.clear();
    openEpoch++;
  }

  private void sendEpoch(Connection connection, FirmSet firms) {
    for (ExecutionReport report : reports) {
      if (firms.contains(report.getFirm())) {
        sendMessage(connection, writer -> encoder.writeReport(writer, report));
      }
    }
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      long sequence = markets.get(shard).takeReportSequence();
      encoder.writeProgress(connection.beginFrame(), shard, sequence, openEpoch + 1);
      connection.endFrame();
    }
    nets.forEach(
        (account, change) -> {
          if (firms.contains(account.firm())) {
            encoder.writeNet(
                connection.beginFrame(),
                openEpoch,
                account.firm(),
                account.asset(),
                change >> 63,
                change);
            connection.endFrame();
          }
        });
    sendMessage(connection, writer -> encoder.writeEpochSettled(writer, openEpoch));
  }

  private static void sendMessage(Connection connection, Consumer<ByteWriter> encoding) {
    encoding.accept(connection.beginFrame());
    connection.endFrame();
  }

  record Account(int firm, int asset) {}
}
