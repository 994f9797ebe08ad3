package com.rivanne.node.matching;

import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.replication.Replica;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Logs the rejections of requests for unlisted instruments, and the closures of streams, during one
 * leader's term. Owned by the shard's event loop.
 */
final class RejectionProposer {
  private final Replica replica;
  private final ShardState state;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();

  private record Proposal(
      long index, Supplier<@Nullable Reason> decision, Consumer<Reason> callback) {}

  RejectionProposer(Replica replica, ShardState state) {
    this.replica = replica;
    this.state = state;
  }

  /** Call after a confirmed read. Runs {@code callback} at most once, with the query's reason. */
  void decideRejection(ReferenceRejection rejection, Consumer<Reason> callback) {
    proposeIfUndecided(
        ShardEntries.encodeRejection(rejection),
        () -> state.getUnlistedInstruments().findDecision(rejection),
        callback);
  }

  /** As {@link #decideRejection}. */
  void closeStreams(List<Long> streamIds, Consumer<Reason> callback) {
    List<Long> openIds = streamIds.stream().filter(id -> !state.isStreamClosed(id)).toList();
    proposeIfUndecided(
        ShardEntries.encodeCloseStreams(openIds),
        () -> openIds.stream().allMatch(state::isStreamClosed) ? Reason.NONE : null,
        callback);
  }

  private void proposeIfUndecided(
      byte[] entry, Supplier<@Nullable Reason> decisionSource, Consumer<Reason> callback) {
    Reason decision = decisionSource.get();
    long index = decision == null ? replica.proposeEntry(entry) : Replica.NOT_PROPOSED;
    if (index == Replica.NOT_PROPOSED) {
      callback.accept(Objects.requireNonNullElse(decision, Reason.NO_LEADER));
    } else {
      proposals.add(new Proposal(index, decisionSource, callback));
    }
  }

  void onEntryApplied(long index) {
    while (!proposals.isEmpty() && proposals.getFirst().index() <= index) {
      Proposal proposal = proposals.removeFirst();
      // There is no decision if another leader has overwritten the entry.
      Reason decision = proposal.decision().get();
      proposal.callback().accept(Objects.requireNonNullElse(decision, Reason.NO_LEADER));
    }
  }
}
