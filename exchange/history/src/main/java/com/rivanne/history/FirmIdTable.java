package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.collections.ClientOrderIdPool;
import com.rivanne.collections.RecordPool;
import com.rivanne.history.column.TableReader;
import com.rivanne.history.column.TableWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One client order ID and one word for each counter. A firm has two counters, because its numeric
 * and its text IDs are ranked separately. A counter's ID and word are adjacent. Not thread-safe.
 */
final class FirmIdTable {
  /** The counter of a firm that is too high for the table. It never has an ID. */
  static final int NO_COUNTER = -1;

  // The kinds of counter.
  static final int NUMBER = 0;
  static final int TEXT = 1;

  private static final int FIRM_LIMIT = 1 << 20;
  private static final long NO_ID = 0;

  // The columns of a packed table, whose rows also have the ID.
  private static final int FIRM_CHANGE_COLUMN = 0;
  private static final int WORD_COLUMN = 1;
  private static final int COLUMN_COUNT = 2;

  private final ClientOrderIdPool pool;
  // For each kind of ID, the reference and then the word of each firm.
  // The high half of a text's reference is its sort key, which decides most random comparisons.
  private final long[][] rows;
  private final ClientOrderId storedId = new ClientOrderId();
  private long[] textReferences = {};

  // Only written, so that the compiler cannot remove the loads that preload.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /** Receives a counter that has an ID. */
  interface CounterVisitor {
    void visitCounter(int counter, long word);
  }

  FirmIdTable() {
    this(new ClientOrderIdPool(), new long[][] {{}, {}});
  }

  private FirmIdTable(ClientOrderIdPool pool, long[][] rows) {
    this.pool = pool;
    this.rows = rows;
  }

  /** Returns the counter that ranks {@code id}, or {@link #NO_COUNTER}. */
  static int getCounter(int firm, ClientOrderId id) {
    return getCounter(firm, id.isNumber() ? NUMBER : TEXT);
  }

  static int getCounter(int firm, int kind) {
    return firm < FIRM_LIMIT ? 2 * firm + kind : NO_COUNTER;
  }

  static int getFirm(int counter) {
    return counter >>> 1;
  }

  /** Reads the counters of some records into the CPU cache. */
  void preloadRecords(KeyRecords records, int firstOffset, int endOffset) {
    // The shorter a loop is, the more of its cache misses overlap.
    long[] words = records.words;
    long[] numberRows = rows[NUMBER];
    long sum = 0;
    if (!records.hasText()) {
      for (int offset = firstOffset; offset < endOffset; offset += KeyRecords.RECORD_WORDS) {
        sum += preloadRow(numberRows, KeyRecords.getRowOffset(words[offset]));
      }
      loadSink = sum;
      return;
    }
    for (int offset = firstOffset; offset < endOffset; offset += KeyRecords.RECORD_WORDS) {
      sum += preloadRow(getRecordRows(words, offset), KeyRecords.getRowOffset(words[offset]));
    }
    long[] references = reserveReferences((endOffset - firstOffset) / KeyRecords.RECORD_WORDS);
    int count = 0;
    for (int offset = firstOffset; offset < endOffset; offset += KeyRecords.RECORD_WORDS) {
      int row = KeyRecords.getRowOffset(words[offset]);
      long value = words[offset + 1];
      references[count] = getValue(getRecordRows(words, offset), row);
      count += countReadTexts(references[count], value);
      sum += records.texts[KeyRecords.getTextOffset(value & (value >> (Long.SIZE - 1)))];
    }
    loadSink = sum + preloadTexts(count);
  }

  /** Reads the first {@code count} counters into the CPU cache, with their texts. */
  void preloadCounters(int[] counters, int count) {
    if (preloadRows(counters, count)) {
      long[] references = reserveReferences(count);
      int textCount = 0;
      for (int index = 0; index < count; index++) {
        references[textCount] = getReference(counters[index]);
        textCount += (int) (references[textCount] >>> (Long.SIZE - 1));
      }
      loadSink = preloadTexts(textCount);
    }
  }

  /** Reads what comparing the own IDs of {@code requests} with their {@code counters} needs. */
  void preloadComparisons(int[] counters, OrderRequest[] requests, int count) {
    if (preloadRows(counters, count)) {
      long[] references = reserveReferences(count);
      int textCount = 0;
      for (int index = 0; index < count; index++) {
        long reference = getReference(counters[index]);
        if (reference < NO_ID) {
          ClientOrderId id = requests[index].getClientOrderId();
          references[textCount] = reference;
          textCount += id.isEmpty() ? 0 : countReadTexts(reference, KeyRecords.getSortKey(id));
        }
      }
      loadSink = preloadTexts(textCount);
    }
  }

  /** Returns whether any of the counters ranks text. */
  private boolean preloadRows(int[] counters, int count) {
    long sum = 0;
    int kinds = NUMBER;
    for (int index = 0; index < count; index++) {
      sum += preloadRow(rows[getKind(counters[index])], getOffset(counters[index]));
      kinds |= counters[index];
    }
    loadSink = sum;
    return getKind(kinds) == TEXT;
  }

  /** Returns 1 if {@code reference} is a text that {@code sortKey} is not known to be below. */
  private static int countReadTexts(long reference, long sortKey) {
    long belowFlag = (sortKey >> Integer.SIZE) - (reference >> Integer.SIZE);
    return (int) ((reference & ~belowFlag) >>> (Long.SIZE - 1));
  }

  private long[] reserveReferences(int count) {
    if (textReferences.length < count) {
      textReferences = new long[count];
    }
    return textReferences;
  }

  private long preloadTexts(int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += pool.preloadId(textReferences[index]);
    }
    return sum;
  }

  /** Returns the rows of the kind of a {@link KeyRecords} value, as far as they exist. */
  long[] getValueRows(long value) {
    return rows[(int) (value >>> (Long.SIZE - 1))];
  }

  /** Returns true only if a {@link KeyRecords} value is below a reference of its kind. */
  static boolean isKnownBelow(long value, long reference) {
    long lowBits = (value >> (Long.SIZE - 1)) & ~KeyRecords.SORT_KEY_MASK;
    return (value | lowBits) < reference && reference != NO_ID;
  }

  /** As {@link #getWritableRows} for numeric counters, as far as they have rows. */
  long[] getNumberRows() {
    return rows[NUMBER];
  }

  /**
   * Returns the array with the reference of {@code counter} at {@link #getOffset}, and its word
   * after that. It is valid until the next call. A number is its own reference.
   */
  long[] getWritableRows(int counter) {
    long[] kindRows = rows[getKind(counter)];
    return getOffset(counter) < kindRows.length ? kindRows : growRows(counter);
  }

  /**
   * Stores the text of a {@link KeyRecords} value in an existing row, and returns true, if it is
   * above the row's.
   */
  boolean raiseText(int row, long[] texts, long value) {
    long reference = rows[TEXT][row];
    int offset = KeyRecords.getTextOffset(value);
    int wordCount = KeyRecords.getTextWordCount(value);
    if (isKnownBelow(value, reference)
        || (reference != NO_ID && pool.compareText(texts, offset, wordCount, reference) <= 0)) {
      return false;
    }
    rows[TEXT][row] = addSortKey(pool.storeText(texts, offset, wordCount, reference), value);
    return true;
  }

  /** Compares {@code id} with the counter's ID. Every ID is above a counter that has none. */
  int compareId(int counter, ClientOrderId id) {
    long reference = getReference(counter);
    if (reference >= NO_ID) {
      return Long.compare(id.isNumber() ? id.getNumber() : 1, reference);
    }
    int order = Long.compare(KeyRecords.getSortKey(id), reference & KeyRecords.SORT_KEY_MASK);
    return order == 0 ? pool.compareText(id, reference) : order;
  }

  private static long addSortKey(long reference, long sortKey) {
    return reference ^ ((reference ^ sortKey) & KeyRecords.SORT_KEY_MASK);
  }

  boolean hasId(int counter) {
    return getReference(counter) != NO_ID;
  }

  boolean isAbove(int counter, ClientOrderId id) {
    return counter != NO_COUNTER && compareId(counter, id) > 0;
  }

  /** Returns the counter's ID, which must exist, in a holder that the next call overwrites. */
  ClientOrderId getId(int counter) {
    return pool.loadId(getReference(counter), storedId);
  }

  void setId(int counter, ClientOrderId id) {
    int offset = getOffset(counter);
    long[] row = getWritableRows(counter);
    if (row[offset] < NO_ID) {
      pool.replaceText(row[offset], id);
    } else {
      row[offset] = pool.storeId(id);
    }
    if (!id.isNumber()) {
      row[offset] = addSortKey(row[offset], KeyRecords.getSortKey(id));
    }
  }

  /** Returns the counter's word, which is 0 at first. */
  long getWord(int counter) {
    return getField(counter, 1);
  }

  /** Sets the word of a counter that has an ID. */
  void setWord(int counter, long word) {
    rows[getKind(counter)][getOffset(counter) + 1] = word;
  }

  /** Visits the numeric counters and then the text counters, each by rising firm. */
  void visitCounters(CounterVisitor visitor) {
    for (int kind = NUMBER; kind <= TEXT; kind++) {
      long[] row = rows[kind];
      for (int offset = 0; offset < row.length; offset += 2) {
        if (row[offset] != NO_ID) {
          visitor.visitCounter(offset + kind, row[offset + 1]);
        }
      }
    }
  }

  long estimateHeapBytes() {
    return RecordPool.estimateArrayBytes(rows[NUMBER].length)
        + RecordPool.estimateArrayBytes(rows[TEXT].length)
        + pool.estimateHeapBytes(0);
  }

  /** Returns the heap of a finished {@link #captureCopy}, which exceeds that of its encoding. */
  long estimateCopyBytes() {
    long textWordCount = (long) pool.getPeakTextCount() * ClientOrderId.TEXT_WORD_COUNT;
    return (rows[NUMBER].length + rows[TEXT].length + textWordCount) * Long.BYTES;
  }

  /** Copies the table, and returns its encoder for any thread. */
  Consumer<ByteWriter> captureState() {
    Supplier<FirmIdTable> copy = captureCopy();
    return state -> copy.get().writeTable(state);
  }

  /** Copies the table. Any thread may call the result once. */
  Supplier<FirmIdTable> captureCopy() {
    long[][] capturedRows = {rows[NUMBER].clone(), rows[TEXT].clone()};
    Supplier<ClientOrderIdPool> capturedPool = pool.captureCopy();
    return () -> new FirmIdTable(capturedPool.get(), capturedRows);
  }

  /** Returns the IDs without their words, as {@link #restoreRows} reads them. */
  byte[] encodeIds() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarInt(countIds());
    visitCounters(
        (counter, _) -> {
          writer.writeVarInt(getFirm(counter));
          getId(counter).writeTo(writer);
        });
    return writer.toByteArray();
  }

  void restoreState(ByteReader state) {
    int idCount = state.readVarInt();
    TableReader table = new TableReader(state, COLUMN_COUNT);
    ClientOrderId id = new ClientOrderId();
    int firm = 0;
    for (int index = 0; index < idCount; index++) {
      table.startRow();
      firm += (int) table.readSignedValue(FIRM_CHANGE_COLUMN);
      int counter = getCounter(firm, table.readId(id));
      setId(counter, id);
      setWord(counter, table.readValue(WORD_COLUMN));
    }
  }

  /** Reads varint rows. Those with words are in the snapshots of releases up to 0.3.0. */
  void restoreRows(ByteReader state, boolean withWords) {
    ClientOrderId id = new ClientOrderId();
    for (int remainingCount = state.readCount(); remainingCount > 0; remainingCount--) {
      int counter = getCounter(state.readVarInt(), id.readFrom(state));
      setId(counter, id);
      setWord(counter, withWords ? state.readVarLong() : 0);
    }
  }

  private long[] growRows(int counter) {
    int offset = getOffset(counter);
    int kind = getKind(counter);
    rows[kind] = Arrays.copyOf(rows[kind], offset + 2 + 2 * (offset / 16));
    return rows[kind];
  }

  private void writeTable(ByteWriter state) {
    state.writeVarInt(countIds());
    TableWriter table = new TableWriter(state, COLUMN_COUNT);
    int[] previousFirm = {0};
    visitCounters(
        (counter, word) -> {
          table.addSignedValue(FIRM_CHANGE_COLUMN, (long) getFirm(counter) - previousFirm[0]);
          previousFirm[0] = getFirm(counter);
          table.addValue(WORD_COLUMN, word);
          table.addId(getId(counter));
          table.finishRow();
        });
    table.finishTable();
  }

  private int countIds() {
    int[] idCount = {0};
    visitCounters((_, _) -> idCount[0]++);
    return idCount[0];
  }

  /** Returns the counter's number, or a word with the sort key of its text. */
  long getReference(int counter) {
    return getField(counter, 0);
  }

  private long[] getRecordRows(long[] words, int offset) {
    return getValueRows(words[offset + 1]);
  }

  /** Reads both words, because an array's alignment lets a row straddle two cache lines. */
  private static long preloadRow(long[] kindRows, int offset) {
    // Any row serves for one that does not exist, which saves an unpredictable branch.
    int row = offset & ~(offset >> (Integer.SIZE - 1));
    return row < kindRows.length ? kindRows[row] + kindRows[row + 1] : 0;
  }

  private long getField(int counter, int field) {
    return getValue(rows[getKind(counter)], getOffset(counter) + field);
  }

  private static long getValue(long[] kindRows, int offset) {
    return offset >= 0 && offset < kindRows.length ? kindRows[offset] : 0;
  }

  static int getKind(int counter) {
    return counter & 1;
  }

  static int getOffset(int counter) {
    return counter & ~1;
  }
}
