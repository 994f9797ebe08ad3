package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.Ping;
import com.rivanne.cluster.shard.PresenceUpdate;
import com.rivanne.cluster.shard.PresenceUpdate.SessionEvent;
import com.rivanne.cluster.shard.PresenceUpdate.State;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancel-on-disconnect when the leader reads its links late. */
class PausedLeaderTest extends MatchingRoleFixture {
  private static final long SESSION_ID = 7;
  private static final int GRACE_PERIOD_MS = 1000;

  @ParameterizedTest
  @CsvSource({"6000, 2000, false", "6000, 5000, true", "0, 2000, true"})
  void shouldCountACloseDuringItsOwnPauseAsSilence(
      int pauseMs, int reconnectDelayMs, boolean expectedCancellation) {
    submitSessionOrder();

    matchingHost.pauseProcess();
    simulator.runFor(Duration.ofMillis(pauseMs));
    runOnHost(gatewayHost, gateway.connection::close);
    matchingHost.resumeProcess();
    simulator.runFor(Duration.ofMillis(reconnectDelayMs));
    RecordingGateway newLink = openLink(gatewayHost);
    announceSession(newLink);
    commitEntries();

    assertThat(isOrderCancelled(newLink)).isEqualTo(expectedCancellation);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReadTheBacklogOfEveryLinkBeforeItCancels(boolean backlogHasLogon) {
    submitSessionOrder();
    RecordingGateway busyLink = openLink(gatewayHost);
    // To the leader, a link that delivers frames and no echo equals one with a backlog.
    busyLink.echoesBarriers = false;
    EventLoop.Timer backlog =
        gatewayHost
            .getEventLoop(0)
            .scheduleRepeating(
                Duration.ofMillis(10).toNanos(), () -> Ping.send(busyLink.connection));
    runOnHost(gatewayHost, gateway.connection::close);
    simulator.runFor(Duration.ofSeconds(5));

    if (backlogHasLogon) {
      announceSession(busyLink);
    }
    runOnHost(gatewayHost, backlog::cancel);
    simulator.runFor(Duration.ofMillis(200));
    commitEntries();

    assertThat(isOrderCancelled(busyLink)).isEqualTo(!backlogHasLogon);
  }

  private void submitSessionOrder() {
    ByteWriter records = new ByteWriter();
    new RequestRecord()
        .readFrom(new ByteReader(encodeOrders(1, 10).toByteArray()))
        .setSession(SESSION_ID, GRACE_PERIOD_MS)
        .writeTo(records);
    announceSession(gateway);
    runOnHost(
        gatewayHost,
        () -> RequestBatch.send(gateway.connection, 0, getTenure(1), 1, 0, 1, records));
    commitEntries();
    // Ends the wait for gateways after the node's start.
    for (int count = 0; count < 15; count++) {
      runOnHost(gatewayHost, () -> Ping.send(gateway.connection));
    }
  }

  private boolean isOrderCancelled(RecordingGateway link) {
    var request = new PageRequest(0, 1, 0, Integer.MAX_VALUE, FIRM_1);
    runOnHost(gatewayHost, () -> request.send(link.connection));
    // The acceptance is the first report.
    return link.pages.getFirst().clientOrderIds().size() == 2;
  }

  private void announceSession(RecordingGateway link) {
    var update =
        new PresenceUpdate(0, 0, List.of(new SessionEvent(SESSION_ID, State.CONNECTED, 0)));
    runOnHost(gatewayHost, () -> update.send(link.connection));
  }
}
