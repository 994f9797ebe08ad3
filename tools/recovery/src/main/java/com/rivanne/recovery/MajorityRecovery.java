package com.rivanne.recovery;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.recovery.RecoveryTarget;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.GroupView;
import com.rivanne.recovery.RecoveryPlan.Survivor;
import com.rivanne.replicationapi.RecoveryRequest;
import com.rivanne.replicationapi.RecoveryRequest.Step;
import com.rivanne.replicationapi.RecoveryResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Restarts the groups in which a majority has lost its data, each from its most complete replica,
 * but only if no settled epoch can change. See docs/operators/recovery.md. Not for use on an event
 * loop.
 *
 * <p>A replica that has lost its log counts as ending at its snapshot, and keeps its files' later
 * bytes until {@code --accept-data-loss} passes every check. One that has lost its snapshot counts
 * as ending after epoch 0, and its files stay.
 *
 * <p>A shard keeps its log through the last entry that a remaining replica knew to be committed, or
 * through the last settled fill if that is later. The rest is discarded, because the lost replicas
 * may have given its order IDs and sequences to other requests.
 *
 * <p>A copy may end before the last settled epoch if it has every settled fill. A shard then seals
 * the epochs that it lacks, and closes each missed day in that day's last epoch. The orders and
 * cancels of those epochs are lost, and {@code recover} says so.
 *
 * <p>Before the ledger restarts, every shard commits an entry that makes it ignore the cuts of
 * earlier ledger leaders. If such a cut arrived after the plan was made, {@code recover} stops and
 * asks to be run again. If the original disks return after {@code recover} has stopped, the shards
 * tell the ledger's leader. Once every ledger node follows it, the ledger elects one whose cuts
 * they accept.
 *
 * <p>The ledger records the Raft term of each shard's last settled fill. A deposed leader whose
 * uncommitted entries yield the same trades is therefore refused too, since its order IDs may
 * differ.
 *
 * <p>Every replica stores the number of a recovery before it takes effect, so a later one repeats
 * neither its terms nor its order IDs. That needs one of the group's disks to last from one
 * recovery to the next.
 */
public final class MajorityRecovery {
  private static final int LEDGER = ClusterConfig.LEDGER_GROUP_ID;
  private static final Comparator<RecoveryResponse> LOG_ORDER =
      Comparator.comparingLong(RecoveryResponse::lastLogTerm)
          .thenComparingLong(RecoveryResponse::lastLogIndex);
  private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 10;
  private static final int MAX_PLAN_COUNT = 10;

  private final RecoveryClient client;
  private final ClusterHistory history;
  private final FutureWaiter waiter;

  public MajorityRecovery(OperatorSession session, FutureWaiter waiter, Duration stepTimeout) {
    client = new RecoveryClient(session, waiter, stepTimeout);
    history = new ClusterHistory(session, stepTimeout);
    this.waiter = waiter;
  }

  /** Sees each plan before it is carried out, and throws to prevent that. */
  @FunctionalInterface
  public interface PlanCheck {
    void checkPlan(RecoveryPlan plan) throws IOException;
  }

  /**
   * Carries out a plan, and a new one whenever a change of leader outdates it. A forced leader
   * steps down if it hears no follower for an election timeout, and its group may or may not elect
   * another.
   */
  public void recoverGroups(PlanCheck check) throws IOException {
    Set<Integer> plannedGroupIds = new TreeSet<>();
    for (int attemptCount = 1; true; attemptCount++) {
      try {
        RecoveryPlan plan = createPlan();
        if (plannedGroupIds.isEmpty() || !plan.isEmpty() || !plan.refusals().isEmpty()) {
          check.checkPlan(plan);
          plan.survivors().forEach(survivor -> plannedGroupIds.add(survivor.groupId()));
          if (plan.continuesRebuild()) {
            plannedGroupIds.add(LEDGER);
          }
          executePlan(plan);
        }
        // A later plan also omits a group of which too few replicas answer.
        for (int groupId : plannedGroupIds) {
          if (readPosition(groupId).isRebuilding()) {
            throw new OutdatedPlanException("the recovery of the ledger is unfinished; try again");
          }
        }
        return;
      } catch (OutdatedPlanException exception) {
        if (attemptCount == MAX_PLAN_COUNT) {
          throw exception;
        }
      }
    }
  }

  /** Examines the cluster without changing any group's history. */
  public RecoveryPlan createPlan() {
    ClusterStatus status = client.collectStatusAfterCopies();
    List<GroupView> lostShards =
        status.getShards().stream().filter(GroupView::isMajorityLost).toList();
    long rebuildEpoch = readRebuildEpoch(status);
    if (!status.getLedger().isMajorityLost() && rebuildEpoch == 0) {
      return lostShards.isEmpty() ? createEmptyPlan(List.of()) : planShards(status, lostShards);
    }
    if (lostShards.isEmpty()) {
      return rebuildEpoch == 0
          ? planLedger(status)
          : new RecoveryPlan(List.of(), rebuildEpoch, List.of());
    }
    return createEmptyPlan(
        List.of(
            "both the ledger and "
                + GroupNames.getDisplayName(lostShards.getFirst().groupId())
                + " have lost a majority, so nothing shows which epochs were settled"));
  }

  /**
   * Makes each survivor the leader of its group, and leaves the venue closed to clients. After a
   * failure, create a new plan.
   */
  public void executePlan(RecoveryPlan plan) {
    if (!plan.refusals().isEmpty()) {
      throw new IllegalArgumentException("the plan has refusals: " + plan.refusals());
    }
    // A shard may lose blocks and halts. The ledger closes the venue in its own first entry.
    if (plan.survivors().stream().anyMatch(survivor -> survivor.groupId() != LEDGER)) {
      client.closeVenue();
    }
    for (Survivor survivor : plan.survivors()) {
      int groupId = survivor.groupId();
      for (NodeConfig node : survivor.replicas()) {
        client.runStep(node, new RecoveryRequest(Step.FENCE, groupId, survivor.round()));
      }
      long maxSettledEpoch =
          groupId == LEDGER
              ? fenceCuts(survivor.round(), plan.settledEpoch())
              : plan.settledEpoch();
      SettlementPosition position = survivor.decodePosition();
      client.runStep(
          survivor.node(),
          new RecoveryRequest(
              Step.FORCE_LEADERSHIP,
              groupId,
              survivor.round(),
              survivor.state().lastLogTerm(),
              survivor.state().lastLogIndex(),
              new RecoveryTarget(
                      position.sealedEpoch(),
                      plan.settledEpoch(),
                      maxSettledEpoch,
                      survivor.calendar())
                  .encode(),
              survivor.keptIndex(),
              position.getTotals(groupId, plan.settledEpoch()).fillCount(),
              survivor.voters().stream().map(NodeConfig::id).toList()));
    }
    for (Survivor survivor : plan.survivors()) {
      client.runStepOnLeader(createRequest(Step.READ_POSITION, survivor.groupId()), 0);
    }
    if (plan.continuesRebuild()
        || plan.survivors().stream()
            .anyMatch(
                survivor ->
                    survivor.groupId() == LEDGER
                        && survivor.decodePosition().settledEpoch() < plan.settledEpoch())) {
      rebuildLedger(plan.settledEpoch());
    }
  }

  /** Returns the last epoch of an unfinished rebuild of the ledger, or 0. */
  private long readRebuildEpoch(ClusterStatus status) {
    if (status.getLedger().findLeader().isEmpty()) {
      return 0;
    }
    SettlementPosition ledger = readPosition(LEDGER);
    return ledger.isRebuilding() ? ledger.rebuildEpoch() : 0;
  }

  private void rebuildLedger(long lastEpoch) {
    long highestEpoch = 0;
    for (int attemptCount = 1; attemptCount <= MAX_ATTEMPTS_WITHOUT_PROGRESS; attemptCount++) {
      RecoveryResponse logEnd = LedgerRebuild.readLogEnd(client, lastEpoch);
      SettlementPosition ledger = SettlementPosition.decode(logEnd.encodedPosition());
      if (ledger.settledEpoch() >= lastEpoch) {
        return;
      }
      if (ledger.settledEpoch() > highestEpoch) {
        highestEpoch = ledger.settledEpoch();
        attemptCount = 0;
      }
      if (tryRebuild(logEnd, ledger)) {
        return;
      }
    }
    throw new OperatorException(
        "the ledger took no epoch after %d; check 'rivanne status' and run 'rivanne recover' again"
            .formatted(highestEpoch));
  }

  private boolean tryRebuild(RecoveryResponse logEnd, SettlementPosition ledger) {
    List<SettlementPosition> shards = readShardPositions();
    var epochs = new MissedEpochs(history, waiter, ledger, shards, ledger.rebuildEpoch());
    if (!epochs.getIncompleteShards().isEmpty()) {
      throw new OperatorException(
          "shards %s lack fills after epoch %d"
              .formatted(epochs.getIncompleteShards(), ledger.settledEpoch()));
    }
    try {
      new LedgerRebuild(client, logEnd, epochs).appendMissedEntries(findFurthest(shards));
      return true;
    } catch (LedgerRebuild.LogChangedException _) {
      return false;
    }
  }

  private List<SettlementPosition> readShardPositions() {
    return IntStream.range(0, history.getShardCount()).mapToObj(this::readPosition).toList();
  }

  private SettlementPosition readPosition(int groupId) {
    return SettlementPosition.decode(
        client.runStepOnLeader(createRequest(Step.READ_POSITION, groupId), 0).encodedPosition());
  }

  private static SettlementPosition findFurthest(List<SettlementPosition> shards) {
    return Collections.max(shards, Comparator.comparingLong(SettlementPosition::settledEpoch));
  }

  /**
   * The network can deliver a cut of a lost ledger leader at any time. Every ledger replica must
   * have stored {@code round}, so that the fence also admits a leader that is not forced.
   *
   * @return the last epoch that every shard has sealed, after which none can have settled
   */
  private long fenceCuts(long round, long settledEpoch) {
    long sealedEpoch = Long.MAX_VALUE;
    for (GroupView shard : client.collectStatus().getShards()) {
      var request = new RecoveryRequest(Step.FENCE_CUTS, shard.groupId(), round);
      var position =
          SettlementPosition.decode(client.runStepOnLeader(request, 0).encodedPosition());
      sealedEpoch = Math.min(sealedEpoch, position.sealedEpoch());
      long seenEpoch = position.settledEpoch();
      if (seenEpoch > settledEpoch) {
        throw new OperatorException(
            "shard %d has seen epoch %d settle since the plan was made; run 'rivanne recover' again"
                .formatted(shard.groupId(), seenEpoch));
      }
    }
    return sealedEpoch;
  }

  private RecoveryPlan planShards(ClusterStatus status, List<GroupView> lostShards) {
    List<String> refusals = findUnresponsiveReplicas(status, lostShards);
    if (status.getLedger().findLeader().isEmpty()) {
      refusals.add("the ledger has no leader, so its settled epoch is unknown");
    }
    if (!refusals.isEmpty()) {
      return createEmptyPlan(refusals);
    }
    // The ledger's leader may hold deltas from the lost replicas and settle them at any later time.
    // Its successor receives deltas only from the replicas that remain.
    long resignedTerm = client.runStepOnLeader(createRequest(Step.RESIGN, LEDGER), 0).term();
    RecoveryResponse response =
        client.runStepOnLeader(createRequest(Step.READ_POSITION, LEDGER), resignedTerm + 1);
    SettlementPosition ledger = SettlementPosition.decode(response.encodedPosition());
    if (ledger.isRebuilding()) {
      return createEmptyPlan(List.of("the recovery of the ledger is unfinished"));
    }
    List<Survivor> survivors =
        lostShards.stream().map(shard -> selectSurvivor(status, shard, ledger.calendar())).toList();
    survivors.forEach(survivor -> checkShard(survivor, ledger).ifPresent(refusals::add));
    return new RecoveryPlan(survivors, ledger.settledEpoch(), refusals);
  }

  private static Optional<String> checkShard(Survivor survivor, SettlementPosition ledger) {
    int shard = survivor.groupId();
    long epoch = ledger.settledEpoch();
    SettlementPosition position = survivor.decodePosition();
    boolean hasSettledFills =
        position.getTotals(shard, epoch).equals(ledger.getTotals(shard, epoch));
    // The survivor seals the epochs that it lacks if they have no fills, unless it has no state.
    if (position.sealedEpoch() < epoch && (!hasSettledFills || position.sealedEpoch() == 0)) {
      return Optional.of(
          "the best copy of shard %d, on %s, ends after epoch %d, but epoch %d is settled"
              .formatted(shard, survivor.node().name(), position.sealedEpoch(), epoch));
    }
    if (!hasSettledFills) {
      return Optional.of(
          "the best copy of shard %d, on %s, has other fills than those settled through epoch %d"
              .formatted(shard, survivor.node().name(), epoch));
    }
    return Optional.empty();
  }

  /**
   * An epoch is a pure function of the shards' fills. One that the survivor lacks therefore settles
   * again with the same rows and hash: from the shards' deltas, or else from their histories.
   */
  private RecoveryPlan planLedger(ClusterStatus status) {
    List<String> refusals = findUnresponsiveReplicas(status, List.of(status.getLedger()));
    for (GroupView shard : status.getShards()) {
      if (shard.findLeader().isEmpty()) {
        refusals.add(
            GroupNames.getDisplayName(shard.groupId())
                + " has no leader, so its deltas are unknown");
      }
    }
    if (!refusals.isEmpty()) {
      return createEmptyPlan(refusals);
    }
    List<SettlementPosition> shards = readShardPositions();
    SettlementPosition furthest = findFurthest(shards);
    Survivor survivor = selectSurvivor(status, status.getLedger(), TradingCalendar.INITIAL);
    SettlementPosition ledger = survivor.decodePosition();
    long epoch = ledger.settledEpoch();
    long discardedEpoch = furthest.settledEpoch();
    if (epoch < discardedEpoch && !canRebuild(ledger, shards)) {
      refusals.add(
          "the best copy of the ledger, on %s, ends after epoch %d, but shards saw epoch %d settle"
              .formatted(survivor.node().name(), epoch, discardedEpoch));
    }
    return new RecoveryPlan(List.of(survivor), Math.max(epoch, discardedEpoch), refusals);
  }

  private boolean canRebuild(SettlementPosition ledger, List<SettlementPosition> shards) {
    SettlementPosition furthest = findFurthest(shards);
    return ledger.settledEpoch() > 0
        && canRepeatDayCommands(ledger, furthest)
        && new MissedEpochs(history, waiter, ledger, shards, furthest.settledEpoch())
            .getIncompleteShards()
            .isEmpty();
  }

  private static boolean canRepeatDayCommands(SettlementPosition ledger, SettlementPosition shard) {
    List<DaySchedule> closes = new ArrayList<>(shard.listCloses());
    DaySchedule known = ledger.schedule();
    // Until its last epoch has settled, the survivor's close may be one that never committed.
    boolean isKnownCloseConfirmed =
        known.closeEpoch() <= ledger.settledEpoch()
            || closes.stream().anyMatch(close -> isSameClose(close, known));
    closes.removeIf(close -> close.closingDay() <= known.closingDay());
    DaySchedule previous = known;
    for (DaySchedule close : closes) {
      long schedulingEpoch = close.getSchedulingEpoch();
      if (close.closingDay() != previous.closingDay() + 1
          || schedulingEpoch < Math.max(ledger.settledEpoch(), previous.closeEpoch())
          || schedulingEpoch >= shard.settledEpoch()) {
        return false;
      }
      previous = close;
    }
    return isKnownCloseConfirmed
        && isSameClose(previous, shard.schedule())
        && known.archivedDay() <= shard.schedule().archivedDay();
  }

  private static boolean isSameClose(DaySchedule first, DaySchedule second) {
    return first.closingDay() == second.closingDay() && first.closeEpoch() == second.closeEpoch();
  }

  /** A damaged replica competes too, because it may have lost its log but kept a newer snapshot. */
  private Survivor selectSurvivor(ClusterStatus status, GroupView group, TradingCalendar calendar) {
    int groupId = group.groupId();
    List<NodeConfig> replicas = group.listReplicas();
    List<RecoveryResponse> logs =
        replicas.stream()
            .map(node -> client.runStep(node, createRequest(Step.DESCRIBE_LOG, groupId)))
            .toList();
    NodeConfig best = replicas.get(logs.indexOf(Collections.max(logs, LOG_ORDER)));
    RecoveryResponse state = client.runStep(best, createRequest(Step.DRY_RUN, groupId));
    long commitIndex = logs.stream().mapToLong(RecoveryResponse::commitIndex).max().orElseThrow();
    // The ledger assigns no identifiers, so it can keep its uncommitted entries.
    long keptIndex =
        groupId == LEDGER ? state.lastLogIndex() : Math.min(commitIndex, state.lastLogIndex());
    long highestTerm = logs.stream().mapToLong(RecoveryResponse::term).max().orElseThrow();
    return new Survivor(
        groupId,
        best,
        replicas,
        selectVoters(status, group),
        state,
        keptIndex,
        RecoveryRequest.computeNextRound(highestTerm),
        calendar);
  }

  private static List<String> findUnresponsiveReplicas(
      ClusterStatus status, List<GroupView> groups) {
    return groups.stream()
        .flatMap(group -> status.findUnresponsiveReplicas(group).stream())
        .distinct()
        .map(
            node ->
                node.name()
                    + (status.isStarting(node)
                        ? " is starting and may hold newer data; see 'rivanne status'"
                        : " is down and may hold newer data; start or replace it"))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /**
   * A voter without a replica cannot be fenced, so the configured nodes take its place. Otherwise
   * the forced leader could lack a majority, or commit without a second copy.
   */
  private static List<NodeConfig> selectVoters(ClusterStatus status, GroupView group) {
    if (group.absentVoterIds().isEmpty()) {
      return group.members();
    }
    List<Integer> configuredIds = status.getConfig().getReplicaNodeIds(group.groupId());
    return group.listReplicas().stream()
        .filter(node -> group.members().contains(node) || configuredIds.contains(node.id()))
        .toList();
  }

  private static RecoveryPlan createEmptyPlan(List<String> refusals) {
    return new RecoveryPlan(List.of(), 0, refusals);
  }

  private static RecoveryRequest createRequest(Step step, int groupId) {
    return new RecoveryRequest(step, groupId, /* round= */ 0);
  }
}
