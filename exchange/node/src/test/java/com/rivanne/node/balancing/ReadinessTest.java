package com.rivanne.node.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.node.balancing.Readiness.State;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  private static final int SAMPLE_INTERVAL_MS = 20;

  private final Readiness readiness = new Readiness(0);
  private long nowNs;

  @Test
  void shouldBeReadyOnlyAfterASecondWithoutABacklog() {
    assertThat(addSamples(900, /* replicasReady= */ true)).isEqualTo(State.WAITING);
    assertThat(addSamples(200, /* replicasReady= */ true)).isEqualTo(State.READY);
    assertThat(addSamples(20, /* replicasReady= */ false)).isEqualTo(State.WAITING);
  }

  @Test
  void shouldPlanAloneOnlyWhileNoNodeHasBeenReadyForSeconds() {
    addSamples(10_000, /* replicasReady= */ true);
    assertThat(addSamples(2900, /* replicasReady= */ false)).isEqualTo(State.WAITING);
    assertThat(addSamples(200, /* replicasReady= */ false)).isEqualTo(State.BACKLOGGED);
    assertThat(addSamples(900, /* replicasReady= */ true)).isEqualTo(State.BACKLOGGED);

    assertThat(readiness.updateState(/* replicasReady= */ false, /* hasReadyPeer= */ true, nowNs))
        .isEqualTo(State.WAITING);
  }

  /** Returns the last state. No peer is ready. */
  private State addSamples(int durationMs, boolean replicasReady) {
    State state = null;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += SAMPLE_INTERVAL_MS) {
      nowNs += TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MS);
      state = readiness.updateState(replicasReady, /* hasReadyPeer= */ false, nowNs);
    }
    return state;
  }
}
