package com.rivanne.node.ledger;

import com.rivanne.settlement.EpochAccumulator.Partition;
import com.rivanne.settlement.LedgerEntry;
import com.rivanne.settlement.RowCheck;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one epoch while the leader's workers pack and then check its partitions. The first
 * chunks are replicated while later ones are packed, and all are checked while they commit. Owned
 * by the ledger's event loop, except where noted.
 */
final class EpochBuild {
  private static final int UNKNOWN_COUNT = -1;

  private final LedgerContext context;
  private final long epoch;
  private final Runnable onProgress;
  // Shared by the workers, so that one without a CPU delays only the task that it has taken.
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  // The results that wait for an earlier partition, by index.
  private final Map<Integer, List<byte[]>> earlyPayloads = new HashMap<>();
  private final Map<Integer, RowCheck> earlyChecks = new HashMap<>();
  private final Queue<byte[]> payloads = new ArrayDeque<>();
  private final RowCheck check = new RowCheck();
  private int partitionCount = UNKNOWN_COUNT;
  private int packedCount;
  private int checkedCount;
  private int chunkCount;

  /** {@code onProgress} runs on the loop after each result of a worker. */
  EpochBuild(LedgerContext context, long epoch, Runnable onProgress) {
    this.context = context;
    this.epoch = epoch;
    this.onProgress = onProgress;
  }

  /** {@code partitions} runs on the netting worker. */
  void startWorkers(Supplier<List<Partition>> partitions) {
    context.nettingWorker().execute(() -> buildPartitions(partitions.get()));
  }

  /** Removes the log entry of the next chunk, or returns null if none is ready. */
  byte @Nullable [] pollPayload() {
    return payloads.poll();
  }

  /** Returns whether {@link #pollPayload} has returned every chunk. */
  boolean isDrained() {
    return packedCount == partitionCount && payloads.isEmpty();
  }

  int getChunkCount() {
    return chunkCount;
  }

  /** Returns the check of all chunks, or null while it runs. */
  @Nullable RowCheck findCheck() {
    return checkedCount == partitionCount ? check : null;
  }

  /** Runs on the netting worker. */
  private void buildPartitions(List<Partition> partitions) {
    reportProgress(() -> partitionCount = partitions.size());
    for (int index = 0; index < partitions.size(); index++) {
      int partitionIndex = index;
      tasks.add(() -> packPartition(partitionIndex, partitions.get(partitionIndex)));
    }
    if (partitions.size() > 1) {
      context.buildWorkers().forEach(worker -> worker.execute(this::runTasks));
    }
    runTasks();
  }

  /** Runs on a worker. */
  private void runTasks() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
  }

  /** Runs on a worker. */
  private void packPartition(int index, Partition partition) {
    List<byte[]> chunks = partition.buildChunks();
    List<byte[]> entries =
        chunks.stream().map(chunk -> new LedgerEntry.Chunk(epoch, chunk).toPayload()).toList();
    reportProgress(() -> addPayloads(index, entries));
    tasks.add(
        () -> {
          RowCheck partitionCheck = new RowCheck();
          chunks.forEach(partitionCheck::addChunk);
          reportProgress(() -> addCheck(index, partitionCheck));
        });
  }

  /** Runs on a worker, and has the loop make {@code change}. */
  private void reportProgress(Runnable change) {
    context
        .loop()
        .execute(
            () -> {
              change.run();
              onProgress.run();
            });
  }

  private void addPayloads(int index, List<byte[]> entries) {
    chunkCount += entries.size();
    earlyPayloads.put(index, entries);
    while (earlyPayloads.containsKey(packedCount)) {
      payloads.addAll(Objects.requireNonNull(earlyPayloads.remove(packedCount++)));
    }
  }

  private void addCheck(int index, RowCheck partitionCheck) {
    earlyChecks.put(index, partitionCheck);
    while (earlyChecks.containsKey(checkedCount)) {
      check.appendCheck(Objects.requireNonNull(earlyChecks.remove(checkedCount++)));
      check.hashRows();
    }
  }
}
