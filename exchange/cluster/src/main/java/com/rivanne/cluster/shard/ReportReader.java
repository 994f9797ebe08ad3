package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.wire.PackedReport;

/** Decodes the frames of a {@link ReportWriter} without allocating. Not thread-safe. */
public final class ReportReader {
  private final PackedReport report = new PackedReport();
  private ByteReader records = new ByteReader();
  private long filterVersion;
  private long openEpoch;
  private long pageId;
  private boolean endsPage;
  private int shard;
  private long afterSequence;
  private long throughSequence;

  public ReportReader wrapFeed(ByteReader frame) {
    filterVersion = frame.readVarLong();
    openEpoch = frame.readVarLong();
    return wrapRange(frame);
  }

  public ReportReader wrapPage(ByteReader frame) {
    pageId = frame.readVarLong();
    endsPage = frame.readBoolean();
    return wrapRange(frame);
  }

  /** Valid for a feed frame only. */
  public long getFilterVersion() {
    return filterVersion;
  }

  /** Valid for a feed frame only. */
  public long getOpenEpoch() {
    return openEpoch;
  }

  /** Valid for a page only. */
  public long getPageId() {
    return pageId;
  }

  /** Returns whether no further frame of this page follows. Valid for a page only. */
  public boolean endsPage() {
    return endsPage;
  }

  public int getShard() {
    return shard;
  }

  public long getAfterSequence() {
    return afterSequence;
  }

  public long getThroughSequence() {
    return throughSequence;
  }

  public boolean hasNextReport() {
    return records.hasRemaining();
  }

  /** Returns the next report in a holder that the next call overwrites. Do not modify it. */
  public ExecutionReport readReport() {
    return readPackedReport().unpackReport();
  }

  /** Returns a view of the next report, which the next call overwrites. */
  public PackedReport readPackedReport() {
    return report.readFrom(records);
  }

  /** Returns the reader of the remaining packed reports, which the caller may consume. */
  public ByteReader getRecords() {
    return records;
  }

  private ReportReader wrapRange(ByteReader frame) {
    shard = frame.readVarInt();
    afterSequence = frame.readVarLong();
    throughSequence = afterSequence + frame.readVarLong();
    records = frame;
    return this;
  }
}
