package com.rivanne.node.matching;

import static com.rivanne.protocol.Reason.DISK_FULL;
import static com.rivanne.protocol.Reason.NONE;
import static com.rivanne.protocol.Reason.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.Ping;
import com.rivanne.node.matching.RecordingGateway.Reply;
import com.rivanne.protocol.Reason;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FullDiskTest extends MatchingRoleFixture {
  @BeforeEach
  void commitConfiguration() {
    commitEntries();
  }

  @Test
  void shouldAppendNoLogEntryForRefusalsAndResumeOnceThereIsSpace() {
    replica.diskSpaceLow = true;

    for (int batchNumber = 1; batchNumber <= 5; batchNumber++) {
      sendBatch(gateway, 1, batchNumber, 1, 10);
      confirmReads();
      assertThat(replica.unappliedEntries).isEmpty();
      assertThat(gateway.replies).endsWith(createReply(batchNumber, DISK_FULL));
    }
    replica.diskSpaceLow = false;
    sendBatch(gateway, 1, 6, 1, 10);
    commitEntries();

    assertThat(gateway.replies).hasSize(6).endsWith(createReply(6, NONE));
  }

  @Test
  void shouldRefuseOnlyAfterAMajorityHasConfirmedTheLeadership() {
    replica.diskSpaceLow = true;
    sendBatch(gateway, 1, 1, 1, 10);
    sendBatch(gateway, 1, 2, 1, 11);
    assertThat(gateway.replies).isEmpty();

    runOnHost(matchingHost, () -> replica.pendingReads.remove().onRead(true));

    assertThat(gateway.replies)
        .as("the second batch arrived after that read began")
        .containsExactly(createReply(1, DISK_FULL));
  }

  @Test
  void shouldKeepResultsInOrderBehindARequestThatIsInTheLog() {
    sendBatch(gateway, 1, 1, 1, 10);
    replica.memoryLow = true;
    sendBatch(gateway, 1, 2, 1, 11, 10, 12);
    confirmReads();
    assertThat(gateway.replies).isEmpty();

    commitEntries();

    assertThat(gateway.replies)
        .containsExactly(createReply(1, NONE), createReply(2, DISK_FULL, NONE, DISK_FULL));
  }

  @Test
  void shouldAnswerRetriesWithTheirResultsWhileNothingCanCommit() {
    // Most of these leave the caches, so their retries need searches.
    sendBatch(gateway, 1, 1, 1, LongStream.rangeClosed(1, 200).toArray());
    commitEntries();
    sendBatch(gateway, 1, 2, 1, 201);
    replica.diskSpaceLow = true;
    simulator.runFor(Duration.ofSeconds(1));
    runOnHost(gatewayHost, () -> Ping.send(gateway.connection));

    sendBatch(gateway, 1, 3, 1, 1, 201, 202, 200);
    confirmReads();

    assertThat(gateway.listReasons(2)).containsExactly(TIMEOUT);
    assertThat(gateway.listReasons(3)).containsExactly(NONE, TIMEOUT, DISK_FULL, NONE);
    assertThat(replica.unappliedEntries).hasSize(1);

    commitEntries();
    sendBatch(gateway, 1, 4, 1, 201);
    confirmReads();
    replica.diskSpaceLow = false;
    sendBatch(gateway, 1, 5, 1, 202);
    commitEntries();

    assertThat(gateway.answeredPositions).hasSize(207).doesNotHaveDuplicates();
    assertThat(gateway.replies).endsWith(createReply(4, NONE), createReply(5, NONE));
  }

  private void confirmReads() {
    while (!replica.pendingReads.isEmpty()) {
      runOnHost(matchingHost, () -> replica.pendingReads.remove().onRead(true));
    }
  }

  private static Reply createReply(long batchNumber, Reason... reasons) {
    return new Reply(getTenure(1), batchNumber, List.of(reasons));
  }
}
