package com.rivanne.load.verification;

import static com.rivanne.codec.BitMixer.mixBits;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReferenceData;

/**
 * Checks that each instrument's fills are gapless, and that the two sides of each fill agree. The
 * sides arrive on different connections in any order, so each event loop sums order-independent
 * digests in an instance of its own, and the instances are merged after the run.
 */
public final class FillSequenceCheck {
  // The words of one instrument's digest.
  private static final int FIRST_SEQUENCE = 0;
  private static final int LAST_SEQUENCE = 1;
  // Sums hash(n) - hash(n - 1) over aggressive sides, which telescopes if each n occurs once.
  private static final int SEQUENCE_SUM = 2;
  // Hashes of the aggressive sides minus those of the passive sides.
  private static final int SIDE_DIFFERENCE = 3;
  private static final int DIGEST_WORDS = 4;

  private static final long PRICE_FACTOR = mixBits(1) | 1;
  private static final long QUANTITY_FACTOR = mixBits(2) | 1;
  private static final int BUFFER_SIZE = 512;

  private final long[] words;

  // The recent fills, by column. The JIT compiler vectorizes their hashes, and the cache misses of
  // their digests overlap.
  private final long[] sequences = new long[BUFFER_SIZE];
  private final long[] terms = new long[BUFFER_SIZE];
  private final long[] sequenceSteps = new long[BUFFER_SIZE];
  // Twice the instrument ID, plus 1 for the side of isPrimaryFill.
  private final int[] instrumentSides = new int[BUFFER_SIZE];
  private int bufferedCount;

  public FillSequenceCheck(ReferenceData referenceData) {
    this(new long[DIGEST_WORDS * referenceData.getInstruments().size()]);
    for (int offset = 0; offset < words.length; offset += DIGEST_WORDS) {
      words[offset + FIRST_SEQUENCE] = Long.MAX_VALUE;
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private FillSequenceCheck(long[] words) {
    this.words = words;
  }

  /** Returns the digests of all fills so far. */
  @JsonValue
  private long[] flushBuffer() {
    for (int index = 0; index < bufferedCount; index++) {
      sequenceSteps[index] = mixBits(sequences[index]);
    }
    for (int index = 0; index < bufferedCount; index++) {
      terms[index] = mixBits(sequenceSteps[index] + terms[index]);
    }
    for (int index = 0; index < bufferedCount; index++) {
      sequenceSteps[index] -= mixBits(sequences[index] - 1);
    }
    for (int index = 0; index < bufferedCount; index++) {
      // Arithmetic, because the CPU cannot predict a branch on the side.
      long primaryBit = instrumentSides[index] & 1;
      addDigest(
          DIGEST_WORDS * (instrumentSides[index] >> 1),
          sequences[index],
          sequences[index],
          -primaryBit & sequenceSteps[index],
          (2 * primaryBit - 1) * terms[index]);
    }
    bufferedCount = 0;
    return words;
  }

  public void addFill(ExecutionReport fill) {
    int primaryBit = fill.isPrimaryFill() ? 1 : 0;
    int passiveSideCode = fill.getSideCode() ^ primaryBit;
    int index = bufferedCount++;
    sequences[index] = fill.getFillSequence();
    // The factors are odd, so that a change of any one term changes the hash.
    terms[index] =
        2 * fill.getEpoch()
            + passiveSideCode
            + PRICE_FACTOR * fill.getPrice()
            + QUANTITY_FACTOR * fill.getQuantity();
    instrumentSides[index] = 2 * fill.getInstrumentId() + primaryBit;
    if (bufferedCount == BUFFER_SIZE) {
      flushBuffer();
    }
  }

  public void mergeFrom(FillSequenceCheck other) {
    other.flushBuffer();
    for (int offset = 0; offset < words.length; offset += DIGEST_WORDS) {
      addDigest(
          offset,
          other.words[offset + FIRST_SEQUENCE],
          other.words[offset + LAST_SEQUENCE],
          other.words[offset + SEQUENCE_SUM],
          other.words[offset + SIDE_DIFFERENCE]);
    }
  }

  /** Reports every instrument whose fills are incomplete or inconsistent. */
  public void reportViolations(ReferenceData referenceData, Violations violations) {
    flushBuffer();
    for (int offset = 0; offset < words.length; offset += DIGEST_WORDS) {
      String symbol = referenceData.getSymbol(offset / DIGEST_WORDS);
      if (!isGapless(offset)) {
        violations.addViolation("the fills of " + symbol + " have a gap or a repeat");
      } else if (words[offset + SIDE_DIFFERENCE] != 0) {
        violations.addViolation("the two sides of a fill of " + symbol + " do not match");
      }
    }
  }

  private void addDigest(
      int offset, long firstSequence, long lastSequence, long sequenceSum, long sideDifference) {
    words[offset + FIRST_SEQUENCE] = Math.min(words[offset + FIRST_SEQUENCE], firstSequence);
    words[offset + LAST_SEQUENCE] = Math.max(words[offset + LAST_SEQUENCE], lastSequence);
    words[offset + SEQUENCE_SUM] += sequenceSum;
    words[offset + SIDE_DIFFERENCE] += sideDifference;
  }

  private boolean isGapless(int offset) {
    long firstSequence = words[offset + FIRST_SEQUENCE];
    long lastSequence = words[offset + LAST_SEQUENCE];
    return firstSequence > lastSequence
        || words[offset + SEQUENCE_SUM] == mixBits(lastSequence) - mixBits(firstSequence - 1);
  }
}
