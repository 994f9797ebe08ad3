package com.rivanne.simulation;

import com.rivanne.simulation.ScheduledSimulation.Loss;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs of {@link ScheduledSimulation}, which throws for a broken promise. */
class ScheduleRecoveryTest {
  private static final long SEED_COUNT = Long.getLong("schedule.seeds", 4);

  static Stream<Arguments> listRuns() {
    return LongStream.rangeClosed(1, SEED_COUNT)
        .boxed()
        .flatMap(
            seed ->
                Arrays.stream(Loss.values())
                    .map(loss -> Arguments.of(3 * seed + loss.ordinal(), loss)));
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void shouldTradeOnlyInSessionsAndCloseOneDayForEach(long seed, Loss loss) {
    ScheduledSimulation.runSeedWithLoss(seed, loss);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldKeepTheScheduleThroughLongOutages(long seed) {
    ScheduledSimulation.runSeedWithLoss(seed, null);
  }
}
