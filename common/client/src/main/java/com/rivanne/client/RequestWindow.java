package com.rivanne.client;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Pending requests by sequence, in a ring that grows on demand. Sequences count from 1. */
final class RequestWindow {
  private @Nullable PendingRequest[] slots = new PendingRequest[2];
  // Unless the window is empty, the slot of firstSequence is occupied.
  private long firstSequence;
  private long endSequence;
  private int requestCount;

  RequestWindow(long nextSequence) {
    firstSequence = nextSequence;
    endSequence = nextSequence;
  }

  /** Returns the sequence of the oldest pending request, or the end sequence if there is none. */
  long getFirstSequence() {
    return firstSequence;
  }

  /** Returns the sequence that the next request gets. */
  long getEndSequence() {
    return endSequence;
  }

  /** Returns the number of sequences from the oldest pending request on, finished ones included. */
  int getSpan() {
    return (int) (endSequence - firstSequence);
  }

  @Nullable PendingRequest findRequest(long sequence) {
    boolean inRange = sequence >= firstSequence && sequence < endSequence;
    return inRange ? slots[getIndex(sequence, slots.length)] : null;
  }

  void addRequest(PendingRequest pending) {
    if (getSpan() == slots.length) {
      @Nullable PendingRequest[] grown = new PendingRequest[2 * slots.length];
      for (long sequence = firstSequence; sequence < endSequence; sequence++) {
        grown[getIndex(sequence, grown.length)] = findRequest(sequence);
      }
      slots = grown;
    }
    slots[getIndex(endSequence++, slots.length)] = pending;
    requestCount++;
  }

  /** Returns whether a finished request lies between two pending ones, or after the last. */
  boolean hasGap() {
    return requestCount < getSpan();
  }

  /** Gives the pending requests consecutive sequences, in order, from the end sequence on. */
  void renumberRequests() {
    @Nullable PendingRequest[] oldSlots = slots;
    long oldFirstSequence = firstSequence;
    slots = new PendingRequest[oldSlots.length];
    firstSequence = endSequence;
    for (long sequence = oldFirstSequence; sequence < firstSequence; sequence++) {
      PendingRequest pending = oldSlots[getIndex(sequence, oldSlots.length)];
      if (pending != null) {
        slots[getIndex(endSequence++, slots.length)] = pending;
      }
    }
  }

  PendingRequest removeRequest(long sequence) {
    PendingRequest removed =
        Objects.requireNonNull(findRequest(sequence), "sequence is not pending");
    slots[getIndex(sequence, slots.length)] = null;
    requestCount--;
    while (firstSequence < endSequence && findRequest(firstSequence) == null) {
      firstSequence++;
    }
    return removed;
  }

  private static int getIndex(long sequence, int capacity) {
    return (int) sequence & (capacity - 1);
  }
}
