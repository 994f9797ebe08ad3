package com.rivanne.replication;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.replication.SnapshotMessage.Chunk;
import com.rivanne.replication.SnapshotMessage.Manifest;
import com.rivanne.replication.SnapshotMessage.Open;
import com.rivanne.replication.SnapshotMessage.Read;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.StorageFile;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.WorkerKind;
import java.util.Arrays;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Serves one peer's snapshot download. It pins nothing: if a newer snapshot has deleted a file, the
 * connection closes and the peer continues from the new manifest. Owned by the event loop.
 */
final class SnapshotUpload implements ConnectionHandler {
  private static final int MAX_CHUNK_BYTES = Connection.MAX_FRAME_BYTES / 2;

  /** Finds the local replica of a group of which {@code peerId} is a member. */
  interface ReplicaLookup {
    HostedReplica getReplica(int peerId, int groupId);
  }

  private final EventLoop loop;
  private final Executor worker;
  private final ReplicaLookup replicas;
  private @Nullable Source source;
  private boolean responding;

  SnapshotUpload(LoopContext context, ReplicaLookup replicas) {
    this.loop = context.loop();
    this.worker = context.host().createWorker("snapshot-upload", WorkerKind.BACKGROUND);
    this.replicas = replicas;
  }

  @Override
  public void onFrame(Connection connection, ByteReader frame) {
    SnapshotMessage request = SnapshotMessage.readFrom(frame);
    Source opened = source;
    if (!responding && request instanceof Open(int groupId, long minIndex)) {
      HostedReplica replica = replicas.getReplica(connection.getPeerNodeId(), groupId);
      SnapshotStore store = replica.getLifecycle().getStore();
      worker.execute(() -> openSnapshot(connection, replica, store, minIndex));
    } else if (!responding && request instanceof Read read && opened != null) {
      opened.checkRange(read);
      worker.execute(() -> readChunk(connection, opened, read));
    } else {
      throw new MalformedDataException("unexpected snapshot request " + request);
    }
    responding = true;
  }

  private void openSnapshot(
      Connection connection, HostedReplica replica, SnapshotStore store, long minIndex) {
    Snapshot snapshot = loadIntactSnapshot(store);
    loop.execute(
        () -> {
          if (snapshot == null || snapshot.index() < minIndex) {
            replica.requestSnapshot(minIndex);
            connection.close();
          } else {
            source = new Source(snapshot, store.getFilesDirectory());
            sendResponse(connection, source.createManifest());
          }
        });
  }

  private static @Nullable Snapshot loadIntactSnapshot(SnapshotStore store) {
    try {
      return store.loadSnapshot();
    } catch (CorruptDataException e) {
      return null;
    }
  }

  private void readChunk(Connection connection, Source opened, Read read) {
    try {
      Chunk chunk = new Chunk(opened.readBytes(read));
      loop.execute(() -> sendResponse(connection, chunk));
    } catch (CorruptDataException e) {
      loop.execute(connection::close);
    }
  }

  private void sendResponse(Connection connection, SnapshotMessage response) {
    responding = false;
    response.sendTo(connection);
  }

  private record Source(Snapshot snapshot, Directory directory) {
    Manifest createManifest() {
      return new Manifest(
          snapshot.index(), snapshot.term(), snapshot.state().length, snapshot.files());
    }

    void checkRange(Read read) {
      if (read.fileIndex() < Read.STATE
          || read.fileIndex() >= snapshot.files().size()
          || read.length() > MAX_CHUNK_BYTES
          || read.position() < 0
          || read.position() > getLength(read.fileIndex()) - read.length()) {
        throw new MalformedDataException(read + " is outside the snapshot");
      }
    }

    byte[] readBytes(Read read) {
      if (read.fileIndex() == Read.STATE) {
        int offset = (int) read.position();
        return Arrays.copyOfRange(snapshot.state(), offset, offset + read.length());
      }
      try (StorageFile file = directory.openFile(snapshot.files().get(read.fileIndex()).name())) {
        return file.readBytes(read.position(), read.length());
      }
    }

    private long getLength(int fileIndex) {
      return fileIndex == Read.STATE
          ? snapshot.state().length
          : snapshot.files().get(fileIndex).length();
    }
  }
}
