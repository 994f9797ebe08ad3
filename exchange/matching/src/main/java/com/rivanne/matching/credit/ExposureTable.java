package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;
import static com.rivanne.cluster.credit.ExposureRows.GROSS;
import static com.rivanne.cluster.credit.ExposureRows.NET;
import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * One record for each firm with a credit limit on a shard: its exposures there, and the ceiling to
 * which an order may raise each. The values are exact, and an exposure is clamped to {@code
 * SATURATED}. Before cluster version 6, a gross exposure that reaches it freezes the record. Not
 * thread-safe.
 *
 * <p>An exposure is the sum or difference of two values: what the firm has <i>committed</i> on a
 * side, in fills and open orders, and what it has traded there. A firm counts as changed once a
 * value passes a multiple of its <i>step</i>, a power of two. Until then each exposure has moved by
 * less than two steps.
 *
 * <p>All that an order uses of a record is one cache line. The lines of eight firms are followed by
 * their other words. A full page fills a region of G1, which aligns it.
 */
public final class ExposureTable {
  // By side.
  private static final int COMMITTED = 0;
  // By side, a copy of the traded value that may be too low, and so overstates a net exposure.
  private static final int TRADED = 2;
  // By exposure.
  private static final int CEILING = 4;
  // The lowest byte is the binary logarithm of the step, and the next that of the tolerated step.
  // The upper half has the codes of PublishedCaps.
  private static final int STEP_SHIFTS = CEILING + EXPOSURE_COUNT;
  private static final int LINE_WORDS = STEP_SHIFTS + 1;
  // By exposure, what the shard's reports have told the ledger.
  private static final int REPORTED = LINE_WORDS;
  // The gross cap, and then that of both net exposures.
  private static final int CAP = REPORTED + EXPOSURE_COUNT;
  private static final int WORD_COUNT = CAP + 2;

  private static final int GROUP_SHIFT = 3;
  private static final int FIRMS_PER_GROUP = 1 << GROUP_SHIFT;
  private static final int GROUP_WORDS = FIRMS_PER_GROUP * WORD_COUNT;
  // With the array's header, these words fill a cache line.
  private static final int PADDING_WORDS = 6;
  private static final int GROUPS_PER_PAGE = ((1 << 20) / Long.BYTES - LINE_WORDS) / GROUP_WORDS;
  private static final int GROUPS_PER_SMALL_PAGE = 128;
  private static final long[] NO_PAGE = {};

  private final TradedValues tradedValues;
  private final BitSet changedFirms = new BitSet();
  private final Carries carries = new Carries();
  private long[][] pages = {};
  private long[] limitedBits = {};
  private long pageWordCount;

  // Only written, so that the compiler cannot remove the loads.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  ExposureTable(TradedValues tradedValues) {
    this.tradedValues = tradedValues;
  }

  /** Returns whether no firm has a record. */
  public boolean isEmpty() {
    return pageWordCount == 0;
  }

  /** Accepts any number, also one that is no firm's. */
  public boolean isLimited(int firm) {
    int index = firm >>> 6;
    return index < limitedBits.length && ((limitedBits[index] >>> firm) & 1) != 0;
  }

  /**
   * Changes the value of the fills and open orders of {@code firm} on one side, if it is limited.
   */
  public void changeCommittedValue(int firm, int side, long change) {
    if (!isLimited(firm)) {
      return;
    }
    long[] page = getPage(firm);
    int offset = getLineOffset(firm);
    boolean isExact = tradedValues.hasCarries();
    if (isExact || page[offset + COMMITTED] + page[offset + COMMITTED + 1] < SATURATED) {
      long previous = page[offset + COMMITTED + side];
      page[offset + COMMITTED + side] =
          isExact ? carries.normalizeSum(firm, side, previous + change) : previous + change;
      // A shift uses only the low six bits of its distance.
      if (((previous ^ (previous + change)) >>> page[offset + STEP_SHIFTS]) != 0) {
        markChanged(firm);
      }
    }
  }

  /** Takes back what {@code firm} has traded on {@code side} in one fill, which is not pending. */
  public void subtractFill(int firm, int side, long value) {
    changeCommittedValue(firm, side, -value);
    tradedValues.addValue(firm, side, -value);
    if (isLimited(firm)) {
      copyTradedValues(firm);
    }
  }

  public long estimateHeapBytes() {
    return pageWordCount * Long.BYTES;
  }

  /**
   * Returns whether an order that adds {@code value} leaves a limited firm within its ceilings. A
   * false result is exact only right after {@link #copyTradedValues}, and without a carry.
   */
  boolean admitsIncrease(int firm, int side, long value) {
    long[] page = getPage(firm);
    int offset = getLineOffset(firm);
    long gross = page[offset + COMMITTED] + page[offset + COMMITTED + 1];
    long net = page[offset + COMMITTED + side] - page[offset + TRADED + (side ^ 1)];
    return !carries.hasCarry(firm)
        && value
            <= Math.min(
                page[offset + CEILING + GROSS] - gross, page[offset + CEILING + NET + side] - net);
  }

  /** No fill may be pending. */
  void copyTradedValues(int firm) {
    for (int side = 0; side < 2; side++) {
      setWord(firm, TRADED + side, tradedValues.getValue(firm, side));
    }
  }

  /** Reads the records of the first {@code count} requests into the CPU cache. */
  void preloadRecords(OrderRequest[] requests, int count) {
    if (isEmpty()) {
      return;
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int firm = requests[index].getFirm();
      if (isLimited(firm)) {
        sum += getPage(firm)[getLineOffset(firm)];
      }
    }
    loadSink = sum;
  }

  /** Reads whole records into the CPU cache, and returns the firm that follows them or -1. */
  int preloadRecords(BitSet firms, int firstFirm, int maxCount) {
    long sum = 0;
    int firm = firstFirm;
    for (int count = 0; count < maxCount && firm >= 0; count++) {
      sum += getWord(firm, COMMITTED) + getWord(firm, REPORTED) + getWord(firm, WORD_COUNT - 1);
      firm = firms.nextSetBit(firm + 1);
    }
    loadSink = sum;
    return firm;
  }

  /**
   * Returns an exposure, which is at most {@code SATURATED}, and 0 without a limit. No fill may be
   * pending.
   */
  long getExposure(int firm, int exposure) {
    if (!isLimited(firm)) {
      return 0;
    }
    long gross = getWord(firm, COMMITTED) + getWord(firm, COMMITTED + 1);
    if (exposure == GROSS || (gross >= SATURATED && !tradedValues.hasCarries())) {
      return clampSum(carries.getCarry(firm, 0) + carries.getCarry(firm, 1), gross);
    }
    int side = exposure - NET;
    return clampSum(
        carries.getCarry(firm, side) - tradedValues.getCarries().getCarry(firm, side ^ 1),
        getWord(firm, COMMITTED + side) - tradedValues.getValue(firm, side ^ 1));
  }

  /** Returns the carries of the committed values. */
  Carries getCarries() {
    return carries;
  }

  long getCeiling(int firm, int exposure) {
    return getWord(firm, CEILING + exposure);
  }

  void setCeiling(int firm, int exposure, long ceiling) {
    setWord(firm, CEILING + exposure, ceiling);
  }

  long getReported(int firm, int exposure) {
    return getWord(firm, REPORTED + exposure);
  }

  void setReported(int firm, int exposure, long amount) {
    setWord(firm, REPORTED + exposure, amount);
  }

  long getCap(int firm, int exposure) {
    return getWord(firm, CAP + Math.min(exposure, NET));
  }

  void setCap(int firm, int exposure, long cap) {
    setWord(firm, CAP + Math.min(exposure, NET), cap);
  }

  /**
   * Sets how far an exposure may move before its firm counts as changed. Until {@link #selectStep},
   * every change counts.
   */
  void setTolerance(int firm, long tolerance) {
    long shift = Long.SIZE - 1L - Long.numberOfLeadingZeros(Math.max(1, tolerance / 2));
    setStepShifts(firm, shift << Byte.SIZE);
  }

  int getCapCodes(int firm) {
    return (int) (getWord(firm, STEP_SHIFTS) >>> Integer.SIZE);
  }

  void setCapCodes(int firm, int codes) {
    setWord(
        firm, STEP_SHIFTS, ((long) codes << Integer.SIZE) | (getWord(firm, STEP_SHIFTS) & 0xFFFF));
  }

  /** Selects whether every change of {@code firm} counts. No fill may be pending. */
  void selectStep(int firm, boolean exact) {
    long toleratedShift = getWord(firm, STEP_SHIFTS) >>> Byte.SIZE & 0xFF;
    setStepShifts(firm, (toleratedShift << Byte.SIZE) | (exact ? 0 : toleratedShift));
  }

  /**
   * Starts or ends the tracking of {@code firm}, which starts without its open orders. No fill may
   * be pending.
   */
  void setLimited(int firm, boolean limited) {
    setLimitedBit(firm, limited);
    for (int side = 0; side < 2; side++) {
      setWord(firm, COMMITTED + side, tradedValues.getValue(firm, side));
      carries.setCarry(firm, side, tradedValues.getCarries().getCarry(firm, side));
    }
    copyTradedValues(firm);
    setTolerance(firm, 0);
    markChanged(firm);
  }

  void markChanged(int firm) {
    changedFirms.set(firm);
  }

  BitSet listLimitedFirms() {
    return BitSet.valueOf(limitedBits);
  }

  /** Also adds the pending fills. */
  BitSet takeChangedFirms() {
    tradedValues.takeChangedFirms(changedFirms);
    BitSet firms = (BitSet) changedFirms.clone();
    changedFirms.clear();
    return firms;
  }

  void removeAllRecords() {
    pages = new long[0][];
    limitedBits = new long[0];
    pageWordCount = 0;
    carries.removeAllCarries();
    changedFirms.clear();
    tradedValues.clearSteps();
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    tradedValues.takeChangedFirms(changedFirms);
    ExposureTable copy = new ExposureTable(tradedValues);
    copy.pages = Arrays.stream(pages).map(long[]::clone).toArray(long[][]::new);
    copy.limitedBits = limitedBits.clone();
    copy.changedFirms.or(changedFirms);
    return copy::writeTo;
  }

  void restoreState(ByteReader reader) {
    FirmSet limitedFirms = FirmSet.readFrom(reader);
    FirmSet changed = FirmSet.readFrom(reader);
    int previousFirm = 0;
    for (int firm : limitedFirms.union(changed).streamFirms().toArray()) {
      setLimitedBit(firm, limitedFirms.contains(firm));
      for (int word = WORD_COUNT - 1; word >= 0; word--) {
        setWord(firm, word, predictWord(firm, word, previousFirm) + reader.readSignedVarLong());
      }
      setStepShifts(firm, getWord(firm, STEP_SHIFTS));
      previousFirm = firm;
    }
    changed.streamFirms().forEach(this::markChanged);
  }

  private void writeTo(ByteWriter writer) {
    FirmSet limitedFirms = FirmSet.of(listLimitedFirms().stream().toArray());
    FirmSet changed = FirmSet.of(changedFirms.stream().toArray());
    limitedFirms.writeTo(writer);
    changed.writeTo(writer);
    int previousFirm = 0;
    for (int firm : limitedFirms.union(changed).streamFirms().toArray()) {
      for (int word = WORD_COUNT - 1; word >= 0; word--) {
        writer.writeSignedVarLong(getWord(firm, word) - predictWord(firm, word, previousFirm));
      }
      previousFirm = firm;
    }
  }

  /** Returns what a word of an idle firm's record holds, given its later words. */
  private long predictWord(int firm, int word, int previousFirm) {
    if (word >= CAP || word == STEP_SHIFTS) {
      return previousFirm == 0 ? 0 : getWord(previousFirm, word);
    }
    int exposure = word - CEILING;
    return word >= CEILING && word < STEP_SHIFTS
        ? getReported(firm, exposure) + getCap(firm, exposure)
        : 0;
  }

  private static long clampSum(long carry, long remainder) {
    return Math.clamp(Math.clamp(carry, -3, 3) * SATURATED + remainder, -SATURATED, SATURATED);
  }

  private void setStepShifts(int firm, long shifts) {
    setWord(firm, STEP_SHIFTS, ((long) getCapCodes(firm) << Integer.SIZE) | (shifts & 0xFFFF));
    tradedValues.setStepShift(firm, isLimited(firm) ? (byte) shifts : TradedValues.NO_STEPS);
  }

  private long getWord(int firm, int word) {
    return getPage(firm)[getWordOffset(firm, word)];
  }

  private void setWord(int firm, int word, long value) {
    getPage(firm)[getWordOffset(firm, word)] = value;
  }

  private long[] getPage(int firm) {
    return pages[getPageIndex(firm)];
  }

  private static int getPageIndex(int firm) {
    return (firm >>> GROUP_SHIFT) / GROUPS_PER_PAGE;
  }

  private static int getGroupOffset(int firm) {
    int group = (firm >>> GROUP_SHIFT) - getPageIndex(firm) * GROUPS_PER_PAGE;
    return PADDING_WORDS + group * GROUP_WORDS;
  }

  private static int getLineOffset(int firm) {
    return getGroupOffset(firm) + (firm & (FIRMS_PER_GROUP - 1)) * LINE_WORDS;
  }

  private static int getWordOffset(int firm, int word) {
    if (word < LINE_WORDS) {
      return getLineOffset(firm) + word;
    }
    int otherWords = (firm & (FIRMS_PER_GROUP - 1)) * (WORD_COUNT - LINE_WORDS);
    return getGroupOffset(firm) + FIRMS_PER_GROUP * LINE_WORDS + otherWords + word - LINE_WORDS;
  }

  private void setLimitedBit(int firm, boolean limited) {
    createPage(firm);
    long bits = limitedBits[firm >>> 6];
    limitedBits[firm >>> 6] = limited ? bits | (1L << firm) : bits & ~(1L << firm);
  }

  private void createPage(int firm) {
    int index = getPageIndex(firm);
    if (index >= pages.length) {
      int oldLength = pages.length;
      pages = Arrays.copyOf(pages, index + 1);
      Arrays.fill(pages, oldLength, pages.length, NO_PAGE);
      int firmLimit = pages.length * GROUPS_PER_PAGE * FIRMS_PER_GROUP;
      limitedBits = Arrays.copyOf(limitedBits, Math.ceilDiv(firmLimit, Long.SIZE));
    }
    if (getLineOffset(firm) >= pages[index].length) {
      int groupCount =
          firm < GROUPS_PER_SMALL_PAGE * FIRMS_PER_GROUP ? GROUPS_PER_SMALL_PAGE : GROUPS_PER_PAGE;
      int wordCount = PADDING_WORDS + groupCount * GROUP_WORDS;
      pageWordCount += wordCount - pages[index].length;
      pages[index] = Arrays.copyOf(pages[index], wordCount);
    }
  }
}
