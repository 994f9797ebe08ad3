package com.rivanne.history.index;

import com.rivanne.codec.BitMixer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.storage.Checksums;
import java.util.Arrays;

/**
 * The index files from cluster version 6 on. A page has the Elias-Fano encoding of its entries.
 *
 * <pre>
 * page = nothing | count:varint lowBits bucketBits:i64*
 * </pre>
 *
 * <p>An entry's leading bits are its <em>bucket</em>, of which a page has about as many as entries.
 * Entry {@code n} sets bit {@code n + bucket} of {@code bucketBits}, and {@code lowBits} has its
 * other bits. A checksum depends on the shard, the file and the position, so it does not match
 * after a misdirected write.
 */
final class PackedRunFormat implements RunFormat {
  // What one load at a byte's offset can hold.
  private static final int MAX_LOW_WIDTH = Long.SIZE - Byte.SIZE;

  private final long fileSalt;
  private final int minBucketBits;

  PackedRunFormat(int shard, SegmentId id, int idsPerPageLog2) {
    fileSalt =
        BitMixer.mixBits(
            BitMixer.mixBits(((long) shard << Integer.SIZE) + id.level()) + id.firstTable());
    minBucketBits = idsPerPageLog2;
  }

  @Override
  public void writePage(IndexRun run, long[] entries, int entryCount, ByteWriter target) {
    if (entryCount == 0) {
      return;
    }
    int lowWidth = getLowWidth(run);
    int lowByteCount = Math.ceilDiv(entryCount * lowWidth, Byte.SIZE);
    int bucketBitCount = entryCount + (int) (entries[entryCount - 1] >>> lowWidth);
    int byteCount = lowByteCount + Math.ceilDiv(bucketBitCount, Long.SIZE) * Long.BYTES;
    target.writeVarInt(entryCount);
    int offset = target.reserveBytes(byteCount);
    byte[] bytes = target.getArray();
    long pendingBits = 0;
    for (int index = 0, position = 0; index < entryCount; index++, position += lowWidth) {
      long bits = pendingBits | ((entries[index] & ~(-1L << lowWidth)) << (position & 7));
      LittleEndian.putLong(bytes, offset + (position >>> 3), bits);
      pendingBits = bits >>> (((position & 7) + lowWidth) & ~7);
    }
    Arrays.fill(bytes, offset + lowByteCount, offset + byteCount, (byte) 0);
    for (int index = 0; index < entryCount; index++) {
      int position = index + (int) (entries[index] >>> lowWidth);
      bytes[offset + lowByteCount + (position >>> 3)] |= (byte) (1 << (position & 7));
    }
  }

  @Override
  public void readPage(
      IndexRun run, ByteReader page, long minHash, long maxHash, IndexRun.EntryVisitor visitor) {
    if (!page.hasRemaining()) {
      return;
    }
    int blockBits = run.getBlockBits();
    int lowWidth = getLowWidth(run);
    long lowestHash = run.getLowestHash(run.getPage(minHash));
    long minBucket = (minHash - lowestHash) << blockBits >>> lowWidth;
    int lowOffset = page.skipBytes(Math.ceilDiv(page.readVarInt() * lowWidth, Byte.SIZE));
    byte[] bytes = page.getArray();
    for (int index = 0, firstPosition = 0; page.hasRemaining(); firstPosition += Long.SIZE) {
      for (long bits = page.readLong(); bits != 0; bits &= bits - 1, index++) {
        long bucket = (long) firstPosition + Long.numberOfTrailingZeros(bits) - index;
        if (bucket < minBucket) {
          continue;
        }
        int position = index * lowWidth;
        long lowBits = LittleEndian.getLong(bytes, lowOffset + (position >>> 3)) >>> (position & 7);
        long entry = (bucket << lowWidth) | (lowBits & ~(-1L << lowWidth));
        long hash = lowestHash + (entry >>> blockBits);
        if (hash > maxHash) {
          return;
        }
        if (hash >= minHash) {
          visitor.visitEntry(hash, run.firstBlock() + (entry & ~(-1L << blockBits)));
        }
      }
    }
  }

  @Override
  public int computeChecksum(byte[] bytes, int offset, int length, long filePosition) {
    // Two positions of one file never have the same salt.
    return Checksums.computeChecksum(bytes, offset, length) ^ (int) (fileSalt + filePosition);
  }

  private int getLowWidth(IndexRun run) {
    return Math.min(run.getPageShift() + run.getBlockBits() - minBucketBits, MAX_LOW_WIDTH);
  }
}
