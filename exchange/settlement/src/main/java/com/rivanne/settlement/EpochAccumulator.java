package com.rivanne.settlement;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Nets one epoch across shards, one delta at a time as they arrive. Not thread-safe.
 *
 * <p>Each instrument belongs to one shard, so a delta's positions are already final and only cash
 * has to be summed. Positions are never decoded: adding a delta counts their bytes by firm, and
 * {@link #buildChunks} copies them to the offsets that follow from those counts.
 */
public final class EpochAccumulator {
  private final NavigableMap<Integer, byte[]> rowsByShard = new TreeMap<>();
  private final Int128Sums cashByFirm = new Int128Sums();
  private final NetsReader reader = new NetsReader();
  private int[] positionBytesByFirm = new int[0];
  private int deltaBytes;

  /** Adds the output of {@link DeltaNetter}, once for each shard and in any order of shards. */
  public void addDelta(int shard, byte[] rows) {
    if (rowsByShard.putIfAbsent(shard, rows) != null) {
      throw new IllegalStateException("the delta of shard " + shard + " was already added");
    }
    deltaBytes = Math.addExact(deltaBytes, rows.length);
    reader.wrap(rows);
    while (reader.nextFirm()) {
      int firm = reader.getFirm();
      cashByFirm.addValue(firm, reader.getChangeHigh(), reader.getChangeLow());
      if (positionBytesByFirm.length < cashByFirm.getCapacity()) {
        positionBytesByFirm = Arrays.copyOf(positionBytesByFirm, cashByFirm.getCapacity());
      }
      positionBytesByFirm[firm] += reader.getGroupEndOffset() - reader.getPositionsOffset();
    }
  }

  /**
   * Returns the epoch's rows by firm, split between firms. A chunk exceeds {@code chunkBytes} only
   * if it holds a single firm. The result does not depend on the order in which deltas were added.
   */
  public List<byte[]> buildChunks(int chunkBytes) {
    ByteWriter rows = new ByteWriter(deltaBytes);
    int[] positionOffsets = new int[positionBytesByFirm.length];
    List<Integer> chunkOffsets = new ArrayList<>();
    for (int firm = 0; firm < positionOffsets.length; firm++) {
      int positionBytes = positionBytesByFirm[firm];
      if (positionBytes == 0 && cashByFirm.isZero(firm)) {
        continue;
      }
      int groupOffset = rows.getLength();
      NetsWriter.writeGroupHeader(
          rows, firm, cashByFirm.getHigh(firm), cashByFirm.getLow(firm), positionBytes);
      positionOffsets[firm] = rows.reserveBytes(positionBytes);
      if (chunkOffsets.isEmpty() || rows.getLength() - chunkOffsets.getLast() > chunkBytes) {
        chunkOffsets.add(groupOffset);
      }
    }
    chunkOffsets.add(rows.getLength());
    for (byte[] deltaRows : rowsByShard.values()) {
      copyPositions(deltaRows, rows.getArray(), positionOffsets);
    }
    List<byte[]> chunks = new ArrayList<>();
    for (int index = 1; index < chunkOffsets.size(); index++) {
      chunks.add(
          Arrays.copyOfRange(
              rows.getArray(), chunkOffsets.get(index - 1), chunkOffsets.get(index)));
    }
    return chunks;
  }

  private void copyPositions(byte[] deltaRows, byte[] target, int[] targetOffsetsByFirm) {
    reader.wrap(deltaRows);
    while (reader.nextFirm()) {
      int firm = reader.getFirm();
      int byteCount = reader.getGroupEndOffset() - reader.getPositionsOffset();
      System.arraycopy(
          deltaRows, reader.getPositionsOffset(), target, targetOffsetsByFirm[firm], byteCount);
      targetOffsetsByFirm[firm] += byteCount;
    }
  }
}
