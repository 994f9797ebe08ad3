package com.rivanne.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecordedFlowTest {
  private static final Venue VENUE = new Venue(2, 6);

  @ParameterizedTest
  @EnumSource
  void shouldReplayToTheRecordedState(Traffic traffic) throws IOException {
    try (FlowRecorder recorder = new FlowRecorder(VENUE, traffic, 40);
        LogReplayer replayer = new LogReplayer(VENUE, 1)) {
      replayer.replayRounds(recorder.recordFilling());
      replayer.replayRounds(recorder.recordBurst(20_000));

      assertThat(replayer.countSequences())
          .isGreaterThan(20_000)
          .isEqualTo(recorder.countSequences());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OPEN", "QUOTING"})
  void shouldProduceTheSameFillsAsExchangeCore(Traffic traffic) throws IOException {
    BookSet actual = new RivanneBooks(VENUE.instrumentCount());
    BookSet expected = new ExchangeCoreBooks(VENUE.instrumentCount());
    BookCommands commands = new BookCommands();

    try (FlowRecorder recorder = new FlowRecorder(VENUE, traffic, 40)) {
      for (List<Round> rounds : List.of(recorder.recordFilling(), recorder.recordBurst(50_000))) {
        commands.translateRounds(rounds);
        actual.applyCommands(commands);
        expected.applyCommands(commands);
      }
    }

    assertThat(actual.getFillChecksum()).isNotZero().isEqualTo(expected.getFillChecksum());
  }
}
