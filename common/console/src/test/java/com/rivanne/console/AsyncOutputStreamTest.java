package com.rivanne.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AsyncOutputStreamTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void shouldQueueAndThenDropOutputWhileTheTargetIsBlocked() {
    var writeStarted = new CompletableFuture<Void>();
    var unblocked = new CompletableFuture<Void>();
    var output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            writeStarted.complete(null);
            unblocked.join();
            super.write(bytes, offset, length);
          }
        };
    AsyncOutputStream stream = AsyncOutputStream.startWriter(new PrintStream(output, true, UTF_8));
    var log = new PrintStream(stream, true, UTF_8);

    log.println("first");
    writeStarted.join();
    log.println("second");
    log.writeBytes(new byte[AsyncOutputStream.MAX_QUEUED_BYTES]);
    assertThat(stream.awaitDrain(Duration.ofMillis(1))).isFalse();
    unblocked.complete(null);
    assertThat(stream.awaitDrain(Duration.ofSeconds(30))).isTrue();
    log.println("third");

    assertThat(stream.awaitDrain(Duration.ofSeconds(30))).isTrue();
    assertThat(output.toString(UTF_8).lines())
        .containsExactly(
            "first",
            "second",
            "",
            "Dropped 4194304 bytes of diagnostics while standard error was blocked",
            "third");
  }
}
