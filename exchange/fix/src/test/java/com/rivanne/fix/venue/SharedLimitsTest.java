package com.rivanne.fix.venue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedLimitsTest {
  @Test
  void shouldLeaveHalfOfConnectionsToOtherTokens() {
    SharedLimits limits = new SharedLimits(32 << 20);

    assertThat(IntStream.range(0, 8).filter(_ -> limits.tryAddSession("a"))).hasSize(4);
    assertThat(limits.tryAddSession("b")).isTrue();
    limits.removeSession("a");
    assertThat(limits.tryAddSession("a")).isTrue();
  }
}
