package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DeadlineQueueTest {
  @Test
  void shouldRemoveInTheOrderOfAPriorityQueue() {
    DeadlineQueue<Long> queue = new DeadlineQueue<>();
    PriorityQueue<Long> expected = new PriorityQueue<>();
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 20_000; step++) {
      int addPercent = step % 2000 < 800 ? 70 : 30;
      if (expected.isEmpty() || random.nextInt(100) < addPercent) {
        long deadlineNs = random.nextLong(1000);
        queue.addElement(deadlineNs, deadlineNs);
        expected.add(deadlineNs);
      } else {
        assertThat(queue.removeEarliest()).isEqualTo(expected.remove());
      }
      assertThat(queue.size()).isEqualTo(expected.size());
    }
  }
}
