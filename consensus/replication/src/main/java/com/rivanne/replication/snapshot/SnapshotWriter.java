package com.rivanne.replication.snapshot;

import com.rivanne.codec.ByteWriter;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes and stores the snapshots of one state machine instance. Every method blocks and belongs
 * to that state machine's writer.
 */
public final class SnapshotWriter {
  private static final int STATE_SLACK_DIVISOR = 8;
  private static final int MAX_INITIAL_STATE_BYTES = 16 << 20;

  private final SnapshotStore store;
  // A capture reports each obsolete file once. The stored snapshot still lists the file, so a name
  // from a backup's capture, which is not stored, stays here until the next snapshot is.
  private final List<String> obsoleteFileNames = new ArrayList<>();
  // Sizes the next buffer, which would allocate up to four times the state if it grew by doubling.
  private int lastStateLength;

  public SnapshotWriter(SnapshotStore store) {
    this.store = store;
  }

  public Snapshot encodeSnapshot(long index, long term, CapturedSnapshot captured) {
    ByteWriter state = new ByteWriter(lastStateLength + lastStateLength / STATE_SLACK_DIVISOR);
    CapturedSnapshot.Files files = captured.writeTo(state);
    lastStateLength = Math.min(state.getLength(), MAX_INITIAL_STATE_BYTES);
    obsoleteFileNames.addAll(files.obsolete());
    return new Snapshot(index, term, state.toByteArray(), store.createManifest(files.retained()));
  }

  /** Stores a snapshot durably, and then deletes the files that only earlier snapshots list. */
  public void writeSnapshot(long index, long term, CapturedSnapshot captured) {
    store.saveSnapshot(encodeSnapshot(index, term, captured));
    obsoleteFileNames.forEach(store.getFilesDirectory()::deleteFile);
    obsoleteFileNames.clear();
  }
}
