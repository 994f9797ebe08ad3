package com.rivanne.load;

import com.rivanne.load.traffic.RequestTracker;
import com.rivanne.load.verification.UncrossCheck;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.transport.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks and times one event loop's part of a workload's opening auction. Owned by that loop. */
final class AuctionTracker {
  private final EventLoop loop;
  private final RequestTracker requests;
  private final UncrossCheck check;
  // When each epoch was first known to be settled, relative to endNs.
  private final NavigableMap<Long, Long> settleDelaysNs = new TreeMap<>();
  private boolean isEnding;
  private long endNs;
  private long fillCount;
  private long lastFillDelayNs;
  private long firstFillEpoch = Long.MAX_VALUE;
  private long lastFillEpoch;

  /** The delays count from the command that ends the auctions. */
  record Result(
      long fillCount,
      long firstEpoch,
      long lastEpoch,
      long fillDelayNs,
      long settleDelayNs,
      List<UncrossCheck.Outcome> outcomes) {}

  AuctionTracker(EventLoop loop, RequestTracker requests, UncrossCheck check) {
    this.loop = loop;
    this.requests = requests;
    this.check = check;
  }

  /** Ignores the requests that follow the auction. */
  void recordRequest(long key) {
    if (!isEnding) {
      check.addOrder(requests.readRequest(key));
    }
  }

  void recordEnd(long timeNs) {
    isEnding = true;
    endNs = timeNs;
  }

  /** Takes a fill of an auction, before the {@link RequestTracker} does. */
  void recordFill(ExecutionReport fill) {
    long key = requests.findOrderKey(fill);
    // The key of an earlier run's order has no firm.
    if (RequestTracker.getFirm(key) != 0) {
      check.addFill(fill, requests.readRequest(key));
    }
    fillCount += fill.isPrimaryFill() ? 1 : 0;
    firstFillEpoch = Math.min(firstFillEpoch, fill.getEpoch());
    lastFillEpoch = Math.max(lastFillEpoch, fill.getEpoch());
    lastFillDelayNs = loop.getTimeNs() - endNs;
  }

  void recordSettledEpoch(long epoch) {
    if (isEnding) {
      settleDelaysNs.putIfAbsent(epoch, loop.getTimeNs() - endNs);
    }
  }

  Result createResult() {
    Map.Entry<Long, Long> settlement = settleDelaysNs.ceilingEntry(lastFillEpoch);
    long settleDelayNs = lastFillEpoch == 0 || settlement == null ? 0 : settlement.getValue();
    return new Result(
        fillCount,
        firstFillEpoch,
        lastFillEpoch,
        lastFillDelayNs,
        settleDelayNs,
        check.listOutcomes());
  }
}
