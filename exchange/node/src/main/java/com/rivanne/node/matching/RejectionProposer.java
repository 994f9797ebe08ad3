package com.rivanne.node.matching;

import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.UnlistedInstruments;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.replication.Replica;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Logs the rejections of requests for unlisted instruments during one leader's term. Owned by the
 * shard's event loop.
 */
final class RejectionProposer {
  private final Replica replica;
  private final UnlistedInstruments instruments;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();

  private record Proposal(long index, ReferenceRejection rejection, Consumer<Reason> callback) {}

  RejectionProposer(Replica replica, UnlistedInstruments instruments) {
    this.replica = replica;
    this.instruments = instruments;
  }

  /** Call after a confirmed read. Runs {@code callback} at most once, with the query's reason. */
  void decideRejection(ReferenceRejection rejection, Consumer<Reason> callback) {
    Reason decision = instruments.findDecision(rejection);
    long index =
        decision == null
            ? replica.proposeEntry(ShardEntries.encodeRejection(rejection))
            : Replica.NOT_PROPOSED;
    if (index == Replica.NOT_PROPOSED) {
      callback.accept(Objects.requireNonNullElse(decision, Reason.NO_LEADER));
    } else {
      proposals.add(new Proposal(index, rejection, callback));
    }
  }

  void onEntryApplied(long index) {
    while (!proposals.isEmpty() && proposals.getFirst().index() <= index) {
      Proposal proposal = proposals.removeFirst();
      // There is no decision if another leader has overwritten the entry.
      Reason decision = instruments.findDecision(proposal.rejection());
      proposal.callback().accept(Objects.requireNonNullElse(decision, Reason.NO_LEADER));
    }
  }
}
