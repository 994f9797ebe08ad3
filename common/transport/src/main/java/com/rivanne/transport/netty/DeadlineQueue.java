package com.rivanne.transport.netty;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A binary heap of elements by deadline, which allocates only to grow. Not thread-safe. */
final class DeadlineQueue<T> {
  private final List<T> elements = new ArrayList<>();
  private long[] deadlinesNs = new long[16];

  int size() {
    return elements.size();
  }

  boolean isEmpty() {
    return elements.isEmpty();
  }

  void addElement(T element, long deadlineNs) {
    int index = elements.size();
    elements.add(element);
    if (index == deadlinesNs.length) {
      deadlinesNs = Arrays.copyOf(deadlinesNs, 2 * index);
    }
    while (index > 0 && deadlineNs < deadlinesNs[(index - 1) / 2]) {
      int parent = (index - 1) / 2;
      setEntry(index, elements.get(parent), deadlinesNs[parent]);
      index = parent;
    }
    setEntry(index, element, deadlineNs);
  }

  /** Removes the element with the earliest deadline. The queue must not be empty. */
  T removeEarliest() {
    T earliest = elements.get(0);
    int size = elements.size() - 1;
    int index = 0;
    for (int child = 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && deadlinesNs[child + 1] < deadlinesNs[child]) {
        child++;
      }
      if (deadlinesNs[size] <= deadlinesNs[child]) {
        break;
      }
      setEntry(index, elements.get(child), deadlinesNs[child]);
      index = child;
    }
    setEntry(index, elements.get(size), deadlinesNs[size]);
    elements.remove(size);
    return earliest;
  }

  private void setEntry(int index, T element, long deadlineNs) {
    elements.set(index, element);
    deadlinesNs[index] = deadlineNs;
  }
}
