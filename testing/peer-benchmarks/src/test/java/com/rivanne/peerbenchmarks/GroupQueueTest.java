package com.rivanne.peerbenchmarks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupQueueTest {
  private final FakeConnection connection = new FakeConnection();
  private final GroupQueue queue = new GroupQueue(connection, createOptions());
  private final List<Long> acknowledgedTimesNs = new ArrayList<>();

  @Test
  void shouldSendPartialBatchOnlyAfterSendInterval() {
    queue.addOrder(100);
    queue.sendDueBatches(1099);
    assertThat(connection.sentLengths).isEmpty();

    queue.sendDueBatches(1100);
    assertThat(connection.sentLengths).containsExactly(10);
  }

  @Test
  void shouldKeepScheduledTimesThroughBatchingAndBackpressure() {
    connection.isWritable = false;
    List.of(1L, 2L, 3L).forEach(queue::addOrder);
    queue.sendDueBatches(5000);
    connection.isWritable = true;
    queue.sendDueBatches(6000);
    queue.sendDueBatches(7000);
    assertThat(connection.sentLengths).containsExactly(20, 10);

    connection.appliedByteCount = 20;
    queue.pollAcknowledgements(acknowledgedTimesNs::add);
    assertThat(acknowledgedTimesNs).containsExactly(1L, 2L);
  }

  @Test
  void shouldFailIfGroupAppliesMoreThanWasSent() {
    connection.appliedByteCount = 10;
    assertThatThrownBy(() -> queue.pollAcknowledgements(acknowledgedTimesNs::add))
        .hasMessage("the group applied 10 bytes, but only 0 were sent");
  }

  private static LoadOptions createOptions() {
    LoadOptions options = new LoadOptions();
    options.orderBytes = 10;
    options.batchSize = 2;
    options.sendIntervalUs = 1;
    return options;
  }

  private static final class FakeConnection implements GroupConnection {
    final List<Integer> sentLengths = new ArrayList<>();
    boolean isWritable = true;
    long appliedByteCount;

    @Override
    public boolean trySendBatch(byte[] payload, int length) {
      return isWritable && sentLengths.add(length);
    }

    @Override
    public long pollAppliedByteCount() {
      return appliedByteCount;
    }
  }
}
