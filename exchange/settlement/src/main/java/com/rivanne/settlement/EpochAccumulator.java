package com.rivanne.settlement;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Nets one epoch across shards. Not thread-safe.
 *
 * <p>Each instrument belongs to one shard, so a delta's positions are already final and only cash
 * has to be summed. Adding a delta reads only its header. Each {@link Partition} then sums, sorts
 * and packs a few buckets of firms from all deltas, which fit the CPU cache.
 */
public final class EpochAccumulator {
  // The usual size of a row in the encoding of NetsWriter.
  private static final int ROW_BYTES = 4;
  private static final int MIN_CHUNKS_PER_PARTITION = 4;

  private final NavigableMap<Integer, DeltaNets> netsByShard = new TreeMap<>();
  private int maxFirm;
  private int maxInstrumentId;
  // The largest bucket of any delta, which is a multiple of all others.
  private int bucketFirmCount = 1;
  private boolean hasSplitRows;

  /** The rows of a range of firms. Several threads may build partitions once no delta is added. */
  @FunctionalInterface
  public interface Partition {
    List<byte[]> buildChunks();
  }

  /** Adds the output of {@link DeltaNetter}, once for each shard and in any order of shards. */
  public void addDelta(int shard, byte[] encodedNets) {
    DeltaNets nets = new DeltaNets(encodedNets);
    if (netsByShard.putIfAbsent(shard, nets) != null) {
      throw new IllegalStateException("the delta of shard " + shard + " was already added");
    }
    DeltaNets.Layout layout = nets.getLayout();
    maxFirm = Math.max(maxFirm, layout.maxFirm());
    maxInstrumentId = Math.max(maxInstrumentId, layout.maxInstrumentId());
    bucketFirmCount = Math.max(bucketFirmCount, 1 << layout.getBucketBits());
    hasSplitRows |= layout.split();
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
    int nextFirm = 0;
    while (nextFirm <= maxFirm && !netsByShard.isEmpty()) {
      int startFirm = nextFirm;
      int endFirm = findPartitionEnd(startFirm, MIN_CHUNKS_PER_PARTITION * chunkRowCount);
      partitions.add(() -> packChunks(sortByFirm(startFirm, endFirm), chunkRowCount, shardCount));
      nextFirm = endFirm;
    }
    return partitions;
  }

  private int findPartitionEnd(int startFirm, int minRowCount) {
    int endIndex = countRowsBefore(startFirm) + minRowCount;
    int endFirm = startFirm + bucketFirmCount;
    while (endFirm <= maxFirm && countRowsBefore(endFirm) < endIndex) {
      endFirm += bucketFirmCount;
    }
    return endFirm;
  }

  private int countRowsBefore(int firm) {
    int rowCount = 0;
    for (DeltaNets nets : netsByShard.values()) {
      rowCount += nets.countRowsBefore(firm);
    }
    return rowCount;
  }

  private FirmRows sortByFirm(int startFirm, int endFirm) {
    Int128Sums cash = new Int128Sums();
    cash.ensureCapacity(endFirm - startFirm);
    // Each firm's start is kept at the next index, where adding its positions makes it its end.
    int[] indexes = new int[endFirm - startFirm + 1];
    for (DeltaNets nets : netsByShard.values()) {
      nets.sumRows(startFirm, endFirm, cash, indexes);
    }
    long[] positions = new long[CountingSort.convertCountsToStartIndexes(indexes)];
    for (DeltaNets nets : netsByShard.values()) {
      nets.scatterPositions(startFirm, endFirm, indexes, positions);
    }
    return new FirmRows(startFirm, cash, indexes, positions);
  }

  private List<byte[]> packChunks(FirmRows rows, int chunkRowCount, int shardCount) {
    RowPacker packer = new RowPacker(rows, shardCount, maxInstrumentId);
    List<byte[]> chunks = new ArrayList<>();
    int startGroup = 0;
    while (startGroup < rows.getGroupCount()) {
      int endGroup = rows.findChunkEnd(startGroup, chunkRowCount);
      chunks.add(
          hasSplitRows || rows.hasWideCash(startGroup, endGroup)
              ? rows.encodeRows(startGroup, endGroup)
              : packer.packRows(startGroup, endGroup));
      startGroup = endGroup;
    }
    // The parts of split rows can cancel out.
    chunks.removeIf(chunk -> chunk.length == 0);
    return chunks;
  }
}
