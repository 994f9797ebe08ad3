package com.rivanne.node.ledger;

import com.rivanne.node.sealing.SettlementMessage.DeltaRequest;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The request for the rows of one delta, repeated to other replicas until one answers. */
final class DeltaFetch {
  // Applies only to a replica that acknowledges cuts but sends no rows.
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private final DeltaRequest request;
  private @Nullable SettlementLink source;
  private long connectionNumber;
  private long requestedAtNs;

  DeltaFetch(int shard, long epoch) {
    request = new DeltaRequest(shard, epoch);
  }

  void sendRequestIfDue(SettlementLinks links, long nowNs) {
    if (source != null
        && source.getConnectionNumber() == connectionNumber
        && source.isResponsive()
        && source.hasSealed(request.shard(), request.epoch())
        && nowNs - requestedAtNs < TIMEOUT_NS) {
      return;
    }
    if (source != null && nowNs - requestedAtNs >= TIMEOUT_NS) {
      source.markDeltaOverdue();
    }
    SettlementLink nextSource = links.selectSource(request.shard(), request.epoch(), source);
    if (nextSource != null) {
      source = nextSource;
      connectionNumber = nextSource.getConnectionNumber();
      requestedAtNs = nowNs;
      nextSource.sendMessage(request);
    }
  }
}
