package com.rivanne.benchmarks;

import com.rivanne.history.HistoryConfig;
import com.rivanne.history.RetryCache;
import com.rivanne.history.ShardHistory;
import com.rivanne.replicationtestkit.FollowerReplica;
import com.rivanne.storage.local.LocalDirectory;
import com.rivanne.transport.WorkerKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.commons.io.file.PathUtils;

/**
 * Hosts histories with default settings, real files and worker threads, but without Raft. The
 * calling thread is their event loop.
 */
final class HistoryHost implements AutoCloseable {
  private final Path directory;
  private final BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();
  private final RetryCache retryCache = new RetryCache(HistoryConfig.DEFAULT.retryCacheCapacity());
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private final ExecutorService foregroundWorker = Executors.newSingleThreadExecutor();
  private final ExecutorService backgroundWorker = Executors.newSingleThreadExecutor();
  private final List<ShardHistory> histories = new ArrayList<>();

  private Executor reportWorker = backgroundWorker;

  HistoryHost() throws IOException {
    directory = Files.createTempDirectory("rivanne-benchmark");
  }

  /** Runs the scans for pages of past reports on {@code worker}. */
  void setReportWorker(Executor worker) {
    reportWorker = worker;
  }

  ShardHistory createHistory(int shard) {
    ShardHistory history =
        ShardHistory.restore(
            new Follower(shard),
            loopTasks::add,
            retryCache,
            LocalDirectory.open(directory).openSubdirectory("shard-" + shard),
            HistoryConfig.DEFAULT,
            null);
    history.start();
    histories.add(history);
    return history;
  }

  void runCompletions() {
    while (!loopTasks.isEmpty()) {
      loopTasks.remove().run();
    }
  }

  /** Waits for a worker to finish a task, and runs its completion. */
  void awaitCompletion() {
    try {
      loopTasks.take().run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for a worker", e);
    }
  }

  @Override
  public void close() throws IOException {
    histories.forEach(ShardHistory::stop);
    List.of(writer, foregroundWorker, backgroundWorker).forEach(ExecutorService::close);
    histories.forEach(ShardHistory::closeFiles);
    PathUtils.deleteDirectory(directory);
  }

  private final class Follower extends FollowerReplica {

    Follower(int shard) {
      super(shard);
    }

    @Override
    public long getTerm() {
      return 1;
    }

    @Override
    public Executor getWriter() {
      return writer;
    }

    @Override
    public Executor createWorker(String name, WorkerKind kind) {
      if (name.equals("history-reports")) {
        return task -> reportWorker.execute(task);
      }
      return kind == WorkerKind.FOREGROUND ? foregroundWorker : backgroundWorker;
    }
  }
}
