package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.PresenceUpdate.SessionEvent;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.node.matching.RecordingGateway.Reports;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cancel-on-disconnect when a gateway replaces its link because the leader does not answer. */
class PausedLeaderTest extends MatchingRoleFixture {
  private static final GracePeriod SESSION = new GracePeriod(7, 1000);

  @ParameterizedTest
  @CsvSource({"6000, 2000, false", "6000, 5000, true", "0, 2000, true"})
  void shouldCountACloseDuringItsOwnPauseAsSilence(
      int pauseMs, int reconnectDelayMs, boolean expectedCancellation) {
    ByteWriter records = new ByteWriter();
    new RequestRecord()
        .readFrom(new ByteReader(encodeOrders(1, 10).toByteArray()))
        .setSession(SESSION.sessionId(), (int) SESSION.periodMs())
        .writeTo(records);
    announceSession(gateway);
    runOnHost(
        gatewayHost,
        () -> RequestBatch.send(gateway.connection, 0, getTenure(1), 1, 0, 1, records));
    commitEntries();

    matchingHost.pauseProcess();
    simulator.runFor(Duration.ofMillis(pauseMs));
    runOnHost(gatewayHost, gateway.connection::close);
    matchingHost.resumeProcess();
    simulator.runFor(Duration.ofMillis(reconnectDelayMs));
    RecordingGateway newLink = openLink(gatewayHost);
    announceSession(newLink);
    commitEntries();

    var request = new PageRequest(0, 1, 0, Integer.MAX_VALUE, FIRM_1);
    runOnHost(gatewayHost, () -> request.send(newLink.connection));
    assertThat(newLink.pages)
        .flatMap(Reports::clientOrderIds)
        .hasSize(expectedCancellation ? 2 : 1);
  }

  private void announceSession(RecordingGateway link) {
    var update = new PresenceUpdate(0, List.of(new SessionEvent(SESSION, 0)));
    runOnHost(gatewayHost, () -> update.send(link.connection));
  }
}
