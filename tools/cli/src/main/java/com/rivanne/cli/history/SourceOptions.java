package com.rivanne.cli.history;

import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that selects where a read command finds history. */
final class SourceOptions {
  @Option(
      names = "--archive",
      paramLabel = "DIRECTORY",
      description = "Read an archived day instead of the cluster.")
  @Nullable Path archivePath;

  @Mixin ReadTimeoutOption timeoutOption = new ReadTimeoutOption();

  private @Nullable Consumer<String> retryListener;

  /** Reads from {@code source}, and writes its output on {@code outputThread}. */
  @FunctionalInterface
  interface ReadTask {
    void readHistory(HistorySource source, Executor outputThread) throws IOException;
  }

  /** Has {@link #runTask} wait indefinitely for a shard. {@code listener} gets each failure. */
  void enableListingRetries(Consumer<String> listener) {
    retryListener = listener;
  }

  private OperatorConnection openConnection(ClusterDirectory directory) throws IOException {
    while (true) {
      try {
        return OperatorConnection.openWithListing(directory, timeoutOption.timeout);
      } catch (CompletionException exception) {
        if (retryListener == null || !(exception.getCause() instanceof OperatorException cause)) {
          throw exception;
        }
        retryListener.accept(String.valueOf(cause.getMessage()));
      }
    }
  }

  void runTask(ClusterDirectory directory, EpochRangeOptions range, ReadTask task)
      throws IOException {
    if (archivePath != null) {
      try (ExecutorService pool = AuditRunner.createPool();
          ExecutorService outputThread = Executors.newSingleThreadExecutor()) {
        task.readHistory(
            ArchivePaths.openArchive(ArchivePaths.selectDay(archivePath, range.day), pool),
            outputThread);
      }
      return;
    }
    // Output has its own thread, so that a slow pipe cannot cause timeouts on the event loop.
    try (OperatorConnection connection = openConnection(directory);
        ExecutorService outputThread = Executors.newSingleThreadExecutor()) {
      task.readHistory(
          new ClusterHistory(connection.getSession(), timeoutOption.timeout), outputThread);
    }
  }
}
