package com.rivanne.replication;

import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.replication.SnapshotMessage.Chunk;
import com.rivanne.replication.SnapshotMessage.Manifest;
import com.rivanne.replication.SnapshotMessage.Open;
import com.rivanne.replication.SnapshotMessage.Read;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The network side of a snapshot download: one throttled request at a time. An attempt uses one
 * peer and ends when its connection closes. Owned by the event loop.
 */
final class SnapshotDownload implements ConnectionHandler {
  private static final long MIN_REQUEST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int RESPONSE_TIMEOUT_IN_ELECTION_TIMEOUTS = 8;

  private final LoopContext context;
  private final EventLoop loop;
  private final Open open;
  private final SnapshotInstaller installer;
  private final Executor fileWorker;
  private final Consumer<Manifest> onInstalled;
  private int preferredSourceId;
  private @Nullable Connection connection;
  private @Nullable SnapshotMessage unansweredRequest;
  private @Nullable Manifest manifest;
  private long requestTimeNs;
  // From a response until the next request is due.
  private boolean storing;

  SnapshotDownload(
      LoopContext context,
      Open open,
      int preferredSourceId,
      SnapshotInstaller installer,
      Executor fileWorker,
      Consumer<Manifest> onInstalled) {
    this.context = context;
    this.loop = context.loop();
    this.open = open;
    this.preferredSourceId = preferredSourceId;
    this.installer = installer;
    this.fileWorker = fileWorker;
    this.onInstalled = onInstalled;
  }

  boolean isAttemptActive() {
    return connection != null || storing;
  }

  /** Connects to the preferred source the first time, and to a random peer afterwards. */
  void startAttempt() {
    List<Integer> peerIds = context.getPeerIds(open.groupId());
    int sourceId =
        preferredSourceId == Replica.NO_LEADER
            ? peerIds.get(loop.getRandom().nextInt(peerIds.size()))
            : preferredSourceId;
    preferredSourceId = Replica.NO_LEADER;
    Endpoint source = context.cluster().getEndpoint(sourceId, open.groupId(), ServiceId.SNAPSHOT);
    connection = loop.connect(source, this);
    sendRequest(open);
  }

  /** Ends an attempt whose source has stopped answering. */
  void checkTimeout() {
    long timeoutNs = RESPONSE_TIMEOUT_IN_ELECTION_TIMEOUTS * context.getElectionTimeoutNs();
    if (connection != null && !storing && loop.getTimeNs() - requestTimeNs > timeoutNs) {
      connection.close();
    }
  }

  @Override
  public void onFrame(Connection source, ByteReader frame) {
    switch (SnapshotMessage.readFrom(frame)) {
      case Manifest received when unansweredRequest instanceof Open -> {
        manifest = received;
        storeResponse(() -> installer.beginManifest(received));
      }
      case Chunk(byte[] bytes)
          when unansweredRequest instanceof Read read && read.length() == bytes.length ->
          storeResponse(() -> installer.storeChunk(bytes));
      default -> throw new MalformedDataException("unexpected response to " + unansweredRequest);
    }
  }

  @Override
  public void onClose(Connection closed, String reason) {
    connection = null;
  }

  private void storeResponse(Supplier<@Nullable Read> diskStep) {
    unansweredRequest = null;
    storing = true;
    fileWorker.execute(
        () -> {
          Read nextRead = diskStep.get();
          loop.execute(() -> onResponseStored(nextRead));
        });
  }

  private void onResponseStored(@Nullable Read nextRead) {
    if (nextRead != null) {
      long delayNs = Math.max(0, requestTimeNs + MIN_REQUEST_INTERVAL_NS - loop.getTimeNs());
      loop.schedule(delayNs, () -> sendRequest(nextRead));
      return;
    }
    if (connection != null) {
      connection.close();
    }
    onInstalled.accept(Objects.requireNonNull(manifest));
  }

  private void sendRequest(SnapshotMessage request) {
    storing = false;
    if (connection != null) {
      request.sendTo(connection);
      unansweredRequest = request;
      requestTimeNs = loop.getTimeNs();
    }
  }
}
