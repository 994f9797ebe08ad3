package com.rivanne.history.index;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.Checksums;

/**
 * The index files of cluster versions 1 to 5. An entry is one varint: the difference from the
 * previous hash, followed by the bits of the block. A checksum covers only its own bytes.
 */
final class LegacyRunFormat implements RunFormat {
  @Override
  public void writePage(IndexRun run, long[] entries, int entryCount, ByteWriter target) {
    long hashMask = -1L << run.getBlockBits();
    long previousEntry = 0;
    for (int index = 0; index < entryCount; index++) {
      target.writeVarLong(entries[index] - (previousEntry & hashMask));
      previousEntry = entries[index];
    }
  }

  @Override
  public void readPage(
      IndexRun run, ByteReader page, long minHash, long maxHash, IndexRun.EntryVisitor visitor) {
    int blockBits = run.getBlockBits();
    for (long hash = run.getLowestHash(run.getPage(minHash)); page.hasRemaining(); ) {
      long code = page.readVarLong();
      hash += code >>> blockBits;
      if (hash > maxHash) {
        return;
      }
      if (hash >= minHash) {
        visitor.visitEntry(hash, run.firstBlock() + (code & ~(-1L << blockBits)));
      }
    }
  }

  @Override
  public int computeChecksum(byte[] bytes, int offset, int length, long filePosition) {
    return Checksums.computeChecksum(bytes, offset, length);
  }
}
