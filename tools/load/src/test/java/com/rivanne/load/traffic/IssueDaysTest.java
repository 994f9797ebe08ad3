package com.rivanne.load.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IssueDaysTest {
  @Test
  void shouldKeepEachKeysDayAndExcuseOnlyEarlierDays() {
    IssueDays days = new IssueDays();
    days.advanceDay(3, 1);
    assertThat(days.tryAssumeArchived(1)).isFalse();

    days.advanceDay(4, 100);
    days.advanceDay(3, 150);
    days.advanceDay(4, 200);

    assertThat(LongStream.of(1, 99, 100, 175, 300).mapToInt(days::getDay))
        .containsExactly(3, 3, 4, 4, 4);
    assertThat(LongStream.of(RequestKeys.NONE, 99, 100, 300).filter(days::tryAssumeArchived))
        .containsExactly(99L);
    assertThat(days.takeAssumedArchivedDay()).isEqualTo(3);
    assertThat(days.takeAssumedArchivedDay()).isZero();
  }
}
