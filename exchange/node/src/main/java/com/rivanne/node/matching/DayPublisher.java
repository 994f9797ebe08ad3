package com.rivanne.node.matching;

import com.rivanne.cluster.shard.DayNotice;
import com.rivanne.matching.ShardState;
import com.rivanne.matching.TradingDays;
import com.rivanne.protocol.Timestamps;
import com.rivanne.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Keeps a leader's gateways informed of the trading days. Owned by the shard's event loop. */
final class DayPublisher {
  // Stamps the log entries too, so that a wrong wall clock does not change the age of an open.
  private final LongSupplier stampClock;
  private final int shard;
  private final ShardState state;
  private final List<Connection> connections = new ArrayList<>();
  private DayNotice notice;

  DayPublisher(LongSupplier stampClock, int shard, ShardState state) {
    this.stampClock = stampClock;
    this.shard = shard;
    this.state = state;
    notice = createNotice();
  }

  void addConnection(Connection connection) {
    connections.add(connection);
    // A gateway starts on the first day.
    if (notice.shardDay() > 1) {
      sendNotice(connection);
    }
  }

  void sendNotice(Connection connection) {
    createNotice().send(connection);
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  void publishChanges() {
    int tradingDay = state.getDays().getVenueDay();
    long archivedSequence = state.getHistory().getDays().getArchivedSequence();
    if (tradingDay != notice.tradingDay()
        || archivedSequence != notice.archivedSequence()
        || state.getDays().getOpenDay() != notice.shardDay()) {
      notice = createNotice();
      connections.forEach(notice::send);
    }
  }

  private DayNotice createNotice() {
    TradingDays days = state.getDays();
    return new DayNotice(
        shard,
        days.getVenueDay(),
        state.getHistory().getDays().getArchivedSequence(),
        computeAgeUs(days.getVenueOpenTimeUs()),
        days.getOpenDay(),
        computeAgeUs(days.getOpenTimeUs()));
  }

  private long computeAgeUs(long timeUs) {
    return timeUs == Timestamps.NONE ? 0 : Math.max(0, stampClock.getAsLong() - timeUs);
  }
}
