package com.rivanne.node.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.matching.ShardEntries;
import com.rivanne.replication.StateMachine;
import com.rivanne.replicationtestkit.FollowerReplica;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.Executor;

/** A replica whose elections, commits and read confirmations the test performs. */
final class ScriptedReplica extends FollowerReplica {
  private static final byte SEAL_ENTRY_TYPE = ShardEntries.encodeSealEpoch(0, 0)[0];

  final Queue<Entry> unappliedEntries = new ArrayDeque<>();
  final Queue<ReadCallback> pendingReads = new ArrayDeque<>();
  long term = 1;
  boolean leading = true;
  boolean transferring;
  boolean diskSpaceLow;
  boolean memoryLow;

  private final Host host;
  private final Executor writer;
  private final Queue<Runnable> pausedTasks = new ArrayDeque<>();
  private boolean workersPaused;
  private long appliedIndex;

  record Entry(long term, byte[] payload) {}

  ScriptedReplica(Host host) {
    super(0);
    this.host = host;
    this.writer = host.createWorker("writer", WorkerKind.BACKGROUND);
  }

  /** Applies entries until none is left or one is suspended. */
  void applyEntries(StateMachine machine) {
    for (Entry entry = unappliedEntries.peek();
        entry != null
            && machine.applyEntry(appliedIndex + 1, entry.term(), new ByteReader(entry.payload()));
        entry = unappliedEntries.peek()) {
      unappliedEntries.remove();
      appliedIndex++;
    }
  }

  /** Keeps the later tasks of all workers but the writer from running. */
  void pauseWorkers() {
    workersPaused = true;
  }

  void resumeWorkers() {
    workersPaused = false;
    pausedTasks.forEach(Runnable::run);
    pausedTasks.clear();
  }

  @Override
  public boolean isLeader() {
    return leading;
  }

  @Override
  public boolean hasUnappliedEntries() {
    return !unappliedEntries.isEmpty();
  }

  @Override
  public int getLeaderId() {
    return leading ? 0 : NO_LEADER;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public long proposeEntry(byte[] payload) {
    return proposeBatch(payload, payload.length);
  }

  @Override
  public long proposeBatch(byte[] buffer, int length) {
    byte[] payload = Arrays.copyOf(buffer, length);
    // Without a ledger the shard would seal by its own clock, so only the test appends seals.
    if (!leading || transferring || readEntryType(payload) == SEAL_ENTRY_TYPE) {
      return NOT_PROPOSED;
    }
    unappliedEntries.add(new Entry(term, payload));
    return appliedIndex + unappliedEntries.size();
  }

  private static int readEntryType(byte[] payload) {
    ByteReader entry = new ByteReader(payload);
    ShardEntries.readTime(entry);
    return entry.readByte();
  }

  @Override
  public void confirmRead(ReadCallback callback) {
    pendingReads.add(callback);
  }

  @Override
  public boolean isDiskSpaceLow() {
    return diskSpaceLow;
  }

  @Override
  public boolean isMemoryLow() {
    return memoryLow;
  }

  @Override
  public Executor getWriter() {
    return writer;
  }

  @Override
  public Executor createWorker(String name, WorkerKind kind) {
    Executor worker = host.createWorker(name, kind);
    return task -> {
      if (workersPaused) {
        pausedTasks.add(() -> worker.execute(task));
      } else {
        worker.execute(task);
      }
    };
  }
}
