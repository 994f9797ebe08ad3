package com.rivanne.history.index;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.storage.Checksums;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.ReadMode;
import com.rivanne.storage.StorageFile;
import java.util.Arrays;

/**
 * An immutable sorted run of entries in a segment's file: checksummed pages and then a trailer. The
 * leading bits of a hash are the number of its page, so a lookup reads exactly one page.
 *
 * <p>An entry is one varint: the difference from the previous hash, followed by {@code blockBits}
 * bits that count blocks from {@code firstBlock}.
 *
 * @param pageOffsets file position of each page, and then of the trailer
 * @param pageChecksums the checksum of each page, which only memory ties to its position. It
 *     reveals a valid page that the disk wrote over another.
 */
record IndexRun(long firstBlock, long endBlock, int[] pageOffsets, int[] pageChecksums) {
  static final int MAX_PAGES_PER_READ = 256;

  IndexRun(long firstBlock, long endBlock, int[] pageOffsets) {
    this(firstBlock, endBlock, pageOffsets, new int[pageOffsets.length - 1]);
  }

  /** Reads the trailer of the run that ends at {@code endPosition}. */
  static IndexRun readTrailer(StorageFile file, long endPosition, int pageCountLog2) {
    int[] pageOffsets = new int[(1 << pageCountLog2) + 1];
    int length = 2 * Long.BYTES + pageOffsets.length * Integer.BYTES + Checksums.BYTES;
    if (endPosition - length < FileFormat.HEADER_BYTES) {
      throw new CorruptDataException(file.getName(), "no run ends at position " + endPosition);
    }
    ByteReader trailer =
        verifyChecksum(file, file.readBytes(endPosition - length, length), 0, length);
    long firstBlock = trailer.readLong();
    long endBlock = trailer.readLong();
    for (int page = 0; page < pageOffsets.length; page++) {
      pageOffsets[page] = trailer.readInt();
    }
    return new IndexRun(firstBlock, endBlock, pageOffsets);
  }

  /**
   * Fills {@code pageChecksums} from {@code file}. The caller must then read every page, which
   * finds the pages that the ends of a misdirected write have cut.
   */
  void loadPageChecksums(StorageFile file) {
    int pageCount = Math.min(getPageCount(), MAX_PAGES_PER_READ);
    for (int firstPage = 0; firstPage < getPageCount(); firstPage += pageCount) {
      byte[] bytes = readPageBytes(file, ReadMode.BLOCKING, firstPage, pageCount);
      for (int page = firstPage; page < firstPage + pageCount; page++) {
        pageChecksums[page] = getStoredChecksum(bytes, firstPage, page);
      }
    }
  }

  /** Writes the trailer without its checksum. */
  void writeTrailer(ByteWriter trailer) {
    trailer.writeLong(firstBlock);
    trailer.writeLong(endBlock);
    for (int offset : pageOffsets) {
      trailer.writeInt(offset);
    }
  }

  int getPageCount() {
    return pageOffsets.length - 1;
  }

  int getPage(long hash) {
    return (int) (hash >>> getPageShift());
  }

  long getLowestHash(int page) {
    return (long) page << getPageShift();
  }

  int getBlockBits() {
    return Long.SIZE - Long.numberOfLeadingZeros(endBlock - firstBlock - 1);
  }

  /** Passes the entries of {@code pageCount} pages to {@code visitor}, in order. */
  void readPages(StorageFile file, int firstPage, int pageCount, EntryVisitor visitor) {
    byte[] bytes = readPageBytes(file, ReadMode.BLOCKING, firstPage, pageCount);
    int blockBits = getBlockBits();
    for (int page = firstPage; page < firstPage + pageCount; page++) {
      ByteReader reader = verifyPage(file, bytes, firstPage, page);
      long hash = getLowestHash(page);
      while (reader.hasRemaining()) {
        long code = reader.readVarLong();
        hash += code >>> blockBits;
        visitor.visitEntry(hash, getBlock(code, blockBits));
      }
    }
  }

  /** Returns the blocks that are listed under {@code hash}, in rising order. */
  long[] findBlocks(StorageFile file, ReadMode mode, long hash) {
    int page = getPage(hash);
    ByteReader reader = verifyPage(file, readPageBytes(file, mode, page, 1), page, page);
    int blockBits = getBlockBits();
    long[] blocks = {};
    for (long distance = hash - getLowestHash(page); distance >= 0 && reader.hasRemaining(); ) {
      long code = reader.readVarLong();
      distance -= code >>> blockBits;
      if (distance == 0) {
        blocks = Arrays.copyOf(blocks, blocks.length + 1);
        blocks[blocks.length - 1] = getBlock(code, blockBits);
      }
    }
    return blocks;
  }

  private long getBlock(long code, int blockBits) {
    return firstBlock + (code & ((1L << blockBits) - 1));
  }

  /** Returns the entries of {@code page} in {@code bytes}, which start at {@code firstPage}. */
  private ByteReader verifyPage(StorageFile file, byte[] bytes, int firstPage, int page) {
    int offset = pageOffsets[page] - pageOffsets[firstPage];
    ByteReader reader =
        verifyChecksum(file, bytes, offset, pageOffsets[page + 1] - pageOffsets[page]);
    if (getStoredChecksum(bytes, firstPage, page) != pageChecksums[page]) {
      throw new CorruptDataException(
          file.getName(), "the page at position " + pageOffsets[page] + " is misplaced");
    }
    return reader;
  }

  private byte[] readPageBytes(StorageFile file, ReadMode mode, int firstPage, int pageCount) {
    return mode.readBytes(
        file, pageOffsets[firstPage], pageOffsets[firstPage + pageCount] - pageOffsets[firstPage]);
  }

  /**
   * Returns the checksum that ends {@code page} in {@code bytes}, which start at {@code firstPage}.
   */
  private int getStoredChecksum(byte[] bytes, int firstPage, int page) {
    return LittleEndian.getInt(
        bytes, pageOffsets[page + 1] - pageOffsets[firstPage] - Checksums.BYTES);
  }

  private int getPageShift() {
    return KeyHasher.HASH_BITS - Integer.numberOfTrailingZeros(getPageCount());
  }

  private static ByteReader verifyChecksum(StorageFile file, byte[] bytes, int offset, int length) {
    if (!Checksums.endsWithChecksum(bytes, offset, length)) {
      throw new CorruptDataException(
          file.getName(), "checksum mismatch in an index run, in a part of " + length + " bytes");
    }
    return new ByteReader(bytes, offset, length - Checksums.BYTES);
  }

  @FunctionalInterface
  interface EntryVisitor {
    void visitEntry(long hash, long block);
  }
}
