package com.rivanne.replication;

import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.storage.Extent;
import com.rivanne.storage.Snapshot;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to a peer's {@link SnapshotUpload}, with one throttled request at a time. No
 * callback runs once it has closed. Owned by the event loop.
 */
final class SnapshotSource implements ConnectionHandler {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSource.class);
  private static final long MAX_BYTES_PER_SECOND = 100L << 20;
  private static final int RESPONSE_TIMEOUT_IN_ELECTION_TIMEOUTS = 8;

  /** Creates the request for a part of a range. */
  private interface ReadFactory {
    SnapshotMessage createRead(int offset, int length);
  }

  private final LoopContext context;
  private final EventLoop loop;
  private final int groupId;
  private final int peerId;
  private final Connection connection;
  private @Nullable Consumer<SnapshotMessage> responseHandler;
  private long requestTimeNs;
  private boolean closed;

  SnapshotSource(LoopContext context, int groupId, int peerId) {
    this.context = context;
    this.loop = context.loop();
    this.groupId = groupId;
    this.peerId = peerId;
    requestTimeNs = loop.getTimeNs();
    connection =
        loop.connect(context.cluster().getEndpoint(peerId, groupId, ServiceId.SNAPSHOT), this);
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    connection.close();
  }

  /** Closes the connection if the peer has stopped answering. */
  void checkTimeout() {
    long timeoutNs = RESPONSE_TIMEOUT_IN_ELECTION_TIMEOUTS * context.getElectionTimeoutNs();
    if (responseHandler != null && loop.getTimeNs() - requestTimeNs > timeoutNs) {
      close();
    }
  }

  /** Fetches the state and manifest of a snapshot at {@code minIndex} or later. */
  void fetchSnapshot(long minIndex, Consumer<Snapshot> callback) {
    sendRequest(
        new SnapshotMessage.Open(groupId, minIndex),
        response -> {
          if (!(response instanceof SnapshotMessage.Opened(int stateBytes, int totalBytes))
              || stateBytes < 0
              || stateBytes > totalBytes) {
            throw createResponseError(response);
          }
          fetchRange(
              SnapshotMessage.ReadSnapshot::new,
              totalBytes,
              new ByteWriter(),
              bytes -> callback.accept(decodeSnapshot(bytes, stateBytes, minIndex)));
        });
  }

  /** Fetches {@code extent}. Bytes that fail its checksum are reported to the peer instead. */
  void fetchExtent(Extent extent, Consumer<byte[]> callback) {
    String name = extent.fileName();
    fetchRange(
        (offset, length) ->
            new SnapshotMessage.ReadFile(groupId, name, extent.position() + offset, length),
        extent.length(),
        new ByteWriter(extent.length()),
        bytes -> {
          if (extent.matchesBytes(bytes)) {
            callback.accept(bytes);
          } else {
            reportMismatch(extent);
          }
        });
  }

  @Override
  public void onFrame(Connection source, ByteReader frame) {
    SnapshotMessage response = SnapshotMessage.readFrom(frame);
    Consumer<SnapshotMessage> handler = responseHandler;
    if (handler == null || closed) {
      throw createResponseError(response);
    }
    responseHandler = null;
    handler.accept(response);
  }

  @Override
  public void onClose(Connection source, String reason) {
    closed = true;
  }

  /** The peer answers by closing the connection. Closing it here could discard the report. */
  private void reportMismatch(Extent extent) {
    LOG.warn(
        "{} sent a corrupt copy of {}/{} at position {}",
        context.cluster().getNode(peerId).name(),
        DataDirectory.getGroupName(groupId),
        extent.fileName(),
        extent.position());
    sendRequest(
        new SnapshotMessage.Mismatch(groupId, extent.fileName(), extent.position()),
        response -> {
          throw createResponseError(response);
        });
  }

  private void fetchRange(
      ReadFactory reads, int totalBytes, ByteWriter received, Consumer<byte[]> callback) {

    int length = Math.min(context.config().transferChunkBytes(), totalBytes - received.getLength());
    if (length == 0) {
      callback.accept(received.toByteArray());
      return;
    }
    Consumer<SnapshotMessage> handler =
        response -> {
          if (!(response instanceof SnapshotMessage.Chunk(byte[] bytes))
              || bytes.length != length) {
            throw createResponseError(response);
          }
          received.writeBytes(bytes);
          fetchRange(reads, totalBytes, received, callback);
        };
    long dueTimeNs = requestTimeNs + TimeUnit.SECONDS.toNanos(length) / MAX_BYTES_PER_SECOND;
    loop.schedule(
        Math.max(0, dueTimeNs - loop.getTimeNs()),
        () -> sendRequest(reads.createRead(received.getLength(), length), handler));
  }

  private void sendRequest(SnapshotMessage request, Consumer<SnapshotMessage> handler) {
    if (!closed) {
      request.sendTo(connection);
      responseHandler = handler;
      requestTimeNs = loop.getTimeNs();
    }
  }

  private static Snapshot decodeSnapshot(byte[] bytes, int stateBytes, long minIndex) {
    ByteReader metadata = new ByteReader(bytes, stateBytes, bytes.length - stateBytes);
    Snapshot snapshot = Snapshot.readFrom(metadata, Arrays.copyOf(bytes, stateBytes));
    if (snapshot.index() < minIndex) {
      throw new MalformedDataException(
          "snapshot index " + snapshot.index() + " is below minIndex " + minIndex);
    }
    return snapshot;
  }

  private static MalformedDataException createResponseError(SnapshotMessage response) {
    return new MalformedDataException("unexpected snapshot response " + response);
  }
}
