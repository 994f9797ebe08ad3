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
  private static final int BUFFER_SIZE = 128;

  private final long[] words;

  // The instrument and the changes of each recent fill. In bulk, their cache misses overlap.
  private final long[] bufferedWords = new long[DIGEST_WORDS * BUFFER_SIZE];
  private int bufferedLength;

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
    for (int index = 0; index < bufferedLength; index += DIGEST_WORDS) {
      long sequence = bufferedWords[index + LAST_SEQUENCE];
      addDigest(
          DIGEST_WORDS * (int) bufferedWords[index],
          sequence,
          sequence,
          bufferedWords[index + SEQUENCE_SUM],
          bufferedWords[index + SIDE_DIFFERENCE]);
    }
    bufferedLength = 0;
    return words;
  }

  public void addFill(ExecutionReport fill) {
    long sequence = fill.getFillSequence();
    long sequenceHash = mixBits(sequence);
    // Arithmetic, because the CPU cannot predict a branch on the side.
    int primaryBit = fill.isPrimaryFill() ? 1 : 0;
    int passiveSideCode = fill.getSideCode() ^ primaryBit;
    // The factors are odd, so that a change of any one term changes the hash.
    long termsHash =
        mixBits(
            sequenceHash
                + 2 * fill.getEpoch()
                + passiveSideCode
                + PRICE_FACTOR * fill.getPrice()
                + QUANTITY_FACTOR * fill.getQuantity());
    bufferedWords[bufferedLength] = fill.getInstrumentId();
    bufferedWords[bufferedLength + LAST_SEQUENCE] = sequence;
    bufferedWords[bufferedLength + SEQUENCE_SUM] =
        primaryBit * (sequenceHash - mixBits(sequence - 1));
    bufferedWords[bufferedLength + SIDE_DIFFERENCE] = (2L * primaryBit - 1) * termsHash;
    bufferedLength += DIGEST_WORDS;
    if (bufferedLength == bufferedWords.length) {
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
