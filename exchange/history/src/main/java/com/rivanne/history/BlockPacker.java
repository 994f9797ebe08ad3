package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.column.AmountColumn;
import com.rivanne.history.column.ColumnPacker;
import com.rivanne.history.column.ColumnWriter;
import com.rivanne.history.column.IdWords;
import com.rivanne.history.column.KeyPacker;
import com.rivanne.history.column.WordColumn;
import com.rivanne.history.column.WordPacker;
import com.rivanne.history.layout.HistoryLayout;
import java.util.Arrays;

/**
 * Packs {@link EventRows} into a block of version 4 or 5. {@link BlockUnpacker} is its inverse. A
 * thread's shards share one instance, which so stays in its cache.
 *
 * <p>Each pass is a short loop over arrays in local variables, which the compiler keeps in
 * registers, and avoids the branches that depend on the order of events.
 *
 * <p>The event loop appends each event to the open block as rows of plain words, and packs a
 * complete block's rows into columns. A hot shard, whose last 32 blocks took less than 32 ms of its
 * log's time, leaves that to its writer or the block's first reader, for up to 128 unwritten
 * blocks. A <em>head</em> is an event with the fills and the expiry that follow it. A
 * <em>reference</em> is the resting order that a fill, cancel or replace names. A lookup reads the
 * references only if it finds an accepted cancel or replace.
 *
 * <table>
 *   <caption>The parts of a block</caption>
 *   <tr><th>Part<th>Content
 *   <tr><td>Keys of the heads<td>The firm and ID of each request, and the original ID of each
 *       rejected one
 *   <tr><td>Instruments<td>Each with a base price, in the order of first use
 *   <tr><td>Kinds<td>A head's attributes, result, number of fills, expiry and instrument
 *   <tr><td>Terms<td>A quantity, and a price as the difference from the instrument's last day
 *       order
 *   <tr><td>Extensions<td>The tags of each extension, and the values of each tag
 *   <tr><td>Keys of restated orders<td>A reference restates its order unless the block has stated
 *       it, and all its fields are still equal
 *   <tr><td>References<td>Two bits each: restated, the side's last passive order, or a link by
 *       sequence. Then the links, the other fields of restated orders, and the fill numbers and
 *       quantities that do not follow from earlier events.
 *   <tr><td>Clock<td>The epoch and time, where they change
 *   <tr><td>Busts and transfers<td>Each in its own encoding
 * </table>
 *
 * <ul>
 *   <li>A column's word holds several wide fields. The column stores only the bit positions that
 *       vary often, and patches the words that use others. That uses {@code Long.compress}, which
 *       is slow on CPUs without a fast {@code PEXT} instruction, such as AMD before Zen 3 and most
 *       ARM cores.
 *   <li>A key refers to its firm's previous one if it can. A numeric ID is a difference, and a text
 *       ID omits a shared prefix. Version 5 stores a UUID in 128 bits.
 * </ul>
 */
final class BlockPacker {
  // The two-bit codes of references. A link is an order's index, without its highest bit.
  static final int RESTATED = 0;
  static final int LAST_PASSIVE = 1;
  static final int LINKED = 2;
  static final int CODES_PER_WORD = Long.SIZE / 2;

  private static final ThreadLocal<BlockPacker> PACKERS = ThreadLocal.withInitial(BlockPacker::new);
  // A sequence has at most two rows, and a continuation two more. The surplus is padding, and also
  // keeps the columns in different cache sets.
  private static final int CAPACITY = 2 * OrderIndexes.OWN_COUNT + 72;
  private static final int INSTRUMENT_TABLE_SIZE = 8192;

  // The words of an instrument's slot, which are 0 until they are set.
  private static final int INSTRUMENT_ID = 0;
  private static final int BASE_PRICE = 1;
  private static final int LAST_DAY_PRICE = 2;
  private static final int LAST_RESTATED_PRICE = 3;
  private static final int LAST_FILL_SEQUENCE = 4;
  // For each side, an order's index.
  private static final int LAST_PASSIVE_ORDER = 5;
  private static final int SLOT_WORDS = 8;

  private final long[] slots = new long[OrderIndexes.OWN_COUNT * SLOT_WORDS];
  // Direct-mapped. An index that an earlier block left cannot match, so it is never cleared.
  private final char[] slotByInstrument = new char[INSTRUMENT_TABLE_SIZE];
  // The last row that stated an order with each index. The extra element takes unindexed orders.
  private final char[] rowByOrder = new char[OrderIndexes.COUNT + 1];
  // The keys of the heads, and then those of the restated orders.
  private final int[] firms = new int[CAPACITY];
  private final long[] ids = new long[CAPACITY];
  private final int[] restatedRows = new int[CAPACITY];

  private final long[] kinds = new long[CAPACITY];
  private final long[] codes = new long[CAPACITY];
  private final long[] links = new long[CAPACITY];
  private final long[] ages = new long[CAPACITY];
  private final AmountColumn terms = new AmountColumn(CAPACITY);
  private final AmountColumn instruments = new AmountColumn(CAPACITY);
  private final AmountColumn restatedTerms = new AmountColumn(CAPACITY);
  private final WordColumn filledQuantities = new WordColumn(CAPACITY);
  private final WordColumn firstFillSequences = new WordColumn(CAPACITY);
  private final WordColumn fillSequenceSkips = new WordColumn(CAPACITY);
  private final WordColumn scratchColumn = new WordColumn(CAPACITY);

  private final KeyPacker keyPacker = new KeyPacker(CAPACITY);
  private final WordPacker wordPacker = new WordPacker();
  private final ColumnPacker extensionPacker = new ColumnPacker();
  private final ColumnWriter extensionColumn = new ColumnWriter();
  private final ByteWriter extensionBytes = new ByteWriter();
  private final ByteWriter block = new ByteWriter();
  private int slotCount;
  private int linkCount;
  private int restatedCount;

  private BlockPacker() {}

  /** Changes nothing in {@code rows}, so any threads may call it on a complete block. */
  static byte[] packBlock(EventRows rows) {
    return packIntoThreadBuffer(rows).toByteArray();
  }

  /** As {@link #packBlock}, but the result is valid only until this thread packs again. */
  static ByteWriter packIntoThreadBuffer(EventRows rows) {
    BlockPacker packer = PACKERS.get();
    Arrays.fill(packer.slots, 0, packer.slotCount * SLOT_WORDS, 0);
    Arrays.fill(packer.rowByOrder, (char) 0);
    packer.assignSlots(rows.words, rows.getHeadCount());
    packer.encodeTerms(rows.words, rows.getHeadCount(), rows.firstSequence);
    packer.findLinks(rows.words, rows.getReferenceCount(), rows.ids);
    packer.encodeReferences(rows.words, rows.getReferenceCount());
    packer.restateOrders(rows.words, rows.getHeadCount(), rows.firstSequence);
    return packer.drainColumns(rows);
  }

  /** An instrument that collides with another only takes a further slot. */
  private void assignSlots(long[] words, int headCount) {
    char[] table = slotByInstrument;
    long[] slotWords = slots;
    int[] headFirms = firms;
    long[] headIds = ids;
    long[] headKinds = kinds;
    int count = 0;
    for (int head = 0; head < headCount; head++) {
      int row = EventRows.FIRST_HEAD_ROW + head * EventRows.ROW_WORDS;
      long firmAndInstrument = words[row + EventRows.FIRM];
      headFirms[head] = (int) firmAndInstrument;
      headIds[head] = words[row + EventRows.ID];
      long instrumentId = firmAndInstrument >>> Integer.SIZE;
      int slotIndex = table[(int) instrumentId & (INSTRUMENT_TABLE_SIZE - 1)];
      if (slotIndex >= count || slotWords[slotIndex * SLOT_WORDS + INSTRUMENT_ID] != instrumentId) {
        slotIndex = count++;
        slotWords[slotIndex * SLOT_WORDS + INSTRUMENT_ID] = instrumentId;
        table[(int) instrumentId & (INSTRUMENT_TABLE_SIZE - 1)] = (char) slotIndex;
      }
      headKinds[head] = EventKinds.addSlot(words[row + EventRows.KIND], slotIndex);
    }
    slotCount = count;
  }

  /** Also indexes the new orders. */
  private void encodeTerms(long[] words, int headCount, long firstSequence) {
    long[] slotWords = slots;
    long[] headKinds = kinds;
    char[] table = rowByOrder;
    long[] pairs = terms.getWords();
    int pairCount = 0;
    long immediateOffset = 0;
    for (int head = 0; head < headCount; head++) {
      int row = EventRows.FIRST_HEAD_ROW + head * EventRows.ROW_WORDS;
      long kind = headKinds[head];
      long price = words[row + EventRows.PRICE];
      boolean enters = EventKinds.isNewOrder(kind);
      if (enters) {
        long sequence = words[row + EventRows.ORDER_SEQUENCE];
        table[OrderIndexes.computeOwnIndex(sequence, firstSequence)] = (char) row;
      } else {
        enters = EventKinds.isReentry(kind);
        if (!enters && !EventKinds.hasPlainTerms(kind)) {
          continue;
        }
      }
      if (enters && !EventKinds.isMarketOrder(kind)) {
        int slot = EventKinds.getSlot(kind) * SLOT_WORDS;
        int sideCode = EventKinds.getOrderSideCode(kind);
        // All ones for an order that cannot rest, whose offset is predicted by the last such one's.
        long immediateMask = EventKinds.getImmediateMask(kind);
        long expectedOffset = immediateOffset & immediateMask;
        long dayPrice = slotWords[slot + LAST_DAY_PRICE];
        if (dayPrice == 0) {
          long estimate = price - EventFormat.orientPriceChange(expectedOffset, sideCode);
          dayPrice = findBasePrice(slotWords, slot, estimate);
        }
        slotWords[slot + LAST_DAY_PRICE] = price + ((dayPrice - price) & immediateMask);
        price = EventFormat.orientPriceChange(price - dayPrice, sideCode) - expectedOffset;
        immediateOffset += price & immediateMask;
      }
      pairs[pairCount++] = terms.encodePair(price, words[row + EventRows.QUANTITY]);
    }
    terms.setCount(pairCount);
  }

  /** Returns the slot's base price, which becomes {@code price}, but never 0, if there is none. */
  private static long findBasePrice(long[] slotWords, int slot, long price) {
    if (slotWords[slot + BASE_PRICE] == 0) {
      slotWords[slot + BASE_PRICE] = price == 0 ? 1 : price;
    }
    return slotWords[slot + BASE_PRICE];
  }

  /**
   * Compares each reference with the last row of its order, so that a link never hides a
   * difference. Sets its element of {@link #links} to -1 if they are equal, and otherwise to 0.
   */
  private void findLinks(long[] words, int referenceCount, IdWords idWords) {
    char[] table = rowByOrder;
    long[] linkMasks = links;
    int[] restated = restatedRows;
    int count = 0;
    int firstRow = EventRows.getReferenceRow(words, 0);
    int lastRow = EventRows.getReferenceRow(words, referenceCount - 1);
    for (int row = firstRow, index = 0; row >= lastRow; row -= EventRows.ROW_WORDS, index++) {
      long source = words[row + EventRows.FIRM];
      int orderIndex = getOrderIndex(source);
      int known = table[orderIndex];
      long difference =
          (words[known + EventRows.ORDER_SEQUENCE] ^ words[row + EventRows.ORDER_SEQUENCE])
              | ((words[known + EventRows.FIRM] ^ source) << Integer.SIZE);
      long termsDifference =
          (words[known + EventRows.REMAINDER]
                  - words[row + EventRows.REMAINDER]
                  - words[row + EventRows.QUANTITY])
              | (words[known + EventRows.PRICE] ^ words[row + EventRows.PRICE]);
      long id = words[row + EventRows.ID];
      difference |=
          id < 0
              ? idWords.compareText(id, words[known + EventRows.ID])
              : id ^ words[known + EventRows.ID];
      if ((source & EventRows.REENTRY_FLAG) == 0) {
        difference |= termsDifference;
        table[orderIndex] = (char) row;
      } else {
        table[orderIndex] =
            (char) (EventRows.FIRST_HEAD_ROW + getHead(source) * EventRows.ROW_WORDS);
      }
      int restatedIncrement = WordPacker.countNonZero(difference);
      linkMasks[index] = restatedIncrement - 1L;
      restated[count] = row;
      count += restatedIncrement;
    }
    restatedCount = count;
  }

  /** Replaces the output of {@link #findLinks} by the column of links. */
  private void encodeReferences(long[] words, int referenceCount) {
    long[] slotWords = slots;
    long[] headKinds = kinds;
    long[] linkWords = links;
    long[] codeWords = codes;
    Arrays.fill(codeWords, 0, referenceCount / CODES_PER_WORD + 1, 0);
    int count = 0;
    int firstRow = EventRows.getReferenceRow(words, 0);
    int lastRow = EventRows.getReferenceRow(words, referenceCount - 1);
    for (int row = firstRow, index = 0; row >= lastRow; row -= EventRows.ROW_WORDS, index++) {
      long source = words[row + EventRows.FIRM];
      int orderIndex = getOrderIndex(source);
      long code = LINKED + (long) (orderIndex >>> HistoryLayout.MAX_SEQUENCES_PER_BLOCK_LOG2);
      if ((source & (EventRows.CANCELLATION_FLAG | EventRows.REENTRY_FLAG)) == 0) {
        int slot = EventKinds.getSlot(headKinds[getHead(source)]) * SLOT_WORDS;
        int passiveOffset = slot + LAST_PASSIVE_ORDER + getSideCode(source);
        // All ones for the last passive order.
        long lastMask = ((slotWords[passiveOffset] ^ orderIndex) - 1) >> 63;
        code ^= (code ^ LAST_PASSIVE) & lastMask;
        slotWords[passiveOffset] = orderIndex;
        long fillSequence = words[row + EventRows.FILL_SEQUENCE];
        long lastFillSequence = slotWords[slot + LAST_FILL_SEQUENCE];
        slotWords[slot + LAST_FILL_SEQUENCE] = fillSequence;
        if (lastFillSequence == 0) {
          firstFillSequences.addWord(fillSequence);
        } else if (fillSequence != lastFillSequence + 1) {
          fillSequenceSkips.addWord(index);
          fillSequenceSkips.addWord(fillSequence - lastFillSequence - 1);
        }
      } else {
        filledQuantities.addWord(words[row + EventRows.FILLED_QUANTITY]);
      }
      code &= linkWords[index];
      linkWords[count] = orderIndex & (OrderIndexes.OWN_COUNT - 1);
      count += (int) (code >>> 1);
      codeWords[index >>> 5] |= code << (2 * index);
    }
    linkCount = count;
  }

  private void restateOrders(long[] words, int headCount, long firstSequence) {
    long[] slotWords = slots;
    long[] pairs = restatedTerms.getWords();
    int pairCount = 0;
    for (int index = 0; index < restatedCount; index++) {
      int row = restatedRows[index];
      long source = words[row + EventRows.FIRM];
      firms[headCount + index] = (int) source;
      ids[headCount + index] = words[row + EventRows.ID];
      ages[index] = WordPacker.encodeSigned(firstSequence - words[row + EventRows.ORDER_SEQUENCE]);
      if ((source & EventRows.REENTRY_FLAG) == 0) {
        int slot = EventKinds.getSlot(kinds[getHead(source)]) * SLOT_WORDS;
        long price = words[row + EventRows.PRICE];
        long lastPrice = slotWords[slot + LAST_RESTATED_PRICE];
        if (lastPrice == 0) {
          lastPrice = findBasePrice(slotWords, slot, price);
        }
        slotWords[slot + LAST_RESTATED_PRICE] = price;
        pairs[pairCount++] =
            restatedTerms.encodePair(
                EventFormat.orientPriceChange(price - lastPrice, getSideCode(source)),
                words[row + EventRows.QUANTITY] + words[row + EventRows.REMAINDER]);
      }
    }
    restatedTerms.setCount(pairCount);
  }

  private static int getOrderIndex(long source) {
    return (int) (source >>> EventRows.ORDER_INDEX_SHIFT) & (OrderIndexes.COUNT - 1);
  }

  private static int getHead(long source) {
    return (int) (source >>> EventRows.HEAD_SHIFT);
  }

  private static int getSideCode(long source) {
    return (int) (source >>> EventRows.SIDE_SHIFT) & 1;
  }

  private ByteWriter drainColumns(EventRows rows) {
    block.clear();
    int version = rows.getVersion() | (rows.trailer.isEmpty() ? 0 : EventFormat.HAS_BUSTS);
    EventFormat.writeHeader(block, version, rows.firstSequence, rows.earlierFillCount);
    int headCount = rows.getHeadCount();
    KeyPacker.Keys keys =
        new KeyPacker.Keys(firms, ids, rows.ids, rows.getVersion() >= EventFormat.UUID_VERSION);
    keyPacker.packPart(keys, 0, headCount, wordPacker, block);
    for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
      int slot = slotIndex * SLOT_WORDS;
      instruments.getWords()[slotIndex] =
          instruments.encodePair(slots[slot + BASE_PRICE], slots[slot + INSTRUMENT_ID]);
    }
    instruments.setCount(slotCount);
    instruments.drainPairs(wordPacker, block);
    wordPacker.packWords(kinds, headCount, block);
    terms.drainPairs(wordPacker, block);
    // What precedes the references suffices to find a new order or a rejection.
    if (rows.extensions.isEmpty()) {
      block.writeVarInt(0);
    } else {
      rows.extensions.packColumns(extensionPacker, extensionColumn, extensionBytes);
      block.writeVarInt(extensionBytes.getLength());
      block.writeBytes(extensionBytes);
      extensionBytes.clear();
    }
    keyPacker.packPart(keys, headCount, headCount + restatedCount, wordPacker, block);
    wordPacker.packWords(codes, Math.ceilDiv(rows.getReferenceCount(), CODES_PER_WORD), block);
    wordPacker.packWords(links, linkCount, block);
    wordPacker.packWords(ages, restatedCount, block);
    restatedTerms.drainPairs(wordPacker, block);
    filledQuantities.drainWords(wordPacker, block);
    firstFillSequences.drainWords(wordPacker, block);
    fillSequenceSkips.drainWords(wordPacker, block);
    rows.shortfalls.forEachOrderedLong(scratchColumn::addWord);
    scratchColumn.drainWords(wordPacker, block);
    for (int field = 0; field < EventRows.CLOCK_WORDS; field++) {
      writeClockField(rows, field);
    }
    block.writeBytes(rows.trailer);
    return block;
  }

  /** Writes the field's first value, or -1 if there is none, and a column of its changes. */
  private void writeClockField(EventRows rows, int field) {
    long[] clocks = rows.clocks;
    block.writeSignedVarLong(rows.clockCount == 0 ? -1 : clocks[field]);
    for (int clock = 1; clock < rows.clockCount; clock++) {
      int offset = clock * EventRows.CLOCK_WORDS + field;
      scratchColumn.addWord(clocks[offset] - clocks[offset - EventRows.CLOCK_WORDS]);
    }
    scratchColumn.drainWords(wordPacker, block);
  }
}
