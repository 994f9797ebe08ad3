package com.rivanne.settlement;

import com.rivanne.codec.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Nets one epoch across shards, one delta at a time as they arrive. Not thread-safe.
 *
 * <p>Each instrument belongs to one shard, so a delta's positions are already final and only cash
 * has to be summed. Adding a delta counts its positions by firm, and {@link #buildChunks} moves
 * them to the indexes that follow from those counts.
 */
public final class EpochAccumulator {
  // The usual size of a row in the encoding of NetsWriter.
  private static final int ROW_BYTES = 4;

  private final NavigableMap<Integer, ByteReader> positionsByShard = new TreeMap<>();
  private final Int128Sums cashByFirm = new Int128Sums();
  private int[] positionCountsByFirm = new int[0];
  private int maxInstrumentId;
  private boolean hasSplitPosition;

  /** Adds the output of {@link DeltaNetter}, once for each shard and in any order of shards. */
  public void addDelta(int shard, byte[] nets) {
    if (positionsByShard.containsKey(shard)) {
      throw new IllegalStateException("the delta of shard " + shard + " was already added");
    }
    ByteReader reader = new ByteReader(nets);
    sumCash(reader);
    positionsByShard.put(shard, copyReader(reader));
    while (reader.hasRemaining()) {
      maxInstrumentId = Math.max(maxInstrumentId, reader.readVarInt());
      countPositions(reader);
    }
  }

  /**
   * Returns the epoch's rows by firm, split between firms, for {@link PackedRows#unpackRows}. A
   * chunk has more than a quarter of {@code chunkBytes} rows only if it holds a single firm. The
   * result does not depend on the order in which deltas were added.
   */
  public List<byte[]> buildChunks(int chunkBytes, int shardCount) {
    List<byte[]> chunks = new ArrayList<>();
    buildChunks(chunkBytes, shardCount, chunks::add);
    return chunks;
  }

  /** Passes each of the same chunks to {@code consumer} as soon as it is packed. */
  public void buildChunks(int chunkBytes, int shardCount, Consumer<byte[]> consumer) {
    FirmRows rows = sortByFirm();
    RowPacker packer = new RowPacker(rows, shardCount, maxInstrumentId);
    int startFirm = rows.findNextFirm(0);
    while (startFirm < rows.getEndFirm()) {
      int endFirm = rows.findChunkEnd(startFirm, chunkBytes / ROW_BYTES);
      byte[] chunk =
          hasSplitPosition || rows.hasWideCash(startFirm, endFirm)
              ? rows.encodeRows(startFirm, endFirm)
              : packer.packRows(startFirm, endFirm);
      // The parts of split positions can cancel out.
      if (chunk.length > 0) {
        consumer.accept(chunk);
      }
      startFirm = rows.findNextFirm(endFirm);
    }
  }

  private void sumCash(ByteReader reader) {
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      int firm = readFirm(reader);
      cashByFirm.addValue(firm, Zigzag.decodeValue(reader.getSecondValue()));
    }
  }

  private void countPositions(ByteReader reader) {
    long zigzagBits = 0;
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      int firm = readFirm(reader);
      positionCountsByFirm[firm]++;
      zigzagBits |= reader.getSecondValue();
    }
    hasSplitPosition |= zigzagBits >= DeltaNetter.SPLIT_POSITION;
  }

  /** Reads a change, whose amount is then the second value of {@code reader}. */
  private int readFirm(ByteReader reader) {
    int firm = ByteReader.toInt(reader.readVarLongPair());
    if (firm >= positionCountsByFirm.length) {
      positionCountsByFirm = Arrays.copyOf(positionCountsByFirm, firm + firm / 4 + 1);
      cashByFirm.ensureCapacity(positionCountsByFirm.length);
    }
    return firm;
  }

  private FirmRows sortByFirm() {
    // Each firm's start is at the index after it, where adding its positions makes it the end.
    int[] indexes = new int[positionCountsByFirm.length + 1];
    int positionCount = 0;
    for (int firm = 0; firm < positionCountsByFirm.length; firm++) {
      indexes[firm + 1] = positionCount;
      positionCount += positionCountsByFirm[firm];
    }
    long[] positions = new long[positionCount];
    for (ByteReader shardPositions : positionsByShard.values()) {
      ByteReader reader = copyReader(shardPositions);
      while (reader.hasRemaining()) {
        scatterPositions(reader, positions, indexes);
      }
    }
    return new FirmRows(cashByFirm, positions, indexes);
  }

  private static void scatterPositions(ByteReader reader, long[] positions, int[] indexes) {
    int instrumentId = reader.readVarInt();
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      int firm = (int) reader.readVarLongPair();
      positions[indexes[firm + 1]++] = FirmRows.joinPosition(instrumentId, reader.getSecondValue());
    }
  }

  private static ByteReader copyReader(ByteReader reader) {
    return new ByteReader(reader.getArray(), reader.getPosition(), reader.getRemaining());
  }
}
