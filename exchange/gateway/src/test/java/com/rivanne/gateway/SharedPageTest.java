package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cursors that are several pages apart, as after the sessions of another gateway have moved. */
class SharedPageTest {
  private static final int SEGMENT_COUNT = 12;
  private static final long SEGMENT_LENGTH = FakeShard.MAX_SCAN_LENGTH + 1000;
  private static final int UNSUBSCRIBED_FIRM = 3;

  private final GatewayFixture fixture = new GatewayFixture();
  private final FakeShard shard = fixture.shards.get(0);

  /** Each segment ends with one fill of firm 1 and one of firm 2. */
  @BeforeEach
  void publishHistory() {
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      fixture.publishReport(0, UNSUBSCRIBED_FIRM, ReportKind.FILL);
      shard.reports.addAll(Collections.nCopies((int) SEGMENT_LENGTH - 3, shard.reports.getLast()));
      fixture.publishReport(0, 1, ReportKind.FILL);
      fixture.publishReport(0, 2, ReportKind.FILL);
    }
    fixture.runForMs(10);
  }

  @Test
  void shouldReadARangeAboutOnceForScatteredCursorsOfSeveralCredentials() {
    shard.maxPageSequence = 0;
    List<TestClient> readers = new ArrayList<>();
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      readers.add(subscribeFromSegment(1 + segment % 2, segment));
    }
    fixture.runForMs(10);
    shard.pageCount = 0;
    shard.maxPageSequence = shard.reports.size();
    fixture.runForMs(1_000);

    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      assertThat(readers.get(segment).getReportSequences(0))
          .isEqualTo(listFillSequences(1 + segment % 2, segment));
    }
    assertThat(shard.pageCount).isLessThanOrEqualTo(2 * SEGMENT_COUNT);
  }

  @Test
  void shouldServeACursorAlthoughATrailingOneNeverReachesIt() {
    shard.blockedPageSequence = 0;
    TestClient trailing = subscribeFromSegment(2, 0);
    TestClient reader = subscribeFromSegment(1, SEGMENT_COUNT - 1);
    fixture.runForMs(5_000);

    assertThat(trailing.reports).isEmpty();
    assertThat(reader.getReportSequences(0)).isEqualTo(listFillSequences(1, SEGMENT_COUNT - 1));
  }

  private TestClient subscribeFromSegment(int firm, int segment) {
    TestClient reader = fixture.logOn("firm-" + firm);
    reader.sendSubscribe(
        FirmSet.of(firm), ReportTopic.FILLS.getMask(), 0, segment * SEGMENT_LENGTH, 0);
    return reader;
  }

  private static List<Long> listFillSequences(int firm, int firstSegment) {
    return LongStream.range(firstSegment, SEGMENT_COUNT)
        .mapToObj(segment -> (segment + 1) * SEGMENT_LENGTH - 2 + firm)
        .toList();
  }
}
