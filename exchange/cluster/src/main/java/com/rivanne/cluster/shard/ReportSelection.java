package com.rivanne.cluster.shard;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;

/** The firms whose fills, and those whose other reports, are selected. Immutable. */
public record ReportSelection(FirmSet fillFirms, FirmSet orderEventFirms) {
  public static final ReportSelection EMPTY = new ReportSelection(FirmSet.EMPTY, FirmSet.EMPTY);

  public boolean isSelected(int firm, ReportKind kind) {
    return (kind == ReportKind.FILL ? fillFirms : orderEventFirms).contains(firm);
  }

  static ReportSelection readFrom(ByteReader reader) {
    return new ReportSelection(readFirms(reader), readFirms(reader));
  }

  void writeTo(ByteWriter writer) {
    fillFirms.writeTo(writer);
    orderEventFirms.writeTo(writer);
  }

  /** A {@link FeedFilter} takes one bit for each firm, so the highest firm must be bounded. */
  private static FirmSet readFirms(ByteReader reader) {
    FirmSet firms = FirmSet.readFrom(reader);
    int lastFirm = firms.isEmpty() ? 0 : firms.getLastFirm(firms.getRangeCount() - 1);
    if (lastFirm > ClusterConfig.MAX_FIRM_COUNT) {
      throw new MalformedDataException(
          "firm " + lastFirm + " exceeds " + ClusterConfig.MAX_FIRM_COUNT);
    }
    return firms;
  }
}
