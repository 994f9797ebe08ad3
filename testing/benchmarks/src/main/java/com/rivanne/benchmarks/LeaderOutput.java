package com.rivanne.benchmarks;

import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.ReportWriter;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.ReportSink;
import com.rivanne.matching.ResultListener;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import java.util.Arrays;

/**
 * The work for each request that only a shard's leader has after applying it: it encodes the
 * result, and encodes each side of a fill for the feed of one gateway loop. Frames are not sent.
 */
final class LeaderOutput implements ResultListener, ReportSink {
  private static final int FEED_COUNT = 6;

  private final ByteWriter results = new ByteWriter();
  private final ReportWriter[] feeds = new ReportWriter[FEED_COUNT];

  LeaderOutput() {
    Arrays.setAll(feeds, _ -> new ReportWriter());
  }

  void clearFrames() {
    results.clear();
    for (ReportWriter feed : feeds) {
      feed.clear();
    }
  }

  @Override
  public void onResult(Reason reason, long orderId, int tradingDay) {
    BatchReply.writeResult(results, reason, orderId, tradingDay);
  }

  @Override
  public boolean isSelected(int firm, ReportKind kind) {
    return kind == ReportKind.FILL;
  }

  @Override
  public void onReport(ExecutionReport report) {
    feeds[Venue.getConnection(report.getFirm()) % FEED_COUNT].appendReport(report);
  }
}
