package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.wire.PackedReport;
import java.util.Arrays;

/**
 * Reports as rows of plain words. Appending one only stores its fields, so that the encoding can
 * happen later, in one pass and on any thread. Reusable and not thread-safe.
 */
public final class ReportRows {
  // From the lowest bit: the firm, the instrument, the attributes and the flag of a text ID.
  private static final int HEAD = 0;
  private static final int SEQUENCE = 1;
  private static final int EPOCH = 2;
  private static final int TIME = 3;
  private static final int ORDER_ID = 4;
  private static final int ID_NUMBER = 5;
  private static final int PRICE = 6;
  private static final int QUANTITY = 7;
  private static final int REMAINING_QUANTITY = 8;
  private static final int FILL_SEQUENCE = 9;
  // The words of a text ID follow.
  private static final int ROW_WORDS = 10;
  private static final int MAX_ROW_WORDS = ROW_WORDS + ClientOrderId.TEXT_WORD_COUNT;

  private static final int INSTRUMENT_SHIFT = 32;
  private static final int ATTRIBUTES_SHIFT = 48;
  private static final long HAS_TEXT = Long.MIN_VALUE;

  private final ClientOrderId id = new ClientOrderId();
  private long[] words = new long[MAX_ROW_WORDS];
  private int lastRow;
  private int length;

  public boolean isEmpty() {
    return length == 0;
  }

  /** Returns the size of the rows, which is about twice that of their encoding. */
  public int getByteCount() {
    return length * Long.BYTES;
  }

  public long getLastSequence() {
    return words[lastRow + SEQUENCE];
  }

  public void clear() {
    length = 0;
  }

  /**
   * Appends a report, which {@link #setEvent} and {@link #setAmounts} must complete.
   *
   * @param attributes as from {@link ExecutionReport#getAttributes}
   */
  public void appendReport(
      int attributes, int firm, int instrumentId, long orderId, ClientOrderId clientOrderId) {
    int row = reserveRow();
    long head =
        ((long) attributes << ATTRIBUTES_SHIFT)
            | ((long) instrumentId << INSTRUMENT_SHIFT)
            | Integer.toUnsignedLong(firm);
    if (clientOrderId.getTextLength() > 0) {
      head |= HAS_TEXT;
      clientOrderId.copyTextWords(words, row + ROW_WORDS);
    }
    words[row + HEAD] = head;
    words[row + ORDER_ID] = orderId;
    words[row + ID_NUMBER] = clientOrderId.getNumber();
    length = row + countRowWords(head);
  }

  public void setEvent(long sequence, long epoch, long timeUs) {
    words[lastRow + SEQUENCE] = sequence;
    words[lastRow + EPOCH] = epoch;
    words[lastRow + TIME] = timeUs;
  }

  public void setAmounts(long price, long quantity, long remainingQuantity, long fillSequence) {
    words[lastRow + PRICE] = price;
    words[lastRow + QUANTITY] = quantity;
    words[lastRow + REMAINING_QUANTITY] = remainingQuantity;
    words[lastRow + FILL_SEQUENCE] = fillSequence;
  }

  public void appendLastReportOf(ReportRows source) {
    int row = reserveRow();
    int wordCount = source.length - source.lastRow;
    System.arraycopy(source.words, source.lastRow, words, row, wordCount);
    length = row + wordCount;
  }

  /** Decodes the last report into {@code report}, and returns that. */
  public ExecutionReport readLastReport(ExecutionReport report) {
    long head = words[lastRow + HEAD];
    readId(lastRow, report.getClientOrderId());
    return report
        .setAttributes(getAttributes(head))
        .setFirm((int) head)
        .setInstrumentId(getInstrumentId(head))
        .setSequence(words[lastRow + SEQUENCE])
        .setEpoch(words[lastRow + EPOCH])
        .setTimeUs(words[lastRow + TIME])
        .setOrderId(words[lastRow + ORDER_ID])
        .setPrice(words[lastRow + PRICE])
        .setQuantity(words[lastRow + QUANTITY])
        .setRemainingQuantity(words[lastRow + REMAINING_QUANTITY])
        .setFillSequence(words[lastRow + FILL_SEQUENCE]);
  }

  /** Appends each report to {@code target} as a {@link PackedReport}. */
  public void packReports(ByteWriter target) {
    long[] source = words;
    for (int row = 0; row < length; row += countRowWords(source[row + HEAD])) {
      long head = source[row + HEAD];
      PackedReport.writeReport(
          target,
          getAttributes(head),
          getInstrumentId(head),
          (int) head,
          source[row + SEQUENCE],
          source[row + EPOCH],
          source[row + ORDER_ID],
          source[row + PRICE],
          source[row + QUANTITY],
          source[row + REMAINING_QUANTITY],
          source[row + FILL_SEQUENCE],
          readId(row, id),
          source[row + TIME]);
    }
  }

  private int reserveRow() {
    if (length + MAX_ROW_WORDS > words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    lastRow = length;
    return lastRow;
  }

  private ClientOrderId readId(int row, ClientOrderId target) {
    if ((words[row + HEAD] & HAS_TEXT) != 0) {
      return target.setTextWords(words, row + ROW_WORDS);
    }
    long number = words[row + ID_NUMBER];
    return number == 0 ? target.clear() : target.setNumber(number);
  }

  private static int countRowWords(long head) {
    return (head & HAS_TEXT) == 0 ? ROW_WORDS : MAX_ROW_WORDS;
  }

  private static int getAttributes(long head) {
    return (int) (head >>> ATTRIBUTES_SHIFT) & 0xFF;
  }

  private static int getInstrumentId(long head) {
    return (char) (head >>> INSTRUMENT_SHIFT);
  }
}
