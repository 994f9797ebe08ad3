package com.rivanne.verification.check;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A decided request or an answered query, which took effect between two times. */
final class Operation {
  final long startNs;
  final long endNs;
  // False for rejections and queries.
  final boolean changesBook;
  // Whether the book's current state permits the recorded answer.
  final BooleanSupplier precondition;
  // The request that the same client sent before this one for the same instrument.
  @Nullable Operation predecessor;
  boolean linearized;
  private final Object source;

  Operation(
      Object source, long startNs, long endNs, boolean changesBook, BooleanSupplier precondition) {
    this.source = source;
    this.startNs = startNs;
    this.endNs = endNs;
    this.changesBook = changesBook;
    this.precondition = precondition;
  }

  boolean isNextInSendOrder() {
    return predecessor == null || predecessor.linearized;
  }

  @Override
  public String toString() {
    return source.toString();
  }
}
