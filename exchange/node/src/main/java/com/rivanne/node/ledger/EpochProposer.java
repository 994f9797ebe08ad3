package com.rivanne.node.ledger;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.replication.Replica;
import com.rivanne.settlement.LedgerEntry;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Turns complete epochs into log entries on the netting worker, and proposes the entries in order
 * within a window of unapplied bytes. Owned by the ledger's event loop for one term.
 */
final class EpochProposer {
  // A leader with over 4 MiB committed but not applied counts as unhealthy and hands over, which
  // discards every fetched delta. One large epoch or a backlog would do that; see
  // journal/decisions/settlement/ledger-scaling.md.
  private static final int MAX_UNAPPLIED_BYTES = 3 << 20;

  private record Proposal(long index, int byteCount) {}

  private final Queue<Proposal> unappliedProposals = new ArrayDeque<>();
  private final Replica replica;
  private final EventLoop loop;
  private final Executor nettingWorker;
  private final long term;
  private final Queue<byte[]> payloads = new ArrayDeque<>();
  private long unappliedBytes;
  private long closedEpoch;
  private boolean stopped;

  EpochProposer(LedgerContext context, Replica replica, long settledEpoch) {
    this.replica = replica;
    this.loop = context.loop();
    this.nettingWorker = context.nettingWorker();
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
   * @param chunks runs on the netting worker, on which all the epoch's deltas are already queued
   */
  void closeThrough(long epoch, List<FillRange> fillRanges, Supplier<List<byte[]>> chunks) {
    long previousEpoch = closedEpoch;
    closedEpoch = epoch;
    nettingWorker.execute(
        () -> {
          List<byte[]> entries = new ArrayList<>();
          for (byte[] rows : chunks.get()) {
            entries.add(new LedgerEntry.Chunk(epoch, rows).toPayload());
          }
          entries.add(
              new LedgerEntry.Close(previousEpoch, epoch, entries.size(), fillRanges).toPayload());
          loop.execute(
              () -> {
                payloads.addAll(entries);
                proposeEntries();
              });
        });
  }

  /** Proposes queued entries. Some stay queued during a handover, which may fail. */
  void proposeEntries() {
    while (!stopped
        && replica.getTerm() == term
        && !payloads.isEmpty()
        && unappliedBytes < MAX_UNAPPLIED_BYTES) {
      long index = replica.proposeEntry(payloads.element());
      if (index == Replica.NOT_PROPOSED) {
        return;
      }
      int byteCount = payloads.remove().length;
      unappliedProposals.add(new Proposal(index, byteCount));
      unappliedBytes += byteCount;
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
}
