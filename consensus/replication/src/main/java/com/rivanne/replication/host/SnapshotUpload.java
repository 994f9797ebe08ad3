package com.rivanne.replication.host;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replication.machine.StateMachineLifecycle;
import com.rivanne.replication.peer.PeerNetwork;
import com.rivanne.replication.snapshot.SnapshotMessage;
import com.rivanne.storage.Extent;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Serves one peer's {@code SnapshotSource}. It pins no file: if a newer snapshot has deleted one,
 * the peer gets no bytes and asks again. Owned by the event loop.
 */
final class SnapshotUpload implements ConnectionHandler {

  private final EventLoop loop;
  private final Executor worker;
  private final NodeReplicas replicas;
  private final PeerNetwork network;
  // Served as one range. They are not concatenated, because the state may be large.
  private byte[] state = {};
  private byte[] metadata = {};
  private long reservedBytes;
  private int unansweredCount;
  // Only the first has reserved its bytes, so the node's uploads take turns.
  private final Queue<SnapshotMessage> unsentResponses = new ArrayDeque<>();

  SnapshotUpload(LoopContext context, NodeReplicas replicas) {
    this.loop = context.loop();
    this.worker = context.host().createWorker("snapshot-upload", WorkerKind.BACKGROUND);
    this.replicas = replicas;
    this.network = context.network();
  }

  @Override
  public void onFrame(Connection connection, ByteReader frame) {
    SnapshotMessage request = SnapshotMessage.readFrom(frame);
    if (++unansweredCount > SnapshotMessage.MAX_UNANSWERED_REQUESTS) {
      throw new MalformedDataException(request + " must wait for an earlier response");
    }
    int peerId = connection.getPeerNodeId();
    switch (request) {
      case SnapshotMessage.Open(int groupId, long minIndex) -> {
        HostedReplica replica = getReplica(peerId, groupId);
        if (!tryReserveHeap(replica)) {
          // The peer asks again.
          connection.close();
          return;
        }
        Runnable open = () -> worker.execute(() -> openSnapshot(connection, replica, minIndex));
        replica.getExecutor().execute(() -> replica.getSnapshotRequests().refreshSnapshot(open));
      }
      case SnapshotMessage.ReadSnapshot(int position, int length) -> {
        checkRange(position, length, (long) state.length + metadata.length);
        sendResponse(connection, new SnapshotMessage.Chunk(readSnapshot(position, length)));
      }
      case SnapshotMessage.ReadFile read -> {
        checkRange(read.position(), read.length(), Long.MAX_VALUE);
        HostedReplica replica = getReplica(peerId, read.groupId());
        worker.execute(() -> readFile(connection, replica, read));
      }
      case SnapshotMessage.Mismatch(int groupId, String name, long position) -> {
        HostedReplica replica = getReplica(peerId, groupId);
        worker.execute(() -> verifyAndClose(connection, replica, name, position));
      }
      default -> throw new MalformedDataException("unexpected snapshot request " + request);
    }
  }

  @Override
  public void onClose(Connection connection, String reason) {
    releaseHeap();
  }

  private boolean tryReserveHeap(HostedReplica replica) {
    releaseHeap();
    // A backup holds the same encoding.
    long byteCount = replica.getHeapUsage().backupBytes();
    boolean reserved = replicas.getUploadBudget().tryReserve(byteCount);
    reservedBytes = reserved ? byteCount : 0;
    return reserved;
  }

  private void releaseHeap() {
    replicas.getUploadBudget().releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  /** Returns a replica that any event loop of this node may own. */
  private HostedReplica getReplica(int peerId, int groupId) {
    if (!network.isPeer(peerId)) {
      throw new MalformedDataException(
          "node " + peerId + " cannot be a member of group " + groupId);
    }
    return replicas.getRequestedReplica(groupId);
  }

  private void openSnapshot(Connection connection, HostedReplica replica, long minIndex) {
    Snapshot snapshot = replica.getLifecycle().getStore().findIntactSnapshot();
    if (snapshot == null || snapshot.index() < minIndex) {
      replica.getExecutor().execute(() -> replica.getSnapshotRequests().requestSnapshot(minIndex));
      loop.execute(connection::close);
      return;
    }
    ByteWriter writer = new ByteWriter();
    snapshot.writeMetadata(writer);
    byte[] encoded = writer.toByteArray();
    int stateBytes = snapshot.state().length;
    var response =
        new SnapshotMessage.Opened(stateBytes, Math.addExact(stateBytes, encoded.length));
    replica
        .getExecutor()
        .execute(() -> replica.getLifecycle().getLogRetention().retainLogAfter(snapshot.index()));
    loop.execute(
        () -> {
          state = snapshot.state();
          metadata = encoded;
          sendResponse(connection, response);
        });
  }

  private byte[] readSnapshot(int position, int length) {
    byte[] bytes = new byte[length];
    int statePosition = Math.min(position, state.length);
    int stateLength = Math.min(length, state.length - statePosition);
    System.arraycopy(state, statePosition, bytes, 0, stateLength);
    System.arraycopy(metadata, position - statePosition, bytes, stateLength, length - stateLength);
    return bytes;
  }

  private void readFile(
      Connection connection, HostedReplica replica, SnapshotMessage.ReadFile read) {
    SnapshotStore store = replica.getLifecycle().getStore();
    var chunk =
        new SnapshotMessage.Chunk(
            store.readStoredBytes(read.name(), read.position(), read.length()));
    loop.execute(() -> sendResponse(connection, chunk));
  }

  /** A range may be missing because it is obsolete or not written yet, so the manifest decides. */
  private void verifyAndClose(
      Connection connection, HostedReplica replica, String fileName, long position) {
    StateMachineLifecycle lifecycle = replica.getLifecycle();
    if (lifecycle.getStore().isCorruptAt(fileName, position)) {
      replica.getExecutor().execute(() -> lifecycle.onCorruption(fileName));
    }
    loop.execute(connection::close);
  }

  private void sendResponse(Connection connection, SnapshotMessage response) {
    unsentResponses.add(response);
    if (unsentResponses.size() == 1) {
      paceResponses(connection);
    }
  }

  private void paceResponses(Connection connection) {
    while (!unsentResponses.isEmpty() && !connection.isClosed()) {
      long delayNs =
          unsentResponses.element() instanceof SnapshotMessage.Chunk(byte[] bytes)
              ? replicas.getUploadPacer().reserveBytes(bytes.length, loop.getTimeNs())
              : 0;
      if (delayNs > 0) {
        loop.schedule(
            delayNs,
            () -> {
              sendFirstResponse(connection);
              paceResponses(connection);
            });
        return;
      }
      sendFirstResponse(connection);
    }
  }

  private void sendFirstResponse(Connection connection) {
    unansweredCount--;
    unsentResponses.remove().sendTo(connection);
  }

  private static void checkRange(long position, int length, long endPosition) {
    if (length < 0
        || length > Extent.MAX_BYTES
        || position < 0
        || position > endPosition - length) {
      throw new MalformedDataException("cannot read " + length + " bytes at position " + position);
    }
  }
}
