package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;

/** Iterates over the firms and IDs that {@link IdColumnWriter} packed. Not thread-safe. */
public final class IdColumnReader {
  private final IdWords words;
  private final IdColumns list;
  private final LatestIds latestIds = new LatestIds();
  private long previousText = IdWords.EMPTY;
  private int firm;

  /** Consumes one list of {@code source}. Text IDs will be stored in {@code words}. */
  public IdColumnReader(ByteReader source, IdWords words) {
    this.words = words;
    list = IdColumns.readFrom(source);
  }

  public boolean hasId() {
    return list.firms().hasValue();
  }

  /** Returns the firm of the last {@link #readId}. */
  public int getFirm() {
    return firm;
  }

  /** Returns the {@linkplain IdWords word} of the next ID. */
  public long readId() {
    long flaggedFirm = list.firms().readValue();
    firm = (int) flaggedFirm;
    if (flaggedFirm >= IdColumnWriter.TEXT_FLAG) {
      return readText();
    }
    int slot = LatestIds.getSlot(firm);
    long id;
    if (latestIds.countHits(slot, firm) == 0) {
      id = list.firstNumbers().readValue();
    } else {
      id = IdColumns.addChange(latestIds.getId(slot), list.numberChanges().readValue());
    }
    latestIds.setId(slot, firm, id);
    return id;
  }

  private long readText() {
    int prefixLength = (int) list.prefixLengths().readValue();
    int suffixLength = (int) list.suffixLengths().readValue();
    int offset = list.suffixes().skipBytes(suffixLength);
    previousText =
        words.storeText(
            previousText, prefixLength, list.suffixes().getArray(), offset, suffixLength);
    return previousText;
  }
}
