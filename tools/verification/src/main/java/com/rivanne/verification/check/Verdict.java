package com.rivanne.verification.check;

import java.util.List;
import java.util.Map;

/**
 * The outcome of checking a record.
 *
 * @param coverage how often each kind of event and each result occurs in the record
 */
public record Verdict(List<PromiseResult> promises, Map<String, Long> coverage) {
  /**
   * The checks of one promise.
   *
   * @param examples descriptions of the first violations
   */
  public record PromiseResult(
      Promise promise, long checkCount, long violationCount, List<String> examples) {}

  public List<Promise> findViolatedPromises() {
    return promises.stream()
        .filter(result -> result.violationCount() > 0)
        .map(PromiseResult::promise)
        .toList();
  }
}
