package com.rivanne.history.layout;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * The parameters that decide the names and bytes of history files. All replicas of a shard must use
 * the same values for its whole life; snapshots record them.
 *
 * @param sequencesPerBlockLog2 report sequences in one block of the event log
 * @param maxLogFileBytes length at which the event log starts a new file
 * @param idsPerTableLog2 client order IDs at which the recent table is written out as a run
 * @param idsPerPageLog2 mean number of IDs in the part of a run that a lookup reads
 * @param tablesPerSegmentLog2 runs in a segment of level 0
 * @param mergeFanInLog2 segments that one merge combines
 * @param maxLevel level at which segments are no longer merged
 * @param filterBitsPerId memory of the Bloom filters
 * @param hashSeed seed of the index hash, which keeps clients from choosing colliding IDs
 */
public record HistoryLayout(
    int sequencesPerBlockLog2,
    int maxLogFileBytes,
    int idsPerTableLog2,
    int idsPerPageLog2,
    int tablesPerSegmentLog2,
    int mergeFanInLog2,
    int maxLevel,
    int filterBitsPerId,
    long hashSeed) {
  /** The fields of a block's words are sized for this. */
  public static final int MAX_SEQUENCES_PER_BLOCK_LOG2 = 10;

  public HistoryLayout {
    if (sequencesPerBlockLog2 > MAX_SEQUENCES_PER_BLOCK_LOG2) {
      throw new IllegalArgumentException(
          "sequencesPerBlockLog2 %d exceeds %d"
              .formatted(sequencesPerBlockLog2, MAX_SEQUENCES_PER_BLOCK_LOG2));
    }
    if (sequencesPerBlockLog2 < 1 || mergeFanInLog2 < 1 || filterBitsPerId < 1) {
      throw new IllegalArgumentException(
          "sequencesPerBlockLog2 %d, mergeFanInLog2 %d and filterBitsPerId %d must be positive"
              .formatted(sequencesPerBlockLog2, mergeFanInLog2, filterBitsPerId));
    }
    if (idsPerPageLog2 > idsPerTableLog2) {
      throw new IllegalArgumentException(
          "idsPerPageLog2 " + idsPerPageLog2 + " exceeds idsPerTableLog2 " + idsPerTableLog2);
    }
  }

  public static HistoryLayout readFrom(ByteReader reader) {
    return new HistoryLayout(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(sequencesPerBlockLog2);
    writer.writeVarInt(maxLogFileBytes);
    writer.writeVarInt(idsPerTableLog2);
    writer.writeVarInt(idsPerPageLog2);
    writer.writeVarInt(tablesPerSegmentLog2);
    writer.writeVarInt(mergeFanInLog2);
    writer.writeVarInt(maxLevel);
    writer.writeVarInt(filterBitsPerId);
    writer.writeLong(hashSeed);
  }

  public HistoryLayout withHashSeed(long seed) {
    return new HistoryLayout(
        sequencesPerBlockLog2,
        maxLogFileBytes,
        idsPerTableLog2,
        idsPerPageLog2,
        tablesPerSegmentLog2,
        mergeFanInLog2,
        maxLevel,
        filterBitsPerId,
        seed);
  }

  public long getBlockNumber(long sequence) {
    return sequence >>> sequencesPerBlockLog2;
  }

  /** Returns the logarithm of the number of tables in a complete segment of {@code level}. */
  public int getTableCountLog2(int level) {
    return tablesPerSegmentLog2 + level * mergeFanInLog2;
  }

  /** Returns the logarithm of the number of pages in one run of a segment of {@code level}. */
  public int getPageCountLog2(int level) {
    return idsPerTableLog2 - idsPerPageLog2 + (level == 0 ? 0 : getTableCountLog2(level));
  }
}
