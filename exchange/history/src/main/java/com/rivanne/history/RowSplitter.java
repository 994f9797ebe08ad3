package com.rivanne.history;

import static com.rivanne.history.RowRoles.getFlag;

import com.rivanne.history.column.ColumnWriter;
import com.rivanne.history.column.IdColumnWriter;
import com.rivanne.history.column.IdWords;
import java.util.Arrays;
import org.agrona.collections.Int2IntHashMap;

/**
 * Splits {@link EventRows} into {@linkplain BlockColumn columns}. Reusable and not thread-safe.
 *
 * <p>The sequence of kinds is unpredictable, so no pass branches on a common one. A pass stores
 * each candidate at the end of a list or a column, and adds 0 or 1 to its length.
 */
final class RowSplitter {
  // Part of the format, because a collision decides which orders are linked.
  private static final int ORDER_TABLE_SIZE = 2048;
  private static final int SLOT_CACHE_SIZE = 4096;
  private static final int NO_SLOT = -1;
  private static final int MARKET_PRICE_COLUMN = BlockColumn.MARKET_PRICE.ordinal();

  // The last one takes the prices of RowRoles.NO_COLUMN.
  private final ColumnWriter[] columns = new ColumnWriter[RowRoles.NO_COLUMN + 1];
  private final IdColumnWriter usedIds = new IdColumnWriter();
  private final IdColumnWriter earlierOrderIds = new IdColumnWriter();
  private final Int2IntHashMap slotByInstrument = new Int2IntHashMap(256, 0.5f, NO_SLOT);
  // Direct-mapped by instrument ID. A hit is verified, so it is never cleared.
  private final char[] slotCache = new char[SLOT_CACHE_SIZE];
  // Direct-mapped by order sequence: the last row that gave a known order's state.
  private final int[] rowBySequence = new int[ORDER_TABLE_SIZE];

  private int[] rolesByRow = {};
  private int[] idIndexByRow = {};
  private int[] orderByRow = {};
  private int[] slotByIdIndex = {};
  private int[] lastPassiveBySide = {};
  private long[] lastValueBySlot = {};

  // Lists of rows. A resting order follows its references, because it is known only after them.
  private int[] idRows = {};
  private int[] fillRows = {};
  private int[] orderRows = {};
  private int[] earlierOrderRows = {};
  private int idRowCount;
  private int fillRowCount;
  private int slotCount;
  private int knownOrderCount;

  RowSplitter() {
    Arrays.setAll(columns, _ -> new ColumnWriter());
  }

  /** Replaces the values of all columns with those of {@code rows}. */
  void splitRows(EventRows rows) {
    ensureCapacity(rows.getEndRow());
    classifyRows(rows);
    splitKeys(rows);
    splitEnteringOrders(rows);
    splitEarlierOrders(rows, linkOrders(rows, listOrderRows(rows.getEndRow())));
    splitFillSequences(rows);
    splitPrices(rows);
  }

  ColumnWriter getColumn(BlockColumn column) {
    return columns[column.ordinal()];
  }

  IdColumnWriter getUsedIds() {
    return usedIds;
  }

  IdColumnWriter getEarlierOrderIds() {
    return earlierOrderIds;
  }

  /** Returns the number of {@link KnownOrders} at the end of the block. */
  int getKnownOrderCount() {
    return knownOrderCount;
  }

  private void classifyRows(EventRows rows) {
    int endRow = rows.getEndRow();
    long[] kinds = getColumn(BlockColumn.KIND).ensureCapacity(endRow);
    int kindCount = 0;
    int idCount = 0;
    for (int row = EventRows.FIRST_ROW; row < endRow; row++) {
      long kind = rows.getWord(row, EventRows.KIND);
      int roles = RowRoles.getRoles(kind);
      rolesByRow[row] = roles;
      kinds[kindCount] = kind;
      kindCount += getFlag(roles, RowRoles.EVENT);
      idRows[idCount] = row;
      idCount += getFlag(roles, RowRoles.USED_ID);
      idIndexByRow[row] = idCount;
    }
    getColumn(BlockColumn.KIND).setCount(kindCount);
    idRowCount = idCount;
  }

  private void splitKeys(EventRows rows) {
    int count = idRowCount;
    long[] slots = getColumn(BlockColumn.INSTRUMENT_SLOT).ensureCapacity(count);
    long[] instrumentIds = getColumn(BlockColumn.INSTRUMENT_ID).ensureCapacity(count);
    slotByInstrument.clear();
    usedIds.setCount(count);
    int usedSlotCount = 0;
    int keyCount = 0;
    for (int index = 0; index < count; index++) {
      int row = idRows[index];
      int instrumentId = rows.getInstrumentId(row);
      int slot = slotCache[instrumentId & (SLOT_CACHE_SIZE - 1)];
      if (slot >= usedSlotCount || instrumentIds[slot] != instrumentId) {
        slot = assignSlot(instrumentId);
        instrumentIds[slot] = instrumentId;
        usedSlotCount = slotByInstrument.size();
      }
      slotByIdIndex[index + 1] = slot;
      slots[keyCount] = slot;
      keyCount += getFlag(rolesByRow[row], RowRoles.EVENT);
      usedIds.setId(index, rows.getFirm(row), rows.getWord(row, EventRows.ID));
    }
    getColumn(BlockColumn.INSTRUMENT_SLOT).setCount(keyCount);
    getColumn(BlockColumn.INSTRUMENT_ID).setCount(usedSlotCount);
    slotCount = usedSlotCount;
  }

  private int assignSlot(int instrumentId) {
    int newSlot = slotByInstrument.size();
    int existingSlot = slotByInstrument.putIfAbsent(instrumentId, newSlot);
    int slot = existingSlot == NO_SLOT ? newSlot : existingSlot;
    slotCache[instrumentId & (SLOT_CACHE_SIZE - 1)] = (char) slot;
    return slot;
  }

  private void splitEnteringOrders(EventRows rows) {
    int endRow = rows.getEndRow();
    long[] quantities = getColumn(BlockColumn.QUANTITY).ensureCapacity(endRow);
    long[] fillCounts = getColumn(BlockColumn.FILL_COUNT).ensureCapacity(endRow);
    int orderCount = 0;
    int fillCount = 0;
    for (int row = EventRows.FIRST_ROW; row < endRow; row++) {
      int roles = rolesByRow[row];
      quantities[orderCount] = rows.getWord(row, EventRows.QUANTITY);
      fillCounts[orderCount] = rows.getWord(row, EventRows.FILL_COUNT);
      orderCount += getFlag(roles, RowRoles.ENTERING);
      fillRows[fillCount] = row;
      fillCount += getFlag(roles, RowRoles.FILL);
    }
    getColumn(BlockColumn.QUANTITY).setCount(orderCount);
    getColumn(BlockColumn.FILL_COUNT).setCount(orderCount);
    fillRowCount = fillCount;
  }

  /** Fills {@link #orderRows}, and returns their number. */
  private int listOrderRows(int endRow) {
    int count = 0;
    int eventRow = EventRows.NO_ROW;
    // 1 if eventRow ends the list, where it must stay.
    int restingCount = 0;
    for (int row = EventRows.FIRST_ROW; row < endRow; row++) {
      int isReference = getFlag(rolesByRow[row], RowRoles.REFERENCE);
      int isResting = getFlag(rolesByRow[row], RowRoles.RESTING);
      restingCount &= isReference;
      orderRows[count] = eventRow;
      orderRows[count - restingCount] = row;
      count += isReference | isResting;
      restingCount |= isResting;
      eventRow = (int) selectValue(isReference, eventRow, row);
    }
    return count;
  }

  /** Lists the references without a link in {@link #earlierOrderRows}, and returns their number. */
  private int linkOrders(EventRows rows, int rowCount) {
    long[] links = getColumn(BlockColumn.ORDER_LINK).ensureCapacity(rowCount);
    Arrays.fill(rowBySequence, EventRows.NO_ROW);
    Arrays.fill(lastPassiveBySide, 0, 2 * slotCount, KnownOrders.NONE);
    int orderCount = 0;
    int linkCount = 0;
    int earlierCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = orderRows[index];
      int roles = rolesByRow[row];
      int tableIndex = (int) rows.getWord(row, EventRows.ORDER_SEQUENCE) & (ORDER_TABLE_SIZE - 1);
      int knownRow = rowBySequence[tableIndex];
      int isReference = getFlag(roles, RowRoles.REFERENCE);
      int isReplaced = getFlag(roles, RowRoles.REPLACED);
      int isLinked = countMatches(rows, row, roles, knownRow);
      int order = (int) selectValue(isLinked, orderByRow[knownRow], orderCount);
      int side = 2 * getSlot(row) + getFlag(roles, RowRoles.SIDE);
      int lastPassive = lastPassiveBySide[side];
      int link = KnownOrders.encodeLink(order, orderCount, lastPassive);
      links[linkCount] = selectValue(isLinked, link, KnownOrders.NO_LINK);
      linkCount += isReference;
      earlierOrderRows[earlierCount] = row;
      earlierCount += isReference - isLinked;
      lastPassiveBySide[side] =
          (int) selectValue(getFlag(roles, RowRoles.FILL), order, lastPassive);
      rowBySequence[tableIndex] = (int) selectValue(isReplaced, knownRow, row);
      orderByRow[row] = order;
      orderCount += 1 - (isLinked | isReplaced);
    }
    getColumn(BlockColumn.ORDER_LINK).setCount(linkCount);
    knownOrderCount = orderCount;
    return earlierCount;
  }

  /** Returns 1 if {@code row} is a reference that finds its order as {@code knownRow} left it, or 0. */
  private static int countMatches(EventRows rows, int row, int roles, int knownRow) {
    long stateDifference =
        (rows.getWord(row, EventRows.PRICE) ^ rows.getWord(knownRow, EventRows.PRICE))
            | (rows.getWord(row, EventRows.EARLIER_REMAINDER)
                ^ rows.getWord(knownRow, EventRows.REMAINDER));
    long difference =
        (rows.getWord(row, EventRows.ORDER_SEQUENCE)
                ^ rows.getWord(knownRow, EventRows.ORDER_SEQUENCE))
            | (rows.getFirm(row) ^ rows.getFirm(knownRow))
            | selectValue(getFlag(roles, RowRoles.REPLACED), 0, stateDifference);
    int isCandidate = getFlag(roles, RowRoles.REFERENCE) & getZeroFlag(difference);
    // Only a candidate's text is compared.
    long id = selectValue(isCandidate, rows.getWord(row, EventRows.ID), IdWords.EMPTY);
    return isCandidate & getZeroFlag(rows.getIds().getDifference(id, rows.getWord(knownRow, EventRows.ID)));
  }

  private static int getZeroFlag(long value) {
    return Long.numberOfLeadingZeros(value) / Long.SIZE;
  }

  private void splitEarlierOrders(EventRows rows, int count) {
    long[] ages = getColumn(BlockColumn.EARLIER_ORDER_AGE).ensureCapacity(count);
    long[] remainders = getColumn(BlockColumn.EARLIER_ORDER_REMAINDER).ensureCapacity(count);
    earlierOrderIds.setCount(count);
    int remainderCount = 0;
    for (int index = 0; index < count; index++) {
      int row = earlierOrderRows[index];
      ages[index] = EventKinds.getAge(rows.getWord(row, EventRows.KIND));
      earlierOrderIds.setId(index, rows.getFirm(row), rows.getWord(row, EventRows.ID));
      int roles = rolesByRow[row];
      int isReplaced = getFlag(roles, RowRoles.REPLACED);
      remainders[remainderCount] = rows.getWord(row, EventRows.EARLIER_REMAINDER);
      remainderCount += 1 - isReplaced;
      int pricedRoles = RowRoles.setPriceColumn(roles, BlockColumn.EARLIER_ORDER_PRICE);
      rolesByRow[row] = (int) selectValue(isReplaced, roles, pricedRoles);
    }
    getColumn(BlockColumn.EARLIER_ORDER_AGE).setCount(count);
    getColumn(BlockColumn.EARLIER_ORDER_REMAINDER).setCount(remainderCount);
  }

  private void splitFillSequences(EventRows rows) {
    int count = fillRowCount;
    long[] skips = getColumn(BlockColumn.FILL_SEQUENCE_SKIP).ensureCapacity(count);
    Arrays.fill(lastValueBySlot, 0, slotCount, 0);
    for (int index = 0; index < count; index++) {
      int slot = getSlot(fillRows[index]);
      long fillSequence = rows.getWord(fillRows[index], EventRows.FILL_SEQUENCE);
      skips[index] = fillSequence - lastValueBySlot[slot] - 1;
      lastValueBySlot[slot] = fillSequence;
    }
    getColumn(BlockColumn.FILL_SEQUENCE_SKIP).setCount(count);
  }

  private void splitPrices(EventRows rows) {
    ColumnWriter firstPrices = getColumn(BlockColumn.FIRST_PRICE);
    for (int column = BlockColumn.FIRST_PRICE.ordinal(); column <= MARKET_PRICE_COLUMN; column++) {
      columns[column].clear();
    }
    columns[RowRoles.NO_COLUMN].clear();
    Arrays.fill(lastValueBySlot, 0, slotCount, 0);
    int endRow = rows.getEndRow();
    for (int row = EventRows.FIRST_ROW; row < endRow; row++) {
      int roles = rolesByRow[row];
      int slot = getSlot(row);
      int column = RowRoles.getPriceColumn(roles);
      long price = rows.getWord(row, EventRows.PRICE);
      long lastPrice = lastValueBySlot[slot];
      lastValueBySlot[slot] = selectValue(getFlag(roles, RowRoles.SETS_PRICE), price, lastPrice);
      if (column == MARKET_PRICE_COLUMN) {
        columns[column].addValue(price);
      } else if (lastPrice != 0) {
        int sideCode = getFlag(roles, RowRoles.SIDE);
        columns[column].addValue(EventFormat.orientPriceChange(price - lastPrice, sideCode));
      } else if (column != RowRoles.NO_COLUMN) {
        firstPrices.addValue(price);
      }
    }
  }

  /** Returns the instrument slot of the last ID up to {@code row}, or 0 if there is none. */
  private int getSlot(int row) {
    return slotByIdIndex[idIndexByRow[row]];
  }

  /** Selects by a {@code condition} of 1 or 0, without a branch. */
  private static long selectValue(int condition, long ifSet, long ifClear) {
    return ifClear ^ ((ifSet ^ ifClear) & -condition);
  }

  private void ensureCapacity(int rowCount) {
    if (rowCount > rolesByRow.length) {
      int capacity = rowCount + rowCount / 4;
      rolesByRow = new int[capacity];
      idIndexByRow = new int[capacity];
      orderByRow = new int[capacity];
      slotByIdIndex = new int[capacity];
      lastPassiveBySide = new int[2 * capacity];
      lastValueBySlot = new long[capacity];
      idRows = new int[capacity];
      fillRows = new int[capacity];
      orderRows = new int[capacity];
      earlierOrderRows = new int[capacity];
    }
  }
}
