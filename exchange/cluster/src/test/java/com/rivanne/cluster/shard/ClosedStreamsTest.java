package com.rivanne.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClosedStreamsTest {
  private final ClosedStreams sender = new ClosedStreams();
  private final ClosedStreams receiver = new ClosedStreams();

  @Test
  void shouldForwardAClosureOnce() {
    ClosureNotice notice = sender.addStream(7);

    assertThat(receiver.mergeNotice(notice).closures()).hasSize(1);
    assertThat(receiver.mergeNotice(notice).closures()).isEmpty();
    assertThat(receiver.addStream(7).closures()).isEmpty();
  }

  @Test
  void shouldNotForwardAnEvictedClosureAgain() {
    ClosureNotice oldest = sender.addStream(Long.MAX_VALUE);
    LongStream.range(0, ClosedStreams.MAX_CLOSURE_COUNT).forEach(sender::addStream);

    assertThat(receiver.mergeNotice(sender.createFullNotice()).closures())
        .hasSize(ClosedStreams.MAX_CLOSURE_COUNT)
        .doesNotContainAnyElementsOf(oldest.closures());
    assertThat(receiver.mergeNotice(oldest).closures()).isEmpty();
    assertThat(receiver.addStream(-1).closures()).hasSize(1);
  }
}
