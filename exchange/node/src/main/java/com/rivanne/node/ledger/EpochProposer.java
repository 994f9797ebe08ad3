package com.rivanne.node.ledger;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.replication.Replica;
import com.rivanne.settlement.LedgerEntry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the chunks and closing records of complete epochs in order, within a window of unapplied
 * bytes. Owned by the ledger's event loop for one term.
 */
final class EpochProposer {
  // A leader with over 4 MiB committed but not applied counts as unhealthy and hands over, which
  // discards every fetched delta. One large epoch or a backlog would do that; see
  // journal/decisions/settlement/ledger-scaling.md.
  private static final int MAX_UNAPPLIED_BYTES = 3 << 20;

  private record Proposal(long index, int byteCount) {}

  private record ClosedEpoch(
      long previousEpoch, long epoch, List<FillRange> fillRanges, @Nullable EpochBuild build) {}

  private final Queue<Proposal> unappliedProposals = new ArrayDeque<>();
  private final Queue<ClosedEpoch> unproposedEpochs = new ArrayDeque<>();
  private final Replica replica;
  private final long term;
  private byte @Nullable [] nextPayload;
  private long unappliedBytes;
  private long closedEpoch;
  private boolean stopped;

  EpochProposer(Replica replica, long settledEpoch) {
    this.replica = replica;
    this.term = replica.getTerm();
    this.closedEpoch = settledEpoch;
  }

  /** Returns the last epoch that was passed to {@link #closeThrough} or settled before the term. */
  long getClosedEpoch() {
    return closedEpoch;
  }

  /**
   * Closes {@code epoch} and the epochs without fills before it.
   *
   * @param build null if {@code epoch} has no fills either
   */
  void closeThrough(long epoch, List<FillRange> fillRanges, @Nullable EpochBuild build) {
    unproposedEpochs.add(new ClosedEpoch(closedEpoch, epoch, fillRanges, build));
    closedEpoch = epoch;
  }

  /** Proposes the entries that are ready. Some stay queued during a handover, which may fail. */
  void proposeEntries() {
    while (!stopped && replica.getTerm() == term && unappliedBytes < MAX_UNAPPLIED_BYTES) {
      byte[] payload = nextPayload != null ? nextPayload : pollPayload();
      if (payload == null) {
        return;
      }
      long index = replica.proposeEntry(payload);
      if (index == Replica.NOT_PROPOSED) {
        nextPayload = payload;
        return;
      }
      nextPayload = null;
      unappliedProposals.add(new Proposal(index, payload.length));
      unappliedBytes += payload.length;
    }
  }

  void releaseProposals(long appliedIndex) {
    while (!unappliedProposals.isEmpty() && unappliedProposals.element().index() <= appliedIndex) {
      unappliedBytes -= unappliedProposals.remove().byteCount();
    }
  }

  void stopProposing() {
    stopped = true;
  }

  private byte @Nullable [] pollPayload() {
    ClosedEpoch closed = unproposedEpochs.peek();
    if (closed == null) {
      return null;
    }
    EpochBuild build = closed.build();
    if (build != null && !build.isDrained()) {
      return build.pollPayload();
    }
unproposedEpochs.remove();com.rivanne.codec.Trace.add(4,closed.epoch(),0,0);
    int chunkCount = build == null ? 0 : build.getChunkCount();
    return new LedgerEntry.Close(
            closed.previousEpoch(), closed.epoch(), chunkCount, closed.fillRanges())
        .toPayload();
  }
}
