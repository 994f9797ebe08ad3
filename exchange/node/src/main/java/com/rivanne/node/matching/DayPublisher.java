package com.rivanne.node.matching;

import com.rivanne.cluster.shard.DayNotice;
import com.rivanne.matching.ShardState;
import com.rivanne.replication.Replica;
import com.rivanne.transport.Connection;
import java.util.ArrayList;
import java.util.List;

/** Keeps a leader's gateways informed of the trading days. Owned by the shard's event loop. */
final class DayPublisher {
  private final MatchingContext context;
  private final OpenTracker opens;
  private final int shard;
  private final ShardState state;
  private final List<Connection> connections = new ArrayList<>();
  private DayNotice notice;

  DayPublisher(MatchingContext context, OpenTracker opens, int shard, ShardState state) {
    this.context = context;
    this.opens = opens;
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

  void publishChanges(boolean isOwnProposal) {
    opens.recordOpens(context, isOwnProposal);
    int tradingDay = state.getDays().getVenueDay();
    long archivedSequence = state.getHistory().getDays().getArchivedSequence();
    if (tradingDay != notice.tradingDay()
        || archivedSequence != notice.archivedSequence()
        || state.getDays().getOpenDay() != notice.shardDay()) {
      notice = createNotice();
      connections.forEach(notice::send);
    }
  }

  void proposeOpenShift(Replica replica) {
    opens.proposeShift(context, replica);
  }

  private DayNotice createNotice() {
    return opens.createNotice(context, shard);
  }
}
