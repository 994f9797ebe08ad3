package com.rivanne.node.matching;

import com.rivanne.cluster.shard.DayNotice;
import com.rivanne.matching.ShardState;
import com.rivanne.transport.Connection;
import java.util.ArrayList;
import java.util.List;

/** Keeps a leader's gateways informed of the trading days. Owned by the shard's event loop. */
final class DayPublisher {
  private final int shard;
  private final ShardState state;
  private final List<Connection> connections = new ArrayList<>();
  private DayNotice notice;

  DayPublisher(int shard, ShardState state) {
    this.shard = shard;
    this.state = state;
    notice = createNotice();
  }

  void addConnection(Connection connection) {
    connections.add(connection);
    // A gateway starts on the first day.
    if (notice.tradingDay() > 1 || notice.archivedSequence() > 0) {
      notice.send(connection);
    }
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  void publishChanges() {
    int tradingDay = state.getDays().getVenueDay();
    long archivedSequence = state.getHistory().getDays().getArchivedSequence();
    if (tradingDay != notice.tradingDay() || archivedSequence != notice.archivedSequence()) {
      notice = createNotice();
      connections.forEach(notice::send);
    }
  }

  private DayNotice createNotice() {
    return new DayNotice(
        shard, state.getDays().getVenueDay(), state.getHistory().getDays().getArchivedSequence());
  }
}
