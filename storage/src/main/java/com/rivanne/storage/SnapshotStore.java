package com.rivanne.storage;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The latest snapshot of one replica and the directory of its retained files. Every method but
 * {@link #getFilesDirectory} blocks; calls that modify the store belong to one serial worker.
 */
public final class SnapshotStore {
  private static final FileFormat FORMAT = new FileFormat("RVSN", 1);
  private static final String FILE_NAME = "snapshot";
  private static final String TEMPORARY_FILE_NAME = "snapshot.tmp";
  private static final String FILES_DIRECTORY_NAME = "files";

  private final Directory directory;
  private final Directory filesDirectory;

  public SnapshotStore(Directory replicaDirectory) {
    this.directory = replicaDirectory;
    this.filesDirectory = replicaDirectory.openSubdirectory(FILES_DIRECTORY_NAME);
  }

  /** Returns the directory in which the state machine keeps its retained files. */
  public Directory getFilesDirectory() {
    return filesDirectory;
  }

  /**
   * Replaces the stored snapshot atomically and durably. The contents of the snapshot's files must
   * be synced already; their directory is synced here.
   */
  public void saveSnapshot(Snapshot snapshot) {
    filesDirectory.sync();
    ByteWriter metadata = encodeMetadata(snapshot);
    try (StorageFile file = directory.createFile(TEMPORARY_FILE_NAME)) {
      FORMAT.writeHeader(file);
      PacedAppender appender = new PacedAppender(file);
      appender.appendBytes(metadata.getArray(), 0, metadata.getLength());
      appender.appendBytes(snapshot.state(), 0, snapshot.state().length);
      appender.sync();
    }
    directory.renameFile(TEMPORARY_FILE_NAME, FILE_NAME);
    directory.sync();
  }

  /**
   * Returns the stored snapshot, or null if there is none.
   *
   * @throws CorruptDataException if the snapshot fails a checksum
   */
  public @Nullable Snapshot loadSnapshot() {
    // A process that was killed inside saveSnapshot can leave a visible but unsynced rename.
    directory.sync();
    if (!directory.hasFile(FILE_NAME)) {
      return null;
    }
    try (StorageFile file = directory.openFile(FILE_NAME)) {
      FORMAT.verifyHeader(file);
      byte[] metadata = readMetadata(file);
      long statePosition = (long) FileFormat.HEADER_BYTES + metadata.length;
      int stateLength = Math.toIntExact(file.getLength() - statePosition);
      return decodeSnapshot(new ByteReader(metadata), file.readBytes(statePosition, stateLength));
    }
  }

  /**
   * Truncates the files of {@code manifest} to their listed lengths and deletes all other retained
   * files. Syncs nothing, because it is repeated at every start.
   *
   * @throws CorruptDataException if a listed file is missing or too short
   */
  public void restoreFiles(List<RetainedFile> manifest) {
    Set<String> unlistedNames = new LinkedHashSet<>(filesDirectory.listFiles());
    List<RetainedFile> incompleteFiles = new ArrayList<>();
    // Every file is truncated before one is reported: a repair must not keep a torn suffix.
    for (RetainedFile retained : manifest) {
      if (!unlistedNames.remove(retained.name()) || truncateFile(retained) < retained.length()) {
        incompleteFiles.add(retained);
      }
    }
    unlistedNames.forEach(filesDirectory::deleteFile);
    if (!incompleteFiles.isEmpty()) {
      RetainedFile file = incompleteFiles.getFirst();
      throw new CorruptDataException(
          file.name(), "missing or shorter than " + file.length() + " bytes");
    }
  }

  /** Durably deletes the snapshot. The retained files stay until {@link #restoreFiles}. */
  public void deleteSnapshot() {
    directory.deleteFile(FILE_NAME);
    directory.sync();
  }

  /** Returns the resulting length. */
  private long truncateFile(RetainedFile retained) {
    try (StorageFile file = filesDirectory.openFile(retained.name())) {
      file.truncate(retained.length());
      return file.getLength();
    }
  }

  private static ByteWriter encodeMetadata(Snapshot snapshot) {
    ByteWriter metadata = new ByteWriter();
    int lengthOffset = metadata.reserveBytes(Integer.BYTES);
    metadata.writeInt(Checksums.computeChecksum(snapshot.state(), 0, snapshot.state().length));
    metadata.writeVarLong(snapshot.index());
    metadata.writeVarLong(snapshot.term());
    metadata.writeVarInt(snapshot.files().size());
    for (RetainedFile file : snapshot.files()) {
      metadata.writeString(file.name());
      metadata.writeVarLong(file.length());
    }
    metadata.setInt(lengthOffset, metadata.getLength() + Checksums.BYTES);
    Checksums.appendChecksum(metadata);
    return metadata;
  }

  private static byte[] readMetadata(StorageFile file) {
    int length = LittleEndian.getInt(file.readBytes(FileFormat.HEADER_BYTES, Integer.BYTES), 0);
    if (length < 0 || length > file.getLength()) {
      throw new CorruptDataException(FILE_NAME, "invalid metadata length " + length);
    }
    byte[] metadata = file.readBytes(FileFormat.HEADER_BYTES, length);
    if (!Checksums.endsWithChecksum(metadata, 0, length)) {
      throw new CorruptDataException(FILE_NAME, "checksum mismatch in the metadata");
    }
    return metadata;
  }

  private static Snapshot decodeSnapshot(ByteReader metadata, byte[] state) {
    metadata.skipBytes(Integer.BYTES);
    if (metadata.readInt() != Checksums.computeChecksum(state, 0, state.length)) {
      throw new CorruptDataException(FILE_NAME, "checksum mismatch in the state");
    }
    long index = metadata.readVarLong();
    long term = metadata.readVarLong();
    List<RetainedFile> files = new ArrayList<>();
    for (int remaining = metadata.readCount(); remaining > 0; remaining--) {
      files.add(new RetainedFile(metadata.readString(), metadata.readVarLong()));
    }
    return new Snapshot(index, term, state, files);
  }
}
