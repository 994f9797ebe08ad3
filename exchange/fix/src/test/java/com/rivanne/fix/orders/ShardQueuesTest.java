package com.rivanne.fix.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class ShardQueuesTest {
  @Test
  void shouldNotRetainRemovedEntryBehindBlockedOne() {
    var queues = new ShardQueues(1);
    ShardQueues.Entry blocked = queues.addEntry(0);

    WeakReference<ShardQueues.Entry> removed = addAndRemoveEntry(queues);
    System.gc();

    assertThat(removed.get()).isNull();
    blocked.removeEntry();
    assertThat(queues.isEmpty()).isTrue();
  }

  private static WeakReference<ShardQueues.Entry> addAndRemoveEntry(ShardQueues queues) {
    ShardQueues.Entry entry = queues.addEntry(0);
    entry.removeEntry();
    return new WeakReference<>(entry);
  }
}
