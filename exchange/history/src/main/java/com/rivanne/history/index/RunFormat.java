package com.rivanne.history.index;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/** The encoding of the pages and checksums of one index file. Immutable. */
interface RunFormat {
  /**
   * Appends a page without its checksum.
   *
   * @param entries distinct and rising. Each has the bits of its hash that vary within the page,
   *     and below them {@link IndexRun#getBlockBits} bits that count blocks from the run's first.
   */
  void writePage(IndexRun run, long[] entries, int entryCount, ByteWriter target);

  /** Visits the entries from {@code minHash} through {@code maxHash}, which are in {@code page}. */
  void readPage(
      IndexRun run, ByteReader page, long minHash, long maxHash, IndexRun.EntryVisitor visitor);

  /** Returns the checksum of a page or a trailer that starts at {@code filePosition}. */
  int computeChecksum(byte[] bytes, int offset, int length, long filePosition);
}
