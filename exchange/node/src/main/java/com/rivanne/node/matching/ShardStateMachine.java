package com.rivanne.node.matching;

import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.recovery.RecoveryTarget;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.cluster.shard.LeadershipNotice;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.RestoreRounds;
import com.rivanne.history.index.HashKey;
import com.rivanne.matching.ResultListener;
import com.rivanne.matching.ShardConfig;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import com.rivanne.matching.auction.OrderRefusal;
import com.rivanne.node.sealing.SealableShard;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replication.HeapUsage;
import com.rivanne.replication.Replica;
import com.rivanne.replication.StateMachine;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.transport.MovableExecutor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Connects a {@link ShardState} to its Raft replica. It has a {@link ShardLeader} for as long as it
 * leads.
 */
final class ShardStateMachine implements StateMachine, SealableShard {
  private final MovableExecutor executor;
  private final Replica replica;
  private final ShardState state;
  // The context of the event loop that owns this shard now.
  private MatchingContext context;
  private ExtraStepBudget.Share extraSteps;
  private @Nullable ShardLeader leader;
  private long lastTenure;
  private long proposedMinLedgerTerm;

  ShardStateMachine(
      MatchingContext context, MovableExecutor executor, Replica replica, ShardState state) {
    this.context = context;
    this.executor = executor;
    this.replica = replica;
    this.state = state;
    extraSteps = context.extraStepBudget().createShare();
  }

  /** Gateways see a move as a change of leader, and send their unanswered batches again. */
  void detachFromLoop() {
    unregisterFromLoop();
    executor.detach();
  }

  void attachToLoop(MatchingContext newContext) {
    context = newContext;
    extraSteps = context.extraStepBudget().createShare();
    executor.attach(context.loop());
    state.setLoopResources(context.recordWindow(), context.retryCache());
    registerWithLoop();
  }

  @Override
  public void onStart() {
    state.getHistory().start();
    context.operatorServices().history().addShard(replica, state.getHistory(), executor);
    registerWithLoop();
  }

  @Override
  public void onDryRunStart() {
    state.getHistory().start();
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean applyEntry(long index, long term, ByteReader payload) {
    long openEpoch = getEpochs().getOpenEpoch();
    long settledEpoch = getEpochs().getSettledEpoch();
    ExposureReport exposureReport = getExposureReport();
    getEpochs().setEntryTerm(term);
    boolean applied = applySteps(index, term, payload);
    if (getEpochs().getOpenEpoch() != openEpoch || getEpochs().getSettledEpoch() != settledEpoch) {
      context.sealer().onShardChange(this);
    }
    if (getExposureReport() != exposureReport) {
      context.sealer().onCreditCount(this);
    }
    return applied;
  }

  private boolean applySteps(long index, long term, ByteReader payload) {
    int startPosition = payload.getPosition();
    int entryBytes = payload.getRemaining();
    extraSteps.onEntryOffered();
    while (!applyStep(index, term, payload)) {
      if (!state.getHistory().takeYield()) {
        return false;
      }
      if (!extraSteps.tryTakeStep()) {
        extraSteps.onYield();
        return false;
      }
      payload.setPosition(startPosition);
    }
    extraSteps.onEntryApplied(entryBytes);
    return true;
  }

  private boolean applyStep(long index, long term, ByteReader payload) {
    return leader == null
        ? state.applyEntry(payload, ResultListener.DISCARD)
        : leader.applyEntry(index, term, payload);
  }

  @Override
  public void onLeadershipChange() {
    if (leader != null && !leader.isCurrent()) {
      stopLeading();
    }
    if (leader == null && replica.isLeader()) {
      ShardConfig shardConfig =
          ShardConfig.forShard(context.cluster(), replica.getGroupId(), context.config().limits());
      lastTenure = LeadershipNotice.getNextTenure(replica.getTerm(), lastTenure);
      leader = new ShardLeader(context, replica, lastTenure, state, shardConfig);
      context.shardService().addLeader(leader);
      context
          .operatorServices()
          .control()
          .addLeader(leader.getShard(), leader.getCommands(), context.loop());
    }
    context.sealer().onShardChange(this);
  }

  @Override
  public int getClusterVersion() {
    return state.getClusterVersion();
  }

  @Override
  public byte[] createVersionEntry(int version) {
    return version < ClusterVersions.V4
        ? ShardEntries.encodeRaiseVersion(version)
        : ShardEntries.encodeRaiseVersion(
            version, HashKey.generateKey(context.loop().getSecureRandom()), state.getDays());
  }

  @Override
  public long getStateDigest() {
    return state.getDigest();
  }

  @Override
  public CapturedSnapshot captureSnapshot() {
    return state.captureSnapshot();
  }

  @Override
  public int getConnectivity() {
    return context.shardService().getConnectedGatewayCount();
  }

  @Override
  public boolean isConnectedToConsumer() {
    return context.sealer().isConnectedToLedger();
  }

  @Override
  public HeapUsage estimateHeapUsage() {
    long leaderBytes = leader == null ? 0 : leader.getPipeline().estimateHeapBytes();
    // The loop's replicas share its closures, so each reports an equal part.
    long closureBytes =
        context.shardService().estimateClosureBytes() / Math.max(1, context.startedShards().size());
    return state.estimateHeapUsage().addUsage(HeapUsage.forCache(leaderBytes + closureBytes));
  }

  @Override
  public int compactState() {
    return state.getOrders().compactOrders(state::findBook);
  }

  @Override
  public boolean needsSnapshot() {
    return state.getHistory().getDays().hasObsoleteFiles();
  }

  @Override
  public long getCutNumber() {
    return getEpochs().getOpenEpoch() - 1;
  }

  @Override
  public byte[] encodePosition() {
    return getEpochs()
        .getPosition(
            replica.getGroupId(),
            state.getDays().getSchedule(),
            state.getHistory().getDays().listCloses())
        .encode();
  }

  @Override
  public long getOutputCount() {
    return getEpochs().getFillCount();
  }

  @Override
  public List<byte[]> createDataLossEntries(byte[] encodedTarget, long recoveryRound) {
    RecoveryTarget target = RecoveryTarget.decode(encodedTarget);
    List<byte[]> entries = new ArrayList<>();
    entries.add(createVersionEntry(ClusterVersions.MIN_WRITABLE));
    entries.add(ShardEntries.encodeSkipSequences(RestoreRounds.markAsRecovery(recoveryRound)));
    entries.add(ShardEntries.encodeVenueState(VenueState.DATA_LOSS));
    // The kept log can end any number of days before the settled epoch.
    for (ClosedDay day : target.calendar().closedDays()) {
      if (day.closeEpoch() > getEpochs().getSettledEpoch()) {
        var schedule = new DaySchedule(day.day(), day.closeEpoch(), 0);
        entries.add(addTime(ShardEntries.encodeCatchUp(day.closeEpoch(), schedule)));
      }
    }
    entries.add(
        addTime(ShardEntries.encodeCatchUp(target.settledEpoch(), target.calendar().schedule())));
    // The lost replicas may have told clients that any epoch of the window is sealed.
    entries.add(
        addTime(
            ShardEntries.encodeRequireSeal(target.settledEpoch() + ShardEpochs.MAX_LAG_EPOCHS)));
    return entries;
  }

  @Override
  public boolean fenceCuts(long minTerm) {
    if (getEpochs().getMinLedgerTerm() >= minTerm) {
      return true;
    }
    // No seal that follows the entry may come from a fenced cut.
    proposedMinLedgerTerm = Math.max(proposedMinLedgerTerm, minTerm);
    replica.proposeEntry(ShardEntries.encodeFenceCuts(minTerm));
    return false;
  }

  @Override
  public long getMinLedgerTerm() {
    return Math.max(proposedMinLedgerTerm, getEpochs().getMinLedgerTerm());
  }

  @Override
  public void onStop() {
    unregisterFromLoop();
    context.operatorServices().history().removeShard(replica.getGroupId());
    state.getHistory().stop();
  }

  @Override
  public void closeFiles() {
    state.getHistory().closeFiles();
  }

  @Override
  public Replica getReplica() {
    return replica;
  }

  @Override
  public ShardEpochs getEpochs() {
    return state.getEpochs();
  }

  @Override
  public boolean proposeSeal(long throughEpoch, long settledEpoch, DaySchedule schedule) {
    byte[] payload =
        ShardEntries.encodeSealEpoch(throughEpoch, settledEpoch, schedule, findOrderRefusal());
    return replica.proposeEntry(addTime(payload)) != Replica.NOT_PROPOSED;
  }

  @Override
  public VenueState getVenueState() {
    return state.getAuctions().getVenueState();
  }

  @Override
  public boolean hasEndingAuctions() {
    return state.getAuctions().hasUnfinishedStep();
  }

  @Override
  public boolean hasOverdueAuctions() {
    return state.getAuctions().hasOverdueStep();
  }

  @Override
  public boolean proposeVenueState(VenueState announced) {
    return state.isConfigured()
        && state.getClusterVersion() >= ClusterVersions.V6
        && replica.proposeEntry(addTime(ShardEntries.encodeVenueState(announced)))
            != Replica.NOT_PROPOSED;
  }

  @Override
  public boolean hasCreditLimits() {
    return !state.getCredit().getLimits().isEmpty();
  }

  @Override
  public @Nullable ExposureReport getExposureReport() {
    return state.getCredit().getReport();
  }

  @Override
  public boolean proposeCreditCount(CreditCount count) {
    return state.getClusterVersion() >= ClusterVersions.V6
        && replica.proposeEntry(
                addTime(ShardEntries.encodeCreditCount(count.selectShard(replica.getGroupId()))))
            != Replica.NOT_PROPOSED;
  }

  /** A leader refuses orders without a log entry, so only its seals tell the auctions. */
  private OrderRefusal findOrderRefusal() {
    if (context.sealer().isLedgerSpaceLow() || replica.isDiskSpaceLow()) {
      return OrderRefusal.DISK_FULL;
    }
    if (getConnectivity() == 0) {
      return OrderRefusal.NO_GATEWAY;
    }
    return replica.isMemoryLow() ? OrderRefusal.HEAP_FULL : OrderRefusal.NONE;
  }

  private byte[] addTime(byte[] payload) {
    return ShardEntries.addTime(payload, context.getStampTimeUs());
  }

  private void registerWithLoop() {
    context.startedShards().put(replica.getGroupId(), state);
    context.sealer().addShard(this);
    onLeadershipChange();
  }

  private void unregisterFromLoop() {
    stopLeading();
    context.sealer().removeShard(this);
    context.startedShards().remove(replica.getGroupId());
  }

  private void stopLeading() {
    if (leader != null) {
      context.shardService().removeLeader(leader);
      context.operatorServices().control().removeLeader(leader.getShard());
      leader.stop();
      leader = null;
    }
  }
}
