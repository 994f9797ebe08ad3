package com.rivanne.fix;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The messages that a connection has read and not yet processed. Its capacity is one block, and a
 * lookahead can add further ones, each of which takes a shared permit. Owned by the event loop.
 */
final class HeldInput {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int MAX_BLOCK_COUNT = 64;

  private final FairPermits blockPermits;
  // These precede the uninspected ones.
  private final Queue<String> inspectedMessages = new ArrayDeque<>();
  private final Queue<String> uninspectedMessages = new ArrayDeque<>();
  private String token = "";
  private int byteCount;
  private int permitCount;

  HeldInput(FairPermits blockPermits) {
    this.blockPermits = blockPermits;
  }

  /** Sets the credential that the permits count against. */
  void setToken(String token) {
    this.token = token;
  }

  void addMessage(String text) {
    uninspectedMessages.add(text);
    byteCount += text.length();
  }

  String getFirstMessage() {
    return getFirstQueue().element();
  }

  String removeFirstMessage() {
    String text = getFirstQueue().remove();
    byteCount -= text.length();
    releasePermitsAbove(byteCount / BLOCK_BYTES);
    return text;
  }

  boolean hasUninspectedMessages() {
    return !uninspectedMessages.isEmpty();
  }

  /** Returns the oldest message that this method has not returned yet, which remains held. */
  String inspectNextMessage() {
    String text = uninspectedMessages.remove();
    inspectedMessages.add(text);
    return text;
  }

  int countMessages() {
    return inspectedMessages.size() + uninspectedMessages.size();
  }

  boolean isEmpty() {
    return countMessages() == 0;
  }

  /** Returns whether the first block is full, beyond which only a lookahead reads. */
  boolean isFull() {
    return byteCount >= BLOCK_BYTES;
  }

  /** Adds blocks until a further message fits, and returns false if a limit prevents that. */
  boolean tryReserveCapacity() {
    while (permitCount < byteCount / BLOCK_BYTES) {
      if (permitCount + 1 >= MAX_BLOCK_COUNT || !blockPermits.tryAcquirePermit(token)) {
        return false;
      }
      permitCount++;
    }
    return true;
  }

  void releasePermits() {
    releasePermitsAbove(0);
  }

  private void releasePermitsAbove(int maxPermitCount) {
    for (; permitCount > maxPermitCount; permitCount--) {
      blockPermits.releasePermit(token);
    }
  }

  private Queue<String> getFirstQueue() {
    return inspectedMessages.isEmpty() ? uninspectedMessages : inspectedMessages;
  }
}
