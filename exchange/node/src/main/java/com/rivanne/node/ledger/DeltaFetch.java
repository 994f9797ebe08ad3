package com.rivanne.node.ledger;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.node.sealing.SettlementMessage.DeltaRequest;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The request for the rows of one delta, repeated to other replicas until one answers. */
final class DeltaFetch {
  // Applies only to a replica that acknowledges cuts but sends no rows.
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private final DeltaRequest request;
  private final FillRange range;
  private @Nullable SettlementLink source;
  private long connectionNumber;
  private long requestedAtNs;

  DeltaFetch(long epoch, FillRange range) {
    this.range = range;
    request = new DeltaRequest(range.shard(), epoch);
  }

  void sendRequestIfDue(SettlementLinks links, long nowNs) {
    if (source != null
        && source.getConnectionNumber() == connectionNumber
        && source.isResponsive()
        && source.hasDelta(request.epoch(), range)
        && nowNs - requestedAtNs < TIMEOUT_NS) {
      return;
    }
    if (source != null && nowNs - requestedAtNs >= TIMEOUT_NS) {
      source.markDeltaOverdue();
    }
    SettlementLink nextSource = links.selectSource(request.epoch(), range, source);
    if (nextSource != null) {
      source = nextSource;
      connectionNumber = nextSource.getConnectionNumber();
      requestedAtNs = nowNs;
      nextSource.sendMessage(request);
    }
  }
}
