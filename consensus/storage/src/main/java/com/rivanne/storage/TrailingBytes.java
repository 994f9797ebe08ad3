package com.rivanne.storage;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The bytes of retained files that lie beyond what the state machine has written: an earlier state
 * machine or a download has left them. They may be torn, but they may also be the group's last
 * intact copy, so they stay for peers, which verify what they fetch. The state machine does not see
 * them, and overwrites them as it appends. Thread-safe.
 */
final class TrailingBytes {
  private static final long UNLISTED = -1;

  private final Directory directory;
  // Only the files with trailing bytes. Changes hold this object's lock.
  private final Map<String, Long> visibleLengths = new ConcurrentHashMap<>();

  TrailingBytes(Directory directory) {
    this.directory = directory;
  }

  /** Hides all bytes that {@code manifest} does not list. No file may be open. */
  synchronized void hideBytesBeyond(List<ManifestEntry> manifest) {
    Map<String, Long> listedLengths =
        manifest.stream().collect(Collectors.toMap(ManifestEntry::name, ManifestEntry::length));
    visibleLengths.clear();
    for (String name : directory.listFiles()) {
      long listedLength = listedLengths.getOrDefault(name, UNLISTED);
      try (StorageFile file = directory.openFile(name)) {
        if (file.getLength() > listedLength) {
          visibleLengths.put(name, listedLength);
        }
      }
    }
  }

  boolean isHidden(String name) {
    return visibleLengths.getOrDefault(name, 0L) == UNLISTED;
  }

  long getVisibleLength(StorageFile file) {
    Long visibleLength = visibleLengths.get(file.getName());
    return visibleLength == null ? file.getLength() : visibleLength;
  }

  synchronized StorageFile createFile(String name) {
    if (visibleLengths.containsKey(name) && directory.hasFile(name)) {
      visibleLengths.put(name, 0L);
      return directory.openFile(name);
    }
    visibleLengths.remove(name);
    return directory.createFile(name);
  }

  synchronized void deleteFile(String name) {
    directory.deleteFile(name);
    visibleLengths.remove(name);
  }

  /** Writes at the visible end of {@code file}. */
  void appendBytes(StorageFile file, long position, byte[] source, int offset, int length) {
    if (visibleLengths.containsKey(file.getName())) {
      overwriteBytes(file, position, source, offset, length);
    } else {
      file.write(position, source, offset, length);
    }
  }

  /** Syncs nothing, because trailing bytes that return are hidden again at the next start. */
  void deleteBytes() {
    List.copyOf(visibleLengths.keySet()).forEach(this::deleteBytesOfFile);
  }

  private synchronized void deleteBytesOfFile(String name) {
    Long visibleLength = visibleLengths.get(name);
    if (visibleLength == null) {
      return;
    }
    if (visibleLength == UNLISTED) {
      deleteFile(name);
      return;
    }
    try (StorageFile file = directory.openFile(name)) {
      ExtentWriter.verifyBlockIsReadable(file, visibleLength, directory.getBlockBytes());
      file.truncate(visibleLength);
      visibleLengths.remove(name);
    } catch (CorruptDataException e) {
      // The damage is in the visible part, whose repair restores the files again.
    }
  }

  private synchronized void overwriteBytes(
      StorageFile file, long position, byte[] source, int offset, int length) {
    long endPosition = position + length;
    int blockBytes = directory.getBlockBytes();
    long lastBlockPosition = endPosition - endPosition % blockBytes;
    if (lastBlockPosition >= position) {
      try {
        ExtentWriter.verifyBlockIsReadable(file, endPosition, blockBytes);
      } catch (CorruptDataException e) {
        // Only a write of the whole block succeeds.
        file.write(lastBlockPosition, new byte[blockBytes], 0, blockBytes);
      }
    }
    file.write(position, source, offset, length);
    if (file.getLength() > endPosition) {
      visibleLengths.put(file.getName(), endPosition);
    } else {
      visibleLengths.remove(file.getName());
    }
  }
}
