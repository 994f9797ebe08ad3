package com.rivanne.benchmarks;

import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.ReportRows;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.ReportTarget;
import com.rivanne.matching.ResultListener;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The work for each request that only a shard's leader has after applying it: it encodes the
 * result, and encodes each side of a fill for the feed of one gateway loop. Frames are not sent.
 */
final class LeaderOutput implements ResultListener, ReportTarget {
  private static final int FEED_COUNT = 6;

  private final ByteWriter results = new ByteWriter();
  private final ByteWriter frame = new ByteWriter();
  private final ReportRows[] feeds = new ReportRows[FEED_COUNT];

  LeaderOutput() {
    Arrays.setAll(feeds, _ -> new ReportRows());
  }

  void clearFrames() {
    results.clear();
    for (ReportRows feed : feeds) {
      frame.clear();
      feed.packReports(frame);
      feed.clear();
    }
  }

  @Override
  public void onResult(Reason reason, long orderId, int tradingDay) {
    BatchReply.writeResult(results, reason, orderId, tradingDay);
  }

  @Override
  public @Nullable ReportRows beginReport(int firm, ReportKind kind) {
    return kind == ReportKind.FILL ? feeds[Venue.getConnection(firm) % FEED_COUNT] : null;
  }

  @Override
  public void endReport(ReportRows rows) {}
}
