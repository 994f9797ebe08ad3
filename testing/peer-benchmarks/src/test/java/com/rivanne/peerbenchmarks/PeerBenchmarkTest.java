package com.rivanne.peerbenchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PeerBenchmarkTest {
  private final StringWriter output = new StringWriter();

  @ParameterizedTest
  @EnumSource
  void shouldAcknowledgeEveryOrderAndLeaveNothingBehind(
      ClusterOptions.Library library, @TempDir Path directory) {
    int exitCode =
        runBenchmark(
            "--library=" + library,
            "--directory=" + directory,
            "--groups=2",
            "--rate=500",
            "--warmup=0",
            "--duration=1",
            "--aeron-idle-sleep=1000",
            "--aeron-term-length=64k");

    assertThat(output.toString()).contains("verified=true").doesNotContain("ack_p50_ms=0.00");
    assertThat(exitCode).isZero();
    assertThat(directory).isEmptyDirectory();
    assertThat(ProcessHandle.current().children()).isEmpty();
  }

  @Test
  void shouldRefuseZeroRate() {
    assertThat(runBenchmark("--rate=0")).isEqualTo(2);
    assertThat(output.toString()).contains("--rate must be positive, not 0");
  }

  private int runBenchmark(String... arguments) {
    PrintWriter writer = new PrintWriter(output);
    return PeerBenchmark.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }
}
