package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetentionPolicyTest {
  private static final int REQUESTS_PER_ENTRY = 100;
  private static final long ENTRY_INTERVAL_US = 1000;

  private final RetentionPolicy policy = new RetentionPolicy(196_608);
  private long entryCount;

  @Test
  void shouldRetainNothingForRareRetries() {
    applyEntries(10_000, /* entriesPerRetry= */ 5);

    assertThat(countRetainedRequests()).isZero();
  }

  @Test
  void shouldRetainHalfASecondUntilFrequentRetriesHaveEnded() {
    applyEntries(1000, /* entriesPerRetry= */ 1);
    assertThat(countRetainedRequests()).isEqualTo(500L * REQUESTS_PER_ENTRY);

    applyEntries(19_000, Integer.MAX_VALUE);
    assertThat(countRetainedRequests()).isEqualTo(500L * REQUESTS_PER_ENTRY);

    applyEntries(1000, Integer.MAX_VALUE);
    assertThat(countRetainedRequests()).isZero();
  }

  private void applyEntries(int count, int entriesPerRetry) {
    for (int index = 0; index < count; index++) {
      if (++entryCount % entriesPerRetry == 0) {
        policy.onRetry();
      }
      policy.onEntryApplied(entryCount * ENTRY_INTERVAL_US, entryCount * REQUESTS_PER_ENTRY);
    }
  }

  private long countRetainedRequests() {
    return entryCount * REQUESTS_PER_ENTRY - policy.getExpiredCount();
  }
}
