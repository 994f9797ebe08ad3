package com.rivanne.load.verification;

import java.util.ArrayList;
import java.util.List;

/** The first few failed checks of one event loop. Not thread-safe. */
public final class Violations {
  private static final int MAX_MESSAGE_COUNT = 10;

  private final List<String> messages = new ArrayList<>();

  public void addViolation(String message) {
    if (messages.size() < MAX_MESSAGE_COUNT) {
      messages.add(message);
    }
  }

  public List<String> getMessages() {
    return List.copyOf(messages);
  }
}
