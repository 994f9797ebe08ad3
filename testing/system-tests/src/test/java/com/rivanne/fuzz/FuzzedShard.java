package com.rivanne.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.history.HistoryConfig;
import com.rivanne.history.PrefetchedRequests;
import com.rivanne.history.RetryCache;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.RecordWindow;
import com.rivanne.matching.ShardConfig;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardLimits;
import com.rivanne.matching.ShardState;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replication.Replica;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.RetainedFile;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.WorkerKind;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** A shard's state machine and history on a simulated host, without replication. */
final class FuzzedShard {
  private static final Duration STEP = Duration.ofMillis(50);
  private static final int MAX_STEP_COUNT = 10_000;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedHost host = simulator.startNode(0, 1);
  private final Executor writer = host.createWorker("writer", WorkerKind.BACKGROUND);
  private final ShardState state;
  private final EntryBuilder builder;
  private long lastIndex;

  /** Restores the snapshot in {@code store}, or configures a new shard if there is none. */
  FuzzedShard(SnapshotStore store) {
    host.setFailureHandler(
        failure -> {
          throw (RuntimeException) failure;
        });
    Snapshot snapshot = store.loadSnapshot();
    ByteReader reader = snapshot == null ? null : new ByteReader(snapshot.state());
    store.restoreFiles(snapshot == null ? List.of() : snapshot.files());
    ShardHistory history =
        ShardHistory.restore(
            createReplica(),
            host.getEventLoop(0),
            new RetryCache(HistoryConfig.SMALL.retryCacheCapacity()),
            store.getFilesDirectory(),
            HistoryConfig.SMALL,
            reader);
    state = new ShardState(history, reader, 1, new RecordWindow());
    builder = state.createEntryBuilder(() -> {});
    history.start();
    applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));
    applyEntry(
        ShardEntries.encodeConfigure(
            new ShardConfig(3, List.of(SampleOrders.INSTRUMENT), new ShardLimits(8, 6, 2))));
  }

  /** Returns the reason and the order ID of each result. */
  List<String> applyEntry(byte[] payload) {
    List<String> results = new ArrayList<>();
    lastIndex++;
    for (int stepCount = 0;
        !state.applyEntry(payload, (reason, orderId, _) -> results.add(reason + " " + orderId));
        stepCount++) {
      assertThat(stepCount).isLessThan(MAX_STEP_COUNT);
      simulator.runFor(STEP);
    }
    return results;
  }

  /** Builds and applies the entry of one record as a leader does, and returns that entry. */
  byte[] commitRecord(byte[] record, long fillEpoch) {
    ByteReader batch = new ByteReader(record);
    for (int stepCount = 0;
        builder.addRecords(batch, 1, new PrefetchedRequests()) == 0;
        stepCount++) {
      assertThat(stepCount).isLessThan(MAX_STEP_COUNT);
      simulator.runFor(STEP);
    }
    byte[] entry = builder.takeEntry(fillEpoch, false, 0).toByteArray();
    applyEntry(entry);
    builder.onEntryApplied();
    return entry;
  }

  void saveSnapshot(SnapshotStore store) {
    // Merges must end before another instance takes over the files.
    simulator.runFor(STEP.multipliedBy(MAX_STEP_COUNT));
    CapturedSnapshot captured = state.captureSnapshot();
    writer.execute(
        () -> {
          ByteWriter encoded = new ByteWriter();
          List<RetainedFile> files = captured.writeTo(encoded).retained();
          store.saveSnapshot(
              new Snapshot(lastIndex, 1, encoded.toByteArray(), store.createManifest(files)));
        });
    simulator.runFor(STEP.multipliedBy(MAX_STEP_COUNT));
  }

  private Replica createReplica() {
    return (Replica)
        Proxy.newProxyInstance(
            Replica.class.getClassLoader(),
            new Class<?>[] {Replica.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getGroupId" -> 0;
                  case "getWriter" -> writer;
                  case "createWorker" ->
                      host.createWorker((String) arguments[0], (WorkerKind) arguments[1]);
                  case "resumeApply" -> null;
                  case "reportCorruption" ->
                      throw new CorruptDataException(
                          (String) arguments[0], "reported by the history");
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
