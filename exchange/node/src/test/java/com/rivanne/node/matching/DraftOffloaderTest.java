package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.node.matching.RecordingGateway.Reply;
import com.rivanne.protocol.Reason;
import java.time.Duration;
import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DraftOffloaderTest extends MatchingRoleFixture {
  // The shard's own loop splits such a batch into several entries, and a draft does not.
  private static final int BATCH_SIZE = 200;

  @Override
  int getLoopCount() {
    return 3;
  }

  @BeforeEach
  void raiseVersion() {
    runOnHost(
        matchingHost,
        () -> replica.proposeEntry(machine.createVersionEntry(ClusterVersions.LATEST)));
    commitEntries();
  }

  @Test
  void shouldDraftOnlyWhileTheShardIsHot() {
    sendBatch(gateway, 1, 1, 1, createIds(1));
    assertThat(replica.unappliedEntries).hasSize(1);
    commitEntries();
    simulator.runFor(Duration.ofSeconds(10));

    sendBatch(gateway, 1, 2, 1, createIds(BATCH_SIZE + 1));
    assertThat(replica.unappliedEntries).hasSizeGreaterThan(1);
    commitEntries();

    assertThat(gateway.replies).containsExactly(createAcceptances(1), createAcceptances(2));
  }

  @Test
  void shouldAnswerWhileAllOtherLoopsAreStalled() {
    Runnable resumeLoop = matchingHost.stallLoop(1);
    var _ = matchingHost.stallLoop(2);

    sendBatch(gateway, 1, 1, 1, createIds(1));
    assertThat(replica.unappliedEntries).as("entries of the reclaimed draft").hasSize(1);
    commitEntries();
    sendBatch(gateway, 1, 2, 1, createIds(BATCH_SIZE + 1));
    assertThat(replica.unappliedEntries).as("entries without a draft").hasSizeGreaterThan(1);
    commitEntries();
    resumeLoop.run();
    simulator.runFor(Duration.ofMillis(10));
    sendBatch(gateway, 1, 3, 1, createIds(2 * BATCH_SIZE + 1));
    assertThat(replica.unappliedEntries).as("entries of the next draft").hasSize(1);
    commitEntries();

    assertThat(gateway.replies)
        .containsExactly(createAcceptances(1), createAcceptances(2), createAcceptances(3));
  }

  @Test
  void shouldNotRepeatRequestsThatAnEarlierTenureLeftInTheLog() {
    selectFirm1();
    sendBatch(gateway, 1, 1, 1, createIds(1));
    changeLeadership(1, false);
    changeLeadership(1, true);

    // Another stream has the same IDs.
    ByteWriter records = encodeStream(99, 1, createIds(1));
    long tenure = gateway.notices.getLast().tenure();
    runOnHost(
        gatewayHost,
        () -> RequestBatch.send(gateway.connection, 0, tenure, 1, 0, BATCH_SIZE, records));
    // The shard is still hot after these steps.
    for (int step = 0; step < 90; step++) {
      matchingHost.getEventLoop(0).execute(() -> replica.applyEntries(machine));
      simulator.runFor(Duration.ofMillis(1));
    }
    commitEntries();

    assertThat(gateway.replies.getLast().reasons()).hasSize(BATCH_SIZE).containsOnly(Reason.NONE);
    assertThat(gateway.feedFrames)
        .flatMap(RecordingGateway.Reports::clientOrderIds)
        .isEqualTo(listIds(1, BATCH_SIZE));
  }

  @Test
  void shouldCloseOnlyTheLinkOfAMalformedBatch() {
    RecordingGateway other = openLink(gatewayHost);
    sendBatch(gateway, 1, 1, 1, createIds(1));
    sendBatch(gateway, 1, 2, 1, createIds(BATCH_SIZE + 1));
    ByteWriter truncated = encodeOrders(1, createIds(2 * BATCH_SIZE + 1));
    truncated.truncate(truncated.getLength() - 1);
    ByteWriter later = encodeOrders(1, createIds(3 * BATCH_SIZE + 1));
    ByteWriter valid = encodeOrders(2, createIds(1));
    commitEntries();

    runOnHost(
        gatewayHost,
        () -> {
          RequestBatch.send(gateway.connection, 0, getTenure(1), 3, 0, BATCH_SIZE, truncated);
          RequestBatch.send(gateway.connection, 0, getTenure(1), 4, 0, BATCH_SIZE, later);
          RequestBatch.send(other.connection, 0, getTenure(1), 1, 0, BATCH_SIZE, valid);
        });
    commitEntries();

    assertThat(gateway.closed).isTrue();
    assertThat(gateway.replies).containsExactly(createAcceptances(1), createAcceptances(2));
    assertThat(other.closed).isFalse();
    assertThat(other.replies).containsExactly(createAcceptances(1));
  }

  private static long[] createIds(long firstId) {
    return LongStream.range(firstId, firstId + BATCH_SIZE).toArray();
  }

  private static Reply createAcceptances(long batchNumber) {
    return new Reply(getTenure(1), batchNumber, Collections.nCopies(BATCH_SIZE, Reason.NONE));
  }
}
