package com.rivanne.node.matching;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.RecordWindow;
import com.rivanne.matching.ShardState;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;

/**
 * Passes the gateways' batches through duplicate detection into the open log entry. A request that
 * has to wait for a search holds only the later requests of its own channel, which keeps their
 * order. Owned by the shard's event loop.
 */
final class BatchAdmission {
  // Bounds the time for which a storm of retries keeps the loop from its other work.
  private static final int MAX_REQUESTS_PER_TURN = 4096;

  private final EventLoop loop;
  private final Listener listener;
  private final DeferredTask resumeTask;
  private final EntryBuilder builder;
  private final HeldBatches.Batch arrivedBatch = new HeldBatches.Batch();
  private final ArrayDeque<GatewayChannel> heldChannels = new ArrayDeque<>();
  private boolean paused;

  /** Learns which requests the open entry holds. */
  interface Listener {
    /** {@code batch} has given the entry {@code requestCount} requests, and keeps the rest. */
    void onRequestsAdded(GatewayChannel channel, HeldBatches.Batch batch, int requestCount);
  }

  BatchAdmission(EventLoop loop, ShardState state, Listener listener) {
    this.loop = loop;
    this.listener = listener;
    resumeTask = new DeferredTask(loop, this::resumeChannels);
    builder = state.createEntryBuilder(this::requestResume);
  }

  EntryBuilder getBuilder() {
    return builder;
  }

  /** Holds all batches until the builder's next entry has been applied. */
  void pause() {
    paused = true;
  }

  /** Takes the next batch of {@code channel}, or throws {@link MalformedDataException}. */
  void addBatch(GatewayChannel channel, RequestBatch header, ByteReader records) {
    int firstOffset = records.getPosition();
    HeldBatches.Batch batch = arrivedBatch;
    batch.records.wrap(records.getArray(), firstOffset, records.getRemaining());
    batch.number = header.getBatchNumber();
    batch.fillEpoch = header.getFillEpoch();
    batch.arrivalTimeNs = loop.getTimeNs();
    batch.requestCount = header.getRequestCount();
    HeldBatches held = channel.getHeldBatches();
    if (held.isEmpty()) {
      if (admitBatch(channel, batch)) {
        return;
      }
      heldChannels.add(channel);
    }
    held.addCopy(batch, firstOffset);
    held.prefetchBatches(builder::prefetchRecords);
  }

  /** Drops the held batches of a channel whose link has closed. Its gateway sends them again. */
  void removeChannel(GatewayChannel channel) {
    if (heldChannels.remove(channel)) {
      channel.getHeldBatches().clear();
      builder.discardSearches();
      requestResume();
    }
  }

  void onEntryApplied() {
    builder.onEntryApplied();
    paused = false;
    requestResume();
  }

  void requestResume() {
    if (!heldChannels.isEmpty()) {
      resumeTask.requestRun();
    }
  }

  private boolean admitBatch(GatewayChannel channel, HeldBatches.Batch batch) {
    if (paused) {
      return false;
    }
    int offeredCount = batch.requestCount;
    try {
      int addedCount;
      do {
        addedCount = builder.addRecords(batch.records, batch.requestCount);
        batch.requestCount -= addedCount;
      } while (addedCount == RecordWindow.CAPACITY && batch.requestCount > 0);
    } finally {
      // The entry keeps the windows before a malformed one, and will give their results.
      if (batch.requestCount < offeredCount) {
        listener.onRequestsAdded(channel, batch, offeredCount - batch.requestCount);
      }
    }
    return batch.requestCount == 0;
  }

  private void resumeChannels() {
    for (int turnCount = heldChannels.size(); turnCount > 0; turnCount--) {
      GatewayChannel channel = heldChannels.removeFirst();
      try {
        resumeChannel(channel);
      } catch (MalformedDataException e) {
        channel.getHeldBatches().clear();
        builder.discardSearches();
        requestResume();
        channel.closeMalformed(e);
      }
      if (!channel.getHeldBatches().isEmpty()) {
        heldChannels.add(channel);
      }
    }
  }

  private void resumeChannel(GatewayChannel channel) {
    HeldBatches held = channel.getHeldBatches();
    for (int requestCount = 0; !held.isEmpty(); held.removeFirst()) {
      if (requestCount >= MAX_REQUESTS_PER_TURN) {
        loop.execute(this::requestResume);
        return;
      }
      requestCount += held.getFirst().requestCount;
      if (!admitBatch(channel, held.getFirst())) {
        held.prefetchBatches(builder::prefetchRecords);
        return;
      }
    }
  }
}
