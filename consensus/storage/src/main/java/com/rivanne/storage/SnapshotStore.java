package com.rivanne.storage;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The latest snapshot of one replica and the directory of its retained files. Every method but
 * {@link #getFilesDirectory} blocks; calls that modify the store belong to one serial worker.
 *
 * <p>A replica's directory holds {@code snapshot} and the retained files under {@code files/}. A
 * snapshot is written to {@code snapshot.tmp}, synced and renamed; a start deletes that file. When
 * it is restored, what its manifest does not list stays as {@link TrailingBytes}. Extent checksums
 * are CRC-32, because a CRC-32C cannot distinguish records that end with their own; the CRC-32C of
 * earlier releases is accepted too, for an index file only if its entries match the data file. They
 * are computed as a file is written, and drive scrubbing and repair.
 *
 * <table>
 *   <caption>The parts of a snapshot file</caption>
 *   <tr><th>Part<th>Content
 *   <tr><td>File header, 12 bytes<td>{@code RVSN}, version 2, checksum
 *   <tr><td>Metadata<td>Its length (4), checksum of the state (4), index, term, file count, each
 *       file's name, length and checksum (4) of each 1 MiB extent, checksum (4)
 *   <tr><td>State<td>Opaque bytes, to the end of the file
 * </table>
 */
public final class SnapshotStore {
  private static final FileFormat FORMAT = new FileFormat("RVSN", 2);
  private static final String FILE_NAME = "snapshot";
  private static final String TEMPORARY_FILE_NAME = "snapshot.tmp";
  private static final String UNOWNED_FILE_NAME = "snapshot.unowned";
  private static final String FILES_DIRECTORY_NAME = "files";

  private final Directory directory;
  private final Directory filesDirectory;
  private final TrailingBytes trailingBytes;
  private final RetainedDirectory retainedDirectory;

  public SnapshotStore(Directory replicaDirectory) {
    this.directory = replicaDirectory;
    this.filesDirectory = replicaDirectory.openSubdirectory(FILES_DIRECTORY_NAME);
    this.trailingBytes = new TrailingBytes(filesDirectory);
    this.retainedDirectory = new RetainedDirectory(filesDirectory, trailingBytes);
  }

  /** Returns the directory in which the state machine keeps its retained files. */
  public Directory getFilesDirectory() {
    return retainedDirectory;
  }

  /** Adds checksums to {@code files}, each of which must be listed with all its written bytes. */
  public List<ManifestEntry> createManifest(List<RetainedFile> files) {
    return files.stream().map(retainedDirectory::createManifestEntry).toList();
  }

  /** Syncs the files of a peer's snapshot, which must hold its extents, and then saves it. */
  public void installSnapshot(Snapshot snapshot) {
    for (ManifestEntry entry : snapshot.files()) {
      try (StorageFile file = openOrCreateFile(entry.name())) {
        file.sync();
      }
    }
    saveSnapshot(snapshot);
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
   * @throws CorruptDataException if the snapshot is unreadable or fails a checksum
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
   * Makes {@link #getFilesDirectory} show exactly the files of {@code manifest}, at their listed
   * lengths. All other bytes stay on the disk until {@link #deleteTrailingBytes}.
   *
   * @throws CorruptDataException if a listed file is missing, too short, or unreadable at its
   *     listed end
   */
  public void resumeFiles(List<ManifestEntry> manifest) {
    retainedDirectory.resetChecksums(manifest);
    trailingBytes.hideBytesBeyond(manifest);
    for (ManifestEntry file : manifest) {
      if (!isAppendable(file)) {
        throw new CorruptDataException(
            file.name(), "missing, unreadable or shorter than " + file.length() + " bytes");
      }
    }
  }

  /**
   * Deletes the bytes that {@link #resumeFiles} has hidden and the state machine has not
   * overwritten. A state machine may be using the files.
   */
  public void deleteTrailingBytes() {
    trailingBytes.deleteBytes();
  }

  /** As {@link #resumeFiles}, but deletes the other bytes at once. */
  public void restoreFiles(List<ManifestEntry> manifest) {
    resumeFiles(manifest);
    deleteTrailingBytes();
  }

  /**
   * Makes the bytes beyond {@code manifest} read as they are on the device. After a failed sync,
   * the page cache can hold bytes that no later sync stores.
   */
  public void syncBytesBeyond(List<ManifestEntry> manifest) {
    for (String name : listFilesBeyond(manifest)) {
      try (StorageFile file = filesDirectory.openFile(name)) {
        file.sync();
        file.evictPrefix(Long.MAX_VALUE);
      }
    }
  }

  /**
   * Returns as much of a range as the disk has, trailing bytes included, and none if it cannot be
   * read. A state machine may be using the files.
   */
  public byte[] readStoredBytes(String name, long position, int maxLength) {
    try (StorageFile file = filesDirectory.openFile(name)) {
      return file.readBytes(position, Math.clamp(file.getLength() - position, 0, maxLength));
    } catch (CorruptDataException e) {
      return new byte[0];
    }
  }

  /**
   * Returns the files as {@link #restoreFiles} would leave them, in a directory whose changes stay
   * in memory.
   *
   * @throws CorruptDataException as {@link #restoreFiles}
   */
  public Directory openOverlay(List<ManifestEntry> manifest) {
    return new OverlayDirectory(filesDirectory, manifest);
  }

  /** Returns whether {@link #restoreFiles} would delete bytes for {@code manifest}. */
  public boolean hasBytesBeyond(List<ManifestEntry> manifest) {
    return !listFilesBeyond(manifest).isEmpty();
  }

  /** Returns the length of each retained file. A state machine may be using the files. */
  public Map<String, Long> getFileLengths() {
    return filesDirectory.listFiles().stream()
        .collect(Collectors.toMap(name -> name, name -> getFileLength(filesDirectory, name)));
  }

  /** Returns the length of the stored snapshot's file, or 0 if there is none. */
  public long getSnapshotBytes() {
    return getFileLength(directory, FILE_NAME);
  }

  /**
   * Durably deletes the snapshot, and a quarantined one. The retained files stay until {@link
   * #restoreFiles}.
   */
  public void deleteSnapshot() {
    directory.deleteFile(FILE_NAME);
    directory.deleteFile(UNOWNED_FILE_NAME);
    directory.sync();
  }

  /** Frees the space of a save that a crash has interrupted. No save may be in progress. */
  public void deleteIncompleteSnapshot() {
    directory.deleteFile(TEMPORARY_FILE_NAME);
  }

  /**
   * Durably renames the snapshot, whose owner is unknown, so that it counts as lost.
   *
   * @return whether there was one
   */
  public boolean quarantineSnapshot() {
    boolean hasSnapshot = directory.hasFile(FILE_NAME);
    if (hasSnapshot) {
      directory.renameFile(FILE_NAME, UNOWNED_FILE_NAME);
    }
    // Also covers the rename of a process that was killed before its sync.
    directory.sync();
    return hasSnapshot;
  }

  /** Returns the stored snapshot, or null if it is missing or corrupt. */
  public @Nullable Snapshot findIntactSnapshot() {
    try {
      return loadSnapshot();
    } catch (CorruptDataException e) {
      return null;
    }
  }

  /** Returns whether the local file holds {@code extent} with the right checksum. */
  public boolean hasExtent(Extent extent) {
    try (StorageFile file = filesDirectory.openFile(extent.fileName())) {
      long endPosition = extent.position() + extent.length();
      ExtentWriter.verifyBlockIsReadable(file, endPosition, filesDirectory.getBlockBytes());
      return extent.matchesBytes(
          file.readBytes(extent.position(), extent.length()), filesDirectory);
    } catch (CorruptDataException e) {
      return false;
    }
  }

  /**
   * Returns whether the stored snapshot lists an extent at {@code position} that the file lacks.
   */
  public boolean isCorruptAt(String fileName, long position) {
    Snapshot snapshot = findIntactSnapshot();
    long extentPosition = position - position % Extent.MAX_BYTES;
    return snapshot != null
        && snapshot.listExtents().stream()
            .filter(
                extent -> extent.fileName().equals(fileName) && extent.position() == extentPosition)
            .anyMatch(extent -> !hasExtent(extent));
  }

  /**
   * Durably stores a peer's {@code copy} of {@code extent}. A lagging peer has only a prefix, which
   * suffices if it covers the local damage. No state machine may be using the files.
   *
   * @return false if the result would fail the extent's checksum, in which case no byte is changed,
   *     or if the device still cannot read the extent
   */
  public boolean writeExtent(Extent extent, ByteReader copy) {
    try (StorageFile file = openOrCreateFile(extent.fileName())) {
      return ExtentWriter.writeExtent(
          file, extent, copy.readBytes(copy.getRemaining()), filesDirectory);
    }
  }

  private static long getFileLength(Directory parent, String name) {
    try (StorageFile file = parent.openFile(name)) {
      return file.getLength();
    } catch (CorruptDataException e) {
      // The file is missing.
      return 0;
    }
  }

  private StorageFile openOrCreateFile(String name) {
    return filesDirectory.hasFile(name)
        ? filesDirectory.openFile(name)
        : filesDirectory.createFile(name);
  }

  private List<String> listFilesBeyond(List<ManifestEntry> manifest) {
    Map<String, Long> lengthsByName =
        manifest.stream().collect(Collectors.toMap(ManifestEntry::name, ManifestEntry::length));
    return filesDirectory.listFiles().stream()
        .filter(name -> getFileLength(filesDirectory, name) > lengthsByName.getOrDefault(name, 0L))
        .toList();
  }

  private boolean isAppendable(ManifestEntry retained) {
    try (StorageFile file = openOrCreateFile(retained.name())) {
      if (file.getLength() > retained.length()) {
        ExtentWriter.verifyBlockIsReadable(file, retained.length(), filesDirectory.getBlockBytes());
      }
      return file.getLength() >= retained.length();
    } catch (CorruptDataException e) {
      return false;
    }
  }

  private static ByteWriter encodeMetadata(Snapshot snapshot) {
    ByteWriter metadata = new ByteWriter();
    int lengthOffset = metadata.reserveBytes(Integer.BYTES);
    metadata.writeInt(Checksums.computeChecksum(snapshot.state(), 0, snapshot.state().length));
    snapshot.writeMetadata(metadata);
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
    return Snapshot.readFrom(metadata, state);
  }
}
