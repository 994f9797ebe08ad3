package com.rivanne.cluster.shard;

import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import java.util.BitSet;

/**
 * The reports that the live feeds of one link carry, for every shard of the matching loop. Starts
 * empty, at version 0. Not thread-safe.
 */
public final class FeedFilter {
  private final BitSet fillFirms = new BitSet();
  private final BitSet orderEventFirms = new BitSet();
  private long version;

  public long getVersion() {
    return version;
  }

  public boolean isSelected(int firm, ReportKind kind) {
    return getFirms(kind).get(firm);
  }

  public boolean selectsAnyFirm(ReportKind kind) {
    return !getFirms(kind).isEmpty();
  }

  public void applyUpdate(FeedUpdate update) {
    version = update.filterVersion();
    setFirms(fillFirms, update.removed().fillFirms(), false);
    setFirms(orderEventFirms, update.removed().orderEventFirms(), false);
    addSelection(update.added());
  }

  public void addSelection(ReportSelection selection) {
    setFirms(fillFirms, selection.fillFirms(), true);
    setFirms(orderEventFirms, selection.orderEventFirms(), true);
  }

  private BitSet getFirms(ReportKind kind) {
    return kind == ReportKind.FILL ? fillFirms : orderEventFirms;
  }

  private static void setFirms(BitSet bits, FirmSet firms, boolean selected) {
    for (int index = 0; index < firms.getRangeCount(); index++) {
      bits.set(firms.getFirstFirm(index), firms.getLastFirm(index) + 1, selected);
    }
  }
}
