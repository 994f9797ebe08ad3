package com.rivanne.verification.check;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Builds one sequential order of an instrument's operations. The report stream dictates the order
 * of those that change the book. Each other one takes the earliest position that its answer, real
 * time and send order permit. That never excludes a valid order, so no search is needed.
 */
final class Linearizer {
  private final Findings findings;
  private final Deque<Operation> operationsByStart;
  private final Deque<Operation> operationsByEnd;
  // Reads and rejections that started before every remaining operation ended.
  private final Set<Operation> candidates = new LinkedHashSet<>();

  Linearizer(Collection<Operation> operations, Findings findings) {
    this.findings = findings;
    operationsByStart = sortOperations(operations, operation -> operation.startNs);
    operationsByEnd = sortOperations(operations, operation -> operation.endNs);
  }

  /** Appends {@code update}. The caller then applies it to the book. */
  void appendUpdate(Operation update) {
    appendReadsEndingBefore(update.startNs);
    if (update.predecessor != null) {
      findings.checkThat(
          Promise.SEND_ORDER,
          update.isNextInSendOrder(),
          () -> update + " overtook " + update.predecessor);
    }
    appendOperation(update, true);
  }

  /**
   * Appends all possible reads, and reports each remaining operation that ended before the time.
   */
  void appendReadsEndingBefore(long timeNs) {
    appendPermittedReads();
    while (findEarliestEndNs() < timeNs) {
      appendOperation(operationsByEnd.getFirst(), false);
      appendPermittedReads();
    }
  }

  private void appendPermittedReads() {
    do {
      long earliestEndNs = findEarliestEndNs();
      while (!operationsByStart.isEmpty() && operationsByStart.getFirst().startNs < earliestEndNs) {
        Operation operation = operationsByStart.removeFirst();
        if (!operation.changesBook) {
          candidates.add(operation);
        }
      }
      for (Operation read : candidates) {
        if (!read.linearized && read.isNextInSendOrder() && read.precondition.getAsBoolean()) {
          appendOperation(read, true);
        }
      }
    } while (candidates.removeIf(read -> read.linearized));
  }

  private void appendOperation(Operation operation, boolean permitted) {
    operation.linearized = true;
    findings.checkThat(
        Promise.LINEARIZABILITY,
        permitted,
        () -> "no state of the book between send and answer explains " + operation);
  }

  private long findEarliestEndNs() {
    while (!operationsByEnd.isEmpty() && operationsByEnd.getFirst().linearized) {
      operationsByEnd.removeFirst();
    }
    return operationsByEnd.isEmpty() ? Long.MAX_VALUE : operationsByEnd.getFirst().endNs;
  }

  private static Deque<Operation> sortOperations(
      Collection<Operation> operations, ToLongFunction<Operation> key) {
    return new ArrayDeque<>(operations.stream().sorted(Comparator.comparingLong(key)).toList());
  }
}
