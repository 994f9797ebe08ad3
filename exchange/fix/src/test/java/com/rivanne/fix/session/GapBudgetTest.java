package com.rivanne.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GapBudgetTest {
  private final Semaphore sharedPermits = new Semaphore(10 << 10);

  @Test
  void shouldShareBytesBeyondTheGuaranteedOnes() {
    GapBudget first = new GapBudget(sharedPermits);
    assertThat(countAdmitted(first, 1 << 10, false)).isEqualTo(74);
    assertThat(countAdmitted(new GapBudget(sharedPermits), 1 << 10, false)).isEqualTo(64);

    first.releasePermits();

    assertThat(countAdmitted(new GapBudget(sharedPermits), 1 << 10, false)).isEqualTo(74);
  }

  @Test
  void shouldBoundAdminMessagesByCount() {
    assertThat(countAdmitted(new GapBudget(sharedPermits), 70, true)).isEqualTo(256);
  }

  private static long countAdmitted(GapBudget budget, int byteCount, boolean admin) {
    return IntStream.range(0, 1000).takeWhile(_ -> budget.tryAddMessage(byteCount, admin)).count();
  }
}
