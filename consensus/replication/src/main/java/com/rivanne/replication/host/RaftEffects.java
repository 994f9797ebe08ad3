package com.rivanne.replication.host;

import com.rivanne.raft.Entry;
import com.rivanne.raft.HardState;
import com.rivanne.raft.Message;
import com.rivanne.raft.RaftOutput;
import com.rivanne.replication.disk.DeferredSnapshotLoss;
import com.rivanne.replication.disk.LogSuffix;
import com.rivanne.replication.disk.LoopDisk;
import com.rivanne.replication.loop.LoopBinding;
import com.rivanne.replication.peer.PeerNetwork;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Carries out one group's Raft effects on its event loop's network and disk. */
final class RaftEffects implements RaftOutput {
  /** Implements {@link RaftOutput#requestSnapshot}. */
  interface SnapshotRequestHandler {
    void requestSnapshot(int leaderId, long minIndex);
  }

  private final LoopBinding binding;
  private final int groupId;
  private final LongConsumer onPersisted;
  private final SnapshotRequestHandler onSnapshotNeeded;
  // Only the replica's event loop writes it.
  private final AtomicLong appendedBytes = new AtomicLong();
  private @Nullable DeferredSnapshotLoss snapshotLoss;

  RaftEffects(
      LoopBinding binding,
      int groupId,
      LongConsumer onPersisted,
      SnapshotRequestHandler onSnapshotNeeded) {
    this.binding = binding;
    this.groupId = groupId;
    this.onPersisted = onPersisted;
    this.onSnapshotNeeded = onSnapshotNeeded;
  }

  /** Returns the payload bytes of all entries written so far. Thread-safe. */
  long getAppendedBytes() {
    return appendedBytes.get();
  }

  /** Keeps the group's stored entries until Raft writes what a leader has sent. */
  void deferSnapshotLoss(DeferredSnapshotLoss loss) {
    snapshotLoss = loss;
  }

  /** Returns the stored entries that Raft lacks because their snapshot is lost, or null. */
  @Nullable LogSuffix getOrphanedSuffix() {
    return snapshotLoss == null ? null : snapshotLoss.getStoredSuffix();
  }

  @Override
  public void send(int receiverId, Message message) {
    PeerNetwork.Route route = binding.getContext().network().openRoute(receiverId);
    if (route != null) {
      route.sendMessage(groupId, message);
    }
  }

  @Override
  public void persistHardState(long writeNumber, HardState hardState) {
    if (!hardState.damaged()) {
      recordSnapshotLoss();
    }
    HardState stored = snapshotLoss == null ? hardState : snapshotLoss.updateHardState(hardState);
    getDisk().appendHardState(groupId, stored, createCompletion(writeNumber));
  }

  @Override
  public void persistEntries(long writeNumber, long firstIndex, List<Entry> entries) {
    recordSnapshotLoss();
    getDisk().appendEntries(groupId, firstIndex, entries, createCompletion(writeNumber));
    for (int offset = 0; offset < entries.size(); offset++) {
      appendedBytes.setRelease(appendedBytes.getPlain() + entries.get(offset).length());
    }
  }

  @Override
  public void persistLogReset(long writeNumber, long snapshotIndex) {
    if (snapshotLoss != null && snapshotIndex == snapshotLoss.getSnapshotIndex()) {
      // Raft resets an empty log at its start. Recording the loss will include that reset.
      getDisk().runAfterSync(createCompletion(writeNumber));
      return;
    }
    recordSnapshotLoss();
    getDisk().resetLog(groupId, snapshotIndex, createCompletion(writeNumber));
  }

  @Override
  public void requestSnapshot(int leaderId, long minIndex) {
    onSnapshotNeeded.requestSnapshot(leaderId, minIndex);
  }

  private void recordSnapshotLoss() {
    if (snapshotLoss != null) {
      getDisk().replaceState(groupId, snapshotLoss.createReplacementState(), () -> {});
      snapshotLoss = null;
    }
  }

  private LoopDisk getDisk() {
    return binding.getContext().disk();
  }

  private Runnable createCompletion(long writeNumber) {
    return binding.bindCallback(onPersisted, writeNumber);
  }
}
