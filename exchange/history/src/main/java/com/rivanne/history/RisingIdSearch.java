package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.storage.ReadMode;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the block in which a firm used an ID that {@link RisingIds} may have left unindexed. Such a
 * use was above all earlier IDs of its counter, so it is the ID's first use on any instrument, and
 * an interpolation search finds its span and then its block. Used by one thread at a time.
 */
final class RisingIdSearch {
  private final int firm;
  private final int counter;
  private final ClientOrderId id;
  private final BlockRange range;
  private final Span.Blocks openBlocks;
  private final SpanLog.View spans;
  private final DayEnds dayEnds;

  private final IdInterpolation probes;
  // The last ID of the counter that a probe of a block has read.
  private final ClientOrderId probedId = new ClientOrderId();
  private boolean complete;
  private long blockNumber;
  // The uses of the ID in that block, by instrument.
  private final Int2ObjectHashMap<FirstUse> uses = new Int2ObjectHashMap<>();

  /**
   * Prepares the search without touching the disk.
   *
   * @param range the blocks to search, through the last with an unindexed ID of the counter
   * @param openBlocks the counter's blocks in the open span
   */
  RisingIdSearch(
      int firm,
      ClientOrderId id,
      BlockRange range,
      Span.Blocks openBlocks,
      SpanLog.View spans,
      DayEnds dayEnds) {
    this.dayEnds = dayEnds;
    this.firm = firm;
    this.counter = FirmIdTable.getCounter(firm, id);
    this.id = new ClientOrderId().copyFrom(id);
    this.range = range;
    this.openBlocks = openBlocks;
    this.spans = spans;
    probes = new IdInterpolation(this.id);
  }

  /** Takes the counter's lowest and highest unindexed ID, which guide the first probe. */
  void setIdRange(ClientOrderId lowestId, ClientOrderId highestId) {
    probes.addSample(spans.getSpanNumber(range.firstBlock()) - 1, lowestId);
    if (!lowestId.equals(id)) {
      probes.addSample(spans.getSpanNumber(range.getEndBlock() - 1), highestId);
    }
  }

  /** Searches the blocks in memory, and returns whether no other block can be the one. */
  boolean searchMemory() {
    LongArrayList blocks = new LongArrayList();
    for (Span.Row row : spans.findCachedRows(counter)) {
      addBlocks(row.blocks(), range.storedEndBlock(), blocks);
    }
    addBlocks(openBlocks, range.storedEndBlock(), blocks);
    // If the first block's IDs are all lower, so are those of every block on disk.
    complete = searchBlocks(range, blocks, new IdInterpolation(id)) > 0;
    return complete;
  }

  /** Finishes the search, unless it is over. */
  void searchAll(ReadMode mode) {
    if (!complete) {
      long lastBlock = Math.min(range.getEndBlock(), openBlocks.firstBlock()) - 1;
      Span.Blocks spanBlocks =
          lastBlock < range.firstBlock()
              ? null
              : spans.findBlocks(
                  counter,
                  id,
                  spans.getSpanNumber(range.firstBlock()),
                  spans.getSpanNumber(lastBlock),
                  probes,
                  mode);
      LongArrayList blocks = new LongArrayList();
      addBlocks(spanBlocks == null ? openBlocks : spanBlocks, range.firstBlock(), blocks);
      probes.restart(-1, blocks.size() - 1L);
      searchBlocks(range.withReadMode(mode), blocks, probes);
      complete = true;
    }
  }

  /** Returns the use on {@code instrumentId} that has been found so far, or null. */
  @Nullable FirstUse getUse(int instrumentId) {
    return uses.get(instrumentId);
  }

  /** Returns the block of {@link #getUse}. */
  long getBlockNumber() {
    return blockNumber;
  }

  private void addBlocks(Span.Blocks source, long firstBlock, LongArrayList target) {
    for (long mask = source.mask(); mask != 0; mask &= mask - 1) {
      long block = source.firstBlock() + Long.numberOfTrailingZeros(mask);
      if (block >= firstBlock && block < range.getEndBlock()) {
        target.addLong(block);
      }
    }
  }

  /** Finds the first of {@code blocks} whose IDs reach the sought one, and returns its index. */
  private int searchBlocks(BlockRange source, LongArrayList blocks, IdInterpolation blockProbes) {
    uses.clear();
    int lowIndex = 0;
    // The ID column is quick to read, but also lists what rejected requests name, which can be any
    // ID. So a block that it selects is decoded, and the search goes on if that was the cause.
    while (true) {
      BlockRange candidate = null;
      for (int highIndex = blocks.size(); lowIndex < highIndex; ) {
        int middleIndex = (int) blockProbes.selectProbe(lowIndex, highIndex - 1L);
        BlockRange block = source.loadBlock(blocks.getLong(middleIndex));
        boolean mightReach = mightReachId(block);
        if (!probedId.isEmpty()) {
          // The first ID of a block is about the last of its predecessor.
          blockProbes.addSample(middleIndex - (mightReach ? 1L : 0L), probedId);
        }
        if (mightReach) {
          highIndex = middleIndex;
          candidate = block;
        } else {
          lowIndex = middleIndex + 1;
        }
      }
      if (candidate == null || searchBlock(candidate)) {
        return lowIndex;
      }
      lowIndex++;
    }
  }

  private boolean mightReachId(BlockRange block) {
    probedId.clear();
    return EventDecoder.mightUseId(block.readBlock(block.firstBlock()), firm, this::probeId);
  }

  private boolean probeId(ClientOrderId usedId) {
    if (!usedId.isEmpty() && usedId.isNumber() == id.isNumber()) {
      probedId.copyFrom(usedId);
    }
    return reachesId(usedId);
  }

  private boolean reachesId(ClientOrderId usedId) {
    return !usedId.isEmpty() && usedId.isNumber() == id.isNumber() && usedId.compareTo(id) >= 0;
  }

  /** Returns whether the block has an ID of the counter at or above the sought one. */
  private boolean searchBlock(BlockRange block) {
    blockNumber = block.firstBlock();
    int day = dayEnds.getDayOfBlock(blockNumber);
    boolean[] exceeded = {false};
    block.visitRequests(
        firm,
        this::reachesId,
        event -> {
          OrderRequest request = event.request;
          ClientOrderId usedId = request.getClientOrderId();
          if (request.getFirm() == firm && reachesId(usedId)) {
            exceeded[0] = !usedId.equals(id);
            if (!exceeded[0]) {
              uses.put(request.getInstrumentId(), new FirstUse().setToOwnId(event, day));
            }
          }
          return !exceeded[0];
        });
    return exceeded[0] || !uses.isEmpty();
  }
}
