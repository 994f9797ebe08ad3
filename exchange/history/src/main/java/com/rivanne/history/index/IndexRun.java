package com.rivanne.history.index;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.storage.Checksums;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.ReadMode;
import com.rivanne.storage.StorageFile;
import org.agrona.collections.LongArrayList;

/**
 * An immutable sorted run of entries in a segment's file: checksummed pages and then a trailer. The
 * leading bits of a hash are the number of its page, so a lookup reads exactly one page.
 *
 * @param pageOffsets file position of each page, and then of the trailer
 * @param pageChecksums the checksum of each page. It reveals a valid page that the disk has written
 *     over another since the start, which a {@link LegacyRunFormat} would accept.
 */
record IndexRun(
    RunFormat format, long firstBlock, long endBlock, int[] pageOffsets, int[] pageChecksums) {
  static final int MAX_PAGES_PER_READ = 256;

  IndexRun(RunFormat format, long firstBlock, long endBlock, int[] pageOffsets) {
    this(format, firstBlock, endBlock, pageOffsets, new int[pageOffsets.length - 1]);
  }

  /** Reads the trailer of the run that ends at {@code endPosition}. */
  static IndexRun readTrailer(
      StorageFile file, RunFormat format, long endPosition, int pageCountLog2) {
    int[] pageOffsets = new int[(1 << pageCountLog2) + 1];
    int length = 2 * Long.BYTES + pageOffsets.length * Integer.BYTES + Checksums.BYTES;
    if (endPosition - length < FileFormat.HEADER_BYTES) {
      throw new CorruptDataException(file.getName(), "no run ends at position " + endPosition);
    }
    long position = endPosition - length;
    ByteReader trailer =
        verifyChecksum(file, format, file.readBytes(position, length), 0, length, position);
    long firstBlock = trailer.readLong();
    long endBlock = trailer.readLong();
    for (int page = 0; page < pageOffsets.length; page++) {
      pageOffsets[page] = trailer.readInt();
    }
    return new IndexRun(format, firstBlock, endBlock, pageOffsets);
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
    for (int page = firstPage; page < firstPage + pageCount; page++) {
      ByteReader reader = verifyPage(file, bytes, firstPage, page);
      format.readPage(this, reader, getLowestHash(page), getLowestHash(page + 1) - 1, visitor);
    }
  }

  /** Returns the blocks that are listed under {@code hash}, in rising order. */
  long[] findBlocks(StorageFile file, ReadMode mode, long hash) {
    int page = getPage(hash);
    ByteReader reader = verifyPage(file, readPageBytes(file, mode, page, 1), page, page);
    LongArrayList blocks = new LongArrayList();
    format.readPage(this, reader, hash, hash, (_, block) -> blocks.addLong(block));
    return blocks.toLongArray();
  }

  /** Returns the entries of {@code page} in {@code bytes}, which start at {@code firstPage}. */
  private ByteReader verifyPage(StorageFile file, byte[] bytes, int firstPage, int page) {
    int offset = pageOffsets[page] - pageOffsets[firstPage];
    int length = pageOffsets[page + 1] - pageOffsets[page];
    ByteReader reader = verifyChecksum(file, format, bytes, offset, length, pageOffsets[page]);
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

  /** Returns the number of hash bits that vary within a page. */
  int getPageShift() {
    return KeyHasher.HASH_BITS - Integer.numberOfTrailingZeros(getPageCount());
  }

  private static ByteReader verifyChecksum(
      StorageFile file, RunFormat format, byte[] bytes, int offset, int length, long position) {
    int contentLength = length - Checksums.BYTES;
    if (contentLength < 0
        || format.computeChecksum(bytes, offset, contentLength, position)
            != LittleEndian.getInt(bytes, offset + contentLength)) {
      throw new CorruptDataException(
          file.getName(), "checksum mismatch in an index run, in a part of " + length + " bytes");
    }
    return new ByteReader(bytes, offset, contentLength);
  }

  @FunctionalInterface
  interface EntryVisitor {
    void visitEntry(long hash, long block);
  }
}
