package com.rivanne.node.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.ShardState;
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
  // Exactly the channels with queued records, in round-robin order.
  private final ArrayDeque<GatewayChannel> channels = new ArrayDeque<>();
  private int queuedRequestCount;
  private int queuedByteCount;
  private boolean unblockDue;
  private boolean paused;

  /** Learns what the open entry holds, and when it could take more. */
  interface Listener {
    /** The open entry has taken the next {@code requestCount} requests of {@code channel}. */
    void onRequestsAdded(GatewayChannel channel, int requestCount);

    void onResumeRequested();
  }

  BatchAdmission(ShardState state, Listener listener) {
    this.listener = listener;
    builder = state.createEntryBuilder(this::requestResume);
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

  /** Admits requests until the open entry has {@code targetBytes}, or all others have to wait. */
  void fillEntry(int targetBytes) {
    if (unblockDue) {
      unblockDue = false;
      channels.forEach(channel -> channel.getRecords().unblock());
    }
    int blockedInRowCount = 0;
    while (!paused && blockedInRowCount < channels.size() && builder.getLength() < targetBytes) {
      RecordQueue records = serveNextChannel(/* prefetching= */ false);
      if (!records.isEmpty()) {
        blockedInRowCount = records.isBlocked() ? blockedInRowCount + 1 : 0;
      }
    }
    // A prefetch decodes requests a second time, so for rare searches it pays only if the entry has
    // room.
    if (!paused && builder.getLength() < targetBytes) {
      for (int remainingCount = channels.size(); remainingCount > 0; remainingCount--) {
        serveNextChannel(/* prefetching= */ true);
      }
    }
  }

  private RecordQueue serveNextChannel(boolean prefetching) {
    GatewayChannel channel = channels.removeFirst();
    RecordQueue records = channel.getRecords();
    try {
      if (prefetching) {
        records.prefetchRecords(builder);
      } else if (!records.isBlocked()) {
        admitWindow(channel, records);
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

  private void admitWindow(GatewayChannel channel, RecordQueue records) {
    int byteCount = records.getByteCount();
    int movedCount = records.moveRecords(builder);
    queuedRequestCount -= movedCount;
    queuedByteCount -= byteCount - records.getByteCount();
    if (movedCount > 0) {
      listener.onRequestsAdded(channel, movedCount);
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
