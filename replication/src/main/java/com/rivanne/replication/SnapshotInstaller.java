package com.rivanne.replication;

import com.rivanne.codec.ByteWriter;
import com.rivanne.replication.SnapshotMessage.Manifest;
import com.rivanne.replication.SnapshotMessage.Read;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.RetainedFile;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.StorageFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The disk side of a snapshot download. Two replicas' files of one name are prefixes of one
 * another, so it asks only for missing suffixes, and what it has received stays useful when the
 * source changes. The old snapshot remains valid until the new one is saved. Every method blocks
 * and belongs to one serial worker.
 */
final class SnapshotInstaller {
  private static final String REPLACEMENT_SUFFIX = ".replacement";

  private final SnapshotStore store;
  private final Directory directory;
  private final @Nullable String corruptFileName;
  private final int chunkBytes;
  // The synced bytes of each local file that are known to be a prefix of every replica's copy.
  private final Map<String, Long> validLengthByName = new HashMap<>();
  private final ByteWriter state = new ByteWriter();
  private Manifest manifest = new Manifest(0, 0, 0, List.of());
  private int fileIndex;

  /** {@code corruptFileName}, if any, is downloaded whole and replaced only at the end. */
  SnapshotInstaller(SnapshotStore store, @Nullable String corruptFileName, int chunkBytes) {
    this.store = store;
    this.directory = store.getFilesDirectory();
    this.corruptFileName = corruptFileName;
    this.chunkBytes = chunkBytes;
  }

  /** Starts on {@code newManifest}. Returns the first read, or null if it is installed. */
  @Nullable Read beginManifest(Manifest newManifest) {
    for (RetainedFile file : loadOwnManifest()) {
      if (directory.hasFile(file.name())) {
        try (StorageFile local = directory.openFile(file.name())) {
          validLengthByName.putIfAbsent(file.name(), Math.min(file.length(), local.getLength()));
        }
      }
    }
    manifest = newManifest;
    fileIndex = Read.STATE;
    state.clear();
    return findNextRead();
  }

  /** Stores the answer to the last read. Returns the next, or null if the snapshot is installed. */
  @Nullable Read storeChunk(byte[] bytes) {
    if (fileIndex == Read.STATE) {
      state.writeBytes(bytes);
    } else {
      appendBytes(getLocalName(manifest.files().get(fileIndex)), bytes);
    }
    return findNextRead();
  }

  private List<RetainedFile> loadOwnManifest() {
    try {
      Snapshot snapshot = store.loadSnapshot();
      return snapshot == null ? List.of() : snapshot.files();
    } catch (CorruptDataException e) {
      return List.of();
    }
  }

  private @Nullable Read findNextRead() {
    for (; fileIndex < manifest.files().size(); fileIndex++) {
      long position = state.getLength();
      long endPosition = manifest.stateBytes();
      if (fileIndex != Read.STATE) {
        RetainedFile file = manifest.files().get(fileIndex);
        position = validLengthByName.computeIfAbsent(getLocalName(file), this::createEmptyFile);
        endPosition = file.length();
      }
      if (position < endPosition) {
        return new Read(fileIndex, position, (int) Math.min(chunkBytes, endPosition - position));
      }
    }
    installSnapshot();
    return null;
  }

  private long createEmptyFile(String name) {
    directory.createFile(name).close();
    return 0;
  }

  private void appendBytes(String name, byte[] bytes) {
    long length = validLengthByName.merge(name, (long) bytes.length, Long::sum);
    try (StorageFile file = directory.openFile(name)) {
      file.write(length - bytes.length, bytes, 0, bytes.length);
      file.sync();
    }
  }

  private String getLocalName(RetainedFile file) {
    return file.name().equals(corruptFileName) ? file.name() + REPLACEMENT_SUFFIX : file.name();
  }

  private void installSnapshot() {
    for (RetainedFile file : manifest.files()) {
      if (file.name().equals(corruptFileName)) {
        directory.renameFile(getLocalName(file), file.name());
      }
    }
    store.saveSnapshot(
        new Snapshot(manifest.index(), manifest.term(), state.toByteArray(), manifest.files()));
  }
}
