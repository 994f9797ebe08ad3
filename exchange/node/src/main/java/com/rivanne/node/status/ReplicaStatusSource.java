package com.rivanne.node.status;

import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.cluster.status.GroupStatus.Phase;
import com.rivanne.cluster.status.Hop;
import com.rivanne.raft.RaftStatus;
import com.rivanne.raft.Trust;
import com.rivanne.replication.host.ReplicaHost;
import com.rivanne.replication.host.ReplicaStatus;
import com.rivanne.replicationapi.DiskCondition;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports the replicas of one event loop. */
public final class ReplicaStatusSource implements StatusSource {
  private final ReplicaHost replicas;
  private final IntToLongFunction epochByGroupId;
  private final Consumer<Activity> activityCollector;
  private final BooleanSupplier ledgerUnreachable;
  private final Supplier<List<Integer>> frozenShards;
  private final Supplier<@Nullable String> lateStep;
  private final Supplier<String> zoneRulesVersion;

  /** {@code epochByGroupId} supplies {@link GroupStatus#epoch()}. */
  public ReplicaStatusSource(
      ReplicaHost replicas,
      IntToLongFunction epochByGroupId,
      Consumer<Activity> activityCollector,
      BooleanSupplier ledgerUnreachable,
      Supplier<List<Integer>> frozenShards,
      Supplier<@Nullable String> lateStep,
      Supplier<String> zoneRulesVersion) {
    this.zoneRulesVersion = zoneRulesVersion;
    this.lateStep = lateStep;
    this.frozenShards = frozenShards;
    this.ledgerUnreachable = ledgerUnreachable;
    this.activityCollector = activityCollector;
    this.replicas = replicas;
    this.epochByGroupId = epochByGroupId;
  }

  @Override
  public List<GroupStatus> getGroups() {
    return replicas.getStatuses().stream().map(this::toGroupStatus).toList();
  }

  @Override
  public void collectActivity(Activity total) {
    total.getHop(Hop.LOG_SYNC).addHistogram(replicas.getSyncDurations());
    activityCollector.accept(total);
  }

  @Override
  public boolean isLedgerUnreachable() {
    return ledgerUnreachable.getAsBoolean();
  }

  @Override
  public List<Integer> getFrozenShards() {
    return frozenShards.get();
  }

  @Override
  public @Nullable String describeLateStep() {
    return lateStep.get();
  }

  @Override
  public String getZoneRulesVersion() {
    return zoneRulesVersion.get();
  }

  @Override
  public boolean isSpaceLow() {
    return replicas.getDiskCondition() == DiskCondition.SPACE_LOW;
  }

  @Override
  public boolean hasDownloadExceedingSpace() {
    return replicas.hasDownloadExceedingSpace();
  }

  @Override
  public boolean isStateNearHeapLimit() {
    return replicas.isStateNearHeapLimit();
  }

  @Override
  public boolean isNodeSlow() {
    return replicas.isNodeSlow();
  }

  @Override
  public void trustDisk() {
    replicas.trustDisk();
  }

  private GroupStatus toGroupStatus(ReplicaStatus replica) {
    RaftStatus raft = replica.raft();
    Phase phase =
        switch (raft.waitReason()) {
          case NONE -> {
            if (!replica.caughtUp()) {
              yield Phase.CATCH_UP;
            }
            yield replica.needsOperatorEntries() ? Phase.REBUILD : Phase.SERVING;
          }
          case HANDSHAKE -> Phase.HANDSHAKE;
          case MAJORITY_DAMAGED -> Phase.MAJORITY_DAMAGED;
          case NEW_GROUP -> Phase.NEW_GROUP;
          case ELECTION -> Phase.ELECTION;
          case CATCH_UP -> Phase.CATCH_UP;
        };
    return new GroupStatus(
        replica.groupId(),
        replica.leading(),
        raft.term(),
        replica.appliedIndex(),
        epochByGroupId.applyAsLong(replica.groupId()),
        raft.isCurrent() && replica.caughtUp(),
        raft.trust() == Trust.DAMAGED,
        phase,
        replica.disk(),
        raft.awaitedIds(),
        raft.membership().voterIds(),
        raft.membership().learnerIds(),
        raft.membership().target().revision(),
        replica.compatibility());
  }
}
