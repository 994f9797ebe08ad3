package com.rivanne.deployment.planning;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortAllocatorTest {
  @Test
  void shouldNotRepeatUnboundPortOfAnotherAllocator() {
    assertThat(Stream.generate(() -> new PortAllocator().allocatePort()).limit(500))
        .doesNotHaveDuplicates();
  }

  @Test
  void shouldStayBelowConfiguredEphemeralRange(@TempDir Path directory) throws IOException {
    Path rangeFile = Files.writeString(directory.resolve("range"), "12000\t60999\n");

    assertThat(Stream.generate(() -> new PortAllocator(rangeFile).allocatePort()).limit(2_001))
        .allMatch(port -> port.listen().port() < 12_000);
  }
}
