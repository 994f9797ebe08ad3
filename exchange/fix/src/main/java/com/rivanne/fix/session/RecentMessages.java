package com.rivanne.fix.session;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Date;
import java.util.Deque;
import quickfix.MessageStore;

/** The sequence numbers of one connection, and its latest messages for resend requests. */
public final class RecentMessages implements MessageStore {
  static final int CAPACITY = 2048;
  // A rejection echoes its request, so a message can be 30 times as long as a usual one.
  private static final int MAX_TOTAL_BYTES = 1 << 20;

  private record SentMessage(int sequence, String text) {}

  private final Deque<SentMessage> messages = new ArrayDeque<>();
  private final int firstOutboundSequence;
  private int nextOutboundSequence;
  private int nextInboundSequence;
  private int lastEvictedSequence = -1;
  private int totalBytes;
  private boolean inboundCounted = true;

  public RecentMessages(SessionState state) {
    firstOutboundSequence = state.nextOutboundSequence();
    nextOutboundSequence = state.nextOutboundSequence();
    nextInboundSequence = state.nextInboundSequence();
  }

  public int getFirstOutboundSequence() {
    return firstOutboundSequence;
  }

  /** Returns whether a message of this connection from {@code sequence} on is no longer held. */
  boolean hasEvictedFrom(int sequence) {
    return sequence <= lastEvictedSequence;
  }

  void setInboundCounted(boolean value) {
    inboundCounted = value;
  }

  @Override
  public boolean set(int sequence, String message) {
    totalBytes += message.length();
    messages.addLast(new SentMessage(sequence, message));
    while (messages.size() > CAPACITY || totalBytes > MAX_TOTAL_BYTES) {
      SentMessage evicted = messages.removeFirst();
      totalBytes -= evicted.text().length();
      lastEvictedSequence = evicted.sequence();
    }
    return true;
  }

  @Override
  public void get(int firstSequence, int lastSequence, Collection<String> result) {
    messages.stream()
        .filter(
            message -> message.sequence() >= firstSequence && message.sequence() <= lastSequence)
        .forEach(message -> result.add(message.text()));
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
    nextInboundSequence += inboundCounted ? 1 : 0;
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
