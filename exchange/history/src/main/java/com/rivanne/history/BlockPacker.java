package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.column.ColumnPacker;
import com.rivanne.history.column.ColumnWriter;
import com.rivanne.history.column.IdColumnPacker;
import com.rivanne.history.column.IdColumnWriter;

/**
 * Packs the columns of a {@link PackedBlockEncoder} into a block. A thread's shards share one
 * instance, whose buffers so stay in its cache.
 */
final class BlockPacker {
  private static final ThreadLocal<BlockPacker> PACKERS = ThreadLocal.withInitial(BlockPacker::new);

  private final ColumnPacker columnPacker = new ColumnPacker();
  private final IdColumnPacker idPacker = new IdColumnPacker(columnPacker);
  private final ByteWriter block = new ByteWriter();

  private BlockPacker() {}

  /** Returns the thread's packer, with the header of a new block. */
  static BlockPacker startBlock(long firstSequence, long fillCount) {
    BlockPacker packer = PACKERS.get();
    packer.block.clear();
    EventFormat.writeHeader(packer.block, EventFormat.PACKED_VERSION, firstSequence, fillCount);
    return packer;
  }

  byte[] finishBlock(
      IdColumnWriter usedIds, IdColumnWriter earlierOrderIds, int orderCount, ColumnWriter[] columns) {
    idPacker.packIds(usedIds, block);
    idPacker.packIds(earlierOrderIds, block);
    block.writeVarInt(orderCount);
    for (ColumnWriter column : columns) {
      columnPacker.packColumn(column, block);
    }
    return block.toByteArray();
  }
}
