package com.rivanne.fix.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.fix.reports.SentReport;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class SessionStateTest {
  @Test
  void shouldReadVersionTwo() {
    // Inbound 5, day 1, outbound 9, epoch 7, positions 3 and 4, and a report under MsgSeqNum 8.
    byte[] stored = HexFormat.of().parseHex("020501090702060801010105");

    SessionState state = SessionState.readFrom(new ByteReader(stored));

    assertThat(state.nextOutboundSequence()).isEqualTo(9);
    assertThat(state.rewindTo(1).resumePoints().getReportSequences()).containsExactly(3, 4);
    assertThat(state.unconfirmedReports()).containsExactly(new SentReport(8, 1, 5, false));
  }

  @Test
  void shouldSkipClockOffsetsOfVersionFive() {
    // As above, with firm 1, no refusal, one clock period, one position and no further resume
    // point.
    ByteWriter stored = new ByteWriter();
    stored.writeBytes(HexFormat.of().parseHex("0505010907000200000102ffffffffffffff7f000106"));
    ResumePoints.of(new long[] {3}).writeIncrements(stored);
    stored.writeBoolean(false);

    SessionState state = SessionState.readFrom(new ByteReader(stored.toByteArray()));

    assertThat(state.unconfirmedRejects()).isEmpty();
    assertThat(state.resumePoints().getReportSequences()).containsExactly(3);
  }

  @Test
  void shouldRefuseReportOfUnknownShard() {
    byte[] stored = HexFormat.of().parseHex("020501090702060801010205");
    SessionState state = SessionState.readFrom(new ByteReader(stored));

    assertThatThrownBy(() -> state.validateFields(2)).hasMessage("shard is out of range");
    assertThatThrownBy(() -> state.validateFields(3)).hasMessage("resumePoints is out of range");
  }

  @Test
  void shouldResumeAtOrBeforeEveryRequestedSequence() {
    ResumePoints points = ResumePoints.of(new long[] {0, -2});
    for (int sequence = 1; sequence <= 10_000; sequence++) {
      points = points.withPoint(sequence, new long[] {sequence, 7});
    }
    ByteWriter writer = new ByteWriter();
    points.writeIncrements(writer);
    points =
        ResumePoints.readIncrements(
            points.getOldestReportSequences(), new ByteReader(writer.toByteArray()));

    assertThat(writer.getLength()).isLessThan(8 * ResumePoints.MAX_POINT_COUNT);
    for (int sequence = 1; sequence <= 10_000; sequence++) {
      long age = 10_000L - sequence;
      assertThat(10_000 - points.rewindTo(sequence).getReportSequences()[0])
          .isBetween(age, 20 * age);
    }
  }
}
