package com.rivanne.web.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedResultTest {
  private static final Duration BEYOND_MAX_AGE = Duration.ofMillis(250);

  @Test
  void shouldNotShareAnUnfinishedReadBeyondTheMaximumAge() throws InterruptedException {
    SharedResult<String> shared = new SharedResult<>(CompletableFuture::new);
    CompletableFuture<String> first = shared.getResult();
    Thread.sleep(BEYOND_MAX_AGE);

    assertThat(shared.getResult()).isNotSameAs(first);
  }
}
