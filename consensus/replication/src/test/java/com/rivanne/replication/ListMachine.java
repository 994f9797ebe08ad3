package com.rivanne.replication;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.storage.Checksums;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.RetainedFile;
import com.rivanne.storage.StorageFile;
import java.util.ArrayList;
import java.util.List;

/** A list of integers that is stored in one retained file, with a checksum for each value. */
final class ListMachine implements StateMachine {
  static final String FILE_NAME = "values";
  static final int RECORD_BYTES = 8;

  final Replica replica;
  final List<Integer> values = new ArrayList<>();
  boolean suspended;
  // Stands for a changed rule: it is added to every value that is applied.
  int addend;
  int connectivity;
  // Zeros that are appended to the state of each snapshot.
  int statePaddingBytes;
  // The reported heap usage, and the part of it that the next compaction releases.
  long heapBytes;
  long spareHeapBytes;
  int snapshotCount;
  private final Directory files;
  private final StorageFile file;
  private final List<RetainedFile> extraFiles = new ArrayList<>();
  private final List<String> obsoleteNames = new ArrayList<>();

  ListMachine(Replica replica, Directory files, ByteReader state) {
    this.replica = replica;
    this.files = files;
    file = state == null ? files.createFile(FILE_NAME) : files.openFile(FILE_NAME);
    int valueCount = state == null ? 0 : state.readVarInt();
    for (long index = 0; index < valueCount; index++) {
      byte[] record = file.readBytes(index * RECORD_BYTES, RECORD_BYTES);
      if (!Checksums.endsWithChecksum(record, 0, RECORD_BYTES)) {
        throw new CorruptDataException(FILE_NAME, "checksum mismatch in record " + index);
      }
      values.add(new ByteReader(record).readInt());
    }
  }

  static byte[] encodeValue(int value) {
    ByteWriter writer = new ByteWriter();
    writer.writeInt(value);
    Checksums.appendChecksum(writer);
    return writer.toByteArray();
  }

  /** Writes a file of zeros, which snapshots list until {@link #releaseExtraFiles}. */
  void createExtraFile(String name, int length) {
    try (StorageFile extraFile = files.createFile(name)) {
      extraFile.write(0, new byte[length], 0, length);
      extraFile.sync();
    }
    extraFiles.add(new RetainedFile(name, length));
  }

  void releaseExtraFiles() {
    extraFiles.forEach(extraFile -> obsoleteNames.add(extraFile.name()));
    extraFiles.clear();
  }

  @Override
  public int getConnectivity() {
    return connectivity;
  }

  @Override
  public boolean applyEntry(long index, long term, ByteReader entry) {
    if (suspended) {
      return false;
    }
    byte[] payload = entry.readBytes(entry.getRemaining());
    long position = (long) values.size() * RECORD_BYTES;
    for (int offset = 0; offset < payload.length; offset += RECORD_BYTES) {
      values.add(new ByteReader(payload, offset, RECORD_BYTES).readInt() + addend);
    }
    replica.getWriter().execute(() -> file.write(position, payload, 0, payload.length));
    return true;
  }

  @Override
  public int getClusterVersion() {
    return ClusterVersions.LATEST;
  }

  @Override
  public byte[] createVersionEntry(int version) {
    throw new UnsupportedOperationException("the cluster version is fixed");
  }

  @Override
  public long getStateDigest() {
    return values.hashCode();
  }

  @Override
  public HeapUsage estimateHeapUsage() {
    return new HeapUsage(0, 0, heapBytes, 0, 0);
  }

  @Override
  public int compactState() {
    heapBytes -= spareHeapBytes;
    spareHeapBytes = 0;
    return 0;
  }

  @Override
  public CapturedSnapshot captureSnapshot() {
    snapshotCount++;
    int valueCount = values.size();
    List<RetainedFile> retained = new ArrayList<>(extraFiles);
    retained.add(new RetainedFile(FILE_NAME, (long) valueCount * RECORD_BYTES));
    var capturedFiles = new CapturedSnapshot.Files(retained, List.copyOf(obsoleteNames));
    obsoleteNames.clear();
    return state -> {
      state.writeVarInt(valueCount);
      state.writeBytes(new byte[statePaddingBytes]);
      file.sync();
      return capturedFiles;
    };
  }

  @Override
  public void closeFiles() {
    file.close();
  }

  @Override
  public void onStart() {}

  @Override
  public void onLeadershipChange() {}

  @Override
  public void onStop() {}
}
