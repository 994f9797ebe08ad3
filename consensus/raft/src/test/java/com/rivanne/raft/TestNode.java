package com.rivanne.raft;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;

/** Hosts one replica on a {@link TestDisk}. Writes become durable only when the test syncs them. */
final class TestNode implements RaftOutput {
  private record Write(long number, Runnable effect) {}

  final int id;
  private final TestGroup group;
  private final ArrayDeque<Write> unsyncedWrites = new ArrayDeque<>();
  private RaftConfig config;
  TestDisk disk;
  // Null while the node is down.
  RaftReplica replica;
  long processId;
  boolean diskStalled;
  long appliedIndex;
  long requestedSnapshotIndex;

  TestNode(TestGroup group, int id) {
    this.group = group;
    this.id = id;
    disk = new TestDisk(createFormattedState());
  }

  boolean isUp() {
    return replica != null;
  }

  /** Starts as after a reboot, which leaves no evidence that the disk is current. */
  void start() {
    config = group.createConfig(id);
    resumeProcess();
  }

  /** Restarts in the lineage of the previous process. */
  void resumeProcess() {
    resumeProcess(new ProcessArbiter(++group.processCount));
  }

  /** As {@link #resumeProcess()}, in a process that may host replicas of other groups too. */
  void resumeProcess(ProcessArbiter arbiter) {
    crashProcess();
    processId = arbiter.getProcessId();
    replica = new RaftReplica(config, arbiter, disk.copyState(), group.random.split(), this);
    appliedIndex = disk.snapshotIndex;
    requestedSnapshotIndex = 0;
    flush();
  }

  void crashProcess() {
    replica = null;
    unsyncedWrites.clear();
  }

  void restartProcess() {
    restartFrom(disk.copyState());
  }

  void restartEmpty() {
    restartFrom(StoredState.createEmpty(HardState.forEmptyStorage(group.initialVoterIds)));
  }

  void restartFormatted() {
    restartFrom(createFormattedState());
  }

  void restartFrom(StoredState state) {
    crashProcess();
    disk = new TestDisk(state);
    start();
  }

  long proposeEntry(String command) {
    return replica.proposeEntry(command.getBytes(StandardCharsets.UTF_8));
  }

  void flush() {
    replica.flush();
    group.checker.checkNode(this);
  }

  /** Returns whether any write became durable. */
  boolean syncWrites(int maxCount) {
    int count = diskStalled ? 0 : Math.min(maxCount, unsyncedWrites.size());
    for (int index = 0; index < count; index++) {
      Write write = unsyncedWrites.remove();
      write.effect().run();
      replica.onPersisted(write.number());
    }
    flush();
    return count > 0;
  }

  void takeSnapshot() {
    disk.snapshotIndex = appliedIndex;
    disk.snapshotTerm = replica.getEntryTerm(appliedIndex);
    replica.compactLog(appliedIndex);
  }

  /** Returns whether {@code source} has a snapshot that this node has requested. */
  boolean installSnapshotFrom(TestNode source) {
    long index = source.disk.snapshotIndex;
    if (requestedSnapshotIndex == 0
        || index < Math.max(requestedSnapshotIndex, disk.snapshotIndex)) {
      return false;
    }
    requestedSnapshotIndex = 0;
    appliedIndex = index;
    disk.snapshotIndex = index;
    disk.snapshotTerm = source.disk.snapshotTerm;
    replica.onSnapshotInstalled(index, disk.snapshotTerm);
    flush();
    return true;
  }

  private StoredState createFormattedState() {
    return StoredState.createEmpty(
        group.initialVoterIds.contains(id)
            ? HardState.forNewGroup(group.initialVoterIds)
            : HardState.forEmptyStorage(group.initialVoterIds));
  }

  @Override
  public void send(int receiverId, Message message) {
    if (equals(group.getConnectedProcess(id, receiverId))) {
      group.packets.add(new TestGroup.Packet(id, receiverId, message.copy()));
    }
  }

  @Override
  public void persistHardState(long writeNumber, HardState hardState) {
    unsyncedWrites.add(new Write(writeNumber, () -> disk.hardState = hardState));
  }

  @Override
  public void persistEntries(long writeNumber, long firstIndex, List<Entry> entries) {
    List<Entry> copies = entries.stream().map(Entry::copy).toList();
    unsyncedWrites.add(new Write(writeNumber, () -> disk.replaceSuffix(firstIndex, copies)));
  }

  @Override
  public void persistLogReset(long writeNumber, long snapshotIndex) {
    unsyncedWrites.add(new Write(writeNumber, () -> disk.resetLog(snapshotIndex)));
  }

  @Override
  public void requestSnapshot(int leaderId, long minIndex) {
    requestedSnapshotIndex = minIndex;
  }
}
