package com.rivanne.settlement;

import com.rivanne.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Nets one epoch across shards, one delta at a time as they arrive. Not thread-safe.
 *
 * <p>Each instrument belongs to one shard, so a delta's positions are already final and only cash
 * has to be summed. Adding a delta groups its positions into buckets of firms. Each {@link
 * Partition} then sorts and packs a few buckets, which fit the CPU cache.
 */
public final class EpochAccumulator {
  // The usual size of a row in the encoding of NetsWriter.
  private static final int ROW_BYTES = 4;
  private static final int CHUNK_BYTES_PER_BUCKET_FIRM = 16;
  private static final int MIN_CHUNKS_PER_PARTITION = 4;

  private final NavigableMap<Integer, DeltaPositions> positionsByShard = new TreeMap<>();
  private final Int128Sums cashByFirm = new Int128Sums();
  private final int bucketBits;
  private final DeltaPositions.Decoder decoder;
  private int maxFirm;

  /** The rows of a range of firms. Several threads may build partitions once no delta is added. */
  @FunctionalInterface
  public interface Partition {
    List<byte[]> buildChunks();
  }

  public EpochAccumulator() {
    this(LedgerConfig.DEFAULT);
  }

  public EpochAccumulator(LedgerConfig config) {
    bucketBits =
        Integer.numberOfTrailingZeros(
            Integer.highestOneBit(config.chunkBytes() / CHUNK_BYTES_PER_BUCKET_FIRM | 1));
    decoder = new DeltaPositions.Decoder(bucketBits);
  }

  /** Adds the output of {@link DeltaNetter}, once for each shard and in any order of shards. */
  public void addDelta(int shard, byte[] nets) {
    if (positionsByShard.containsKey(shard)) {
      throw new IllegalStateException("the delta of shard " + shard + " was already added");
    }
    ByteReader reader = new ByteReader(nets);
    sumCash(reader);
    positionsByShard.put(shard, decoder.readPositions(reader));
    maxFirm = Math.max(maxFirm, decoder.getMaxFirm());
    cashByFirm.ensureCapacity(maxFirm + 1);
  }

  /**
   * Returns the epoch's rows by firm, split between firms, for {@link PackedRows#unpackRows}. A
   * chunk has more than a quarter of {@code chunkBytes} rows only if it holds a single firm. The
   * result does not depend on the order in which deltas were added.
   */
  public List<byte[]> buildChunks(int chunkBytes, int shardCount) {
    return listPartitions(chunkBytes, shardCount).stream()
        .flatMap(partition -> partition.buildChunks().stream())
        .toList();
  }

  /** Returns the partitions that build the result of {@link #buildChunks}, in its order. */
  public List<Partition> listPartitions(int chunkBytes, int shardCount) {
    List<Partition> partitions = new ArrayList<>();
    int chunkRowCount = chunkBytes / ROW_BYTES;
    int bucketCount = positionsByShard.isEmpty() ? 0 : (maxFirm >>> bucketBits) + 1;
    int nextBucket = 0;
    while (nextBucket < bucketCount) {
      int startBucket = nextBucket;
      int endBucket =
          findPartitionEnd(startBucket, bucketCount, MIN_CHUNKS_PER_PARTITION * chunkRowCount);
      partitions.add(
          () -> packChunks(sortByFirm(startBucket, endBucket), chunkRowCount, shardCount));
      nextBucket = endBucket;
    }
    return partitions;
  }

  private void sumCash(ByteReader reader) {
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      int firm = ByteReader.toInt(reader.readVarLongPair());
      maxFirm = Math.max(maxFirm, firm);
      cashByFirm.addValue(firm, Zigzag.decodeValue(reader.getSecondValue()));
    }
  }

  private int findPartitionEnd(int startBucket, int bucketCount, int minPositionCount) {
    int endIndex = countPositionsBefore(startBucket) + minPositionCount;
    int endBucket = startBucket + 1;
    while (endBucket < bucketCount && countPositionsBefore(endBucket) < endIndex) {
      endBucket++;
    }
    return endBucket;
  }

  private int countPositionsBefore(int bucket) {
    int positionCount = 0;
    for (DeltaPositions delta : positionsByShard.values()) {
      positionCount += delta.getStartIndex(bucket);
    }
    return positionCount;
  }

  private FirmRows sortByFirm(int startBucket, int endBucket) {
    int startFirm = startBucket << bucketBits;
    int[] indexes = new int[Math.min(endBucket << bucketBits, maxFirm + 1) - startFirm + 1];
    for (DeltaPositions delta : positionsByShard.values()) {
      delta.countPositions(startBucket, endBucket, indexes, 1 - startFirm);
    }
    long[] positions = new long[DeltaPositions.convertCountsToStartIndexes(indexes)];
    for (DeltaPositions delta : positionsByShard.values()) {
      delta.scatterPositions(startBucket, endBucket, indexes, 1 - startFirm, positions);
    }
    return new FirmRows(cashByFirm, positions, startFirm, indexes);
  }

  private List<byte[]> packChunks(FirmRows rows, int chunkRowCount, int shardCount) {
    RowPacker packer = new RowPacker(rows, shardCount, decoder.getMaxInstrumentId());
    List<byte[]> chunks = new ArrayList<>();
    int startFirm = rows.findNextFirm(rows.getStartFirm());
    while (startFirm < rows.getEndFirm()) {
      int endFirm = rows.findChunkEnd(startFirm, chunkRowCount);
      chunks.add(
          decoder.hasSplitPosition() || rows.hasWideCash(startFirm, endFirm)
              ? rows.encodeRows(startFirm, endFirm)
              : packer.packRows(startFirm, endFirm));
      startFirm = rows.findNextFirm(endFirm);
    }
    // The parts of split positions can cancel out.
    chunks.removeIf(chunk -> chunk.length == 0);
    return chunks;
  }
}
