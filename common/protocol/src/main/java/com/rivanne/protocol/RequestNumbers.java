package com.rivanne.protocol;

/**
 * The values of {@link ExtensionField#REQUEST_NUMBER}. Their high bits name a range, within which
 * the numbers rise. A session starts a new range when it has lost a result for good, so that no
 * later confirmation covers that request.
 */
public final class RequestNumbers {
  /** The number of low bits, which order the requests of one range. */
  public static final int POSITION_BITS = 39;

  private RequestNumbers() {}

  public static long getRange(long number) {
    return number >>> POSITION_BITS;
  }

  /** Returns whether {@code confirmedNumber} confirms the request with {@code number}. */
  public static boolean isConfirmed(long number, long confirmedNumber) {
    return getRange(number) == getRange(confirmedNumber) && number < confirmedNumber;
  }
}
