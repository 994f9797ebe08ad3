package com.rivanne.history.column;

import com.rivanne.codec.ByteWriter;

/**
 * Packs lists of IDs. A number is stored as the change from the firm's previous one if {@link
 * LatestIds} has that. Reusable and not thread-safe.
 */
public final class IdColumnPacker {
  private final ColumnPacker packer;
  private final LatestIds latestIds = new LatestIds();
  private final ColumnWriter firstNumbers = new ColumnWriter();
  private final ColumnWriter numberChanges = new ColumnWriter();

  public IdColumnPacker(ColumnPacker packer) {
    this.packer = packer;
  }

  /** Appends {@code list}, which keeps its IDs, to {@code target}. */
  public void packIds(IdColumnWriter list, ByteWriter target) {
    splitNumbers(list.firms.values, list.ids.values, list.ids.count);
    packer.packColumn(list.firms, target);
    packer.packColumn(firstNumbers, target);
    packer.packColumn(numberChanges, target);
    packer.packColumn(list.prefixLengths, target);
    packer.packColumn(list.suffixLengths, target);
    target.writeVarInt(list.suffixes.getLength());
    target.writeBytes(list.suffixes);
  }

  /** Writes each number to both columns and counts it in one, which needs no branch. */
  private void splitNumbers(long[] firms, long[] ids, int count) {
    long[] firstValues = firstNumbers.ensureCapacity(count);
    long[] changeValues = numberChanges.ensureCapacity(count);
    int firstCount = 0;
    int changeCount = 0;
    latestIds.clear();
    for (int index = 0; index < count; index++) {
      long id = ids[index];
      if (id > 0) {
        int firm = (int) firms[index];
        int slot = LatestIds.getSlot(firm);
        int hitCount = latestIds.countHits(slot, firm);
        // The change modulo 2^63, whose zigzag encoding is never negative.
        long change = ((id - latestIds.getId(slot)) << 1) >> 1;
        latestIds.setId(slot, firm, id);
        firstValues[firstCount] = id;
        changeValues[changeCount] = (change << 1) ^ (change >> (Long.SIZE - 1));
        firstCount += 1 - hitCount;
        changeCount += hitCount;
      }
    }
    firstNumbers.count = firstCount;
    numberChanges.count = changeCount;
  }
}
