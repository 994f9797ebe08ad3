package com.rivanne.history.index;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.Checksums;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.StorageFile;

/**
 * An immutable sorted run of entries in a segment's file: checksummed pages and then a trailer. The
 * leading bits of a hash are the number of its page, so a lookup reads exactly one page.
 *
 * <p>An entry is one varint: the difference from the previous hash, followed by {@code blockBits}
 * bits that count blocks from {@code firstBlock}.
 *
 * @param pageOffsets file position of each page, and then of the trailer
 */
record IndexRun(long firstBlock, long endBlock, int[] pageOffsets) {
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
    int position = pageOffsets[firstPage];
    byte[] bytes = file.readBytes(position, pageOffsets[firstPage + pageCount] - position);
    int blockBits = getBlockBits();
    for (int page = firstPage; page < firstPage + pageCount; page++) {
      ByteReader reader =
          verifyChecksum(
              file, bytes, pageOffsets[page] - position, pageOffsets[page + 1] - pageOffsets[page]);
      long hash = getLowestHash(page);
      while (reader.hasRemaining()) {
        long code = reader.readVarLong();
        hash += code >>> blockBits;
        visitor.visitEntry(hash, firstBlock + (code & ((1L << blockBits) - 1)));
      }
    }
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
