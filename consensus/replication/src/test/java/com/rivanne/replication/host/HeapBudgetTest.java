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
    List<HeapUsage> usages = Collections.nCopies(4, new HeapUsage(0, 0, 100, 100, 0));

    assertThat(HeapBudget.sumUsages(MAX_HEAP_BYTES, usages, 2).isExceeded()).isFalse();
    assertThat(HeapBudget.sumUsages(MAX_HEAP_BYTES, usages, 3).isExceeded()).isTrue();
  }

  @Test
  void shouldBeExceededByAllocationsThatHaveMovedFromShardToShard() {
    assertThat(new HeapBudget(MAX_HEAP_BYTES, 0, 0, 890, 0).isExceeded()).isTrue();
  }

  @Test
  void shouldLeaveRoomForCachesThatExceedTheReserve() {
    assertThat(new HeapBudget(MAX_HEAP_BYTES, 500, 0, 250, 0).isExceeded()).isFalse();
    assertThat(new HeapBudget(MAX_HEAP_BYTES, 500, 0, 350, 0).isExceeded()).isTrue();
  }

  @Test
  void shouldAdmitSmallStatesIfFullCachesWouldExceedTheHeap() {
    assertThat(new HeapBudget(MAX_HEAP_BYTES, 1000, 0, 50, 0).isStateNearLimit()).isFalse();
  }

  @Test
  void shouldNeedCompactionBeforeItIsNearTheLimit() {
    HeapBudget budget = new HeapBudget(MAX_HEAP_BYTES, 0, 0, 400, 0);

    assertThat(budget.needsCompaction()).isTrue();
    assertThat(budget.isStateNearLimit()).isFalse();
  }

  @Test
  void shouldReserveOneBackupOfEveryState() {
    List<HeapUsage> usages = Collections.nCopies(4, new HeapUsage(0, 0, 100, 0, 60));

    HeapBudget budget = HeapBudget.sumUsages(MAX_HEAP_BYTES, usages, 2);

    assertThat(budget.isExceeded()).isTrue();
    assertThat(budget.getMaxBackupCount()).isEqualTo(1);
  }

  @Test
  void shouldAdmitOnlyTheFurtherBackupsThatCauseNoRefusal() {
    var usage = new HeapUsage(0, 0, 80, 0, 100);

    assertThat(computeBudget(usage).getMaxBackupCount()).isEqualTo(3);
    assertThat(computeBudget(usage.withHeldBackups(300)).isStateNearLimit()).isFalse();
    assertThat(computeBudget(usage.withHeldBackups(400)).isStateNearLimit()).isTrue();
  }

  @Test
  void shouldGiveSharedCachesOnlyWhatTheOtherUsesLeave() {
    HeapBudget empty = new HeapBudget(MAX_HEAP_BYTES, 0, 0, 0, 0);

    assertThat(empty.getMaxSharedCacheBytes(false)).isEqualTo(360);
    assertThat(new HeapBudget(MAX_HEAP_BYTES, 100, 200, 300, 0).getMaxSharedCacheBytes(false))
        .isEqualTo(60);
    assertThat(empty.getMaxSharedCacheBytes(true)).isEqualTo(MAX_HEAP_BYTES / 32);
  }

  @Test
  void shouldLeaveLiveHeapForTheCollectorAndALargeSnapshot() {
    HeapBudget budget = new HeapBudget(MAX_HEAP_BYTES, 0, 0, 0, 0);

    assertThat(budget.getMaxLiveBytes(0)).isEqualTo(720);
    assertThat(budget.getMaxLiveBytes(250)).isEqualTo(650);
    assertThat(budget.getMaxLiveBytes(MAX_HEAP_BYTES)).isEqualTo(600);
  }

  private static HeapBudget computeBudget(HeapUsage usage) {
    return HeapBudget.sumUsages(MAX_HEAP_BYTES, List.of(usage), 2);
  }
}
