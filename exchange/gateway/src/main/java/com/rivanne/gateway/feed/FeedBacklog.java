package com.rivanne.gateway.feed;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.wire.PackedReport;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The latest reports of one shard's feed that a lagging subscription has missed. It then needs
 * history only up to the position at which it fell behind, and need not chase the moving head.
 * Loop-owned.
 *
 * <p>While any subscription lags, a loop keeps the latest 2 MiB of that shard's feed, from which a
 * session that was briefly congested catches up without a page. It buffers nothing else for a slow
 * client beyond its connection's output.
 */
final class FeedBacklog {
  private static final int BATCH_OVERHEAD_BYTES = 48;

  private final int maxBytes;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final PackedReport report = new PackedReport();
  private ByteWriter openBatch = new ByteWriter();
  private long discardedSequence;
  private int heldBytes;

  private record Batch(long throughSequence, byte[] reports) {}

  FeedBacklog(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  void addReport(PackedReport missed) {
    missed.writeTo(openBatch);
  }

  /** Ends the feed frame whose missed reports were added since the last call. */
  void finishFrame(long throughSequence) {
    if (openBatch.isEmpty()) {
      return;
    }
    batches.addLast(new Batch(throughSequence, openBatch.toByteArray()));
    heldBytes += openBatch.getLength() + BATCH_OVERHEAD_BYTES;
    openBatch.clear();
    while (heldBytes > maxBytes) {
      Batch oldest = batches.removeFirst();
      heldBytes -= oldest.reports().length + BATCH_OVERHEAD_BYTES;
      discardedSequence = oldest.throughSequence();
    }
  }

  boolean isCompleteAfter(long sequence) {
    return sequence >= discardedSequence;
  }

  /** Passes each report after {@code sequence} to {@code receiver}, in order. */
  void replayReports(long sequence, Consumer<PackedReport> receiver) {
    for (Batch batch : batches) {
      if (batch.throughSequence() > sequence) {
        ByteReader reader = new ByteReader(batch.reports());
        while (reader.hasRemaining()) {
          if (report.readFrom(reader).getSequence() > sequence) {
            receiver.accept(report);
          }
        }
      }
    }
  }

  /** Discards everything, with the feed at {@code position}. */
  void resetTo(long position) {
    discardedSequence = position;
    openBatch.clear();
    if (heldBytes > 0) {
      batches.clear();
      openBatch = new ByteWriter();
      heldBytes = 0;
    }
  }
}
