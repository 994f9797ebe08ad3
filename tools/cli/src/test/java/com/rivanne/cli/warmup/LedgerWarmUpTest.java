package com.rivanne.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cli.warmup.LedgerWarmUp.Round;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LedgerWarmUpTest {
  static List<Round> listRounds() {
    return LedgerWarmUp.ROUNDS;
  }

  @ParameterizedTest
  @MethodSource("listRounds")
  void shouldSettleAndReadEpochs(Round round, @TempDir Path directory) throws Exception {
    var untimedRound =
        new Round(
            Duration.ofMinutes(1), round.fillsPerEpoch(), round.minLagEpochs(), round.chunkBytes());

    assertThat(LedgerWarmUp.runRound(directory, untimedRound, 5 + round.minLagEpochs())).isTrue();
  }
}
