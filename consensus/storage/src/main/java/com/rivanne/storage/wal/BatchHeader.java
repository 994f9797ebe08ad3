package com.rivanne.storage.wal;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.Checksums;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.StorageFile;
import org.jspecify.annotations.Nullable;

/**
 * The header of a batch, which starts at a block boundary.
 *
 * <p>A batch starts at a 4 KiB boundary and is padded with zeros:
 *
 * <table>
 *   <caption>The fields of a batch</caption>
 *   <tr><th>Offset<th>Bytes<th>Field
 *   <tr><td>0<td>4<td>{@code RVWL}
 *   <tr><td>4<td>4<td>Version, 3
 *   <tr><td>8<td>8<td>Sequence number of the batch, consecutive across segments
 *   <tr><td>16<td>8<td>Sequence number of the batch at which recovery starts
 *   <tr><td>24<td>4<td>Number of the segment that takes the next batch
 *   <tr><td>28<td>8<td>Length of that segment
 *   <tr><td>36<td>4<td>Length of the body
 *   <tr><td>40<td>4<td>Checksum of the body
 *   <tr><td>44<td>4<td>Checksum of the 44 bytes before it
 *   <tr><td>48<td>The rest<td>Body: records
 * </table>
 *
 * <p>Segments up to {@code 10000000.wal} have version 1 or 2, without markers. They are read, ended
 * with an empty batch, and deleted instead of recycled. After the end of such a log, a header
 * counts only if its version, its sequence numbers and its next segment are possible there. Version
 * 1 holds the two indexes as hard states of negative group IDs.
 *
 * @param sequence counts batches across segments, so stale batches of a recycled file never match
 * @param firstLiveSequence the batch at which recovery starts, always the first of its segment
 * @param nextSegment the file of the next batch, which lets recovery detect its loss or truncation
 */
record BatchHeader(
    long sequence, long firstLiveSequence, Segment nextSegment, int bodyLength, int bodyChecksum) {
  static final int BYTES = 48;
  private static final int MAGIC = 0x4C57_5652; // "RVWL"
  private static final int VERSION = 3;
  private static final int LEGACY_VERSION = 2;

  /** Returns the header at {@code position}, or null if there is no valid one. */
  static @Nullable BatchHeader readFrom(StorageFile file, Segment segment, long position) {
    if (position + BYTES > file.getLength()) {
      return null;
    }
    ByteReader reader = new ByteReader(file.readBytes(position, BYTES));
    if (reader.readInt() != MAGIC || !Checksums.endsWithChecksum(reader.getArray(), 0, BYTES)) {
      return null;
    }
    int version = reader.readInt();
    // Version 1 differs only in records that WalRecord converts.
    if (!segment.isLegacy()) {
      FileFormat.verifyVersion(file.getName(), version, VERSION);
    } else if (version != 1 && version != LEGACY_VERSION) {
      if (position > 0) {
        return null; // The block is a part of a payload.
      }
      FileFormat.verifyVersion(file.getName(), version, LEGACY_VERSION);
    }
    return new BatchHeader(
        reader.readLong(),
        reader.readLong(),
        new Segment(reader.readInt(), reader.readLong()),
        reader.readInt(),
        reader.readInt());
  }

  /** Writes the header, in the version of {@code segment}, to the empty {@code writer}. */
  void writeTo(ByteWriter writer, Segment segment) {
    writer.writeInt(MAGIC);
    writer.writeInt(segment.isLegacy() ? LEGACY_VERSION : VERSION);
    writer.writeLong(sequence);
    writer.writeLong(firstLiveSequence);
    writer.writeInt(nextSegment.number());
    writer.writeLong(nextSegment.length());
    writer.writeInt(bodyLength);
    writer.writeInt(bodyChecksum);
    Checksums.appendChecksum(writer);
  }
}
