package com.rivanne.replication.snapshot;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replicationapi.ReplicationServiceId;
import com.rivanne.storage.Extent;
import com.rivanne.storage.ManifestEntry;
import com.rivanne.storage.Snapshot;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.RateLimiter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * One connection to a peer's {@code SnapshotUpload}, with one throttled fetch at a time. A fetch is
 * split into reads, which are pipelined. No callback runs once the connection has closed. Owned by
 * the event loop.
 */
final class SnapshotSource implements ConnectionHandler {
  private static final int MAX_BYTES_PER_SECOND = 100 << 20;
  // A fetch is charged after it has arrived, so the bucket must be able to refill during it.
  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(80);
  private static final int RESPONSE_TIMEOUT_IN_ELECTION_TIMEOUTS = 8;

  /** Creates the request for a part of a range. */
  private interface ReadFactory {
    SnapshotMessage createRead(int offset, int length);
  }

  private record Exchange(SnapshotMessage request, Consumer<SnapshotMessage> responseHandler) {}

  private final LoopContext context;
  private final EventLoop loop;
  private final int groupId;
  private final Connection connection;
  private final Queue<Exchange> unsentExchanges = new ArrayDeque<>();
  private final Queue<Exchange> unansweredExchanges = new ArrayDeque<>();
  // Reused by each fetch, because the heap grows for large arrays and never shrinks.
  private final ByteWriter received = new ByteWriter();
  private final RateLimiter byteLimiter;
  private long progressTimeNs;
  private boolean closed;

  SnapshotSource(LoopContext context, int groupId, int peerId) {
    this.context = context;
    this.loop = context.loop();
    this.groupId = groupId;
    byteLimiter = new RateLimiter(MAX_BYTES_PER_SECOND, BURST_NS, loop.getTimeNs());
    Endpoint.Service peer =
        context.getCluster().getEndpoint(peerId, groupId, ReplicationServiceId.SNAPSHOT);
    connection = loop.connect(peer, this);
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
    if (!unansweredExchanges.isEmpty() && loop.getTimeNs() - progressTimeNs > timeoutNs) {
      close();
    }
  }

  /** Fetches the state and manifest of a snapshot at {@code minIndex} or later. */
  void fetchSnapshot(long minIndex, Consumer<Snapshot> callback) {
    openSnapshot(minIndex, /* includesState= */ true, (snapshot, _) -> callback.accept(snapshot));
  }

  /** Fetches only the manifest and the encoded size of a snapshot at {@code minIndex} or later. */
  void fetchManifest(long minIndex, ObjIntConsumer<List<ManifestEntry>> callback) {
    openSnapshot(
        minIndex,
        /* includesState= */ false,
        (snapshot, totalBytes) -> callback.accept(snapshot.files(), totalBytes));
  }

  private void openSnapshot(
      long minIndex, boolean includesState, ObjIntConsumer<Snapshot> callback) {
    sendRequest(
        new SnapshotMessage.Open(groupId, minIndex),
        response -> {
          if (!(response instanceof SnapshotMessage.Opened(int stateBytes, int totalBytes))
              || stateBytes < 0
              || stateBytes >= totalBytes) {
            throw createResponseError(response);
          }
          int skippedBytes = includesState ? 0 : stateBytes;
          int fetchedBytes = totalBytes - skippedBytes;
          queueReads(
              (offset, length) -> new SnapshotMessage.ReadSnapshot(skippedBytes + offset, length),
              fetchedBytes,
              () ->
                  callback.accept(
                      decodeSnapshot(stateBytes - skippedBytes, fetchedBytes, minIndex),
                      totalBytes));
          startFetch();
        });
  }

  /**
   * Fetches as much of each extent as the peer has. The copies are not verified, and are valid
   * until the next fetch.
   */
  void fetchExtents(List<Extent> extents, Consumer<List<ByteReader>> callback) {
    List<Integer> endOffsets = new ArrayList<>();
    for (Extent extent : extents) {
      queueReads(
          (offset, length) ->
              new SnapshotMessage.ReadFile(
                  groupId, extent.fileName(), extent.position() + offset, length),
          extent.length(),
          () -> {
            endOffsets.add(received.getLength());
            if (endOffsets.size() == extents.size()) {
              callback.accept(splitReceivedBytes(endOffsets));
            }
          });
    }
    startFetch();
  }

  /**
   * Has the peer verify its copy of {@code extent}. It answers by closing the connection; closing
   * it here could discard the report.
   */
  void reportMismatch(Extent extent) {
    sendRequest(
        new SnapshotMessage.Mismatch(groupId, extent.fileName(), extent.position()),
        response -> {
          throw createResponseError(response);
        });
  }

  @Override
  public void onFrame(Connection source, ByteReader frame) {
    SnapshotMessage response = SnapshotMessage.readFrom(frame);
    Exchange exchange = unansweredExchanges.poll();
    if (exchange == null || closed) {
      throw createResponseError(response);
    }
    sendQueuedRequests();
    exchange.responseHandler().accept(response);
  }

  @Override
  public void onClose(Connection source, String reason) {
    closed = true;
  }

  /** Queues the reads of a range that is not empty. */
  private void queueReads(ReadFactory reads, int totalBytes, Runnable onComplete) {
    for (int offset = 0; offset < totalBytes; ) {
      int length = Math.min(context.config().transferChunkBytes(), totalBytes - offset);
      boolean isLast = offset + length == totalBytes;
      Consumer<SnapshotMessage> handler =
          response -> {
            if (!(response instanceof SnapshotMessage.Chunk(byte[] bytes))
                || bytes.length > length) {
              throw createResponseError(response);
            }
            received.writeBytes(bytes);
            if (isLast) {
              onComplete.run();
            }
          };
      unsentExchanges.add(new Exchange(reads.createRead(offset, length), handler));
      offset += length;
    }
  }

  /** Sends the queued reads once the rate limit has covered the previous fetch. */
  private void startFetch() {
    long delayNs = byteLimiter.acquireUnits(received.getLength(), loop.getTimeNs());
    received.clear();
    loop.schedule(delayNs, this::sendQueuedRequests);
  }

  private void sendRequest(SnapshotMessage request, Consumer<SnapshotMessage> handler) {
    unsentExchanges.add(new Exchange(request, handler));
    sendQueuedRequests();
  }

  private void sendQueuedRequests() {
    progressTimeNs = loop.getTimeNs();
    while (!closed
        && !unsentExchanges.isEmpty()
        && unansweredExchanges.size() < SnapshotMessage.MAX_UNANSWERED_REQUESTS) {
      Exchange exchange = unsentExchanges.remove();
      unansweredExchanges.add(exchange);
      exchange.request().sendTo(connection);
    }
  }

  private List<ByteReader> splitReceivedBytes(List<Integer> endOffsets) {
    List<ByteReader> parts = new ArrayList<>();
    int offset = 0;
    for (int endOffset : endOffsets) {
      parts.add(new ByteReader(received.getArray(), offset, endOffset - offset));
      offset = endOffset;
    }
    return parts;
  }

  private Snapshot decodeSnapshot(int stateBytes, int totalBytes, long minIndex) {
    if (received.getLength() != totalBytes) {
      throw new MalformedDataException(
          "snapshot has " + received.getLength() + " bytes, expected " + totalBytes);
    }
    ByteReader reader = new ByteReader(received.getArray(), 0, totalBytes);
    byte[] state = reader.readBytes(stateBytes);
    Snapshot snapshot = Snapshot.readFrom(reader, state);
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
