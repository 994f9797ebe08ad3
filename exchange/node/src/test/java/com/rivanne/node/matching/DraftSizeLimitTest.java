package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DraftSizeLimitTest {
  private final DraftSizeLimit limit = new DraftSizeLimit(30_000);

  @ParameterizedTest
  @CsvSource({"0, 300000", "5, 300000", "20, 150000", "1000, 30000"})
  void shouldApproachTheSizeThatTakesThreeMilliseconds(long nsPerByte, int expectedBytes) {
    recordDrafts(nsPerByte);

    assertThat(limit.getMaxBytes()).isCloseTo(expectedBytes, within(1));
  }

  @Test
  void shouldKeepHalfTheSizeAfterOneStall() {
    recordDrafts(5);

    limit.recordDraft(300_000, 1_000_000_000);

    assertThat(limit.getMaxBytes()).isBetween(150_000, 170_000);
  }

  private void recordDrafts(long nsPerByte) {
    for (int count = 0; count < 20; count++) {
      limit.recordDraft(limit.getMaxBytes(), nsPerByte * limit.getMaxBytes());
    }
  }
}
