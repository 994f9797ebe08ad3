package com.rivanne.testkit.disk;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import com.rivanne.storage.SyncRecord;
import java.util.List;

/** A directory of a {@link MemoryDisk}, identified by the prefix of its files' paths. */
final class MemoryDirectory implements Directory {
  private final MemoryDisk disk;
  private final String prefix;

  MemoryDirectory(MemoryDisk disk, String prefix) {
    this.disk = disk;
    this.prefix = prefix;
  }

  @Override
  public Directory openSubdirectory(String name) {
    return new MemoryDirectory(disk, prefix + name + "/");
  }

  @Override
  public SyncRecord openSyncRecord() {
    return disk.openSyncRecord();
  }

  @Override
  public StorageFile createFile(String name) {
    synchronized (disk) {
      disk.beginOperation();
      if (hasFile(name)) {
        getInode(name).truncate(0);
      } else {
        Inode inode = new Inode();
        getEntries().applyChange(files -> files.put(name, inode));
      }
      return openFile(name);
    }
  }

  @Override
  public StorageFile openFile(String name) {
    return new MemoryFile(disk, name, getInode(name), /* isWriteThrough= */ false);
  }

  @Override
  public StorageFile openWriteThroughFile(String name) {
    return new MemoryFile(disk, name, getInode(name), /* isWriteThrough= */ true);
  }

  @Override
  public int getBlockBytes() {
    return disk.getAlignmentBytes();
  }

  @Override
  public boolean hasSubdirectory(String name) {
    return disk.listPaths().stream().anyMatch(path -> path.startsWith(prefix + name + "/"));
  }

  @Override
  public boolean hasFile(String name) {
    synchronized (disk) {
      return getEntries().getFiles().containsKey(name);
    }
  }

  @Override
  public List<String> listFiles() {
    synchronized (disk) {
      return List.copyOf(getEntries().getFiles().keySet());
    }
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    synchronized (disk) {
      disk.beginOperation();
      if (!hasFile(sourceName)) {
        throw new StorageException("cannot rename " + prefix + sourceName + ": no such file");
      }
      Inode inode = getInode(sourceName);
      getEntries()
          .applyChange(
              files -> {
                files.values().remove(inode);
                files.put(targetName, inode);
              });
    }
  }

  @Override
  public void deleteFile(String name) {
    synchronized (disk) {
      disk.beginOperation();
      getEntries().applyChange(files -> files.remove(name));
    }
  }

  @Override
  public void sync() {
    synchronized (disk) {
      disk.beginOperation();
      getEntries().sync();
    }
  }

  @Override
  public long getUsableBytes() {
    return disk.getUsableBytes();
  }

  @Override
  public String toString() {
    return "memory:/" + prefix;
  }

  private DirectoryEntries getEntries() {
    return disk.getEntries(prefix);
  }

  private Inode getInode(String name) {
    synchronized (disk) {
      Inode inode = getEntries().getFiles().get(name);
      if (inode == null) {
        throw new CorruptDataException(name, prefix + name + " does not exist");
      }
      return inode;
    }
  }
}
