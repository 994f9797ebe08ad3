package com.rivanne.settlement;

import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.ledger.BalancesPage;
import com.rivanne.cluster.ledger.BalancesRequest;
import com.rivanne.cluster.ledger.EpochsArchived;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.Directory;
import com.rivanne.storage.RetainedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The files of one ledger replica: the epochs of the days that are not archived, and their rollups.
 * Owned by the ledger's event loop, which never touches a file.
 */
public final class LedgerStore {
  private static final int BALANCES_PAGE_BYTES = 1 << 20;

  private final Workers workers;
  private final EpochStore epochs;
  private final Rollups rollups;
  private final List<String> obsoleteFileNames = new ArrayList<>();
  private long lastCloseEpoch;
  private long archivedEpoch;
  // Trails archivedEpoch until its closing balances are built. Not part of the replicated state.
  private long droppedEpoch;

  /** Runs blocking tasks. Each callback runs on the event loop, unless the replica has stopped. */
  public interface Workers extends EpochStore.WriteScheduler {
    /** Runs {@code step} on a worker, and limits its share of a core unless {@code backlogged}. */
    void submitMergeStep(Runnable step, boolean backlogged, Runnable onDone);

    /** Calls back once every read that has been prepared so far has finished. */
    void awaitQueuedReads(Runnable onDone);
  }

  /** Opens the store, which must be empty unless {@link #restoreSnapshot} follows. Blocks. */
  public LedgerStore(Directory directory, LedgerConfig config, Workers workers) {
    this.workers = workers;
    epochs = new EpochStore(directory, config, workers);
    rollups = new Rollups(directory, config, epochs, workers, this::dropArchivedDays);
  }

  /** Resumes the background work that a restart interrupted. */
  public void start() {
    dropArchivedDays();
    rollups.startNextBuild();
  }

  /** Appends an epoch. {@link #applyCalendar} must have seen every day that closed before it. */
  public void appendEpoch(SettledEpoch epoch) {
    epochs.appendEpoch(epoch);
    rollups.onEpochAppended(epoch);
  }

  /** Follows the ledger's calendar, in which at most one day has closed since the last call. */
  public void applyCalendar(TradingCalendar calendar) {
    if (calendar.getLastClosedDay().closeEpoch() > lastCloseEpoch) {
      endDay(calendar.getLastClosedDay().closeEpoch());
    }
    archivedEpoch = calendar.getLastArchivedDay().closeEpoch();
    dropArchivedDays();
  }

  void endDay(long closeEpoch) {
    lastCloseEpoch = closeEpoch;
    epochs.endDay(closeEpoch);
    rollups.onDayClosed(closeEpoch);
  }

  /** Returns whether the caller must wait for a write to finish before it appends more. */
  public boolean isWriteQueueFull() {
    return epochs.isWriteQueueFull();
  }

  /** Returns whether the next snapshot would delete files. */
  public boolean hasObsoleteFiles() {
    return !obsoleteFileNames.isEmpty();
  }

  /** Returns a task for a read worker; see {@link EpochStore#prepareRead}. */
  public Supplier<? extends LedgerMessage> prepareRead(NetsRequest request, long settledEpoch) {
    if (archivedEpoch > 0 && request.from().epoch() <= archivedEpoch) {
      return refuseArchivedRead(request);
    }
    return epochs.prepareRead(request, settledEpoch);
  }

  /** Returns a task for a read worker that sums the balances of {@code request}. */
  public Supplier<? extends LedgerMessage> prepareRead(BalancesRequest request, long settledEpoch) {
    if (request.epoch() < archivedEpoch) {
      return refuseArchivedRead(request);
    }
    if (request.epoch() > settledEpoch) {
      return () -> new BalancesPage(request.requestId(), new byte[0], request.firstFirm());
    }
    RowMerge merge =
        rollups.planMerge(
            new EpochSpan(0, request.epoch()), request.firstFirm(), request.lastFirm());
    return () -> readBalances(request.requestId(), merge);
  }

  /** Copies the state, and takes the names of the files that its snapshot makes obsolete. */
  public Capture captureSnapshot() {
    Function<ByteWriter, List<RetainedFile>> epochsSnapshot = epochs.captureSnapshot();
    ByteWriter state = new ByteWriter();
    state.writeVarLong(lastCloseEpoch);
    state.writeVarLong(archivedEpoch);
    rollups.writeState(state, archivedEpoch);
    List<RetainedFile> files = new ArrayList<>(rollups.listFiles());
    List<String> obsolete = List.copyOf(obsoleteFileNames);
    obsoleteFileNames.clear();
    return new Capture(
        writer -> {
          files.addAll(epochsSnapshot.apply(writer));
          writer.writeBytes(state);
          return files;
        },
        obsolete);
  }

  /** Restores the output of {@link #captureSnapshot} into a store that was just opened. */
  public void restoreSnapshot(ByteReader reader) {
    epochs.restoreSnapshot(reader);
    lastCloseEpoch = reader.readVarLong();
    archivedEpoch = reader.readVarLong();
    rollups.restoreState(reader);
  }

  /** Closes the files. Call on a worker once all workers are idle. */
  public void closeFiles() {
    epochs.closeFiles();
    rollups.closeFiles();
  }

  private Supplier<LedgerMessage> refuseArchivedRead(LedgerMessage request) {
    LedgerMessage response = new EpochsArchived(request.requestId(), archivedEpoch);
    return () -> response;
  }

  private static BalancesPage readBalances(long requestId, RowMerge merge) {
    ByteWriter rows = new ByteWriter();
    while (!merge.isComplete() && rows.getLength() < BALANCES_PAGE_BYTES) {
      merge.mergeNextBatch(rows);
    }
    // A batch of firms that hold every instrument can exceed a frame.
    NetsReader reader = new NetsReader().wrap(rows.getArray(), 0, rows.getLength());
    while (reader.nextFirm()) {
      if (reader.getGroupOffset() >= 2 * BALANCES_PAGE_BYTES) {
        rows.truncate(reader.getGroupOffset());
        return new BalancesPage(requestId, rows.toByteArray(), reader.getFirm());
      }
    }
    return new BalancesPage(requestId, rows.toByteArray(), merge.getNextFirm());
  }

  /** Later sums start from the closing balances, so nothing is dropped before they are built. */
  private void dropArchivedDays() {
    if (droppedEpoch == archivedEpoch || !rollups.hasClosingBalances(archivedEpoch)) {
      return;
    }
    long closeEpoch = archivedEpoch;
    droppedEpoch = closeEpoch;
    workers.awaitQueuedReads(
        () ->
            epochs.dropDays(
                closeEpoch,
                fileNames -> {
                  obsoleteFileNames.addAll(fileNames);
                  obsoleteFileNames.addAll(rollups.dropDays(closeEpoch));
                }));
  }

  /**
   * A copy of the state.
   *
   * @param encoder must run on the write scheduler's worker, ahead of any later write; encodes the
   *     copy, and syncs and returns its files
   */
  public record Capture(
      Function<ByteWriter, List<RetainedFile>> encoder, List<String> obsoleteFileNames) {}
}
