package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;

/**
 * Selects the probes of a search for an ID among positions whose IDs rise. Counters and timestamps
 * rise evenly, so it interpolates between the nearest known IDs. If a few such probes have not
 * ended the search, it bisects. No result depends on it. Not thread-safe.
 */
final class IdInterpolation {
  private static final int MAX_INTERPOLATION_COUNT = 6;
  // The characters that count, from the first in which two texts differ.
  private static final int DIGIT_COUNT = 12;
  private static final int DECIMAL_RADIX = 10;
  private static final int HEX_RADIX = 16;
  private static final int ASCII_RADIX = 128;

  private final ClientOrderId soughtId;
  // Each is empty while it is unknown.
  private final ClientOrderId lowId = new ClientOrderId();
  private final ClientOrderId highId = new ClientOrderId();
  private long lowPosition;
  private long highPosition;
  private int interpolationCount;

  IdInterpolation(ClientOrderId soughtId) {
    this.soughtId = soughtId;
  }

  /** Starts a search among other positions, which lie between the IDs known so far. */
  void restart(long newLowPosition, long newHighPosition) {
    lowPosition = newLowPosition;
    highPosition = newHighPosition;
    interpolationCount = 0;
  }

  /** Notes that the IDs had risen to about {@code id} by the end of {@code position}. */
  void addSample(long position, ClientOrderId id) {
    if (id.compareTo(soughtId) < 0) {
      lowId.copyFrom(id);
      lowPosition = position;
    } else {
      highId.copyFrom(id);
      highPosition = position;
    }
  }

  /** Returns a position from {@code first} through {@code last}. */
  long selectProbe(long first, long last) {
    double fraction = interpolationCount++ < MAX_INTERPOLATION_COUNT ? computeFraction() : -1;
    if (!(fraction >= 0 && fraction <= 1)) {
      return (first + last) >>> 1;
    }
    long estimate = lowPosition + (long) Math.ceil(fraction * (highPosition - lowPosition));
    return Math.clamp(estimate, first, last);
  }

  /** Returns where the sought ID lies between the known ones, or NaN. */
  private double computeFraction() {
    if (lowId.isEmpty() || highId.isEmpty()) {
      return Double.NaN;
    }
    if (soughtId.isNumber()) {
      return (double) (soughtId.getNumber() - lowId.getNumber())
          / (highId.getNumber() - lowId.getNumber());
    }
    int length = soughtId.getTextLength();
    if (lowId.getTextLength() != length || highId.getTextLength() != length) {
      return Double.NaN;
    }
    int start = 0;
    while (start < length && lowId.getCharacter(start) == highId.getCharacter(start)) {
      start++;
    }
    int end = Math.min(length, start + DIGIT_COUNT);
    int radix = DECIMAL_RADIX;
    for (int index = start; index < end; index++) {
      if (!isSeparator(index)) {
        radix = Math.max(radix, findRadix(soughtId, index));
        radix = Math.max(radix, Math.max(findRadix(lowId, index), findRadix(highId, index)));
      }
    }
    double low = parseDigits(lowId, start, end, radix);
    return (parseDigits(soughtId, start, end, radix) - low)
        / (parseDigits(highId, start, end, radix) - low);
  }

  private boolean isSeparator(int index) {
    int character = soughtId.getCharacter(index);
    return character == lowId.getCharacter(index)
        && character == highId.getCharacter(index)
        && findRadix(soughtId, index) == ASCII_RADIX;
  }

  private static int findRadix(ClientOrderId id, int index) {
    int digit = Character.digit(id.getCharacter(index), HEX_RADIX);
    if (digit < 0) {
      return ASCII_RADIX;
    }
    return digit < DECIMAL_RADIX ? DECIMAL_RADIX : HEX_RADIX;
  }

  private double parseDigits(ClientOrderId id, int start, int end, int radix) {
    double value = 0;
    for (int index = start; index < end; index++) {
      if (!isSeparator(index)) {
        int character = id.getCharacter(index);
        int digit = radix == ASCII_RADIX ? character : Character.digit(character, radix);
        value = value * radix + digit;
      }
    }
    return value;
  }
}
