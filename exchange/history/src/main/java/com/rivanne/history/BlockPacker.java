package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.column.ColumnPacker;
import java.util.List;
import java.util.Objects;

/**
 * Packs {@link EventRows} into the {@linkplain BlockColumn columns} of a block. {@link
 * BlockUnpacker} is its inverse. A thread's shards share one instance, which so stays in its cache.
 */
final class BlockPacker {
  private static final ThreadLocal<BlockPacker> PACKERS = ThreadLocal.withInitial(BlockPacker::new);
  private static final List<BlockColumn> COLUMNS = List.of(BlockColumn.values());

  private final RowSplitter splitter = new RowSplitter();
  private final ColumnPacker columnPacker = new ColumnPacker();
  private final ByteWriter block = new ByteWriter();

  private BlockPacker() {}

  static byte[] packBlock(EventRows rows, long firstSequence, long fillCount) {
    return PACKERS.get().packRows(rows, firstSequence, fillCount);
  }

  private byte[] packRows(EventRows rows, long firstSequence, long fillCount) {
    splitter.splitRows(rows);
    block.clear();
    EventFormat.writeHeader(block, EventFormat.PACKED_VERSION, firstSequence, fillCount);
    splitter.getUsedIds().packIds(rows.getIds(), columnPacker, block);
    splitter.getEarlierOrderIds().packIds(rows.getIds(), columnPacker, block);
    block.writeVarInt(splitter.getKnownOrderCount());
    for (BlockColumn column : COLUMNS) {
      columnPacker.packColumn(
          Objects.requireNonNullElse(rows.findColumn(column), splitter.getColumn(column)), block);
    }
    return block.toByteArray();
  }
}
