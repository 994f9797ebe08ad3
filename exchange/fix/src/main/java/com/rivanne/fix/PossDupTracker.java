package com.rivanne.fix;

import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Finds the messages with PossDupFlag that are not part of a resend that the gateway has asked for.
 * A message is part of one if a higher MsgSeqNum has arrived before it. The resend for a gap before
 * the Logon also includes what the engine stored after its Logon, so it lasts until the first
 * message without the flag. Owned by the event loop.
 */
final class PossDupTracker {
  // The GapBudget bounds these, because only those beyond a gap remain.
  private final NavigableSet<Integer> unsolicitedSequences = new TreeSet<>();
  private int highestSequence;
  private boolean logonResendPending;

  PossDupTracker(int logonSequence, boolean logonFollowsGap) {
    highestSequence = logonSequence;
    logonResendPending = logonFollowsGap;
  }

  /** Call when a message arrives, and before the engine processes or queues it. */
  void addMessage(int sequence, boolean possDup, int expectedSequence) {
    while (!unsolicitedSequences.isEmpty() && unsolicitedSequences.first() < expectedSequence) {
      unsolicitedSequences.removeFirst();
    }
    if (sequence > highestSequence) {
      highestSequence = sequence;
      logonResendPending &= possDup;
      if (possDup && !(logonResendPending && sequence == expectedSequence)) {
        unsolicitedSequences.add(sequence);
      }
    }
  }

  boolean isUnsolicited(int sequence) {
    return unsolicitedSequences.contains(sequence);
  }
}
