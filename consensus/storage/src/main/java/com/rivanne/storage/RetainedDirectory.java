package com.rivanne.storage;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A directory of append-only files that keeps the {@link AppendChecksums} of each. It shows no
 * {@link TrailingBytes}.
 */
final class RetainedDirectory implements Directory {
  private final Directory delegate;
  private final Map<String, AppendChecksums> checksumsByName = new ConcurrentHashMap<>();

  private final TrailingBytes trailingBytes;

  RetainedDirectory(Directory delegate, TrailingBytes trailingBytes) {
    this.delegate = delegate;
    this.trailingBytes = trailingBytes;
  }

  /** Declares that the directory holds exactly {@code manifest}. No file may be open. */
  void resetChecksums(List<ManifestEntry> manifest) {
    checksumsByName.clear();
    manifest.forEach(entry -> checksumsByName.put(entry.name(), new AppendChecksums(entry)));
  }

  ManifestEntry createManifestEntry(RetainedFile file) {
    return getChecksums(file.name()).createManifestEntry(file.length());
  }

  @Override
  public StorageFile createFile(String name) {
    checksumsByName.put(name, new AppendChecksums(new ManifestEntry(name, 0, List.of())));
    return new AppendOnlyFile(trailingBytes.createFile(name));
  }

  @Override
  public StorageFile openFile(String name) {
    if (trailingBytes.isHidden(name)) {
      throw new CorruptDataException(name, "file does not exist");
    }
    return new AppendOnlyFile(delegate.openFile(name));
  }

  @Override
  public void deleteFile(String name) {
    trailingBytes.deleteFile(name);
    checksumsByName.remove(name);
  }

  @Override
  public Directory openSubdirectory(String name) {
    throw new UnsupportedOperationException("cannot nest directory " + name + " in retained files");
  }

  @Override
  public StorageFile openWriteThroughFile(String name) {
    throw new UnsupportedOperationException("cannot write through to retained file " + name);
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    throw new UnsupportedOperationException("cannot rename retained file " + sourceName);
  }

  @Override
  public int getBlockBytes() {
    return delegate.getBlockBytes();
  }

  @Override
  public boolean hasSubdirectory(String name) {
    return delegate.hasSubdirectory(name);
  }

  @Override
  public boolean hasFile(String name) {
    return !trailingBytes.isHidden(name) && delegate.hasFile(name);
  }

  @Override
  public List<String> listFiles() {
    return delegate.listFiles().stream().filter(name -> !trailingBytes.isHidden(name)).toList();
  }

  @Override
  public void sync() {
    delegate.sync();
  }

  @Override
  public long getUsableBytes() {
    return delegate.getUsableBytes();
  }

  private AppendChecksums getChecksums(String name) {
    AppendChecksums checksums = checksumsByName.get(name);
    if (checksums == null) {
      throw new IllegalStateException("file " + name + " was neither created nor restored");
    }
    return checksums;
  }

  private final class AppendOnlyFile implements StorageFile {
    private final StorageFile file;

    AppendOnlyFile(StorageFile file) {
      this.file = file;
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
      getChecksums(file.getName()).recordAppend(delegate, file, position, source, offset, length);
      trailingBytes.appendBytes(file, position, source, offset, length);
    }

    @Override
    public void truncate(long length) {
      throw new UnsupportedOperationException("cannot truncate retained file " + file.getName());
    }

    @Override
    public String getName() {
      return file.getName();
    }

    @Override
    public long getLength() {
      return trailingBytes.getVisibleLength(file);
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
      file.read(position, target, offset, length);
    }

    @Override
    public boolean readIfCached(long position, byte[] target, int offset, int length) {
      return file.readIfCached(position, target, offset, length);
    }

    @Override
    public void sync() {
      file.sync();
    }

    @Override
    public void writeBack() {
      file.writeBack();
    }

    @Override
    public void evictPrefix(long endPosition) {
      file.evictPrefix(endPosition);
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
