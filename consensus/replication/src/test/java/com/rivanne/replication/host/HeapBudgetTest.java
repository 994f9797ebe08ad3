package com.rivanne.replication.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.replication.HeapUsage;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  private static final long MAX_HEAP_BYTES = 900;

  @Test
  void shouldCountOnlyTheSnapshotsThatCanBeSavedAtOnce() {
    List<HeapUsage> usages = Collections.nCopies(4, new HeapUsage(0, 0, 100, 100));

    assertThat(HeapBudget.sumUsages(MAX_HEAP_BYTES, usages, 2).isExceeded()).isFalse();
    assertThat(HeapBudget.sumUsages(MAX_HEAP_BYTES, usages, 3).isExceeded()).isTrue();
  }

  @Test
  void shouldBeExceededByAllocationsThatHaveMovedFromShardToShard() {
    assertThat(new HeapBudget(MAX_HEAP_BYTES, 0, 0, 890).isExceeded()).isTrue();
  }

  @Test
  void shouldLeaveRoomForCachesThatExceedTheReserve() {
    assertThat(new HeapBudget(MAX_HEAP_BYTES, 500, 0, 250).isExceeded()).isFalse();
    assertThat(new HeapBudget(MAX_HEAP_BYTES, 500, 0, 350).isExceeded()).isTrue();
  }

  @Test
  void shouldAdmitSmallStatesIfFullCachesWouldExceedTheHeap() {
    assertThat(new HeapBudget(MAX_HEAP_BYTES, 1000, 0, 50).isStateNearLimit()).isFalse();
  }

  @Test
  void shouldNeedCompactionBeforeItIsNearTheLimit() {
    HeapBudget budget = new HeapBudget(MAX_HEAP_BYTES, 0, 0, 400);

    assertThat(budget.needsCompaction()).isTrue();
    assertThat(budget.isStateNearLimit()).isFalse();
  }
}
