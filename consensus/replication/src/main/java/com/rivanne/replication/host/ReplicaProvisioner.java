package com.rivanne.replication.host;

import com.rivanne.raft.BootVector;
import com.rivanne.raft.HardState;
import com.rivanne.raft.Membership;
import com.rivanne.raft.Message;
import com.rivanne.raft.StoredState;
import com.rivanne.replication.disk.DataDirectory.StoredReplica;
import com.rivanne.replication.disk.LogSuffix;
import com.rivanne.replication.disk.StorageLoss;
import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replication.peer.PeerNetwork;
import com.rivanne.storage.Directory;
import com.rivanne.storage.SnapshotStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates and deletes a node's replicas as their groups' memberships change. Thread-safe.
 *
 * <p>A deleted replica leaves a tombstone: a damaged hard state with the membership that excluded
 * it. Only a newer membership creates the replica again. A peer with an older one may need this
 * node for a quorum, and no other replica may have the tombstone's membership, so it is sent that.
 */
final class ReplicaProvisioner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaProvisioner.class);

  private final Directory root;
  private final Executor fileWorker;
  private final PlacementHistory placements;
  // The groups with a replica, from the start of its creation to the end of its deletion.
  private final Set<Integer> claimedGroupIds = ConcurrentHashMap.newKeySet();
  private final Map<Integer, HardState> tombstoneByGroupId = new ConcurrentHashMap<>();

  ReplicaProvisioner(Directory root, Executor fileWorker, PlacementHistory placements) {
    this.placements = placements;
    this.root = root;
    this.fileWorker = fileWorker;
  }

  List<Integer> getClaimedGroupIds() {
    return claimedGroupIds.stream().sorted().toList();
  }

  /** Returns false for a tombstone, after finishing the deletion of its files. Blocks. */
  boolean claimRecoveredReplica(StoredReplica stored, int nodeId) {
    HardState hardState = stored.raftState().hardState();
    if (hardState.membership().isMember(nodeId)
        || !hardState.damaged()
        || !stored.raftState().entries().isEmpty()
        || stored.loss() == StorageLoss.SNAPSHOT
        || stored.raftState().snapshotIndex() > 0) {
      return claimedGroupIds.add(stored.groupId());
    }
    tombstoneByGroupId.put(stored.groupId(), hardState);
    deleteFiles(stored.snapshots());
    return false;
  }

  /**
   * Creates an empty replica if {@code message} shows that this node has joined its group, and
   * passes it to {@code onCreated} on the calling loop. Tells {@code peerId} if the node has left.
   */
  void createIfMember(
      LoopContext context,
      int peerId,
      int groupId,
      Message message,
      Consumer<StoredReplica> onCreated) {
    Membership membership = message.findMembership();
    if (membership == null || groupId >= context.getCluster().getMovableGroupCount()) {
      return;
    }
    HardState tombstone = tombstoneByGroupId.get(groupId);
    BootVector boots = tombstone == null ? BootVector.EMPTY : tombstone.boots();
    if (!membership.isMember(context.nodeId())) {
      // A restarted sole voter waits for every node of its target, with or without a replica.
      if (membership.hasSoleVoter(peerId) && !claimedGroupIds.contains(groupId)) {
        Membership known = tombstone == null ? membership : tombstone.membership();
        if (!known.isNewerThan(membership)) {
          known = placements.advanceTargetRevision(groupId, membership);
        }
        sendMessage(
            context,
            peerId,
            groupId,
            Message.createRemovalNotice(known, boots, message.senderBootId()));
      }
      return;
    }
    if (tombstone != null && !membership.isNewerThan(tombstone.membership())) {
      // Version 0 is the guess of a replica that lost its log. An outdated tombstone could exclude
      // that replica, and make it delete its files.
      if (membership.version() > 0 && !claimedGroupIds.contains(groupId)) {
        sendMessage(
            context,
            peerId,
            groupId,
            Message.createRemovalNotice(tombstone.membership(), boots, 0));
      }
      return;
    }
    if (!claimedGroupIds.add(groupId)) {
      return;
    }
    LOGGER.info("Joining {}", context.getCluster().getGroupName(groupId));
    // The new boot ID must exceed the deleted replica's, which the sender may not know.
    BootVector knownBoots = boots.merge(message.getBootVector());
    StoredState state =
        StoredState.createEmpty(HardState.forEmptyReplica(message.term(), membership, knownBoots));
    fileWorker.execute(
        () -> {
          var snapshots =
              new SnapshotStore(root.openSubdirectory(context.getCluster().getGroupName(groupId)));
          deleteFiles(snapshots);
          var stored =
              new StoredReplica(
                  groupId,
                  snapshots,
                  state,
                  0,
                  StorageLoss.NONE,
                  /* markedDamaged= */ true,
                  LogSuffix.EMPTY);
          Runnable start =
              () -> {
                context.disk().replaceState(groupId, state, () -> {});
                onCreated.accept(stored);
              };
          context.loop().execute(start);
        });
  }

  /** Stops {@code replica} and deletes its data. Call on its loop. */
  void deleteReplica(LoopContext context, HostedReplica replica) {
    int groupId = replica.getGroupId();
    LOGGER.info(
        "Deleting {}, which has moved to other nodes", context.getCluster().getGroupName(groupId));
    StoredState tombstone = StoredState.createEmpty(replica.getRaft().createTombstone());
    tombstoneByGroupId.put(groupId, tombstone.hardState());
    Runnable deletion =
        () -> {
          deleteFiles(replica.getLifecycle().getStore());
          claimedGroupIds.remove(groupId);
        };
    replica.stop(
        () -> {
          context.disk().appendCommitIndex(groupId, 0);
          context.disk().replaceState(groupId, tombstone, () -> fileWorker.execute(deletion));
          context.disk().submitWrites();
        });
  }

  private static void sendMessage(LoopContext context, int peerId, int groupId, Message message) {
    PeerNetwork.Route route = context.network().openRoute(peerId);
    if (route != null) {
      route.sendMessage(groupId, message);
    }
  }

  private static void deleteFiles(SnapshotStore snapshots) {
    snapshots.deleteSnapshot();
    snapshots.restoreFiles(List.of());
  }
}
