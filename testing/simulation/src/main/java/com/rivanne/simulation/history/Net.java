package com.rivanne.simulation.history;

import com.rivanne.protocol.NetChange;

/** An immutable copy of a {@link NetChange}. The workload's sums fit 64 bits. */
public record Net(long epoch, int firm, int asset, long change) {
  public static Net copyOf(NetChange net) {
    return new Net(net.getEpoch(), net.getFirm(), net.getAsset(), net.getChange().longValueExact());
  }
}
