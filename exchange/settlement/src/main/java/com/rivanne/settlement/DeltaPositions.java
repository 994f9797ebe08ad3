package com.rivanne.settlement;

import com.rivanne.codec.ByteReader;
import java.util.Arrays;

/**
 * The positions of one delta, grouped into buckets of consecutive firms. Each firm's keep their
 * order. Ranges of buckets exclude their end. Immutable.
 */
final class DeltaPositions {
  private final int[] firms;
  // Results of FirmRows.joinPosition.
  private final long[] positions;
  // Ends with the number of positions.
  private final int[] startIndexesByBucket;

  private DeltaPositions(int[] firms, long[] positions, int[] startIndexesByBucket) {
    this.firms = firms;
    this.positions = positions;
    this.startIndexesByBucket = startIndexesByBucket;
  }

  /** Returns the number of positions in the buckets before {@code bucket}. */
  int getStartIndex(int bucket) {
    return startIndexesByBucket[Math.min(bucket, startIndexesByBucket.length - 1)];
  }

  /** Counts each position of the buckets at its firm plus {@code firmOffset}. */
  void countPositions(int startBucket, int endBucket, int[] counts, int firmOffset) {
    int endIndex = getStartIndex(endBucket);
    for (int index = getStartIndex(startBucket); index < endIndex; index++) {
      counts[firms[index] + firmOffset]++;
    }
  }

  /**
   * Copies each position of the buckets to its firm's index in {@code target}, and advances that.
   */
  void scatterPositions(
      int startBucket, int endBucket, int[] targetIndexes, int firmOffset, long[] target) {
    int endIndex = getStartIndex(endBucket);
    for (int index = getStartIndex(startBucket); index < endIndex; index++) {
      target[targetIndexes[firms[index] + firmOffset]++] = positions[index];
    }
  }

  /** Decodes the deltas of one epoch, and keeps the bounds of their values. Not thread-safe. */
  static final class Decoder {
    private final int bucketBits;
    private int[] firms = new int[0];
    private long[] positions = new long[0];
    private int maxFirm;
    private int maxInstrumentId;
    private long zigzagBits;

    /** A bucket has 2^{@code bucketBits} firms. */
    Decoder(int bucketBits) {
      this.bucketBits = bucketBits;
    }

    int getMaxFirm() {
      return maxFirm;
    }

    int getMaxInstrumentId() {
      return maxInstrumentId;
    }

    boolean hasSplitPosition() {
      return zigzagBits >= DeltaNetter.SPLIT_POSITION;
    }

    /** Reads the instruments' sections of {@link DeltaNetter}'s output. */
    DeltaPositions readPositions(ByteReader reader) {
      int positionCount = 0;
      while (reader.hasRemaining()) {
        positionCount = readSection(reader, positionCount);
      }
      return groupByBucket(positionCount);
    }

    /** Returns the index after the section's positions. */
    private int readSection(ByteReader reader, int startIndex) {
      int instrumentId = reader.readVarInt();
      maxInstrumentId = Math.max(maxInstrumentId, instrumentId);
      int endIndex = startIndex + reader.readInt();
      if (endIndex > firms.length) {
        firms = Arrays.copyOf(firms, 2 * endIndex);
        positions = Arrays.copyOf(positions, firms.length);
      }
      for (int index = startIndex; index < endIndex; index++) {
        int firm = ByteReader.toInt(reader.readVarLongPair());
        firms[index] = firm;
        positions[index] = FirmRows.joinPosition(instrumentId, reader.getSecondValue());
        maxFirm = Math.max(maxFirm, firm);
        zigzagBits |= reader.getSecondValue();
      }
      return endIndex;
    }

    private DeltaPositions groupByBucket(int positionCount) {
      int[] indexes = new int[(maxFirm >>> bucketBits) + 2];
      for (int index = 0; index < positionCount; index++) {
        indexes[(firms[index] >>> bucketBits) + 1]++;
      }
      convertCountsToStartIndexes(indexes);
      int[] groupedFirms = new int[positionCount];
      long[] groupedPositions = new long[positionCount];
      for (int index = 0; index < positionCount; index++) {
        int targetIndex = indexes[(firms[index] >>> bucketBits) + 1]++;
        groupedFirms[targetIndex] = firms[index];
        groupedPositions[targetIndex] = positions[index];
      }
      return new DeltaPositions(groupedFirms, groupedPositions, indexes);
    }
  }

  /**
   * Replaces each count by the sum of those before it, and returns the total. A counting sort keeps
   * each key's start at the index after the key, where adding the key's elements makes it the end.
   */
  static int convertCountsToStartIndexes(int[] counts) {
    int total = 0;
    for (int index = 0; index < counts.length; index++) {
      int count = counts[index];
      counts[index] = total;
      total += count;
    }
    return total;
  }
}
