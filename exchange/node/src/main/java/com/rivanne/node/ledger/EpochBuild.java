package com.rivanne.node.ledger;

import com.rivanne.settlement.LedgerEntry;
import com.rivanne.settlement.RowCheck;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one epoch while the leader packs and checks them, each on its own worker. The first
 * are replicated and checked while later ones are packed. Owned by the ledger's event loop, except
 * where noted.
 */
final class EpochBuild {
  private static final int BATCH_CHUNK_COUNT = 16;

  private final LedgerContext context;
  private final long epoch;
  private final Runnable onProgress;
  private final Queue<byte[]> payloads = new ArrayDeque<>();
  // Used only by the netting worker.
  private final List<byte[]> batch = new ArrayList<>();
  // Used only by the check worker, until checked is set.
  private final RowCheck check = new RowCheck();
  private int chunkCount;
  private boolean packed;
  private boolean checked;

  /** Packs the chunks of an epoch on the netting worker, in order. */
  @FunctionalInterface
  interface ChunkSource {
    void buildChunks(Consumer<byte[]> consumer);
  }

  /** {@code onProgress} runs on the loop after each batch of payloads, and after the check. */
  EpochBuild(LedgerContext context, long epoch, Runnable onProgress) {
    this.context = context;
    this.epoch = epoch;
    this.onProgress = onProgress;
  }

  void startWorkers(ChunkSource source) {
    context.nettingWorker().execute(() -> packChunks(source));
  }

  /** Removes the log entry of the next chunk, or returns null if none is ready. */
  byte @Nullable [] pollPayload() {
    return payloads.poll();
  }

  /** Returns whether {@link #pollPayload} has returned every chunk. */
  boolean isDrained() {
    return packed && payloads.isEmpty();
  }

  int getChunkCount() {
    return chunkCount;
  }

  /** Returns the check of all chunks, or null while it runs. */
  @Nullable RowCheck findCheck() {
    return checked ? check : null;
  }

  /** Runs on the netting worker. */
  private void packChunks(ChunkSource source) {
    source.buildChunks(
        chunk -> {
          context.checkWorker().execute(() -> check.addChunk(chunk));
          batch.add(new LedgerEntry.Chunk(epoch, chunk).toPayload());
          if (batch.size() == BATCH_CHUNK_COUNT) {
            submitBatch(/* isLast= */ false);
          }
        });
    submitBatch(/* isLast= */ true);
    context.checkWorker().execute(() -> reportProgress(() -> checked = true));
  }

  /** Runs on the netting worker. */
  private void submitBatch(boolean isLast) {
    List<byte[]> submitted = List.copyOf(batch);
    batch.clear();
    reportProgress(
        () -> {
          payloads.addAll(submitted);
          chunkCount += submitted.size();
          packed = isLast;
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
}
