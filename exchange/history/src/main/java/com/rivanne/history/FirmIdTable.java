package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.collections.ClientOrderIdPool;
import com.rivanne.history.column.TableReader;
import com.rivanne.history.column.TableWriter;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One client order ID and one word for each counter. A firm has two counters, because its numeric
 * and its text IDs are ranked separately. A counter's ID and word share a cache line. Not
 * thread-safe.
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
  private final long[][] rows;
  private final ClientOrderId storedId = new ClientOrderId();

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

  /**
   * Reads the first {@code count} counters into the CPU cache, and returns an arbitrary value. The
   * shorter a loop is, the more of its cache misses overlap.
   *
   * @param references is overwritten
   */
  long preloadCounters(int[] counters, int count, long[] references) {
    long[] numberRows = rows[NUMBER];
    long[] textRows = rows[TEXT];
    long sum = 0;
    int textCount = 0;
    for (int index = 0; index < count; index++) {
      int counter = counters[index];
      int offset = getOffset(counter);
      if (getKind(counter) == NUMBER) {
        sum += offset < numberRows.length ? numberRows[offset] : 0;
      } else if (offset >= 0 && offset < textRows.length) {
        references[textCount++] = textRows[offset];
      }
    }
    return textCount == 0 ? sum : sum + pool.preloadTexts(references, textCount);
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
   * Compares the output of {@link ClientOrderId#copyTextWords} with the text behind {@code
   * reference}, which may be 0.
   */
  boolean isTextAbove(long[] text, int textOffset, long reference) {
    return reference == NO_ID || pool.compareText(text, textOffset, reference) > 0;
  }

  /** Replaces the text behind {@code reference}, which may be 0, and returns the new reference. */
  long storeText(long[] text, int textOffset, long reference) {
    return pool.storeText(text, textOffset, reference);
  }

  /** Compares {@code id} with the counter's ID. Every ID is above a counter that has none. */
  int compareId(int counter, ClientOrderId id) {
    long reference = getReference(counter);
    return reference >= NO_ID
        ? Long.compare(id.isNumber() ? id.getNumber() : 1, reference)
        : pool.compareText(id, reference);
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

  private long getReference(int counter) {
    return getField(counter, 0);
  }

  private long getField(int counter, int field) {
    long[] row = rows[getKind(counter)];
    int offset = getOffset(counter);
    return offset >= 0 && offset < row.length ? row[offset + field] : 0;
  }

  static int getKind(int counter) {
    return counter & 1;
  }

  static int getOffset(int counter) {
    return counter & ~1;
  }
}
