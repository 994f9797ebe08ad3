package com.rivanne.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ShutdownOutputTest {
  @Test
  void shouldWriteTheLastLineOfASlowShutdownHook() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                SlowExit.class.getName())
            .start();

    assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).contains("last line");
  }

  static final class SlowExit {
    private static final long DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private SlowExit() {}

    public static void main(String[] arguments) {
      System.setErr(
          new PrintStream(System.err, true, UTF_8) {
            @Override
            public void writeBytes(byte[] bytes) {
              LockSupport.parkNanos(DELAY_NS);
              super.writeBytes(bytes);
            }
          });
      AsyncOutputStream.installAsStandardError();
      AsyncOutputStream.addShutdownHook(
          "slow-hook",
          () -> {
            LockSupport.parkNanos(DELAY_NS);
            System.err.println("last line");
          });
    }
  }
}
