package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;

/** The firms whose fills, and those whose other reports, are selected. Immutable. */
public record ReportSelection(FirmSet fillFirms, FirmSet orderEventFirms) {
  public static final ReportSelection EMPTY = new ReportSelection(FirmSet.EMPTY, FirmSet.EMPTY);

  public boolean isSelected(int firm, ReportKind kind) {
    return (kind == ReportKind.FILL ? fillFirms : orderEventFirms).contains(firm);
  }

  static ReportSelection readFrom(ByteReader reader) {
    return new ReportSelection(FirmSet.readFrom(reader), FirmSet.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    fillFirms.writeTo(writer);
    orderEventFirms.writeTo(writer);
  }
}
