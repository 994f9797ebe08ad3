package com.rivanne.storage.local;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** An open file of a {@link LocalDirectory}. */
final class LocalFile implements StorageFile {
  // FileChannel copies through a cached native buffer per thread, as large as the largest transfer.
  private static final int MAX_TRANSFER_BYTES = 2 << 20;
  // A read of this size is efficient without read-ahead.
  private static final int MIN_PREFETCHED_BYTES = 128 << 10;
  // Each transfer of a write-through file is a sync, so one must hold a whole batch of the log.
  private static final int MAX_WRITE_THROUGH_BYTES = 6 << 20;
  // For direct I/O, JDK 25 discards that buffer without freeing it whenever it is not aligned.
  private static final ThreadLocal<ByteBuffer> ALIGNED_BUFFER =
      ThreadLocal.withInitial(() -> allocateAlignedBuffer(MAX_TRANSFER_BYTES));

  private final Path path;
  private final FileChannel channel;
  private final boolean isWriteThrough;
  private final CachedFileReader cachedReader;

  LocalFile(Path path, FileChannel channel, boolean isWriteThrough) {
    this.path = path;
    this.channel = channel;
    this.isWriteThrough = isWriteThrough;
    cachedReader = new CachedFileReader(path);
  }

  @Override
  public String getName() {
    return path.getFileName().toString();
  }

  @Override
  public long getLength() {
    try {
      return channel.size();
    } catch (IOException e) {
      throw new StorageException("cannot get the length of " + path, e);
    }
  }

  @Override
  public void read(long position, byte[] target, int offset, int length) {
    if (length >= MIN_PREFETCHED_BYTES) {
      prefetchRange(position, length);
    }
    try {
      int readBytes = 0;
      while (readBytes < length) {
        ByteBuffer chunk = wrapChunk(target, offset + readBytes, length - readBytes);
        int chunkBytes = channel.read(chunk, position + readBytes);
        if (chunkBytes < 0) {
          throw new CorruptDataException(getName(), "ends before position " + (position + length));
        }
        readBytes += chunkBytes;
      }
    } catch (ClosedChannelException e) {
      throw new StorageException("cannot read " + path, e);
    } catch (IOException e) {
      throw new CorruptDataException(getName(), position, length, e);
    }
  }

  @Override
  public boolean readIfCached(long position, byte[] target, int offset, int length) {
    return cachedReader.readIfCached(position, target, offset, length);
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    try {
      int writtenBytes = 0;
      while (writtenBytes < length) {
        ByteBuffer chunk;
        if (isWriteThrough) {
          InjectedSyncDelay.delaySync();
          chunk = copyAlignedChunk(source, offset + writtenBytes, length - writtenBytes);
        } else {
          chunk = wrapChunk(source, offset + writtenBytes, length - writtenBytes);
        }
        long chunkPosition = position + writtenBytes;
        writtenBytes += SpaceRetry.runOperation(path, () -> channel.write(chunk, chunkPosition));
      }
    } catch (IOException e) {
      throw new StorageException("cannot write " + path, e);
    }
  }

  @Override
  public void truncate(long length) {
    try {
      channel.truncate(length);
    } catch (IOException e) {
      throw new StorageException("cannot truncate " + path, e);
    }
  }

  @Override
  public void sync() {
    try {
      channel.force(false);
    } catch (IOException e) {
      throw new StorageException("cannot sync " + path, e);
    }
  }

  @Override
  public void writeBack() {
    PageCache.writeBack(path);
  }

  @Override
  public void prefetchRange(long position, long length) {
    PageCache.prefetchRange(path, position, length);
  }

  @Override
  public void evictPrefix(long endPosition) {
    PageCache.evictPrefix(path, endPosition);
  }

  @Override
  public void close() {
    cachedReader.close();
    try {
      channel.close();
    } catch (IOException e) {
      throw new StorageException("cannot close " + path, e);
    }
  }

  private static ByteBuffer copyAlignedChunk(byte[] bytes, int offset, int remainingBytes) {
    int length = Math.min(remainingBytes, MAX_WRITE_THROUGH_BYTES);
    if (length > ALIGNED_BUFFER.get().capacity()) {
      ALIGNED_BUFFER.set(allocateAlignedBuffer(MAX_WRITE_THROUGH_BYTES));
    }
    return ALIGNED_BUFFER.get().clear().put(bytes, offset, length).flip();
  }

  private static ByteBuffer allocateAlignedBuffer(int byteCount) {
    return Arena.ofAuto().allocate(byteCount, LocalDirectory.BLOCK_BYTES).asByteBuffer();
  }

  private static ByteBuffer wrapChunk(byte[] bytes, int offset, int remainingBytes) {
    return ByteBuffer.wrap(bytes, offset, Math.min(remainingBytes, MAX_TRANSFER_BYTES));
  }
}
