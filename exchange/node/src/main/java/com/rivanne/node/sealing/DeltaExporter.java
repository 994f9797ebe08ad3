package com.rivanne.node.sealing;

import com.rivanne.node.sealing.SettlementMessage.DeltaPart;
import com.rivanne.settlement.DeltaLease;
import com.rivanne.settlement.DeltaNetter;
import com.rivanne.settlement.ShardDelta;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import java.util.Arrays;
import java.util.concurrent.Executor;

/** Nets requested deltas on a worker and sends their rows. Owned by its event loop. */
final class DeltaExporter {
  private static final int PART_BYTES = 256 << 10;
  // Above the ledger's fetch window, so only repeated requests to a stalled worker reach it.
  private static final long MAX_QUEUED_FILLS = 16_000_000;
  private static final int MAX_QUEUED_DELTAS = 1 << 16;

  private final EventLoop loop;
  private final Executor worker;
  private final DeltaNetter netter = new DeltaNetter(); // Used only by the worker.
  private long queuedFillCount;
  private int queuedDeltaCount;

  DeltaExporter(EventLoop loop, Executor worker) {
    this.loop = loop;
    this.worker = worker;
  }

  /**
   * Sends the delta, unless the queue is full; the ledger repeats unanswered requests. Closes
   * {@code lease}.
   */
  void exportDelta(int shard, DeltaLease lease, Connection connection) {
    if (queuedFillCount >= MAX_QUEUED_FILLS || queuedDeltaCount >= MAX_QUEUED_DELTAS) {
      lease.close();
      return;
    }
    ShardDelta delta = lease.getDelta();
    queuedFillCount += delta.fillCount();
    queuedDeltaCount++;
    worker.execute(
        () -> {
          byte[] rows = netter.computeNets(delta);
          lease.close();
          loop.execute(
              () -> {
                queuedFillCount -= delta.fillCount();
                queuedDeltaCount--;
                sendParts(shard, delta.epoch(), rows, connection);
              });
        });
  }

  private static void sendParts(int shard, long epoch, byte[] rows, Connection connection) {
    int offset = 0;
    do {
      int endOffset = Math.min(rows.length, offset + PART_BYTES);
      byte[] bytes = rows.length <= PART_BYTES ? rows : Arrays.copyOfRange(rows, offset, endOffset);
      new DeltaPart(shard, epoch, endOffset == rows.length, bytes).send(connection);
      offset = endOffset;
    } while (offset < rows.length);
  }
}
