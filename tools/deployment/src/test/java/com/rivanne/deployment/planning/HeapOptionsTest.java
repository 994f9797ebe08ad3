package com.rivanne.deployment.planning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapOptionsTest {
  private static final List<String> COMPUTED_OPTIONS =
      List.of("-Xmx12288m", "-Xms48m", "-Xms12288m");

  @ParameterizedTest
  @ValueSource(strings = {"-Xmx8g", "-Xmx8192M", "-Xmx8589934592", "-XX:MaxHeapSize=8388608k"})
  void shouldLowerTheInitialHeapToTheUsersMaximum(String option) {
    assertThat(HeapOptions.fitUserOptions(COMPUTED_OPTIONS, List.of(option)))
        .containsExactly("-Xms8589934592", option);
  }

  @Test
  void shouldKeepAnInitialHeapThatFitsOrThatTheUserSets() {
    assertThat(HeapOptions.fitUserOptions(COMPUTED_OPTIONS, List.of())).isEmpty();
    assertThat(HeapOptions.fitUserOptions(COMPUTED_OPTIONS, List.of("-Xmx1g", "-Xmx16g")))
        .containsExactly("-Xmx1g", "-Xmx16g");
    assertThat(HeapOptions.fitUserOptions(COMPUTED_OPTIONS, List.of("-Xms1g", "-Xmx8g")))
        .endsWith("-Xms1g", "-Xmx8g");
  }
}
