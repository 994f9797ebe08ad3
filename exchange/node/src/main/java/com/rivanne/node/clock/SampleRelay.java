package com.rivanne.node.clock;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.node.clock.ClusterClock.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;

/**
 * One round of a ledger node's samples, as it sends them to the matching nodes. Consecutive nodes
 * whose clocks agree share a sample, so the size does not depend on the number of right clocks.
 *
 * <p>Receipt times are sent in the receiver's monotonic time, by an {@link Anchor} from before the
 * round. If the sender's monotonic clock has since stopped, the samples seem older than they are,
 * and replace no recent one. If it has jumped, they lie in the receiver's future, and are dropped.
 */
final class SampleRelay {
  private static final long MAX_SHARED_DIFFERENCE_US = TimeUnit.MILLISECONDS.toMicros(100);

  /** A peer's monotonic time in a response, and this node's at its receipt. */
  record Anchor(long peerTimeNs, long receiptTimeNs) {}

  private record Range(int firstNodeId, Sample sample) {
    boolean canAppend(int nodeId, Sample next) {
      return nodeId == firstNodeId + sample.nodeCount()
          && isShared(sample.getOffsetUs(), next.getOffsetUs())
          && isShared(sample.pendingJumpUs(), next.pendingJumpUs());
    }

    /** Keeps the first node's offset, and the earliest receipt time. */
    Range appendSample(Sample next) {
      long shiftNs = Math.min(0, next.receiptTimeNs() - sample.receiptTimeNs());
      return new Range(
          firstNodeId,
          new Sample(
              sample.wallTimeUs() + TimeUnit.NANOSECONDS.toMicros(shiftNs),
              sample.receiptTimeNs() + shiftNs,
              sample.pendingJumpUs(),
              sample.nodeCount() + 1));
    }

    private static boolean isShared(long firstUs, long secondUs) {
      return Math.abs(firstUs - secondUs) <= MAX_SHARED_DIFFERENCE_US;
    }
  }

  private final List<Range> ranges = new ArrayList<>();

  SampleRelay(SortedMap<Integer, Sample> samplesByNodeId) {
    samplesByNodeId.forEach(
        (nodeId, sample) ->
            ranges.add(
                !ranges.isEmpty() && ranges.getLast().canAppend(nodeId, sample)
                    ? ranges.removeLast().appendSample(sample)
                    : new Range(nodeId, sample)));
  }

  void writeTo(ByteWriter frame, Anchor anchor) {
    for (Range range : ranges) {
      Sample sample = range.sample();
      frame.writeVarLong(range.firstNodeId());
      frame.writeLong(sample.wallTimeUs());
      frame.writeLong(anchor.peerTimeNs() + sample.receiptTimeNs() - anchor.receiptTimeNs());
      frame.writeSignedVarLong(sample.pendingJumpUs());
      frame.writeVarLong(sample.nodeCount());
    }
  }

  /** Adds the samples in the rest of {@code frame} to {@code table}. */
  static void readSamples(ByteReader frame, long nowNs, SampleTable table) {
    while (frame.hasRemaining()) {
      int firstNodeId = frame.readVarInt();
      var sample =
          new Sample(
              frame.readLong(), frame.readLong(), frame.readSignedVarLong(), frame.readVarInt());
      if (nowNs - sample.receiptTimeNs() >= 0) {
        table.addSample(firstNodeId, sample);
      }
    }
  }
}
