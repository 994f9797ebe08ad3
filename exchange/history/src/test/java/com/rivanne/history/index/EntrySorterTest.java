package com.rivanne.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class EntrySorterTest {
  /** An insertion sort needs 2 * 10^12 moves for these entries. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void shouldSortDescendingEntriesOfOneBucket() {
    int count = 2_000_000;
    long[] entries = LongStream.range(0, count).map(index -> count - index).toArray();

    long[] sorted = EntrySorter.getThreadInstance().sortEntries(entries, count, 56);

    assertThat(Arrays.copyOf(sorted, count)).isEqualTo(LongStream.rangeClosed(1, count).toArray());
  }
}
