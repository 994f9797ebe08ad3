package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.message.FixRequest;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;

/**
 * Knows the latest trading day that each shard has opened, and stamps requests with their days. A
 * shard decides from the stamp and TransactTime whether a request repeats one of a closed day, so
 * no clock is read here. An outdated stamp can make a result unknown, but never wrong. Owned by the
 * event loop.
 */
final class ShardDays {
  private final ClientSession client;
  private final int[] openDays;

  ShardDays(ClientSession client) {
    this.client = client;
    openDays = new int[client.getLogon().referenceData().getShardCount()];
  }

  int getOpenDay(int shard) {
    return Math.max(client.getLogon().tradingDay(), openDays[shard]);
  }

  void recordOpenDay(int shard, int day) {
    openDays[shard] = Math.max(openDays[shard], day);
  }

  /** Sets the day of {@code order}, unless the initiator has named it. */
  static void stampRequest(FixRequest request, OrderRequest order) {
    if (order.getDaySource() == DaySource.CALLER) {
      return;
    }
    order.setTradingDay(
        request.tradingDay(),
        request.isUndatedResend() ? DaySource.SESSION : DaySource.TRANSACT_TIME);
  }
}
