package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.FirmValues;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.cluster.shard.ControlsNotice;
import com.rivanne.codec.LittleEndian;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.SessionError;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarlierSchemaTest {
  private static final int HEADER_VERSION_OFFSET = 6;

  private final GatewayFixture fixture = new GatewayFixture();

  @ParameterizedTest
  @CsvSource({"1, INSTRUMENT_HALTED, 0", "2, MARKET_CLOSED, 1"})
  void shouldSendOnlyCodesThatTheClientKnows(
      int schemaVersion, Reason expectedReason, int expectedAuctionFillCount) {
    TestClient client = logOn(schemaVersion);
    client.subscribeFromNow(FirmSet.of(1));
    fixture.runEpochs(2);

    fixture
        .shards
        .getFirst()
        .appendReport(1, ReportKind.FILL, ClientOrderId.of(1))
        .setAuctionFill(true);
    fixture.shards.getFirst().refusal = Reason.MARKET_CLOSED;
    client.sendOrder(1, 0, 2);
    fixture.runEpochs(2);

    assertThat(client.getReasons()).containsExactly(expectedReason);
    assertThat(client.getReportSequences(0)).containsExactly(1L);
    assertThat(client.auctionFillCount).isEqualTo(expectedAuctionFillCount);
  }

  @ParameterizedTest
  @CsvSource({"1, true, 1, PROTOCOL_VIOLATION", "1, false, 1, PROTOCOL_VIOLATION", "2, true, 3,"})
  void shouldEndTheSessionOfAClientThatCannotReadABust(
      int schemaVersion, boolean isLive, int expectedReportCount, SessionError.Code expectedCode) {
    TestClient client = logOn(schemaVersion);
    TestClient otherFirm = logOn(1);
    otherFirm.subscribeFromNow(FirmSet.of(2));
    if (isLive) {
      client.subscribeFromNow(FirmSet.of(1));
    }
    fixture.runEpochs(2);

    var shard = fixture.shards.getFirst();
    shard.appendReport(1, ReportKind.FILL, ClientOrderId.of(1));
    shard.appendReport(1, ReportKind.FILL, ClientOrderId.of(1)).setBust();
    shard.appendReport(1, ReportKind.FILL, ClientOrderId.of(1));
    shard.appendReport(2, ReportKind.FILL, ClientOrderId.of(1));
    fixture.runEpochs(2);
    if (!isLive) {
      client.sendSubscribe(FirmSet.of(1), ReportTopic.ALL_MASK, 0, 0, 0);
      fixture.runEpochs(2);
    }

    assertThat(client.getReportSequences(0))
        .isEqualTo(List.of(1L, 2L, 3L).subList(0, expectedReportCount));
    assertThat(client.errorCode).isEqualTo(expectedCode);
    assertThat(otherFirm.getReportSequences(0)).containsExactly(4L);
    assertThat(otherFirm.errorCode).isNull();
  }

  @Test
  void shouldAnnounceATickSizeOnceAndIgnoreThatOfADeposedLeader() {
    TestClient earlier = logOn(1);
    TestClient current = logOn(2);
    long tenure = fixture.shards.getFirst().tenure;

    announceTickSize(tenure + 1, 500);
    announceTickSize(tenure, 100);

    assertThat(earlier.errorCode).isEqualTo(SessionError.Code.UNAVAILABLE);
    assertThat(current.errorCode).isNull();
    assertThat(current.logonAcceptedCount).isEqualTo(2);
  }

  private void announceTickSize(long tenure, long tickSize) {
    var instrument = fixture.cluster.instruments().getFirst().withTickSize(tickSize);
    var listing =
        new ShardListing(0, fixture.cluster.firmCount(), List.of(instrument), Listing.EMPTY);
    fixture
        .matchingNodes
        .getFirst()
        .broadcastMessage(new ControlsNotice(0, tenure, listing, FirmValues.EMPTY)::send);
    fixture.runEpochs(1);
  }

  private TestClient logOn(int schemaVersion) {
    TestClient client = fixture.connectClient();
    client.sendFrame(
        frame -> {
          int start = frame.getLength();
          new MessageEncoder().writeLogon(frame, new Logon("bureau", 1, 0, 0));
          LittleEndian.putShort(frame.getArray(), start + HEADER_VERSION_OFFSET, schemaVersion);
        });
    fixture.runUntil(() -> client.loggedOn);
    return client;
  }
}
