package com.rivanne.cli.flood;

import com.rivanne.client.ClientCredential;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * One connection of firm 2 that sends one kind of flood until its loop stops. Owned by its event
 * loop.
 */
final class Flooder implements ConnectionHandler {
  private static final int FIRM = 2;
  private static final int MAX_QUEUED_BYTES = 128 << 10;
  private static final int OLD_ID_COUNT = 200_000;

  private final EventLoop loop;
  private final ClientCredential credential;
  private final Kind kind;
  private final LongSupplier newIds;
  private final MessageEncoder encoder = new MessageEncoder();
  private final OrderRequest request =
      new OrderRequest().setFirm(FIRM).setTimeInForce(TimeInForce.IOC).setPrice(100).setQuantity(1);
  private Connection connection;
  private boolean answered;
  private long sequence;

  enum Kind {
    NONE(0),
    ORDERS(4),
    QUERIES(4),
    HEARTBEATS(4),
    NOT_READING(4),
    OLD_CURSORS(32),
    RECONNECTS(32),
    DUPLICATES(4);

    final int connectionCount;

    Kind(int connectionCount) {
      this.connectionCount = connectionCount;
    }
  }

  Flooder(EventLoop loop, ClientCredential credential, Kind kind, LongSupplier newIds) {
    this.loop = loop;
    this.credential = credential;
    this.kind = kind;
    this.newIds = newIds;
  }

  void startFlood() {
    openConnection();
    if (kind != Kind.OLD_CURSORS && kind != Kind.RECONNECTS) {
      loop.scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(1), this::fillSendQueue);
    }
  }

  @Override
  public void onFrame(Connection source, ByteReader frame) {
    if (!answered) {
      answered = true;
      switch (kind) {
        case NOT_READING -> source.setReadingEnabled(false);
        case OLD_CURSORS -> loop.schedule(TimeUnit.MILLISECONDS.toNanos(200), source::close);
        case RECONNECTS -> source.close();
        default -> {}
      }
    }
  }

  @Override
  public void onClose(Connection source, String reason) {
    loop.execute(this::openConnection);
  }

  private void openConnection() {
    answered = false;
    connection = loop.connect(credential.gateways().getFirst(), this);
    encoder.writeLogon(
        connection.beginFrame(), new Logon(credential.token(), loop.getRandom().nextLong(), 0, 0));
    connection.endFrame();
    if (kind == Kind.OLD_CURSORS || kind == Kind.NOT_READING) {
      encoder.writeSubscribe(
          connection.beginFrame(),
          new Subscribe(FirmSet.of(FIRM), ReportTopic.ALL_MASK, new long[1], 0));
      connection.endFrame();
    }
  }

  private void fillSendQueue() {
    long byteBudget = MAX_QUEUED_BYTES - connection.getQueuedBytes();
    while (byteBudget > 0) {
      ByteWriter frame = connection.beginFrame();
      int offset = frame.getLength();
      writeMessage(frame);
      byteBudget -= frame.getLength() - offset;
      connection.endFrame();
    }
  }

  private void writeMessage(ByteWriter frame) {
    long oldId = loop.getRandom().nextInt(1, OLD_ID_COUNT);
    switch (kind) {
      case HEARTBEATS -> encoder.writeHeartbeat(frame);
      case QUERIES ->
          encoder.writeQuery(frame, new Query(1, FIRM, 0, OrderIds.NONE, ClientOrderId.of(oldId)));
      default -> {
        request.getClientOrderId().setNumber(kind == Kind.DUPLICATES ? oldId : newIds.getAsLong());
        encoder.writeRequest(frame, request, ++sequence, false);
      }
    }
  }
}
