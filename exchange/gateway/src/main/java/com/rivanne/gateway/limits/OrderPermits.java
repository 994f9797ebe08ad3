package com.rivanne.gateway.limits;

import com.rivanne.cluster.control.FirmValues;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.transport.EventLoop;
import java.util.List;

/**
 * The orders that one loop has acquired from the {@link FirmThrottle} and not yet admitted. They
 * spare a busy firm's requests the clock and the shared bucket. Loop-owned.
 */
public final class OrderPermits {
  private final FirmThrottle throttle;
  private final EventLoop loop;
  // The limits under which the permits were acquired.
  private List<FirmValues> maxRates = List.of();
  private boolean shardsAgree;
  private byte[] permitsByFirm = {};

  public OrderPermits(FirmThrottle throttle, EventLoop loop) {
    this.throttle = throttle;
    this.loop = loop;
  }

  /**
   * Counts {@code request}, or returns false if it exceeds its firm's rate. A request that cannot
   * create or replace an order always passes.
   */
  @SuppressWarnings("ReferenceEquality") // Each notice brings a new object.
  public boolean tryAdmitRequest(int shard, OrderRequest request) {
    List<FirmValues> currentRates = throttle.getMaxRates();
    if (currentRates.isEmpty() || !request.mayEnterOrder()) {
      return true;
    }
    int firm = request.getFirm();
    if (currentRates != maxRates || firm >= permitsByFirm.length) {
      maxRates = currentRates;
      shardsAgree = currentRates.stream().allMatch(currentRates.getFirst()::hasSameValues);
      permitsByFirm = new byte[Math.max(permitsByFirm.length, 2 * Integer.highestOneBit(firm))];
    }
    if (permitsByFirm[firm] == 0) {
      // A spare permit could otherwise admit an order for a shard with a lower rate.
      int maxCount = shardsAgree ? Byte.MAX_VALUE : 1;
      permitsByFirm[firm] =
          (byte)
              throttle.acquirePermits(
                  firm, currentRates.get(shard).getValue(firm), maxCount, loop.getTimeNs());
      if (permitsByFirm[firm] == 0) {
        return false;
      }
    }
    permitsByFirm[firm]--;
    return true;
  }
}
