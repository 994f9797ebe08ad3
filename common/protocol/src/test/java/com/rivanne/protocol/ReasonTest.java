package com.rivanne.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReasonTest {
  @ParameterizedTest
  @EnumSource(Reason.class)
  void shouldHaveThePublishedCodeAndStatus(Reason reason) throws IOException {
    String expectedRowStart =
        "| %s | `%s` | %s |".formatted(reason.getCode(), reason, reason.getStatus().getLabel());

    assertThat(Files.readAllLines(Path.of("../../docs/firms/results.md")))
        .withFailMessage("docs/firms/results.md has no row that starts with %s", expectedRowStart)
        .anyMatch(line -> line.startsWith(expectedRowStart));
    assertThat(Reason.fromCode(reason.getCode())).isEqualTo(reason);
  }
}
