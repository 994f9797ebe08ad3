package com.rivanne.node.matching;

import com.rivanne.cluster.shard.ClosureNotice;
import com.rivanne.cluster.shard.ClosureNotice.Closure;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import com.rivanne.replication.Replica;
import java.util.ArrayList;
import java.util.List;

/**
 * Logs the closures of streams that the leader's loop knows and its shard lacks, during one term.
 * Owned by the shard's event loop.
 */
final class ClosureProposer {
  private final Replica replica;
  private final ShardState state;
  private final List<Long> pendingStreamIds = new ArrayList<>();

  ClosureProposer(Replica replica, ShardState state) {
    this.replica = replica;
    this.state = state;
  }

  void addClosures(ClosureNotice notice) {
    notice.closures().stream()
        .map(Closure::streamId)
        .filter(streamId -> !state.isStreamClosed(streamId))
        .forEach(pendingStreamIds::add);
    var _ = tryProposeClosures();
  }

  /** Returns whether every closure is in the log, so that an entry of requests may follow. */
  boolean tryProposeClosures() {
    if (!pendingStreamIds.isEmpty()
        && replica.proposeEntry(ShardEntries.encodeCloseStreams(pendingStreamIds))
            != Replica.NOT_PROPOSED) {
      pendingStreamIds.clear();
    }
    return pendingStreamIds.isEmpty();
  }
}
