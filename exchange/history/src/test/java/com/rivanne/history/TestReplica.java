package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replicationtestkit.FollowerReplica;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.ManifestEntry;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.StorageFile;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Hosts one history on a memory disk. The test decides when each worker and the loop run a task.
 */
final class TestReplica extends FollowerReplica {
  static final int SHARD = 5;

  final MemoryDisk disk;
  final List<String> corruptFileNames = new ArrayList<>();
  ShardHistory history;
  int suspensionCount;

  private final HistoryConfig config;
  private final int clusterVersion;
  // Outlives each restore, as it does when a running node installs a snapshot.
  private final RetryCache retryCache;
  private final RandomGenerator random;
  // The loop's queue, the writer's queue, and one for each other worker.
  private final List<Queue<Runnable>> queues = new ArrayList<>();
  private byte[] snapshotState;
  private final SnapshotStore store;
  private List<ManifestEntry> manifest = List.of();
  private boolean resumed;

  TestReplica(HistoryConfig config, long seed) {
    this(config, seed, ClusterVersions.LATEST);
  }

  TestReplica(HistoryConfig config, long seed, int clusterVersion) {
    super(SHARD);
    this.clusterVersion = clusterVersion;
    this.config = config;
    retryCache = new RetryCache(config.retryCacheCapacity());
    disk = new MemoryDisk(seed);
    store = new SnapshotStore(disk.getRoot());
    random = new SplittableRandom(seed);
    restoreSnapshot();
  }

  Directory getDirectory() {
    return store.getFilesDirectory();
  }

  /** Runs the next task of a random queue, or returns false if all are empty. */
  boolean runOneTask() {
    List<Queue<Runnable>> busyQueues = queues.stream().filter(queue -> !queue.isEmpty()).toList();
    if (busyQueues.isEmpty()) {
      return false;
    }
    try {
      busyQueues.get(random.nextInt(busyQueues.size())).remove().run();
    } catch (CorruptDataException e) {
      reportCorruption(e.getFileName());
    }
    return true;
  }

  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(runOneTask()).as("a task is left while the condition is false").isTrue();
    }
  }

  /** Runs the writer's next task, if any, and then all tasks of the loop and the other workers. */
  void runOneWriterTask() {
    Queue<Runnable> writerQueue = queues.get(1);
    if (!writerQueue.isEmpty()) {
      writerQueue.remove().run();
    }
    List<Queue<Runnable>> otherQueues = new ArrayList<>(queues);
    otherQueues.remove(1);
    while (!otherQueues.stream().allMatch(Queue::isEmpty)) {
      otherQueues.stream().filter(queue -> !queue.isEmpty()).forEach(queue -> queue.remove().run());
    }
  }

  void runAllTasks() {
    runUntil(() -> queues.stream().allMatch(Queue::isEmpty));
  }

  /** Runs tasks until {@code operation} has passed a value to its callback. */
  <T> T awaitCallback(Consumer<Consumer<T>> operation) {
    List<T> values = new ArrayList<>();
    operation.accept(values::add);
    runUntil(() -> !values.isEmpty());
    return values.getFirst();
  }

  /** Repeats {@code lookup} as a state machine would: only after it has been resumed. */
  Lookup awaitLookup(Supplier<Lookup> lookup) {
    Lookup result = lookup.get();
    while (result == Lookup.PENDING) {
      suspensionCount++;
      resumed = false;
      runUntil(() -> resumed);
      result = lookup.get();
    }
    return result;
  }

  /** Queues the searches that a leader would need for {@code requests}. */
  static void prefetchRequests(ShardHistory history, OrderRequest... requests) {
    VerdictWriter verdicts =
        history.getRequests().createVerdictWriter(() -> {}, /* originalLive= */ _ -> false);
    PrefetchedRequests prefetched = new PrefetchedRequests();
    verdicts.startWindow(requests, requests.length);
    for (int index = 0; index < requests.length; index++) {
      verdicts.prefetchRequest(index, requests[index], prefetched);
    }
    verdicts.startPrefetches();
  }

  /** Captures a snapshot, and runs {@code onSaved} when the writer has saved it. */
  void startSnapshot(Runnable onSaved) {
    CapturedSnapshot snapshot = history.captureSnapshot();
    getWriter()
        .execute(
            () -> {
              ByteWriter state = new ByteWriter();
              CapturedSnapshot.Files files = snapshot.writeTo(state);
              getDirectory().sync();
              snapshotState = state.toByteArray();
              manifest = store.createManifest(files.retained());
              files.obsolete().forEach(getDirectory()::deleteFile);
              onSaved.run();
            });
  }

  /** Saves a snapshot and returns its state. */
  byte[] saveSnapshot() {
    return awaitCallback(callback -> startSnapshot(() -> callback.accept(snapshotState)));
  }

  void losePower() {
    disk.losePower();
    restoreSnapshot();
  }

  Map<String, String> readFilesAsHex() {
    Map<String, String> contents = new TreeMap<>();
    for (String name : getDirectory().listFiles()) {
      try (StorageFile file = getDirectory().openFile(name)) {
        contents.put(name, HexFormat.of().formatHex(file.readBytes(0, (int) file.getLength())));
      }
    }
    return contents;
  }

  private void restoreSnapshot() {
    queues.clear();
    queues.addAll(List.of(new ArrayDeque<>(), new ArrayDeque<>()));
    store.restoreFiles(manifest);
    ByteReader state = snapshotState == null ? null : new ByteReader(snapshotState);
    history =
        ShardHistory.restore(
            this, queues.getFirst()::add, retryCache, getDirectory(), config, state);
    history.start();
    if (state == null && clusterVersion >= ClusterVersions.V2) {
      history.enableVersion2();
    }
    if (clusterVersion >= ClusterVersions.V5) {
      history.enableVersion5();
    }
    if (clusterVersion >= ClusterVersions.V6) {
      history.enableVersion6();
    }
  }

  @Override
  public void resumeApply() {
    resumed = true;
  }

  @Override
  public void reportCorruption(String fileName) {
    corruptFileNames.add(fileName);
  }

  @Override
  public Executor getWriter() {
    return queues.get(1)::add;
  }

  @Override
  public Executor createWorker(String name, WorkerKind kind) {
    queues.add(new ArrayDeque<>());
    return queues.getLast()::add;
  }
}
