package com.rivanne.verification.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts checks as well as violations, so that a promise that was never tested is visible. */
final class Findings {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);

  /** Counts one check of {@code promise}, and returns {@code satisfied}. */
  boolean checkThat(Promise promise, boolean satisfied, Supplier<String> violation) {
    Tally tally = getTally(promise);
    tally.checkCount++;
    if (!satisfied && ++tally.violationCount <= MAX_EXAMPLE_COUNT) {
      tally.examples.add(violation.get());
    }
    return satisfied;
  }

  List<Verdict.PromiseResult> getResults() {
    return Arrays.stream(Promise.values()).map(this::getResult).toList();
  }

  private Verdict.PromiseResult getResult(Promise promise) {
    Tally tally = getTally(promise);
    return new Verdict.PromiseResult(
        promise, tally.checkCount, tally.violationCount, tally.examples);
  }

  private Tally getTally(Promise promise) {
    return tallies.computeIfAbsent(promise, _ -> new Tally());
  }

  private static final class Tally {
    final List<String> examples = new ArrayList<>();
    long checkCount;
    long violationCount;
  }
}
