package com.rivanne.load.workload;

import static com.rivanne.load.workload.Settings.checkRange;

import com.rivanne.codec.BitMixer;

/**
 * The shares of firms that use self-trade prevention and cancel-on-disconnect.
 *
 * @param dropRefusedRequests whether firms do not retry a refused request, so that retries add
 *     nothing to the offered rate. Off by default, because real firms retry. Turn it on to measure
 *     the throughput above saturation; see journal/decisions/gateway/gateway-overload.md.
 */
public record FirmOptions(
    double selfTradePreventionShare, double cancelOnDisconnectShare, boolean dropRefusedRequests) {
  public FirmOptions {
    checkRange("self_trade_prevention_share", selfTradePreventionShare, 0, 1);
    checkRange("cancel_on_disconnect_share", cancelOnDisconnectShare, 0, 1);
  }

  public boolean preventsSelfTrades(int firm) {
    return isInShare(firm, selfTradePreventionShare);
  }

  public boolean cancelsOnDisconnect(int firm) {
    return isInShare(firm, cancelOnDisconnectShare);
  }

  private static boolean isInShare(int firm, double share) {
    return share > 0 && (BitMixer.mixBits(firm) >>> Integer.SIZE) < share * 0x1p32;
  }
}
