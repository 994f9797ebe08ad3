package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.transport.Connection;

/**
 * Buffers one shard's reports, in sequence order, for a feed frame or a page. Either one holds all
 * selected reports in the range (afterSequence, throughSequence]. {@link ReportReader} decodes
 * both. Reusable and not thread-safe.
 */
public final class ReportWriter {

  private final ByteWriter records = new ByteWriter();

  public int getByteCount() {
    return records.getLength();
  }

  public boolean isEmpty() {
    return records.isEmpty();
  }

  public void clear() {
    records.clear();
  }

  public void appendReport(ExecutionReport report) {
    PackedReport.writeReport(records, report);
  }

  public void appendReports(ReportRows rows) {
    rows.packReports(records);
  }

  /**
   * Sends the buffered reports as a feed frame and clears the buffer.
   *
   * @param filterVersion the version of the {@link FeedFilter} that held for the whole range
   * @param afterSequence the end of the previous frame, even if that was dropped or never sent
   * @param openEpoch a lower bound on the epoch of every report after {@code throughSequence}
   */
  public void sendFeed(
      Connection connection,
      int shard,
      long filterVersion,
      long afterSequence,
      long throughSequence,
      long openEpoch) {
    drainReports(
        beginFeed(connection, shard, filterVersion, afterSequence, throughSequence, openEpoch));
    connection.endFrame();
  }

  /** As {@link #sendFeed}, but the caller appends the packed reports and ends the frame. */
  public static ByteWriter beginFeed(
      Connection connection,
      int shard,
      long filterVersion,
      long afterSequence,
      long throughSequence,
      long openEpoch) {
    ByteWriter frame = ShardMessageType.FEED.beginFrame(connection);
    frame.writeVarLong(filterVersion);
    frame.writeVarLong(openEpoch);
    writeRange(frame, shard, afterSequence, throughSequence);
    return frame;
  }

  /**
   * Sends the buffered reports as a frame of the answer to {@code request} and clears the buffer.
   * The ranges of an answer's frames must be adjacent.
   */
  public void sendPageFrame(
      Connection connection,
      PageRequest request,
      long afterSequence,
      long throughSequence,
      boolean endsPage) {
    ByteWriter frame = ShardMessageType.PAGE.beginFrame(connection);
    frame.writeVarLong(request.pageId());
    frame.writeBoolean(endsPage);
    writeRange(frame, request.shard(), afterSequence, throughSequence);
    drainReports(frame);
    connection.endFrame();
  }

  private static void writeRange(
      ByteWriter frame, int shard, long afterSequence, long throughSequence) {
    frame.writeVarInt(shard);
    frame.writeVarLong(afterSequence);
    frame.writeVarLong(throughSequence - afterSequence);
  }

  private void drainReports(ByteWriter frame) {
    frame.writeBytes(records);
    clear();
  }
}
