package com.rivanne.history;

import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.Side;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The busts of a shard's days that are not archived. The event log has them too, but this finds one
 * without a scan. Owned by the shard's event loop; changed only by log entries.
 */
public final class BustTable {
  // With its entries in both maps.
  private static final int BYTES_PER_BUST = 300;

  private final NavigableMap<Long, Bust> bustsByReportSequence = new TreeMap<>();
  private final Map<FillKey, Bust> bustsByFill = new HashMap<>();
  private int lastDay;
  private int lastDayCount;

  private record FillKey(int instrumentId, long sequence) {}

  BustTable() {}

  public @Nullable Bust findBust(int instrumentId, long fillSequence) {
    return bustsByFill.get(new FillKey(instrumentId, fillSequence));
  }

  /** Returns the number of the open day's busts. */
  public int countBusts(int openDay) {
    return openDay == lastDay ? lastDayCount : 0;
  }

  /**
   * Returns the open quantity that an order had at the report of a bust of its fill. Returns 0 if
   * it had ended, or if {@code reportSequence} is of another report.
   */
  public long findOpenQuantity(long orderId, long reportSequence) {
    Map.Entry<Long, Bust> entry = bustsByReportSequence.floorEntry(reportSequence);
    if (entry != null) {
      Bust bust = entry.getValue();
      for (Side side : Side.values()) {
        if (bust.getReportSequence(side) == reportSequence
            && bust.fill().getParty(side).orderId() == orderId) {
          return bust.getOpenQuantity(side);
        }
      }
    }
    return 0;
  }

  /** Returns an encoder of the current state that any thread may run. */
  public Consumer<ByteWriter> captureState() {
    List<Bust> captured = List.copyOf(bustsByReportSequence.values());
    return writer -> ListCodec.writeList(writer, captured, Bust::writeTo);
  }

  public void restoreState(ByteReader reader) {
    ListCodec.readList(reader, Bust::readFrom).forEach(this::addBust);
  }

  void addBust(Bust bust) {
    BustedFill fill = bust.fill();
    bustsByReportSequence.put(bust.reportSequence(), bust);
    bustsByFill.put(new FillKey(fill.instrumentId(), fill.sequence()), bust);
    lastDayCount = countBusts(fill.day()) + 1;
    lastDay = fill.day();
  }

  void removeThroughSequence(long reportSequence) {
    bustsByReportSequence.headMap(reportSequence, true).clear();
    bustsByFill.values().removeIf(bust -> bust.reportSequence() <= reportSequence);
  }

  /** Answers a request for busts alone, in a history that ends at {@code lastSequence}. */
  FillsPage readPage(FillsRequest request, long lastSequence) {
    FillScan scan = new FillScan(request);
    for (Bust bust : bustsByReportSequence.tailMap(request.afterSequence(), true).values()) {
      if (!scan.visitBust(bust)) {
        break;
      }
    }
    return scan.createPageThrough(lastSequence);
  }

  long estimateHeapBytes() {
    return (long) bustsByReportSequence.size() * BYTES_PER_BUST;
  }
}
