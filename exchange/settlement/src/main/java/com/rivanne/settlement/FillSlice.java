package com.rivanne.settlement;

/**
 * A reusable view of consecutive fills of one epoch, which {@link ShardEpochs#loadFills} sets. It
 * is valid until the next seal.
 */
public final class FillSlice {
  private static final long[] NO_WORDS = {};

  private long[] words = NO_WORDS;
  private int firstFill;
  private int fillCount;

  void wrapWords(long[] newWords, int newFirstFill, int newFillCount) {
    words = newWords;
    firstFill = newFirstFill;
    fillCount = newFillCount;
  }

  /** Drops the reference to the epoch's buffer, which would otherwise outlive the epoch. */
  public void clearFills() {
    wrapWords(NO_WORDS, 0, 0);
  }

  public int getFillCount() {
    return fillCount;
  }

  public int getBuyFirm(int index) {
    return FillWords.getBuyFirm(words, firstFill + index);
  }

  public int getSellFirm(int index) {
    return FillWords.getSellFirm(words, firstFill + index);
  }

  /** Returns the price times the quantity. */
  public long getValue(int index) {
    return FillWords.getPrice(words, firstFill + index)
        * FillWords.getQuantity(words, firstFill + index);
  }
}
