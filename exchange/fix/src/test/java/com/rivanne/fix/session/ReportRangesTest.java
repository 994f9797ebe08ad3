package com.rivanne.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.fix.reports.SentReport;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportRangesTest {
  private static final long CONFIRMED_SEQUENCE = 100;

  @Test
  void shouldStartANewSessionsRangeAtItsFirstPosition() {
    assertThat(getRange(startReports(SessionState.INITIAL, 7))).containsExactly(7L, 100L);
  }

  @Test
  void shouldRestartOrEndARangeOnlyAtAGap() {
    SessionState fromFirstReport = startReports(SessionState.INITIAL, 0);
    SessionState fromLaterReport = startReports(SessionState.INITIAL, 7);

    assertThat(getRange(startReports(fromLaterReport, 3))).containsExactly(7L, 100L);
    assertThat(getRange(startReports(fromLaterReport, 9))).containsExactly(9L, 100L);
    assertThat(getRange(startReports(fromFirstReport, 9))).containsExactly(0L, 0L);
  }

  @Test
  void shouldEndTheRangeOfAnEarlierReleaseAtItsConfirmedPosition() {
    assertThat(getRange(startReports(createEarlierState(null), 9))).containsExactly(0L, 5L);
    assertThat(getRange(startReports(createEarlierState(List.of()), 9))).containsExactly(0L, 5L);
  }

  private static SessionState createEarlierState(List<SentReport> unconfirmedReports) {
    return new SessionState(
        1,
        1,
        0,
        1,
        0,
        0,
        SessionState.UNKNOWN_FIRM,
        List.of(),
        Refusals.NONE,
        ConfirmedRequests.NONE,
        List.of(),
        ResumePoints.of(new long[] {5}),
        unconfirmedReports);
  }

  private static SessionState startReports(SessionState state, long startSequence) {
    ByteWriter stored = new ByteWriter();
    state.withReportStart(new long[] {startSequence}, /* mayRepeatReports= */ true).writeTo(stored);
    return SessionState.readFrom(new ByteReader(stored.toByteArray()));
  }

  private static List<Long> getRange(SessionState state) {
    OrderRequest request = new OrderRequest();
    state.confirmedRequests().reportRanges().stampRequest(request, 0, CONFIRMED_SEQUENCE);
    return List.of(
        request.getExtensionValue(ExtensionField.SKIPPED_SEQUENCE),
        request.getExtensionValue(ExtensionField.CONFIRMED_SEQUENCE));
  }
}
