package com.rivanne.settlement;

import com.rivanne.cluster.ledger.BalancesPage;
import com.rivanne.cluster.ledger.BalancesRequest;
import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.Directory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * One closed day of the ledger outside a replica, in the files of a {@link LedgerStore}. It is
 * written once, by one thread at a time; reads are thread-safe. Every method blocks.
 */
public final class LedgerCopy {
  private final LedgerConfig config;
  private final InlineWorkers workers = new InlineWorkers();
  private final LedgerStore store;
  private final List<byte[]> chunks = new ArrayList<>();
  private final ByteWriter openChunk = new ByteWriter();

  private LedgerCopy(Directory directory, LedgerConfig config) {
    this.config = config;
    store = new LedgerStore(directory, config, workers);
  }

  /** Starts a copy, whose opening and closing balances a {@link BalancesWriter} has written. */
  public static LedgerCopy create(
      Directory directory, LedgerConfig config, long previousCloseEpoch) {
    LedgerCopy copy = new LedgerCopy(directory, config);
    if (previousCloseEpoch > 0) {
      copy.store.endDay(previousCloseEpoch);
    }
    return copy;
  }

  /** Opens a finished copy, given the result of {@link #finishFiles}. */
  public static LedgerCopy open(Directory directory, LedgerConfig config, byte[] state) {
    LedgerCopy copy = new LedgerCopy(directory, config);
    copy.store.restoreSnapshot(new ByteReader(state));
    return copy;
  }

  /** Appends the next slice of a read of all firms with summaries. */
  public void appendSlice(EpochSlice slice) {
    NetsReader reader = new NetsReader().wrap(slice.rows());
    while (reader.nextFirm()) {
      openChunk.writeBytes(
          slice.rows(),
          reader.getGroupOffset(),
          reader.getGroupEndOffset() - reader.getGroupOffset());
      if (openChunk.getLength() >= config.chunkBytes()) {
        finishChunk();
      }
    }
    if (slice.summary() != null) {
      finishChunk();
      store.appendEpoch(new SettledEpoch(slice.epoch(), List.copyOf(chunks), slice.summary()));
      chunks.clear();
      workers.runCallbacks();
    }
  }

  /** Syncs and closes the files, and returns the state that describes them. */
  public byte[] finishFiles(long closeEpoch) {
    store.endDay(closeEpoch);
    workers.runCallbacks();
    ByteWriter state = new ByteWriter();
    var _ = store.captureSnapshot().encoder().apply(state);
    store.closeFiles();
    return state.toByteArray();
  }

  public NetsPage readPage(NetsRequest request) {
    return (NetsPage) store.prepareRead(request, request.throughEpoch()).get();
  }

  public BalancesPage readBalances(BalancesRequest request) {
    return (BalancesPage) store.prepareRead(request, request.epoch()).get();
  }

  private void finishChunk() {
    if (!openChunk.isEmpty()) {
      chunks.add(openChunk.toByteArray());
      openChunk.clear();
    }
  }

  /** Writes all firms' balances at the close of a day. */
  public static final class BalancesWriter {
    private final Rollup rollup;

    public BalancesWriter(Directory directory, LedgerConfig config, long closeEpoch) {
      rollup = new Rollup(directory, config, new EpochSpan(0, closeEpoch), List.of());
    }

    public void appendRows(byte[] rows) {
      rollup.appendRows(rows, rows.length);
    }

    public void finishFiles() {
      rollup.finishFiles();
    }
  }

  /** Runs tasks at once. Their callbacks are queued, because they start further tasks. */
  private static final class InlineWorkers implements LedgerStore.Workers {
    private final Queue<Runnable> callbacks = new ArrayDeque<>();

    @Override
    public void submitWrite(Runnable write, Runnable onWritten) {
      write.run();
      callbacks.add(onWritten);
    }

    @Override
    public void submitMergeStep(Runnable step, boolean backlogged, Runnable onDone) {
      submitWrite(step, onDone);
    }

    @Override
    public void awaitQueuedReads(Runnable onDone) {
      callbacks.add(onDone);
    }

    void runCallbacks() {
      while (!callbacks.isEmpty()) {
        callbacks.remove().run();
      }
    }
  }
}
