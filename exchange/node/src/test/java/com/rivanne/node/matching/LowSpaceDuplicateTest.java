package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.node.matching.RecordingGateway.Reply;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader without space answers a duplicate outside the log only if the log bounds its time. */
class LowSpaceDuplicateTest extends MatchingRoleFixture {
  @Test
  void shouldLogADuplicateWithAHigherTransactTime() {
    byte[] versionEntry = machine.createVersionEntry(ClusterVersions.LATEST);
    replica.unappliedEntries.add(new ScriptedReplica.Entry(1, versionEntry));
    commitEntries();
    sendOrder(1, 100);
    commitEntries();
    replica.memoryLow = true;

    sendOrder(2, 100);
    assertThat(replica.unappliedEntries).isEmpty();
    sendOrder(3, 101);
    assertThat(replica.unappliedEntries).hasSize(1);
    commitEntries();

    assertThat(gateway.replies)
        .hasSize(3)
        .extracting(Reply::reasons)
        .containsOnly(List.of(Reason.NONE));
  }

  private void sendOrder(long batchNumber, long transactTimeUs) {
    RequestRecord record =
        new RequestRecord().readFrom(new ByteReader(encodeOrders(1, 10).toByteArray()));
    record.getRequest().setTradingDay(1, DaySource.TRANSACT_TIME).setTransactTimeUs(transactTimeUs);
    ByteWriter records = new ByteWriter();
    record.writeTo(records);
    runOnHost(
        gatewayHost,
        () -> RequestBatch.send(gateway.connection, 0, getTenure(1), batchNumber, 0, 1, records));
    while (!replica.pendingReads.isEmpty()) {
      runOnHost(matchingHost, () -> replica.pendingReads.remove().onRead(true));
    }
  }
}
