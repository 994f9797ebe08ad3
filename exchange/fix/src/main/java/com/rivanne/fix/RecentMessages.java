package com.rivanne.fix;

import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.stream.IntStream;
import quickfix.MessageStore;

/** The sequence numbers of one connection, and its latest messages for resend requests. */
final class RecentMessages implements MessageStore {
  static final int CAPACITY = 2048;
  // A rejection echoes its request, so a message can be 30 times as long as a usual one.
  private static final int MAX_TOTAL_BYTES = 1 << 20;

  private final String[] messages = new String[CAPACITY];
  private final int firstOutboundSequence;
  private int nextOutboundSequence;
  private int nextInboundSequence;
  private int oldestSequence;
  private int totalBytes;

  RecentMessages(SessionState state) {
    firstOutboundSequence = state.nextOutboundSequence();
    oldestSequence = firstOutboundSequence;
    nextOutboundSequence = state.nextOutboundSequence();
    nextInboundSequence = state.nextInboundSequence();
  }

  /** Returns whether a message of this connection from {@code sequence} on is no longer held. */
  boolean hasEvictedFrom(int sequence) {
    return Math.max(sequence, firstOutboundSequence) < oldestSequence;
  }

  @Override
  public boolean set(int sequence, String message) {
    totalBytes += message.length();
    while (sequence - oldestSequence >= CAPACITY || totalBytes > MAX_TOTAL_BYTES) {
      totalBytes -= messages[oldestSequence % CAPACITY].length();
      messages[oldestSequence++ % CAPACITY] = "";
    }
    messages[sequence % CAPACITY] = message;
    return true;
  }

  @Override
  public void get(int firstSequence, int lastSequence, Collection<String> result) {
    IntStream.rangeClosed(
            Math.max(firstSequence, oldestSequence),
            Math.min(lastSequence, nextOutboundSequence - 1))
        .forEach(sequence -> result.add(messages[sequence % CAPACITY]));
  }

  @Override
  public int getNextSenderMsgSeqNum() {
    return nextOutboundSequence;
  }

  @Override
  public int getNextTargetMsgSeqNum() {
    return nextInboundSequence;
  }

  @Override
  public void setNextSenderMsgSeqNum(int sequence) {
    nextOutboundSequence = sequence;
  }

  @Override
  public void setNextTargetMsgSeqNum(int sequence) {
    nextInboundSequence = sequence;
  }

  @Override
  public void incrNextSenderMsgSeqNum() {
    nextOutboundSequence++;
  }

  @Override
  public void incrNextTargetMsgSeqNum() {
    nextInboundSequence++;
  }

  @Override
  public Date getCreationTime() {
    return Date.from(Instant.EPOCH);
  }

  @Override
  public void reset() {
    nextOutboundSequence = 1;
    nextInboundSequence = 1;
  }

  @Override
  public void refresh() {}
}
