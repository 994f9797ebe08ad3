package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.transport.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowGatewayDetectorTest {
  private static final int GATEWAY_COUNT = 8;

  private final EventLoop loop = new ClientFixture(1).clientHost.getEventLoop(0);
  private final List<GatewayActivity> gateways =
      Stream.generate(GatewayActivity::new).limit(GATEWAY_COUNT).toList();
  private final SlowGatewayDetector detector =
      new SlowGatewayDetector(
          loop, new StandbyKeeper(new LoopResources(loop, _ -> {}), "token"), gateways::get);

  @Test
  void shouldSkipANextGatewayThatIsSlowToo() {
    assertThat(runUntilLeave(400, 400, 10, 10, 10, 10, 10, 10)).isTrue();
    assertThat(detector.getNextOffset(GATEWAY_COUNT)).isEqualTo(2);
  }

  @Test
  void shouldStayIfMostGatewaysAreAsSlow() {
    assertThat(runUntilLeave(400, 10, 400, 400, 400, 400, 400, 400)).isFalse();
    assertThat(detector.getNextOffset(GATEWAY_COUNT)).isEqualTo(1);
  }

  /** Returns whether the session leaves the first gateway within a minute. */
  private boolean runUntilLeave(int... roundTripsMs) {
    for (int tick = 0; tick < 60 * SessionGroup.TICKS_PER_SECOND; tick++) {
      long nowNs = tick * SessionGroup.TICK_NS;
      for (int index = 0; index < GATEWAY_COUNT; index++) {
        long sentAtNs = nowNs - TimeUnit.MILLISECONDS.toNanos(roundTripsMs[index]);
        gateways.get(index).recordAnswer(sentAtNs, nowNs);
      }
      if (detector.countTick(GATEWAY_COUNT, /* isAffected= */ true, nowNs)) {
        return true;
      }
    }
    return false;
  }
}
