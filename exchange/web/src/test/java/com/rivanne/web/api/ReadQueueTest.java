package com.rivanne.web.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.protocol.FirmSet;
import com.rivanne.web.server.RequestScope;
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

  @Test
  void shouldDropWaitingReadsOfClosedConnection() {
    submitReads(FIRST, SHARE);
    var closing = new RequestScope(Runnable::run, _ -> {});
    submitReads(FIRST, SHARE, closing);

    closing.getCancellation().complete(null);
    List.copyOf(startedReads).forEach(read -> read.complete("done"));

    assertThat(startedReads).hasSize(SHARE);
    submitReads(FIRST, ReadQueue.MAX_READS_PER_CREDENTIAL);
  }

  @Test
  void shouldCountResultUntilItsThreadHasTakenIt() {
    List<Runnable> tasks = new ArrayList<>();
    submitReads(FIRST, ReadQueue.MAX_READS_PER_CREDENTIAL, new RequestScope(tasks::add, _ -> {}));
    for (int index = 0; index < ReadQueue.MAX_READS_PER_CREDENTIAL; index++) {
      startedReads.get(index).complete("done");
    }
    assertThatThrownBy(() -> submitReads(FIRST, 1)).hasMessageContaining("too many reads");

    tasks.getFirst().run();

    submitReads(FIRST, 1);
  }

  private void submitReads(Credential credential, int readCount) {
    submitReads(credential, readCount, new RequestScope(Runnable::run, _ -> {}));
  }

  private void submitReads(Credential credential, int readCount, RequestScope scope) {
    for (int index = 0; index < readCount; index++) {
      var _ =
          queue.submitRead(
              credential,
              scope,
              () -> {
                startedReads.add(new CompletableFuture<>());
                return startedReads.getLast();
              });
    }
  }
}
