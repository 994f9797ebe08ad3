package com.rivanne.node.sealing;

import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.credit.OpenCounts;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.node.sealing.SettlementMessage.Cut;
import com.rivanne.replication.Replica;
import com.rivanne.settlement.DivergenceException;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.transport.EventLoop;

/**
 * Decides when one shard's leader proposes a seal, and through which epoch, and passes on the
 * venue's state and the counts of credit. Owned by the shard's event loop.
 *
 * <p>While cuts arrive, the target is the last cut. After a grace period without one, it is the
 * last cut plus the epoch durations since. Counting from the shard's own seals instead would let
 * shards push each other ahead through causal cuts.
 *
 * <p>A cut's settled epoch and day schedule are proposed on receipt or not at all. A forced
 * recovery of the ledger keeps only what some shard's log has recorded, so a copy that a replica
 * held in memory could name a day close that the ledger has since lost.
 */
final class SealPacer {
  static final long GRACE_PERIOD_NS = 3 * ShardEpochs.EPOCH_DURATION_NS;

  private static final long COUNT_REPEAT_INTERVAL_NS = 10 * ShardEpochs.EPOCH_DURATION_NS;

  private final SealableShard shard;
  private final EventLoop loop;
  private boolean hasOrigin;
  private long originEpoch;
  private long originTimeNs;
  private long ledgerSettledEpoch;
  private long proposedTerm;
  private long proposedThroughEpoch;
  private long proposedSettledEpoch;
  private long proposedVenueTerm;
  private VenueState proposedVenue = VenueState.INITIAL;
  private long proposedCountTerm;
  private long proposedCountId;
  private long proposedCountTimeNs;
  private boolean checkingRollback;

  SealPacer(SealableShard shard, EventLoop loop) {
    this.shard = shard;
    this.loop = loop;
  }

  void onCut(Cut cut) {
    // A partition can hold a cut back until a forced recovery has discarded what it announces.
    if (cut.ledgerTerm() < shard.getMinLedgerTerm()) {
      return;
    }
    recordCut(cut, loop.getTimeNs());
    // A closure must precede the seal, which can end auctions and start instrument changes.
    proposeVenueStateIfDue(cut.venue());
    proposeSealIfDue(cut.settledEpoch(), cut.schedule());
    OpenCounts counts = cut.creditCounts();
    if (counts != null) {
      proposeCountIfDue(counts.countsByShard().get(shard.getReplica().getGroupId()));
    }
  }

  /** Takes the pace from a cut that arrived at {@code receiptTimeNs}. */
  void recordCut(Cut cut, long receiptTimeNs) {
    setOrigin(cut.throughEpoch(), receiptTimeNs);
    ledgerSettledEpoch = Math.max(ledgerSettledEpoch, cut.settledEpoch());
  }

  void proposeSealIfDue() {
    proposeSealIfDue(0, DaySchedule.NONE);
  }

  private void proposeSealIfDue(long announcedSettledEpoch, DaySchedule schedule) {
    Replica replica = shard.getReplica();
    ShardEpochs epochs = shard.getEpochs();
    if (!replica.isLeader()) {
      return;
    }
    if (ledgerSettledEpoch > epochs.getSealedEpoch()) {
      checkRollback(ledgerSettledEpoch);
      return;
    }
    if (!hasOrigin) {
      // The window must also close on a shard that has received no cut from the ledger since it
      // started.
      setOrigin(epochs.getSealedEpoch(), loop.getTimeNs());
    }
    if (proposedTerm != replica.getTerm()) {
      proposedTerm = replica.getTerm();
      proposedThroughEpoch = 0;
      proposedSettledEpoch = 0;
    }
    long settledEpoch = Math.max(announcedSettledEpoch, epochs.getSettledEpoch());
    long throughEpoch = Math.min(getTargetEpoch(), settledEpoch + ShardEpochs.MAX_LAG_EPOCHS);
    boolean due =
        throughEpoch > Math.max(proposedThroughEpoch, epochs.getSealedEpoch())
            || settledEpoch > Math.max(proposedSettledEpoch, epochs.getSettledEpoch());
    if (due && shard.proposeSeal(throughEpoch, settledEpoch, schedule)) {
      proposedThroughEpoch = Math.max(proposedThroughEpoch, throughEpoch);
      proposedSettledEpoch = Math.max(proposedSettledEpoch, settledEpoch);
    }
  }

  /** Every cut repeats the state, so a new leader proposes one that its predecessor has missed. */
  private void proposeVenueStateIfDue(VenueState announced) {
    Replica replica = shard.getReplica();
    if (replica.isLeader()
        && !shard.getVenueState().applyAnnouncement(announced).equals(shard.getVenueState())
        && (proposedVenueTerm != replica.getTerm() || !announced.equals(proposedVenue))
        && shard.proposeVenueState(announced)) {
      proposedVenueTerm = replica.getTerm();
      proposedVenue = announced;
    }
  }

  /**
   * Every cut repeats the count until the ledger has the shard's report. A repeat or an earlier
   * count is probably stale. But if it keeps coming and the shard has no report for it, as after
   * the close of a day, the ledger still waits for one.
   */
  private void proposeCountIfDue(CreditCount count) {
    Replica replica = shard.getReplica();
    ExposureReport report = shard.getExposureReport();
    if (!replica.isLeader()) {
      return;
    }
    boolean isNew =
        count.id() > proposedCountId
            || (count.id() == proposedCountId && proposedCountTerm != replica.getTerm());
    boolean isUnanswered =
        loop.getTimeNs() - proposedCountTimeNs >= COUNT_REPEAT_INTERVAL_NS
            && (report == null || report.countId() != count.id());
    if ((isNew || isUnanswered) && shard.proposeCreditCount(count)) {
      proposedCountTerm = replica.getTerm();
      proposedCountId = count.id();
      proposedCountTimeNs = loop.getTimeNs();
    }
  }

  private void setOrigin(long epoch, long timeNs) {
    hasOrigin = true;
    originEpoch = epoch;
    originTimeNs = timeNs;
  }

  private long getTargetEpoch() {
    long elapsedNs = loop.getTimeNs() - originTimeNs;
    return elapsedNs < GRACE_PERIOD_NS
        ? originEpoch
        : originEpoch + elapsedNs / ShardEpochs.EPOCH_DURATION_NS;
  }

  /**
   * The ledger has settled an epoch that this replica has not sealed. That is normal for a deposed
   * leader or one that applies slowly, so only a linearizable read can prove a loss.
   */
  private void checkRollback(long settledEpoch) {
    if (checkingRollback) {
      return;
    }
    checkingRollback = true;
    Replica replica = shard.getReplica();
    replica.confirmRead(
        confirmed -> {
          checkingRollback = false;
          long sealedEpoch = shard.getEpochs().getSealedEpoch();
          if (confirmed && sealedEpoch < settledEpoch) {
            throw new DivergenceException(
                "shard %d has lost committed state: it has sealed epoch %d, but epoch %d is settled"
                    .formatted(replica.getGroupId(), sealedEpoch, settledEpoch));
          }
        });
  }
}
