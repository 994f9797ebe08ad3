package com.rivanne.replication;

import com.rivanne.raft.Entry;
import com.rivanne.raft.HardState;
import com.rivanne.raft.Message;
import com.rivanne.raft.RaftOutput;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2ObjectHashMap;

/** Carries out one group's Raft effects on its event loop's network and disk. */
final class RaftEffects implements RaftOutput {
  private final int groupId;
  private final LoopDisk disk;
  private final Int2ObjectHashMap<PeerNetwork.Route> routeByPeerId = new Int2ObjectHashMap<>();
  private final LongConsumer onPersisted;
  private final IntConsumer onSnapshotNeeded;

  RaftEffects(
      LoopContext context, int groupId, LongConsumer onPersisted, IntConsumer onSnapshotNeeded) {
    this.groupId = groupId;
    this.disk = context.disk();
    this.onPersisted = onPersisted;
    this.onSnapshotNeeded = onSnapshotNeeded;
    for (int peerId : context.getPeerIds(groupId)) {
      routeByPeerId.put(peerId, context.network().openRoute(peerId, groupId));
    }
  }

  @Override
  public void send(int receiverId, Message message) {
    Objects.requireNonNull(routeByPeerId.get(receiverId)).sendMessage(groupId, message);
  }

  @Override
  public void persistHardState(long writeNumber, HardState hardState) {
    disk.appendHardState(groupId, hardState, () -> onPersisted.accept(writeNumber));
  }

  @Override
  public void persistEntries(long writeNumber, long firstIndex, List<Entry> entries) {
    disk.appendEntries(groupId, firstIndex, entries, () -> onPersisted.accept(writeNumber));
  }

  @Override
  public void persistLogReset(long writeNumber, long snapshotIndex) {
    disk.resetLog(groupId, snapshotIndex, 0, () -> onPersisted.accept(writeNumber));
  }

  @Override
  public void requestSnapshot(int leaderId, long minIndex) {
    // The leader's latest snapshot is never older than the start of its log.
    onSnapshotNeeded.accept(leaderId);
  }
}
