package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;

/** Iterates over the firms and IDs that {@link IdColumnWriter} packed. Not thread-safe. */
public final class IdColumnReader {
  private final IdWords words;
  private final ColumnReader firms;
  private final ColumnReader firstNumbers;
  private final ColumnReader numberChanges;
  private final ColumnReader prefixLengths;
  private final ColumnReader suffixLengths;
  private final ByteReader suffixes;
  private final LatestIds latestIds = new LatestIds();
  private long previousText = IdWords.EMPTY;
  private int firm;

  /** Consumes one list of {@code source}. Text IDs will be stored in {@code words}. */
  public IdColumnReader(ByteReader source, IdWords words) {
    this.words = words;
    firms = new ColumnReader(source);
    firstNumbers = new ColumnReader(source);
    numberChanges = new ColumnReader(source);
    prefixLengths = new ColumnReader(source);
    suffixLengths = new ColumnReader(source);
    int suffixBytes = source.readVarInt();
    suffixes = new ByteReader(source.getArray(), source.skipBytes(suffixBytes), suffixBytes);
  }

  public boolean hasId() {
    return firms.hasValue();
  }

  /** Returns the firm of the last {@link #readId}. */
  public int getFirm() {
    return firm;
  }

  /** Returns the {@linkplain IdWords word} of the next ID. */
  public long readId() {
    long flaggedFirm = firms.readValue();
    firm = (int) flaggedFirm;
    if (flaggedFirm >= IdColumnWriter.TEXT_FLAG) {
      return readText();
    }
    int slot = LatestIds.getSlot(firm);
    long id;
    if (latestIds.countHits(slot, firm) == 0) {
      id = firstNumbers.readValue();
    } else {
      long zigzag = numberChanges.readValue();
      id = (latestIds.getId(slot) + ((zigzag >>> 1) ^ -(zigzag & 1))) & Long.MAX_VALUE;
    }
    latestIds.setId(slot, firm, id);
    return id;
  }

  private long readText() {
    int prefixLength = (int) prefixLengths.readValue();
    int suffixLength = (int) suffixLengths.readValue();
    int offset = suffixes.skipBytes(suffixLength);
    previousText =
        words.storeText(previousText, prefixLength, suffixes.getArray(), offset, suffixLength);
    return previousText;
  }
}
