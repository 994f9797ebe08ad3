package com.rivanne.node.sealing;

import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.replication.Replica;
import com.rivanne.settlement.ShardEpochs;
import org.jspecify.annotations.Nullable;

/** What {@link Sealer} needs from a shard replica. Called on the shard's event loop. */
public interface SealableShard {
  Replica getReplica();

  /** Returns the applied epoch state, which the caller only reads. */
  ShardEpochs getEpochs();

  /** As {@link ShardEpochs#getMinLedgerTerm}, but a leader includes what it has proposed. */
  default long getMinLedgerTerm() {
    return getEpochs().getMinLedgerTerm();
  }

  /**
   * Proposes an entry that passes the arguments to {@link ShardEpochs#sealEpochs}.
   *
   * @return false if the replica refused the proposal
   */
  boolean proposeSeal(long throughEpoch, long settledEpoch, DaySchedule schedule);

  /** Returns what the replica has applied of the ledger's announcements. */
  default VenueState getVenueState() {
    return VenueState.INITIAL;
  }

  /** Returns whether a scheduled day close must wait for an auction. */
  default boolean hasEndingAuctions() {
    return false;
  }

  /** Returns whether such an auction has no end, or has passed it. */
  default boolean hasOverdueAuctions() {
    return false;
  }

  /** Returns false if the replica refused the proposal, or cannot apply it yet. */
  default boolean proposeVenueState(VenueState announced) {
    return false;
  }

  default boolean hasCreditLimits() {
    return false;
  }

  /** Returns the answer to the latest count that the replica has applied, or null. */
  default @Nullable ExposureReport getExposureReport() {
    return null;
  }

  /** Returns false if the replica refused the proposal, or cannot apply it yet. */
  default boolean proposeCreditCount(CreditCount count) {
    return false;
  }
}
