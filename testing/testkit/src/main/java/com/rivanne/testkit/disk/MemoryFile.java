package com.rivanne.testkit.disk;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import java.io.IOException;
import java.util.Arrays;

/** An open file of a {@link MemoryDisk}. */
final class MemoryFile implements StorageFile {
  private final MemoryDisk disk;
  private final String name;
  private final Inode inode;
  private final boolean isWriteThrough;
  private final int bootCount;
  private boolean isClosed;

  MemoryFile(MemoryDisk disk, String name, Inode inode, boolean isWriteThrough) {
    this.disk = disk;
    this.name = name;
    this.inode = inode;
    this.isWriteThrough = isWriteThrough;
    this.bootCount = disk.getBootCount();
    disk.addOpenFiles(1);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public long getLength() {
    synchronized (disk) {
      verifyOpen();
      return inode.getLength();
    }
  }

  @Override
  public void read(long position, byte[] target, int offset, int length) {
    synchronized (disk) {
      if (position + length > getLength()) {
        throw new CorruptDataException(name, "ends before position " + (position + length));
      }
      if (!inode.isReadable(Math.toIntExact(position), length)) {
        throw new CorruptDataException(
            name, position, length, new IOException("simulated I/O error"));
      }
      inode.read(Math.toIntExact(position), target, offset, length);
    }
  }

  @Override
  public boolean readIfCached(long position, byte[] target, int offset, int length) {
    synchronized (disk) {
      boolean isCached =
          position + length <= getLength()
              && inode.isReadable(Math.toIntExact(position), length)
              && disk.drawCacheHit();
      if (isCached) {
        inode.read(Math.toIntExact(position), target, offset, length);
      }
      return isCached;
    }
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    if (isWriteThrough && (position | length) % MemoryDisk.BLOCK_BYTES != 0) {
      throw new IllegalArgumentException(
          "position " + position + " or length " + length + " is not aligned to a block");
    }
    while (position + length - getLength() > disk.getUsableBytes()) {
      disk.waitForSpace(name);
    }
    synchronized (disk) {
      disk.beginOperation();
      disk.verifyQuota(name, position + length - getLength());
      verifyBlockIsModifiable(position);
      verifyBlockIsModifiable(position + length);
      inode.write(Math.toIntExact(position), Arrays.copyOfRange(source, offset, offset + length));
      if (isWriteThrough) {
        sync();
      }
    }
  }

  @Override
  public void truncate(long length) {
    synchronized (disk) {
      verifyOpen();
      disk.beginOperation();
      if (length < getLength()) {
        verifyBlockIsModifiable(length);
      }
      inode.truncate(Math.toIntExact(length));
    }
  }

  @Override
  public void sync() {
    synchronized (disk) {
      verifyOpen();
      disk.syncInode(name, inode);
    }
  }

  @Override
  public void evictPrefix(long endPosition) {
    synchronized (disk) {
      inode.evictPrefix(endPosition);
      disk.countEviction();
    }
  }

  @Override
  public void close() {
    synchronized (disk) {
      if (isOpen()) {
        isClosed = true;
        disk.addOpenFiles(-1);
      }
    }
  }

  /** A file system reads a block before it changes a part of it. */
  private void verifyBlockIsModifiable(long position) {
    if (inode.splitsUnreadableBlock(Math.toIntExact(position))) {
      throw new StorageException(
          "cannot modify the unreadable block of " + name + " at position " + position);
    }
  }

  private boolean isOpen() {
    return !isClosed && bootCount == disk.getBootCount();
  }

  private void verifyOpen() {
    if (!isOpen()) {
      throw new IllegalStateException("file " + name + " is closed");
    }
  }
}
