package com.rivanne.verification.event;

/**
 * The final answer to one of the operator's commands to bust a fill, after all its attempts.
 *
 * @param epoch that of the reversal, or 0 if the command was refused
 */
public record BustAnswer(String instrument, long sequence, Result result, long epoch) {
  /** What the command did. */
  public enum Result {
    BUSTED,
    ALREADY_BUSTED,
    UNKNOWN_FILL,
    DAY_CLOSED
  }

  /** Returns whether the answer says that the fill is busted, by this command or another. */
  public boolean confirmsBust() {
    return result == Result.BUSTED || result == Result.ALREADY_BUSTED;
  }
}
