package com.rivanne.fix;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The messages that a connection has read and not yet processed. Owned by the event loop. */
final class HeldInput {
  private static final int MAX_BYTES = 64 << 10;

  private final Deque<String> messages = new ArrayDeque<>();
  private int byteCount;

  void addMessage(String text) {
    messages.add(text);
    byteCount += text.length();
  }

  /** Puts {@code texts} before the held messages. */
  void prependMessages(List<String> texts) {
    for (String text : texts.reversed()) {
      messages.addFirst(text);
      byteCount += text.length();
    }
  }

  String getFirstMessage() {
    return messages.element();
  }

  String removeFirstMessage() {
    String text = messages.remove();
    byteCount -= text.length();
    return text;
  }

  int countMessages() {
    return messages.size();
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  /** Returns whether the connection must stop reading. */
  boolean isFull() {
    return byteCount >= MAX_BYTES;
  }
}
