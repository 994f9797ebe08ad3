package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.HistoryIds;
import com.rivanne.protocol.wire.ListPosition;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.SubscribeMarketData;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gateway's own checks, which a client without the Java library relies on. */
class ChangedHistoryTest {
  private static final long HISTORY_ID = 77;

  private final GatewayFixture fixture = new GatewayFixture();
  private final MessageEncoder encoder = new MessageEncoder();

  @BeforeEach
  void changeHistory() {
    setAccess(new ClientAccess(2, false, 1, HISTORY_ID));
  }

  @Test
  void shouldRefuseTheFillEpochOfAnotherHistoryWithoutWaitingForIt() {
    TestClient client = sendLogon(new Logon("bureau", 1, 900, 0));

    assertThat(client.errorCode).isEqualTo(SessionError.Code.HISTORY_CHANGED);
    assertThat(client.errorMessage).contains("from ID 0 to 77");
  }

  @Test
  void shouldRefuseALogonThatNamesAnotherHistory() {
    assertThat(sendLogon(new Logon("bureau", 1, 0, 0).withHistoryId(5)).errorCode)
        .isEqualTo(SessionError.Code.HISTORY_CHANGED);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1"})
  void shouldServeACursorOnlyIfTheLogonNamedTheHistory(long epoch, long sequence) {
    TestClient stale = sendLogon(new Logon("bureau", 1, 0, 0));
    TestClient current = sendLogon(new Logon("bureau", 2, 0, 0).withHistoryId(HISTORY_ID));

    stale.sendSubscribe(FirmSet.of(1), ReportTopic.ALL_MASK, epoch, sequence, 0);
    current.sendSubscribe(FirmSet.of(1), ReportTopic.ALL_MASK, epoch, sequence, 0);
    fixture.runForMs(50);

    assertThat(stale.errorCode).isEqualTo(SessionError.Code.HISTORY_CHANGED);
    assertThat(current.closed).isFalse();
  }

  @Test
  void shouldRefuseACursorWithoutAHistoryIdInAClusterThatHasOne() {
    long historyId = HistoryIds.deriveInitialId(new UUID(0, 1));
    setAccess(new ClientAccess(3, false, 1, historyId));
    TestClient unnamed = sendLogon(new Logon("bureau", 1, 0, 0));
    TestClient named = sendLogon(new Logon("bureau", 2, 0, 0).withHistoryId(historyId));
    TestClient lister = sendLogon(new Logon("bureau", 3, 0, 0));
    lister.sendFrame(
        frame ->
            encoder.writeQuery(
                frame, Query.forList(1, Query.ANY_INSTRUMENT, ListPosition.startOf(0))));

    for (TestClient client : List.of(unnamed, named, lister)) {
      client.sendSubscribe(FirmSet.of(1), ReportTopic.ALL_MASK, 0, 1, 0);
    }
    fixture.runForMs(50);

    assertThat(unnamed.errorCode).isEqualTo(SessionError.Code.INVALID_CURSOR);
    assertThat(sendLogon(new Logon("bureau", 4, 1, 0)).errorCode)
        .isEqualTo(SessionError.Code.INVALID_CURSOR);
    assertThat(named.closed).isFalse();
    assertThat(lister.closed).isFalse();
  }

  @Test
  void shouldRefuseAMarketDataPositionOfAnotherHistory() {
    TestClient client = fixture.logOn("bureau");

    client.sendFrame(
        frame ->
            encoder.writeSubscribeMarketData(
                frame, new SubscribeMarketData(0, 5, BitSet.valueOf(new long[] {1}))));
    fixture.runForMs(50);

    assertThat(client.errorCode).isEqualTo(SessionError.Code.HISTORY_CHANGED);
  }

  @Test
  void shouldGiveAClientOfSchemaVersionZeroACodeThatItKnows() {
    TestClient client = fixture.connectClient();
    // Stream 1 with fill epoch 9, and the token "bureau".
    String logon =
        "2200010056520000"
            + "0100000000000000"
            + "0900000000000000"
            + "00".repeat(18)
            + "06627572656175";

    client.sendFrame(frame -> frame.writeBytes(HexFormat.of().parseHex(logon)));
    fixture.runForMs(50);

    assertThat(client.errorCode).isEqualTo(SessionError.Code.INVALID_CURSOR);
    assertThat(client.errorMessage).contains("history changed");
  }

  @Test
  void shouldEndSessionsIfItHasMissedTheClosure() {
    TestClient client = fixture.logOn("bureau");

    setAccess(new ClientAccess(4, false, 2, HISTORY_ID + 1));

    assertThat(client.errorCode).isEqualTo(SessionError.Code.UNAVAILABLE);
  }

  private void setAccess(ClientAccess access) {
    fixture.gateway.getAuthenticator().replaceAccess(access);
    fixture.runForMs(50);
  }

  private TestClient sendLogon(Logon logon) {
    TestClient client = fixture.connectClient();
    client.sendFrame(frame -> encoder.writeLogon(frame, logon));
    fixture.runForMs(50);
    return client;
  }
}
