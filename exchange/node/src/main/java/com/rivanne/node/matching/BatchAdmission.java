package com.rivanne.node.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.ShardState;
import com.rivanne.replication.Replica;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;

/**
 * Queues the gateways' requests, and passes them through duplicate detection when an entry is due.
 * A batch has too few requests for their cache misses to overlap, and an entry has enough. A
 * request that has to wait for a search holds only the later requests of its own channel, which
 * keeps their order. Owned by the shard's event loop.
 */
final class BatchAdmission {
  private final Listener listener;
  private final EntryBuilder builder;
  private final LowSpaceFilter filter;
  // Exactly the channels with queued records, in round-robin order.
  private final ArrayDeque<GatewayChannel> channels = new ArrayDeque<>();
  private int queuedRequestCount;
  private int queuedByteCount;
  private boolean unblockDue;
  private boolean paused;

  /** The state of the shard's storage, which decides whether requests enter the log. */
  enum Space {
    AVAILABLE,
    /** All do but the new resting orders of a firm that dominates the shard. */
    RESERVED,
    /** Only cancels do, and repeats of requests that are in it. */
    LOW,
    /** No entry can commit, so none does. */
    EXHAUSTED
  }

  /** Learns what the open entry holds, and when it could take more. */
  interface Listener {
    /** The open entry has taken the next {@code requestCount} requests of {@code channel}. */
    void onRequestsAdded(GatewayChannel channel, int requestCount);

    /** {@code channel} holds the results of requests that have not entered the log. */
    void onResultsHeld(GatewayChannel channel);

    void onResumeRequested();
  }

  BatchAdmission(EventLoop loop, Replica replica, ShardState state, Listener listener) {
    this.listener = listener;
    builder = state.createEntryBuilder(this::requestResume);
    filter = new LowSpaceFilter(loop, replica, state, this::requestResume);
  }

  EntryBuilder getBuilder() {
    return builder;
  }

  int getQueuedRequestCount() {
    return queuedRequestCount;
  }

  int getQueuedByteCount() {
    return queuedByteCount;
  }

  /** Admits nothing until the builder's next entry has been applied. */
  void pause() {
    paused = true;
  }

  void addBatch(GatewayChannel channel, ByteReader records, int requestCount) {
    if (channel.getRecords().isEmpty()) {
      channels.add(channel);
    }
    channel.getRecords().addBatch(records, requestCount);
    queuedRequestCount += requestCount;
    queuedByteCount += records.getRemaining();
  }

  /** Drops the queued requests of a channel whose link has closed. Its gateway sends them again. */
  void removeChannel(GatewayChannel channel) {
    if (channels.remove(channel)) {
      dropRecords(channel.getRecords());
    }
  }

  void onEntryApplied() {
    builder.onEntryApplied();
    paused = false;
    unblockDue = true;
  }

  void stop() {
    filter.stop();
  }

  /**
   * Admits or answers requests until the open entry has {@code targetBytes}, or all others have to
   * wait.
   */
  void fillEntry(int targetBytes, Space space) {
    if (unblockDue || space == Space.EXHAUSTED) {
      unblockDue = false;
      channels.forEach(channel -> channel.getRecords().unblock());
    }
    int blockedInRowCount = 0;
    while (blockedInRowCount < channels.size()
        && (space == Space.EXHAUSTED || (!paused && builder.getLength() < targetBytes))) {
      RecordQueue records = serveNextChannel(/* prefetching= */ false, space);
      if (!records.isEmpty()) {
        blockedInRowCount = records.isBlocked() ? blockedInRowCount + 1 : 0;
      }
    }
    // A prefetch decodes requests a second time, so for rare searches it pays only if the entry has
    // room.
    if (!paused && builder.getLength() < targetBytes) {
      for (int remainingCount = channels.size(); remainingCount > 0; remainingCount--) {
        serveNextChannel(/* prefetching= */ true, space);
      }
    }
    filter.startDueRead(channels);
  }

  private RecordQueue serveNextChannel(boolean prefetching, Space space) {
    GatewayChannel channel = channels.removeFirst();
    RecordQueue records = channel.getRecords();
    try {
      if (prefetching) {
        records.prefetchRecords(builder);
      } else if (!records.isBlocked()) {
        admitWindow(channel, records, space);
      }
    } catch (MalformedDataException e) {
      dropRecords(records);
      channel.closeMalformed(e);
    }
    if (!records.isEmpty()) {
      channels.add(channel);
    }
    return records;
  }

  private void admitWindow(GatewayChannel channel, RecordQueue records, Space space) {
    int byteCount = records.getByteCount();
    filter.startWindow(channel, space, paused);
    int movedCount = records.moveRecords(builder, space == Space.AVAILABLE ? null : filter);
    queuedRequestCount -= movedCount;
    queuedByteCount -= byteCount - records.getByteCount();
    if (movedCount > filter.getSkippedCount()) {
      listener.onRequestsAdded(channel, movedCount - filter.getSkippedCount());
    }
    if (filter.getSkippedCount() > 0) {
      listener.onResultsHeld(channel);
    }
    records.finishMove(builder, movedCount);
    if (records.isBlockedOften()) {
      records.prefetchRecords(builder);
    }
  }

  private void dropRecords(RecordQueue records) {
    queuedRequestCount -= records.getRecordCount();
    queuedByteCount -= records.getByteCount();
    records.clear();
    builder.discardSearches();
    requestResume();
  }

  /** Lets the blocked channels try again, after a search has finished or has been discarded. */
  void requestResume() {
    unblockDue = true;
    listener.onResumeRequested();
  }
}
