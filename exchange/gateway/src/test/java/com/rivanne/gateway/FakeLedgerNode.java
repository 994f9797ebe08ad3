package com.rivanne.gateway;

import com.rivanne.cluster.EpochHash;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.NetChange;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A ledger replica in whose every epoch each firm has one cash row and one position row. */
final class FakeLedgerNode {
  final SimulatedHost host;

  /** The replica still answers, but no longer learns of settled epochs. */
  boolean stale;

  /** The replica confirms no read. */
  boolean follower;

  int pageCount;

  private final List<Reader> readers = new ArrayList<>();
  private long settledEpoch;

  FakeLedgerNode(SimulatedHost host) {
    this.host = host;
    host.listen(0, ServiceId.LEDGER, Reader::new);
  }

  /** Returns the rows of {@code firms} in the epochs (afterEpoch, throughEpoch]. */
  static List<TestClient.Net> selectNets(FirmSet firms, long afterEpoch, long throughEpoch) {
    List<TestClient.Net> nets = new ArrayList<>();
    for (long epoch = afterEpoch + 1; epoch <= throughEpoch; epoch++) {
      for (int firm : firms.streamFirms().toArray()) {
        nets.add(new TestClient.Net(epoch, firm, NetChange.CASH, epoch));
        nets.add(new TestClient.Net(epoch, firm, 0, -firm));
      }
    }
    return nets;
  }

  void settleEpoch(long epoch) {
    if (!stale && host.isAlive() && !host.isPaused()) {
      settledEpoch = epoch;
      readers.forEach(Reader::answerIfSettled);
    }
  }

  private final class Reader implements ConnectionHandler {
    private final Connection connection;
    private @Nullable NetsRequest pending;

    Reader(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onOpen(Connection opened) {
      readers.add(this);
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      LedgerMessage message = LedgerMessage.readFrom(frame);
      if (message instanceof NetsRequest request) {
        pending = request;
        host.getEventLoop(0)
            .schedule(TimeUnit.MILLISECONDS.toNanos(request.maxWaitMs()), () -> sendPage(request));
        answerIfSettled();
      } else {
        new SettledEpochResponse(
                message.requestId(), !stale && !follower, -1, settledEpoch, EpochHash.INITIAL)
            .send(connection);
      }
    }

    void answerIfSettled() {
      if (pending != null && pending.from().epoch() <= settledEpoch) {
        sendPage(pending);
      }
    }

    /** Sends at most seven firms, so that pages end within epochs. */
    private void sendPage(NetsRequest request) {
      if (!request.equals(pending)) {
        return;
      }
      pending = null;
      NetsPosition from = request.from();
      if (from.epoch() > settledEpoch) {
        new NetsPage(request.requestId(), List.of(), from, settledEpoch).send(connection);
        return;
      }
      int[] firms =
          request.firms().streamFirms().filter(firm -> firm >= from.firm()).limit(7).toArray();
      ByteWriter rows = new ByteWriter();
      for (int firm : firms) {
        ByteWriter positions = new ByteWriter();
        NetsWriter.writePosition(positions, 0, -1, -firm);
        NetsWriter.writeGroupHeader(rows, firm, 0, from.epoch(), positions.getLength());
        rows.writeBytes(positions);
      }
      NetsPosition next =
          firms.length == 7
              ? new NetsPosition(from.epoch(), firms[6] + 1)
              : NetsPosition.atStartOf(from.epoch() + 1);
      EpochSlice slice = new EpochSlice(from.epoch(), rows.toByteArray(), null);
      pageCount++;
      new NetsPage(request.requestId(), List.of(slice), next, settledEpoch).send(connection);
    }
  }
}
