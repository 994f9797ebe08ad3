package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.FirmValues;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.cluster.shard.ControlsNotice;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A change of the listing that is too large to announce to all sessions at once. */
class LargeListingChangeTest {
  private final GatewayFixture fixture = new GatewayFixture(1, 1, GatewayLimits.DEFAULT);

  @Test
  void shouldKeepEverySessionAndSendTheListingBeforeWhatDependsOnIt() {
    fixture.simulator.getNetwork().setSocketBufferBytes(1 << 20);
    List<TestClient> clients = Stream.generate(() -> fixture.logOn("bureau")).limit(210).toList();
    TestClient subscriber = clients.getLast();
    TestClient reader = clients.get(208);
    subscriber.subscribeFromNow(FirmSet.of(1));
    fixture.runEpochs(2);

    addInstruments(10_000);
    fixture.runForMs(20);
    fixture.publishReport(0, 1, ReportKind.ACCEPTED);
    reader.sendQuery(1, 0, 0, ClientOrderId.of("order"));
    fixture.runForMs(20);

    assertThat(clients).noneMatch(client -> client.closed);
    assertThat(subscriber.logonAcceptedCount).isOne();
    assertThat(subscriber.reports).isEmpty();
    assertThat(reader.queryResults).hasSize(1);
    assertThat(reader.logonAcceptedCount).isEqualTo(2);
    fixture.runForMs(500);
    assertThat(clients).allMatch(client -> !client.closed && client.logonAcceptedCount == 2);
    assertThat(subscriber.reports).hasSize(1);
  }

  private void addInstruments(int count) {
    List<InstrumentConfig> added =
        IntStream.range(2, 2 + count)
            .mapToObj(id -> new InstrumentConfig(id, "N" + id, 100, 1))
            .toList();
    var listing =
        new ShardListing(
            0,
            GatewayFixture.FIRM_COUNT,
            List.of(new InstrumentConfig(0, "A", 100, 0)),
            new Listing(GatewayFixture.FIRM_COUNT, added));
    var notice = new ControlsNotice(0, fixture.shards.get(0).tenure, listing, FirmValues.EMPTY);
    fixture.matchingNodes.get(0).broadcastMessage(notice::send);
  }
}
