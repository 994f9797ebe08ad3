package com.rivanne.storage;

import com.rivanne.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Shows the files of a manifest at their listed lengths, and keeps every change in memory. As in
 * any retained file, the listed bytes cannot change. Thread-safe.
 */
final class OverlayDirectory implements Directory {
  /** The first {@code prefixLength} bytes of the stored file, then {@code suffix}. */
  private record Contents(long prefixLength, ByteWriter suffix) {}

  private final Directory base;
  private final Map<String, Contents> contentsByName = new ConcurrentSkipListMap<>();

  /** Throws {@link CorruptDataException} if {@code base} lacks a byte of {@code manifest}. */
  OverlayDirectory(Directory base, List<ManifestEntry> manifest) {
    this.base = base;
    for (ManifestEntry entry : manifest) {
      if (entry.length() > 0) {
        try (StorageFile file = base.openFile(entry.name())) {
          file.readBytes(entry.length() - 1, 1);
        }
      }
      contentsByName.put(entry.name(), new Contents(entry.length(), new ByteWriter()));
    }
  }

  @Override
  public StorageFile createFile(String name) {
    contentsByName.put(name, new Contents(0, new ByteWriter()));
    return openFile(name);
  }

  @Override
  public StorageFile openFile(String name) {
    Contents contents = contentsByName.get(name);
    if (contents == null) {
      throw new CorruptDataException(name, "file does not exist");
    }
    return new OverlayFile(name, contents.prefixLength(), contents.suffix());
  }

  @Override
  public StorageFile openWriteThroughFile(String name) {
    return openFile(name);
  }

  @Override
  public int getBlockBytes() {
    return base.getBlockBytes();
  }

  @Override
  public boolean hasFile(String name) {
    return contentsByName.containsKey(name);
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(contentsByName.keySet());
  }

  @Override
  public void deleteFile(String name) {
    contentsByName.remove(name);
  }

  @Override
  public void sync() {}

  @Override
  public long getUsableBytes() {
    return base.getUsableBytes();
  }

  @Override
  public boolean hasSubdirectory(String name) {
    return false;
  }

  @Override
  public Directory openSubdirectory(String name) {
    throw new UnsupportedOperationException("retained files have no subdirectory '" + name + "'");
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    throw new UnsupportedOperationException("retained file '" + sourceName + "' cannot be renamed");
  }

  private final class OverlayFile implements StorageFile {
    private final String name;
    private final long prefixLength;
    private final ByteWriter suffix;

    OverlayFile(String name, long prefixLength, ByteWriter suffix) {
      this.name = name;
      this.prefixLength = prefixLength;
      this.suffix = suffix;
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public long getLength() {
      synchronized (suffix) {
        return prefixLength + suffix.getLength();
      }
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
      if (position + length > getLength()) {
        throw new CorruptDataException(name, "ends before position " + (position + length));
      }
      int storedLength = Math.clamp(prefixLength - position, 0, length);
      if (storedLength > 0) {
        try (StorageFile file = base.openFile(name)) {
          file.read(position, target, offset, storedLength);
        }
      }
      if (storedLength < length) {
        synchronized (suffix) {
          int start = toSuffixOffset(position + storedLength);
          System.arraycopy(
              suffix.getArray(), start, target, offset + storedLength, length - storedLength);
        }
      }
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      synchronized (suffix) {
        int start = toSuffixOffset(position);
        int missingBytes = Math.max(0, start + length - suffix.getLength());
        suffix.writeBytes(new byte[missingBytes], 0, missingBytes);
        System.arraycopy(source, offset, suffix.getArray(), start, length);
      }
    }

    @Override
    public void truncate(long length) {
      synchronized (suffix) {
        suffix.truncate(toSuffixOffset(Math.min(length, getLength())));
      }
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}

    private int toSuffixOffset(long position) {
      if (position < prefixLength) {
        throw new IllegalArgumentException(
            "position %d of '%s' is within its %d retained bytes"
                .formatted(position, name, prefixLength));
      }
      return Math.toIntExact(position - prefixLength);
    }
  }
}
