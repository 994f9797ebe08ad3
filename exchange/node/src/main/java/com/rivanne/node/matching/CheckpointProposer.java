package com.rivanne.node.matching;

import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.CheckpointResponse;
import com.rivanne.matching.CheckpointTable;
import com.rivanne.matching.ShardEntries;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.replication.Replica;
import com.rivanne.transport.Connection;
import java.util.ArrayDeque;

/**
 * Proposes the checkpoint swaps of one leader's term, and answers each once it is applied. A swap
 * that cannot be proposed gets no answer, and its client repeats it. Owned by the shard's event
 * loop.
 */
final class CheckpointProposer {
  private static final int MAX_PENDING_SWAPS = 1024;

  private final Replica replica;
  private final CheckpointTable table;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();

  private record Proposal(long index, Connection connection, CheckpointRequest request) {}

  CheckpointProposer(Replica replica, CheckpointTable table) {
    this.replica = replica;
    this.table = table;
  }

  void proposeSwap(Connection connection, CheckpointRequest request) {
    if (proposals.size() < MAX_PENDING_SWAPS) {
      long index = replica.proposeEntry(ShardEntries.encodeSwapCheckpoint(request));
      if (index != Replica.NOT_PROPOSED) {
        proposals.add(new Proposal(index, connection, request));
      }
    }
  }

  void answerSwaps(long appliedIndex) {
    while (!proposals.isEmpty() && proposals.getFirst().index() <= appliedIndex) {
      Proposal proposal = proposals.removeFirst();
      CheckpointRequest request = proposal.request();
      Checkpoint checkpoint = table.getCheckpoint(request.owner(), request.swap().name());
      new CheckpointResponse(request.sessionId(), checkpoint).send(proposal.connection());
    }
  }
}
