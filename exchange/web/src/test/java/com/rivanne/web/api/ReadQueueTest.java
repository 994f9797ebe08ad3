package com.rivanne.web.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.protocol.FirmSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private static final int SHARE = 4;
  private static final Credential FIRST = Credential.forToken("first", "1", FirmSet.of(1));
  private static final Credential SECOND = Credential.forToken("second", "2", FirmSet.of(2));

  private final ReadQueue queue = new ReadQueue();
  private final List<CompletableFuture<String>> startedReads = new ArrayList<>();

  @Test
  void shouldStartWaitingReadWhenAnotherFails() {
    submitReads(FIRST, SHARE + 2);
    assertThat(startedReads).hasSize(SHARE);

    startedReads.getFirst().completeExceptionally(new IllegalStateException("planted"));

    assertThat(startedReads).hasSize(SHARE + 1);
  }

  @Test
  void shouldRefuseOnlyCredentialAtItsLimit() {
    submitReads(FIRST, ReadQueue.MAX_READS_PER_CREDENTIAL);
    submitReads(SECOND, 1);
    startedReads.getFirst().complete("done");
    submitReads(FIRST, 1);

    assertThatThrownBy(() -> submitReads(FIRST, 1)).hasMessageContaining("too many reads");
  }

  @Test
  void shouldStartReadWhileAnotherCredentialIsAtItsLimit() {
    submitReads(FIRST, ReadQueue.MAX_READS_PER_CREDENTIAL);

    submitReads(SECOND, 1);

    assertThat(startedReads).hasSize(SHARE + 1);
  }

  @Test
  void shouldQueueFirstReadWhileManyCredentialsFillTheQueue() {
    for (int index = 0; index < 200; index++) {
      submitReads(Credential.forToken("flooder-" + index, "token", FirmSet.of(1)), 1);
    }
    assertThat(startedReads).hasSize(ReadQueue.MAX_RUNNING_READS);
    submitReads(FIRST, 1);

    assertThatThrownBy(() -> submitReads(FIRST, 1)).hasMessageContaining("too many reads");
  }

  private void submitReads(Credential credential, int readCount) {
    for (int index = 0; index < readCount; index++) {
      var _ =
          queue.submitRead(
              credential,
              () -> {
                startedReads.add(new CompletableFuture<>());
                return startedReads.getLast();
              });
    }
  }
}
