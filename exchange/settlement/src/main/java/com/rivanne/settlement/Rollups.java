package com.rivanne.settlement;

import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.storage.Directory;
import com.rivanne.storage.RetainedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Rollup}s of a ledger replica, which bound the work of summing a firm's changes. One
 * covers each span of epochs whose scan for one firm would reach {@link
 * LedgerConfig#rollupScanBytes}, and one covers everything through each close of a day. Owned by
 * the ledger's event loop.
 *
 * <p>The log decides the spans. Which of them are built depends on timing; only a snapshot's list
 * of files shows that, and it never changes a sum.
 *
 * <table>
 *   <caption>The kinds of rollups</caption>
 *   <tr><th>Rollup<th>Span
 *   <tr><td>{@code rollup-A-B}<td>The epochs whose scan for one firm reads 64 MiB, which is 4,096
 *       or more
 *   <tr><td>{@code rollup-0-B}<td>Everything through the close of a trading day. It outlives that
 *       day's epochs.
 * </table>
 *
 * <p>A balance is the last close, plus the later rollups, plus the epochs after those. A worker
 * builds them at an eighth of a core, or at full speed if several are due.
 */
final class Rollups {
  private final Directory directory;
  private final LedgerConfig config;
  private final EpochStore epochs;
  private final LedgerStore.Workers workers;
  private final Runnable onBuilt;
  private final NavigableMap<EpochSpan, Rollup> builtRollups;
  // In order of their last epoch, which is the order in which they are built.
  private final List<EpochSpan> spans = new ArrayList<>();
  private long scanBytesSinceLastSpan;
  private @Nullable Rollup unfinishedRollup;

  /** Opens the rollups in {@code directory}. Blocks. */
  Rollups(
      Directory directory,
      LedgerConfig config,
      EpochStore epochs,
      LedgerStore.Workers workers,
      Runnable onBuilt) {
    this.directory = directory;
    this.config = config;
    this.epochs = epochs;
    this.workers = workers;
    this.onBuilt = onBuilt;
    builtRollups = Rollup.openAll(directory, config);
  }

  void onEpochAppended(SettledEpoch epoch) {
    byte[] rows = epoch.chunks().isEmpty() ? new byte[0] : epoch.chunks().getFirst();
    scanBytesSinceLastSpan +=
        new StoredSlice(new EpochSlice(epoch.epoch(), rows, epoch.summary()), 0)
            .estimateHeapBytes();
    if (scanBytesSinceLastSpan >= config.rollupScanBytes()) {
      addSpan(new EpochSpan(spans.isEmpty() ? 0 : spans.getLast().throughEpoch(), epoch.epoch()));
    }
  }

  void onDayClosed(long closeEpoch) {
    addSpan(new EpochSpan(0, closeEpoch));
  }

  boolean hasClosingBalances(long closeEpoch) {
    return builtRollups.containsKey(new EpochSpan(0, closeEpoch));
  }

  /**
   * Removes what the closing balances of {@code closeEpoch} replace, and returns its files' names.
   */
  List<String> dropDays(long closeEpoch) {
    EpochSpan closingSpan = new EpochSpan(0, closeEpoch);
    Predicate<EpochSpan> isReplaced =
        span -> span.throughEpoch() <= closeEpoch && !span.equals(closingSpan);
    spans.removeIf(isReplaced);
    List<String> fileNames = new ArrayList<>();
    for (EpochSpan span : builtRollups.keySet().stream().filter(isReplaced).toList()) {
      Objects.requireNonNull(builtRollups.remove(span))
          .listFiles()
          .forEach(file -> fileNames.add(file.name()));
    }
    return fileNames;
  }

  /** Covers {@code span} with the longest rollups that fit, and with stored epochs in between. */
  RowMerge planMerge(EpochSpan span, int firstFirm, int lastFirm) {
    List<RowSource> sources = new ArrayList<>();
    SliceReader slices = epochs.openSliceReader();
    long epoch = span.afterEpoch();
    while (epoch < span.throughEpoch()) {
      var longest = builtRollups.floorEntry(new EpochSpan(epoch, span.throughEpoch()));
      if (longest != null && longest.getKey().afterEpoch() == epoch) {
        sources.add(longest.getValue());
        epoch = longest.getKey().throughEpoch();
      } else {
        sources.add(new EpochRows(slices, new EpochSpan(epoch, span.throughEpoch()), lastFirm));
        epoch = span.throughEpoch();
      }
    }
    return new RowMerge(sources, firstFirm, lastFirm);
  }

  /** Starts to build the oldest missing rollup, unless one is being built. */
  void startNextBuild() {
    if (unfinishedRollup != null) {
      return;
    }
    for (EpochSpan span : spans) {
      if (!builtRollups.containsKey(span)) {
        unfinishedRollup = new Rollup(directory, config, span, List.of());
        continueBuild(span, unfinishedRollup, planMerge(span, 0, EpochStore.MAX_FIRM));
        return;
      }
    }
  }

  List<RetainedFile> listFiles() {
    return builtRollups.values().stream().flatMap(rollup -> rollup.listFiles().stream()).toList();
  }

  /** Writes the spans that outlast {@link #dropDays}, whether or not it has run. */
  void writeState(ByteWriter writer, long archivedEpoch) {
    List<EpochSpan> retained =
        spans.stream()
            .filter(
                span ->
                    span.throughEpoch() > archivedEpoch
                        || span.equals(new EpochSpan(0, archivedEpoch)))
            .toList();
    ListCodec.writeList(writer, retained, EpochSpan::writeTo);
    writer.writeVarLong(scanBytesSinceLastSpan);
  }

  void restoreState(ByteReader reader) {
    spans.addAll(ListCodec.readList(reader, EpochSpan::readFrom));
    scanBytesSinceLastSpan = reader.readVarLong();
  }

  /** Runs once all workers are idle. The next restore deletes an unfinished rollup. */
  void closeFiles() {
    if (unfinishedRollup != null) {
      unfinishedRollup.closeFiles();
    }
  }

  private void addSpan(EpochSpan span) {
    spans.add(span);
    scanBytesSinceLastSpan = 0;
    startNextBuild();
  }

  private void continueBuild(EpochSpan span, Rollup rollup, RowMerge merge) {
    if (merge.isComplete()) {
      builtRollups.put(span, rollup);
      unfinishedRollup = null;
      onBuilt.run();
      startNextBuild();
      return;
    }
    Runnable step =
        () -> {
          ByteWriter rows = new ByteWriter();
          merge.mergeNextBatch(rows);
          rollup.appendRows(rows.getArray(), rows.getLength());
          if (merge.isComplete()) {
            rollup.finishFiles();
          }
        };
    boolean backlogged = !span.equals(spans.getLast());
    workers.submitMergeStep(step, backlogged, () -> continueBuild(span, rollup, merge));
  }
}
