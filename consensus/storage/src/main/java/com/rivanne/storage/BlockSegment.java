package com.rivanne.storage;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.HexFormat;

/**
 * The extent of one pair of files of a {@link BlockLog}: a data file with the concatenated payloads
 * and an index file with one fixed-size entry for each block.
 *
 * <p>The files are named {@code <log>-<first key in hex>}. A new pair starts when the data file has
 * reached its size limit.
 *
 * <table>
 *   <caption>The files of a pair</caption>
 *   <tr><th>File<th>Content
 *   <tr><td>{@code .blocks}<td>File header ({@code RVBL}, version 1, checksum), then the payloads
 *   <tr><td>{@code .index}<td>24 bytes for each block: key (8), position (4), length (4), payload
 *       checksum (4), entry checksum (4)
 * </table>
 */
record BlockSegment(String baseName, long firstKey, long lastKey, int blockCount, long dataLength) {
  static final FileFormat FORMAT = new FileFormat("RVBL", 1);
  static final String DATA_SUFFIX = ".blocks";
  static final String INDEX_SUFFIX = ".index";
  static final int INDEX_ENTRY_BYTES = 24;

  static BlockSegment createEmpty(String logName, long firstKey) {
    String baseName = logName + "-" + HexFormat.of().toHexDigits(firstKey);
    return new BlockSegment(baseName, firstKey, firstKey, 0, FileFormat.HEADER_BYTES);
  }

  BlockSegment withLastEntry(int blockIndex, IndexEntry entry) {
    return new BlockSegment(
        baseName, firstKey, entry.key(), blockIndex + 1, entry.getEndPosition());
  }

  /** Returns whether the bounds of the keys and of the data allow {@code entry} at that index. */
  boolean allowsEntry(int blockIndex, IndexEntry entry) {
    int successorCount = blockCount - 1 - blockIndex;
    return entry.key() >= firstKey + blockIndex
        && entry.key() <= lastKey - successorCount
        && (blockIndex > 0 || entry.key() == firstKey)
        && (successorCount > 0 || entry.key() == lastKey);
  }

  String getDataFileName() {
    return baseName + DATA_SUFFIX;
  }

  String getIndexFileName() {
    return baseName + INDEX_SUFFIX;
  }

  long getIndexLength() {
    return (long) blockCount * INDEX_ENTRY_BYTES;
  }

  /** The key, location in the data file and payload checksum of one block. */
  record IndexEntry(long key, int position, int length, int checksum) {
    static IndexEntry readFrom(StorageFile indexFile, int blockIndex) {
      byte[] bytes = indexFile.readBytes((long) blockIndex * INDEX_ENTRY_BYTES, INDEX_ENTRY_BYTES);
      return decode(indexFile, blockIndex, bytes, 0);
    }

    static IndexEntry decode(StorageFile indexFile, int blockIndex, byte[] bytes, int offset) {
      if (!Checksums.endsWithChecksum(bytes, offset, INDEX_ENTRY_BYTES)) {
        throw new CorruptDataException(
            indexFile.getName(), "checksum mismatch in entry " + blockIndex);
      }
      return decodeFields(bytes, offset);
    }

    static IndexEntry decodeFields(byte[] bytes, int offset) {
      ByteReader reader = new ByteReader(bytes, offset, INDEX_ENTRY_BYTES);
      return new IndexEntry(
          reader.readLong(), reader.readInt(), reader.readInt(), reader.readInt());
    }

    long getEndPosition() {
      return (long) position + length;
    }

    void writeTo(ByteWriter writer) {
      int offset = writer.getLength();
      writer.writeLong(key);
      writer.writeInt(position);
      writer.writeInt(length);
      writer.writeInt(checksum);
      writer.writeInt(
          Checksums.computeChecksum(writer.getArray(), offset, writer.getLength() - offset));
    }
  }
}
