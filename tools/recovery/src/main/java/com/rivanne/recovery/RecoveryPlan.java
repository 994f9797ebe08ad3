package com.rivanne.recovery;

import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.replicationapi.RecoveryResponse;
import java.util.List;

/**
 * What {@link MajorityRecovery} would do. It may run only without refusals.
 *
 * @param refusals one sentence for each reason why recovery is unsafe
 */
public record RecoveryPlan(List<Survivor> survivors, long settledEpoch, List<String> refusals) {
  /** Returns whether an earlier recovery of the ledger has left epochs to settle again. */
  public boolean continuesRebuild() {
    return survivors.isEmpty() && settledEpoch > 0;
  }

  /** Returns whether there is nothing to recover. */
  public boolean isEmpty() {
    return survivors.isEmpty() && !continuesRebuild();
  }

  /**
   * The replica whose log becomes the history of {@code groupId}, and the result of its dry run.
   *
   * @param voters the {@code replicas} that vote after the recovery
   * @param keptIndex entries after it are kept only as far as settled fills need them
   * @param calendar see {@code RecoveryTarget}
   */
  public record Survivor(
      int groupId,
      NodeConfig node,
      List<NodeConfig> replicas,
      List<NodeConfig> voters,
      RecoveryResponse state,
      long keptIndex,
      long round,
      TradingCalendar calendar) {
    public SettlementPosition decodePosition() {
      return SettlementPosition.decode(state.encodedPosition());
    }

    public String getGroupName() {
      return GroupNames.getDisplayName(groupId);
    }
  }
}
